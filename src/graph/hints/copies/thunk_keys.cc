#include "graph/hints/copies/thunk_keys.h"

#include <algorithm>
#include <bit>
#include <climits>
#include <utility>

#include "code/snapshot.h"
#include "graph/codec/packet.h"
#include "graph/hints/entries/entry_values.h"
#include "policy/copying.h"

namespace lazuli::graph {
namespace {

// The low byte of the first word of a value that is no immediate. That of data is its Kind.
enum Form : uint8_t { kName = 0x10, kCode, kEnclosing, kStored };

// Within its chunk. Where the chunks lie differs between two runs of one simulation.
size_t place_of(Value object) { return object.bits / sizeof(Value) % heap::kChunkWords; }

}  // namespace

std::optional<Digest> ThunkKeys::key_of(Value thunk, Header header, int64_t allowed_words) {
  if (const Digest* name = names_.find(thunk)) return *name;
  credit_words_ = std::min(credit_words_ + allowed_words, kMostCredit);
  if (credit_words_ < 0) return std::nullopt;
  words_.assign(1, uint64_t{code_.of(header).number} << Value::kPayloadShift | kCode);
  most_words_ = policy::kWordsPerThunk;
  return put_fields<&ThunkKeys::put_variable>(thunk.object() + 1, header) ? std::optional(digest_from(0))
                                                                          : std::nullopt;
}

Digest ThunkKeys::digest_from(size_t begin) const {
  return Digest::of(Digest::Of::kThunk, {reinterpret_cast<const char*>(&words_[begin]),
                                         (words_.size() - begin) * sizeof(uint64_t)});
}

inline bool ThunkKeys::put(uint64_t word) {
  --credit_words_;
  words_.push_back(word);
  return words_.size() < most_words_;
}

bool ThunkKeys::put_name(Digest name) { return put(kName) && put(name.low) && put(name.high); }

template <bool (ThunkKeys::*kPutField)(Value)>
bool ThunkKeys::put_fields(const uint64_t* words, Header header) {
  const uint64_t* const raws = words + header.pointer_count();
  return std::all_of(raws, raws + header.raws(), [&](uint64_t word) { return put(word); }) &&
         std::all_of(words, raws, [&](uint64_t word) { return (this->*kPutField)(Value{word}); });
}

template <bool (ThunkKeys::*kPutField)(Value)>
bool ThunkKeys::put_data(Value data) {
  const Header header = data.header();
  if (!put(std::rotl(header.unmarked().bits, CHAR_BIT))) return false;
  if (header.kind() != Kind::Bytes) return put_fields<kPutField>(data.object() + 1, header);
  return std::all_of(data.object() + 1, data.object() + header.words(),
                     [&](uint64_t word) { return put(word); });
}

template <typename Spell>
std::optional<Digest> ThunkKeys::digest_of(const Spell& spell) {
  const size_t begin = words_.size();
  const size_t most_words = std::exchange(most_words_, begin + policy::kWordsPerFunction);
  const std::optional<Digest> digest = spell() ? std::optional(digest_from(begin)) : std::nullopt;
  words_.resize(begin);
  most_words_ = most_words;
  return digest;
}

bool ThunkKeys::put_variable(Value value) {
  const Value end = follow(value);
  if (end.is_immediate() || !is_data(end)) return put_value(value);
  Known& known = known_[place_of(end) % known_.size()];
  if (known.bits != end.bits) {
    const size_t begin = words_.size();
    const size_t most_words = std::exchange(most_words_, begin + policy::kOwnWords);
    const bool is_own = put_contents(end);
    most_words_ = most_words;
    if (is_own) return words_.size() < most_words_;
    words_.resize(begin);
    known = {end.bits,
             digest_of([&] { return is_small_value(end, policy::kWordsPerThunk) && put_contents(end); })};
  }
  return known.digest ? put_name(*known.digest) : put_value(value);
}

bool ThunkKeys::put_contents(Value value) {
  value = follow(value);
  return value.is_immediate() ? put(value.bits) : is_data(value) && put_data<&ThunkKeys::put_contents>(value);
}

bool ThunkKeys::put_value(Value value) {
  const Value end = follow(value);
  if (end.is_immediate()) return put(end.bits);
  if (const auto recipe = stored_data_ != nullptr ? stored_data_->recipe_of(end) : std::nullopt)
    return put(uint64_t{code_.of(recipe->header).number} << Value::kPayloadShift | kStored) &&
           put(recipe->variable);
  // Until a collection, the name of a thunk that has been evaluated is still the link's.
  for (; !is_leaf(end); value = value.pointer(0)) {
    if (const Digest* name = names_.find(value)) return put_name(*name);
    if (value == end) break;
  }
  const Header header = end.header();
  switch (header.kind()) {
    case Kind::Constructor:
    case Kind::Array:
    case Kind::Bytes:
      return put_data<&ThunkKeys::put_value>(end);
    case Kind::Function:
      return put_function(end);
    case Kind::Thunk:
    case Kind::Selector:
      return put_closure(end, header);
    default:
      return false;
  }
}

bool ThunkKeys::put_function(Value function) {
  if (const auto found = std::ranges::find(enclosing_, function); found != enclosing_.end())
    return put((found - enclosing_.begin()) << Value::kPayloadShift | kEnclosing);
  const auto spell = [&] {
    enclosing_.push_back(function);
    const bool is_spelt = put_closure(function, function.header());
    enclosing_.pop_back();
    return is_spelt;
  };
  if (!enclosing_.empty()) return spell();
  Known& known = known_[place_of(function) % known_.size()];
  if (known.bits != function.bits) known = {function.bits, digest_of(spell)};
  return known.digest && put_name(*known.digest);
}

bool ThunkKeys::put_closure(Value closure, Header header) {
  const std::optional<Snapshot> snapshot = Snapshot::of(closure, header);
  return snapshot && put(uint64_t{code_.of(header).number} << Value::kPayloadShift | kCode) &&
         put_fields<&ThunkKeys::put_variable>(snapshot->fields().data(), header);
}

}  // namespace lazuli::graph
