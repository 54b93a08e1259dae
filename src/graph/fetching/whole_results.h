// Learns which sparks have results that this node reads whole, and gets those in few packets, before they are
// needed. Not thread-safe.
//
// Note [Whole results]
// A large result is written back as a head only, since its reader may be a spark that can go to it. But a
// merge of sets or a sum of lists reads it all, in no order that read-ahead can follow. So:
//
//   - Once this node's tasks have missed several times running in one result, each fetch there asks for all
//     that is left, depth-first, and a full reply is followed by another fetch.
//   - Then, or once they have fetched all of a result, the next few results of the same code are fetched
//     as they arrive: twice as many each time.
//   - A reader that fetches a long spine passes over the elements, and leaves those to others. The next
//   results
//     get only their spines fetched.
//
// A result that was fetched unasked proves nothing, so a wrong guess ends by itself. Each result has an
// allowance of bytes, beyond which only Note [Read-ahead] applies.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "graph/messages.h"
#include "graph/tables/placeholders.h"

namespace lazuli::graph {

// What all the frontiers of one result share.
struct Reading {
  uint32_t code = 0;           // Of its spark.
  Id spine = 0;                // The placeholder at the end of its head's spine.
  std::vector<Id> missing;     // Its placeholders, some of which have ended.
  size_t misses = 0;           // In a row, or nearly.
  uint64_t turn = 0;           // Of the last.
  size_t bytes = 0;            // Spent on it.
  size_t allowance_bytes = 0;  // 0 until it is taken to be read whole.
  bool is_guess = false;
  Id request = 0;  // The last fetch for all that is left.
};

class WholeResults {
 public:
  explicit WholeResults(Placeholders& placeholders) : placeholders_(placeholders) {}

  // A write-back or a reply has come for `asked`, and left `frontier`.
  void on_packet(const Placeholder& asked, Frontier& frontier, size_t bytes);
  // A task of this node has entered the placeholder.
  void on_miss(const Placeholder& record);
  // Makes the fetch ask for the rest of its result too, if it should.
  void widen(const Placeholder& record, Fetch& fetch);
  // What to fetch ahead now.
  std::vector<Placeholder*> take_due();
  // Stops guessing, until it has learnt again.
  void forget() { habits_.clear(); }

 private:
  // Of the results of one code.
  struct Habit {
    bool is_for_spines = false;
    size_t bytes = 0;    // Of the last that was seen to be read whole, or of its spine.
    size_t granted = 0;  // How many guesses that earned,
    size_t guesses = 0;  // and how many are left.
    std::deque<std::weak_ptr<Reading>> unread;
  };

  void confirm(Reading& reading);
  void earn_guesses(Habit& habit, bool is_for_spines, size_t cost_bytes);
  void guess(Habit& habit);
  // Drops the placeholders that have ended, and returns one that can be fetched, or null.
  Placeholder* first_idle(Reading& reading);

  Placeholders& placeholders_;
  absl::flat_hash_map<uint32_t, Habit> habits_;
  std::vector<std::shared_ptr<Reading>> due_;
  std::vector<Id> due_spines_;
  uint64_t turn_ = 1;  // Counts the misses that were in another result than the one before.
};

}  // namespace lazuli::graph
