// Which part of the whole job a piece of work is taken to be. It only tells users how far the job has got.
//
// Note [Weights]
// The root weighs 1. A task that makes a list of sparks gives each an equal part of what it is working on. If
// it goes on with one of them, or with something else, that is a part too, and the lists that it makes deeper
// in its stack divide that. A list at the same depth, or a shallower one, shows that those have ended.
//
// A spark's weight travels in its rank, to other nodes and into snapshots. Nothing is counted when work ends.
// Four times a second, each node adds up the weights of the sparks and tasks that it still has.
//
// The start of a list is often shown, stolen and divided further before the rest has been made. So a weight
// is a guess, and leads to the lists that it came from, which correct it when they grow.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "machine/spark_log.h"

namespace lazuli::sched {

// Thread-safe.
struct Correction {
  std::atomic<float> factor = 1;
  std::atomic<const Correction*> outer = nullptr;
};

struct Weight {
  float guess = 0;
  const Correction* correction = nullptr;

  // For one that another node or a snapshot has given.
  static Weight checked(float value) { return {value > 0 && value <= 1 ? value : 0}; }
  [[nodiscard]] float value() const;
};

// Only heavy lists get one, so a search needs few. They are used again in turn, which spoils at worst an
// estimate. Thread-safe.
class Corrections {
 public:
  Correction& make(const Correction* outer);

 private:
  std::array<Correction, 4096> all_;
  std::atomic<size_t> made_ = 0;
};

// The lists that one task is inside, outermost first. They are its holder's.
class OpenLists {
 public:
  // The sparks that a run has left waiting. Returns whether it began or lengthened the outermost list.
  bool add(std::span<const machine::Spark> made, bool has_entered_any, const Weight& whole,
           Corrections& corrections);
  // The library says that a list of that length has just been made.
  void end_last(size_t length);
  void clear() { lists_.clear(); }

  [[nodiscard]] bool empty() const { return lists_.empty(); }
  // Of each spark that add() has just had at that depth.
  [[nodiscard]] Weight of_spark(uint32_t depth_words) const;
  // Of what the task is working on itself.
  [[nodiscard]] Weight innermost(const Weight& whole) const {
    return lists_.empty() ? whole : lists_.back().each;
  }

  // For snapshots. Reading throws Error if the bytes are malformed.
  void write(ByteWriter& out) const;
  void read(ByteReader& in);

 private:
  struct List {
    uint32_t depth_words = 0;
    bool may_grow = false;
    uint64_t sparks = 0;
    float parts = 1;
    Weight each;
    Correction* correction = nullptr;
  };

  static void divide_anew(List& list);

  std::vector<List> lists_;
};

void write_weight(ByteWriter& out, const Weight& weight);
Weight read_weight(ByteReader& in);

}  // namespace lazuli::sched
