#include "graph/packets/listing.h"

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
    numbers_[listed_[indexed_].object.bits] = indexed_;
  }
  return numbers_.at(object.bits);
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
  numbers_.clear();
  indexed_ = repeats_ = 0;
}

}  // namespace lazuli::graph
