#include "graph/codec/packets/listing.h"

namespace lazuli::graph {

// A child is listed after its parent, so going backwards adds weights up from the leaves.
void Listing::add_up_weights() {
  for (size_t number = size(); number != kNoParent; --number) {
    const Listed& listed = listed_[number];
    uint16_t& total_words = listed_[listed.parent].weight_words;
    total_words = weight_of(total_words + (listed.weight_words < kLandmarkWords ? listed.weight_words : 0));
  }
}

uint32_t Listing::number_of(Value object, size_t size) {
  while (indexed_ < size) {
    ++indexed_;
    if (const Value listed = listed_[indexed_].object; !listed.is_immediate()) numbers_.set(listed, indexed_);
  }
  return numbers_.find(object);
}

void Listing::abandon() {
  for (const Listed& listed : listed_) {
    if (!listed.object.is_immediate()) restore(listed);
  }
  clear();
}

void Listing::clear() {
  listed_.clear();
  listed_.push() = {};
  // What is left in it is overwritten before it is read.
  constexpr size_t kKeptBytes = size_t{2} << 20;
  if (numbers_.bytes() > kKeptBytes) numbers_.clear();
  indexed_ = repeats_ = 0;
}

}  // namespace lazuli::graph
