#include "machine/spill/parcels.h"

#include <bit>
#include <cstring>
#include <memory>
#include <utility>

#include "base/word_packing.h"

namespace lazuli::machine {
namespace {

struct Counts {
  uint32_t words;
  uint16_t bytes;
  uint16_t exits;
};

// With one more parcel, a body mostly fits two blocks of the disk. A word takes a byte at least, so the
// counts of all but the last are small.
constexpr size_t kFullBytes = 7500;

}  // namespace

std::optional<Parcel> ParcelReader::next() {
  if (in_.rest().empty()) return std::nullopt;
  const auto counts = std::bit_cast<Counts>(in_.word());
  const bool is_last = counts.bytes == 0;
  LAZULI_CHECK_JOB(offset_words_ + counts.words <= bale::kMaxWords && counts.exits <= exits_.size());
  const Parcel parcel{counts.words, in_.raw(is_last ? in_.rest().size() : counts.bytes),
                      is_last ? exits_ : exits_.first(counts.exits), offset_words_};
  exits_ = exits_.subspan(parcel.exits.size());
  offset_words_ += parcel.words;
  return parcel;
}

size_t ParcelReader::words() const {
  ParcelReader rest = *this;
  while (rest.next()) {
  }
  return rest.offset_words_;
}

void ParcelWriter::add(const Parcel& parcel) {
  LAZULI_CHECK(has_room() && parcel.words > 0);
  const Counts counts{static_cast<uint32_t>(parcel.words), static_cast<uint16_t>(parcel.packed.size()),
                      static_cast<uint16_t>(parcel.exits.size())};
  last_at_ = body_.size();
  body_.append(reinterpret_cast<const char*>(&counts), sizeof counts).append(parcel.packed);
  words_ += parcel.words;
  exits_.insert(exits_.end(), parcel.exits.begin(), parcel.exits.end());
}

bool ParcelWriter::has_room() const { return body_.size() < kFullBytes; }

Value ParcelWriter::finish(heap::Heap& heap, Cellar& cellar) {
  std::memset(&body_[last_at_ + offsetof(Counts, bytes)], 0, sizeof(Counts) - offsetof(Counts, bytes));
  const Value receipt = cellar.store_packed(body_, std::exchange(words_, 0) * heap::kWordBytes);
  const Value tag = make_tag(heap, receipt, exits_);
  body_.clear();
  exits_.clear();
  return tag;
}

Value make_body(heap::Heap& heap, std::span<const uint64_t> words) {
  const Counts counts{static_cast<uint32_t>(words.size()), 0, 0};
  const auto body = std::make_unique_for_overwrite<char[]>(sizeof counts + most_packed_bytes(words.size()));
  std::memcpy(body.get(), &counts, sizeof counts);
  return heap.make_bytes({body.get(), sizeof counts + pack(words, body.get() + sizeof counts)});
}

Value make_tag(heap::Heap& heap, Value body, std::span<const Value> exits) {
  const Header header = Header::of_length(Kind::Array, 1 + exits.size());
  uint64_t* const object = heap.allocate_words(header.words());
  *object = header.bits;
  const Value tag = Value::of(object);
  heap.write(tag.pointer(0), body);
  for (Value* field = &tag.pointer(1); const Value exit : exits) heap.write(*field++, exit);
  return tag;
}

}  // namespace lazuli::machine
