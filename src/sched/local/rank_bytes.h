// A Rank as bytes. Reading throws Error if they are malformed.
#pragma once

#include "base/bytes.h"
#include "base/error.h"
#include "sched/local/rank.h"

namespace lazuli::sched {

inline void write_rank(ByteWriter& out, const Rank& rank) {
  out.varint(rank.depth_words);
  out.varint(rank.steps.size());
  for (const uint64_t step : rank.steps) out.word(step);
  write_weight(out, rank.weight);
}

inline Rank read_rank(ByteReader& in) {
  Rank rank{.depth_words = in.varint()};
  rank.steps.resize(in.count());
  if (rank.steps.size() > Rank::kMaxSteps) throw Error("malformed rank: it is too long");
  for (uint64_t& step : rank.steps) step = in.word();
  rank.weight = read_weight(in);
  return rank;
}

}  // namespace lazuli::sched
