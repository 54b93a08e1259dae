// Gives a thunk a key for what it computes, which is the same on every node. For one evaluator.
//
// A key is the digest of the thunk's code and its variables, spelt out. What they have in common with the
// rest of their table is too large for that, or cyclic, and goes by a *name*:
//
//   a copy of a thunk                    its address. That is its key too
//   a variable of a lazy array's cells   the name that came with the array
//   a file of stored data                its recipe, since each node reads its own
//   anything else                        its address, from when a key has failed for want of a name
//
// A node may name what others do not. So a variable that is evaluated throughout, and not large, goes by the
// digest of its contents even if it has a name.
//
// Equal keys mean equal values. Equal values may have different keys, or none.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "graph/hints/entries/object_names.h"
#include "graph/names/code_table.h"
#include "machine/stored_data.h"

namespace lazuli::graph {

class ThunkKeys {
 public:
  ThunkKeys(const CodeTable& code, const ObjectNames& names, const machine::StoredData* stored_data = nullptr)
      : code_(code), names_(names), stored_data_(stored_data) {}

  // The caller has claimed the thunk, which had `header`. In the mean, no more than so many words are spelt
  // for a call.
  std::optional<Digest> key_of(Value thunk, Header header, int64_t allowed_words = kMostCredit);
  // When objects move, or get names.
  void forget() { known_ = {}; }

 private:
  static constexpr int64_t kMostCredit = 32 << 10;

  struct Known {
    uint64_t bits = 0;
    std::optional<Digest> digest;
  };

  [[nodiscard]] Digest digest_from(size_t begin) const;
  bool put(uint64_t word);
  bool put_name(Digest name);
  template <bool (ThunkKeys::*kPutField)(Value)>
  bool put_fields(const uint64_t* words, Header header);
  template <bool (ThunkKeys::*kPutField)(Value)>
  bool put_data(Value data);
  template <typename Spell>
  std::optional<Digest> digest_of(const Spell& spell);
  bool put_variable(Value value);
  bool put_contents(Value value);
  bool put_value(Value value);
  bool put_function(Value function);
  bool put_closure(Value closure, Header header);

  const CodeTable& code_;
  const ObjectNames& names_;
  const machine::StoredData* stored_data_;
  std::vector<uint64_t> words_;
  size_t most_words_ = 0;
  int64_t credit_words_ = kMostCredit;
  std::vector<Value> enclosing_;  // The functions that are being spelt.
  // The thunks of a table share a few functions and variables, which are spelt once.
  std::array<Known, 61> known_{};
};

}  // namespace lazuli::graph
