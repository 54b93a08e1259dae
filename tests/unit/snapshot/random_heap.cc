#include "unit/snapshot/random_heap.h"

#include <cstring>
#include <deque>

#include "code/abi.h"
#include "machine/big.h"

namespace lazuli::snapshot {
namespace {

char* data_of(Value object) { return object.data() + sizeof(Value) * object.header().pointer_count(); }

}  // namespace

// Filling the newest field first makes long chains, and the oldest first makes bushes.
RandomHeap::RandomHeap(uint64_t seed, const Traits& traits) : random_(seed) {
  const size_t count = 1 + any_size(traits.most_objects);
  const size_t percent_newest = below(3) * 50;
  const size_t percent_shared = traits.has_sharing ? any_size(40) : 0;
  const bool has_cycles = traits.has_cycles && below(2) == 0;
  Traits chosen = traits;
  chosen.has_thunks = traits.has_thunks && below(2) == 0;
  std::deque<std::pair<size_t, size_t>> unfilled;
  const auto grow = [&](Header header) {
    const size_t object = add(header);
    for (size_t field = 0; field < header.pointer_count(); ++field) unfilled.emplace_back(object, field);
    return object;
  };
  grow(Header::make(Kind::Constructor, 0, 2));
  while (!unfilled.empty()) {
    const bool is_newest = below(100) < percent_newest;
    const auto [parent, place] = is_newest ? unfilled.back() : unfilled.front();
    is_newest ? unfilled.pop_back() : unfilled.pop_front();
    // An object that only points to later ones is on no cycle.
    const size_t first = has_cycles ? 0 : parent + 1;
    Field field{.immediate = any_immediate(), .is_indirect = below(16) == 0};
    if (objects_.size() < count && (unfilled.empty() || below(4) > 0)) {
      field.object = grow(any_header(chosen, unfilled.empty()));
    } else if (below(100) < percent_shared && first < objects_.size()) {
      field.object = first + below(objects_.size() - first);
    }
    objects_[parent].fields[place] = field;
    if (field.object && objects_[parent].header == machine::kBig &&
        objects_[*field.object].header.kind() == Kind::Bytes)
      objects_[*field.object].may_be_duplicated = true;
  }
}

Value RandomHeap::any_immediate() {
  return below(3) == 0 ? Value::nullary(any_size(1000))
                       : Value::small_word(any_word() >> Value::kPayloadShift);
}

// None is a constructor that would have to be an immediate.
Header RandomHeap::any_header(const Traits& traits, bool needs_field) {
  const size_t most = below(100) == 0 ? traits.longest : std::min<size_t>(traits.longest, 12);
  const size_t most_fields = below(100) == 0 ? std::min<size_t>(traits.longest, kMaxFields) : 3;
  switch (below(needs_field ? 4 : 12)) {
    case 4:
      return Header::of_length(Kind::Array, any_size(most));
    case 5:
      return Header::of_length(Kind::Bytes, any_size(8 * most));
    case 6:
      return Header::make(Kind::Constructor, 1 + any_size(1000), 0, 1 + below(most_fields));
    case 7:
      if (traits.has_functions) return kFunction;
      break;
    case 8:
      if (traits.has_thunks) return kThunk;
      break;
    case 0:
    case 1:
      return Header::make(Kind::Constructor, any_size(1000), 1 + below(most_fields), any_size(most_fields));
    default:
      break;
  }
  return Header::make(Kind::Constructor, 1, 2);
}

size_t RandomHeap::add(Header header) {
  Object& object = objects_.emplace_back(header, std::vector<Field>(header.pointer_count()));
  object.may_be_duplicated = header.kind() == Kind::Constructor && header.pointers() == 0;
  const size_t bytes = header.kind() == Kind::Bytes ? header.byte_count() : sizeof(uint64_t) * header.raws();
  while (object.data.size() < bytes) {
    const int64_t word = any_word();
    object.data.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  object.data.resize(bytes);
  return objects_.size() - 1;
}

std::vector<heap::Handle> RandomHeap::build(heap::Heap& heap) const {
  std::vector<heap::Handle> made;
  made.reserve(objects_.size());
  for (const Object& object : objects_) {
    const bool is_bytes = object.header.kind() == Kind::Bytes;
    const Value value = is_bytes ? heap.make_bytes(object.data) : heap.allocate(object.header);
    if (!is_bytes) std::memcpy(data_of(value), object.data.data(), object.data.size());
    made.emplace_back(heap, value);
  }
  for (size_t number = 0; number < objects_.size(); ++number) {
    for (size_t place = 0; const Field& field : objects_[number].fields) {
      Value value = field.object ? made[*field.object].get() : field.immediate;
      if (field.is_indirect && value.is_evaluated()) {
        const Value link = heap.allocate(abi::kIndirection);
        link.pointer(0) = std::exchange(value, link);
      }
      heap.write(made[number].get().pointer(place++), value);
    }
  }
  return made;
}

void RandomHeap::expect_copy(Value root, const Reader& reader) const {
  std::vector<std::optional<heap::Handle>> copies(objects_.size());
  std::vector<size_t> unread;
  const auto meet = [&](size_t number, Value field) {
    const Object& object = objects_[number];
    if (reader.expect_thunk && object.header == kThunk) return reader.expect_thunk(field, number);
    const Value copy = reader.open(field);
    ASSERT_FALSE(copy.is_immediate()) << "object " << number;
    ASSERT_EQ(copy.header().unmarked().bits, object.header.bits) << "object " << number;
    ASSERT_EQ(copy.tag(), object.header.tag()) << "object " << number;
    ASSERT_EQ(std::string_view(data_of(copy), object.data.size()), object.data) << "object " << number;
    if (!copies[number]) {
      copies[number].emplace(reader.heap, copy);
      unread.push_back(number);
    } else if (reader.keeps_sharing && !object.may_be_duplicated) {
      ASSERT_EQ(copies[number]->get().bits, copy.bits) << "object " << number << " has two copies";
    }
  };
  meet(0, root);
  while (!unread.empty() && !testing::Test::HasFailure()) {
    const size_t number = unread.back();
    unread.pop_back();
    for (size_t place = 0; const Field& field : objects_[number].fields) {
      const Value value = copies[number]->get().pointer(place++);
      if (field.object) {
        meet(*field.object, value);
      } else {
        ASSERT_EQ(reader.open(value).bits, field.immediate.bits) << "in object " << number;
      }
    }
  }
}

}  // namespace lazuli::snapshot
