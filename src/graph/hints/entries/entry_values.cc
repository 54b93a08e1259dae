#include "graph/hints/entries/entry_values.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "machine/cells.h"

namespace lazuli::graph {
namespace {

enum Form : uint8_t { kWord, kNullary, kConstructor, kBytes, kArray, kPart };
static_assert(kPart < kFirstFreeForm);

constexpr size_t kLeastPartBytes = 128;
// So small a value is not searched for parts, which takes a lock.
constexpr int64_t kCrumbWords = 8;
// Reading passes no safe point.
constexpr size_t kMostPartsRead = 16 << 10;

[[noreturn]] void malformed() { throw Error("malformed graph message: a bad value"); }

bool is_small(Value value, int64_t& words_left) {
  value = follow(value);
  if (value.is_immediate()) return true;
  return is_data(value) && (words_left -= static_cast<int64_t>(value.header().words())) >= 0 &&
         std::ranges::all_of(value.pointers(), [&](Value field) { return is_small(field, words_left); });
}

// For a small value.
bool has_state(Value value) {
  value = follow(value);
  return value.is_immediate() ? machine::is_state(value) : std::ranges::any_of(value.pointers(), has_state);
}

// All of a value but its fields, which follow.
void write_top(ByteWriter& out, Value value) {
  if (value.is_immediate()) {
    out.byte(value == Value::small_word(value.payload()) ? kWord : kNullary);
    return out.signed_varint(value.payload());
  }
  const Header header = value.header();
  out.byte(header.kind() == Kind::Bytes ? kBytes : header.kind() == Kind::Array ? kArray : kConstructor);
  if (header.kind() == Kind::Bytes) return out.sized(value.bytes());
  out.varint(header.low());
  if (header.kind() == Kind::Array) return;
  out.byte(header.pointers());
  out.byte(header.raws());
  for (size_t i = 0; i < header.raws(); ++i) out.signed_varint(static_cast<int64_t>(value.raw(i)));
}

void write_tree(ByteWriter& out, Value value) {
  value = follow(value);
  write_top(out, value);
  if (value.is_immediate()) return;
  for (const Value field : value.pointers()) write_tree(out, field);
}

// `part` gives the object for a digest. What `is_lasting` is made old, so that its name does not move.
template <typename Part>
Value read_tree(ByteReader& in, heap::Heap& heap, int64_t& words_left, bool is_lasting, const Part& part) {
  switch (const uint8_t form = in.byte()) {
    case kWord:
      return Value::small_word(in.signed_varint());
    case kNullary:
      return Value::nullary(in.signed_varint());
    case kBytes:
      return heap.make_bytes(in.sized());
    case kPart:
      return part(Digest::read(in));
    case kArray:
    case kConstructor: {
      const auto low = static_cast<uint32_t>(in.varint());
      const uint8_t pointers = form == kArray ? 0 : in.byte();
      const Header header = form == kArray ? Header::make(Kind::Array, low)
                                           : Header::make(Kind::Constructor, low, pointers, in.byte());
      if ((words_left -= static_cast<int64_t>(header.words())) < 0) malformed();
      // Nothing is allocated until it can be filled.
      absl::InlinedVector<uint64_t, 8> words(header.pointer_count());
      while (words.size() + 1 < header.words()) words.push_back(in.signed_varint());
      for (size_t i = 0; i < header.pointer_count(); ++i)
        words[i] = read_tree(in, heap, words_left, is_lasting, part).bits;
      const Value object = form == kArray ? heap.allocate(header) : heap.allocate_small(header, is_lasting);
      std::ranges::copy(words, object.object() + 1);
      for (size_t i = 0; i < pointers; ++i) heap.write(object.pointer(i), Value{words[i]});
      return object;
    }
    default:
      malformed();
  }
}

template <typename Visit>
void for_each_part(std::string_view bytes, const Visit& visit) {
  for (ByteReader in(bytes); !in.done();) {
    const uint8_t form = in.byte();
    if (form == kPart) {
      visit(Digest::read(in));
    } else if (const uint64_t number = in.varint(); form == kBytes) {
      in.raw(number);
    } else if (form == kConstructor) {
      in.byte();
      for (uint8_t raws = in.byte(); raws > 0; --raws) in.varint();
    }
  }
}

}  // namespace

bool is_small_value(Value value, int64_t most_words) {
  return most_words >= 0 && is_small(value, most_words);
}

bool write_small_value(ByteWriter& out, Value value, int64_t most_words) {
  if (!is_small_value(value, most_words)) return false;
  write_tree(out, value);
  return true;
}

Value read_small_value(ByteReader& in, heap::Heap& heap) {
  int64_t words_left = kMostSmallWords;
  return read_tree(in, heap, words_left, /*is_lasting=*/false, [](Digest) -> Value { malformed(); });
}

class EntryValues::Writer {
 public:
  Writer(EntryValues& values, int64_t most_words, EntryBatch& batch)
      : values_(values), words_left_(std::min(most_words, kMostSmallWords)), batch_(batch) {}

  bool write(Value value) {
    value = follow(value);
    if (machine::is_state(value)) return false;
    if (!value.is_immediate()) {
      if (!is_data(value)) return false;
      if (const Digest* name = values_.names_.find(value)) return mention(*name);
      if ((words_left_ -= static_cast<int64_t>(value.header().words())) < 0) return false;
    }
    const size_t begin = out.size();
    top_.clear();
    write_top(top_, value);
    out += top_.view();
    if (value.is_immediate()) return true;
    if (!std::ranges::all_of(value.pointers(), [&](Value field) { return write(field); })) return false;
    if (out.size() - begin < kLeastPartBytes) return true;
    const std::string_view bytes = std::string_view(out).substr(begin);
    const Digest name = Digest::of(Digest::Of::kPart, bytes);
    batch_.add(name, bytes);
    values_.add_part(value, name);
    out.resize(begin);
    return mention(name);
  }

  std::string out;

 private:
  bool mention(Digest name) {
    out.append(1, kPart).append(name.view());
    return true;
  }

  EntryValues& values_;
  int64_t words_left_;
  EntryBatch& batch_;
  ByteWriter top_;
};

EntryValues::EntryValues(heap::Heap& heap, WriteOnceTable& table) : heap_(heap), table_(table) {
  heap_.add_roots(this);
}

EntryValues::~EntryValues() { heap_.remove_roots(this); }

void EntryValues::add_part(Value object, Digest name) {
  if (object.is_immediate() || names_.find(object) != nullptr) return;
  names_.add(object, name);
  parts_[name] = object;
}

bool EntryValues::write(Digest key, Value value, int64_t most_words, EntryBatch& batch) {
  if (ByteWriter out; write_small_value(out, value, kCrumbWords)) {
    if (has_state(value)) return false;
    batch.add(key, out.view());
    return true;
  }
  const std::scoped_lock lock(lock_);
  Writer writer(*this, most_words, batch);
  if (!writer.write(value)) return false;
  batch.add(key, writer.out);
  return true;
}

std::optional<Value> EntryValues::read(std::string_view bytes) {
  std::unique_lock lock(lock_, std::defer_lock);
  // Each lies above what mentions it. Its bytes are empty until it has been searched for parts itself.
  std::vector<std::pair<Digest, std::string>> missing;
  const auto note_missing = [&](Digest name) {
    if (!lock) lock.lock();
    if (!parts_.contains(name)) missing.emplace_back(name, std::string());
  };
  const auto build = [&](std::string_view from) {
    ByteReader in(from);
    int64_t words_left = kMostSmallWords;
    return read_tree(in, heap_, words_left, /*is_lasting=*/lock.owns_lock(), [&](Digest name) {
      if (!lock || !parts_.contains(name)) malformed();
      return parts_[name];
    });
  };
  if (bytes.size() > sizeof(Digest)) for_each_part(bytes, note_missing);
  for (size_t searched = 0; !missing.empty();) {
    auto& [name, part] = missing.back();
    if (parts_.contains(name) || !part.empty()) {
      if (!parts_.contains(name)) add_part(build(part), name);
      missing.pop_back();
      continue;
    }
    part = table_.find(name).value;
    if (++searched > kMostPartsRead || part.empty()) return std::nullopt;
    for_each_part(std::string(part), note_missing);
  }
  return build(bytes);
}

void EntryValues::forget_parts() {
  names_.clear();
  decltype(parts_)().swap(parts_);
}

void EntryValues::forget_unreached(const heap::Collector& collector) {
  absl::erase_if(parts_, [&](const auto& part) {
    Value object = part.second;
    return !collector.survives(object);
  });
}

// Equal objects have one name. Which of them it stands for must not depend on the order of a hash table.
void EntryValues::sweep(heap::Collector& collector) {
  names_.sweep(collector, [&](Digest name) {
    const auto part = parts_.find(name);
    // One that has been evicted is a placeholder now.
    if (part != parts_.end() && !(collector.survives(part->second) && part->second.is_evaluated()))
      parts_.erase(part);
  });
}

}  // namespace lazuli::graph
