// The goals of one task that forces a value: see Note [Forcing]. One evaluator at a time uses a Forcer,
// inside its runs. Several share a Chore.
//
//   walking --meets a thunk--> evaluating --it has its value--> walking --nothing is left--> over
//                                  '--fails, waits or has no credit--> over, and another takes its frames
//
// A task that is over in the middle of a thunk sleeps. If that thunk is needed, the task finishes it and
// ends.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "graph/codec/walk.h"
#include "graph/hints/reading/forced_bytes.h"
#include "graph/names/tables.h"
#include "machine/machine.h"
#include "policy/forcing.h"

namespace lazuli::graph {

// Whether it is a large array of thunks that hold nothing of their own. Those are the sparks' work, and are
// cheap to send: see Note [Lazy arrays].
bool is_lazy_table(Value object);
// Whether a walk should look below an evaluated object: no seal and no other walk has been there.
bool is_unwalked(Value object);
// Whether it is a thunk that no other rule has reserved.
bool may_be_forced(Value object, Header header, const Tables& tables);

using Variables = absl::InlinedVector<Value, 8>;

// None if the thunk has been entered since it had that header.
Variables variables_of(Value thunk, Header header);
void remove_variables(Variables& variables, const Variables& others);
// The objects that they reach through constructors and thunks. It stops at those that an earlier call has
// marked.
int64_t count_held(const Variables& variables, int64_t most_objects, std::vector<Value>& scratch, bool marks);

// One value that is being forced. The evaluators change only what is atomic or under the mutex.
struct Chore {
  // Gives the frame of an evaluated object, unless it is to be left alone, and marks it. `closures` is the
  // note of its parent's frame: functions have no marks, so a walk passes only a few in a row.
  static std::optional<Walk::Frame> enter(Value object, uint64_t closures);
  // Cuts the frames into at least so many, if it can. It needs a pause.
  void split(size_t parts);

  Variables shared_variables;  // Of some of its thunks.

  std::mutex mutex;
  std::vector<Walk::Frame> frames;     // That no task has taken.
  std::vector<uint32_t> missed_codes;  // Of the thunks that tasks have given up.
  std::vector<Header> sparking_codes;  // Of those that it has stopped at a spark.

  std::atomic<uint64_t> thunks = 0;
  std::atomic<uint64_t> runs = 0;
  // That may yet earn credit for thunks that hold them. Several may hold the same, and the heap has no more.
  std::atomic<int64_t> holdable_objects = 0;
};

class Forcer final : public machine::Goals {
 public:
  Forcer(const Tables& tables, ForcedBytes& bytes, std::shared_ptr<Chore> chore)
      : tables_(tables), bytes_(bytes), chore_(std::move(chore)) {}

  // These three need a pause.
  [[nodiscard]] bool is_over() const { return is_over_; }
  void stop();
  void trace(heap::Collector& collector);

 private:
  std::optional<Value> next_goal() override;
  bool may_allocate(size_t bytes) override;
  bool may_show() override;
  void before_run() override;
  void after_run(machine::Outcome::Kind kind) override;
  bool should_sleep(Duration took, size_t made_bytes) override;

  [[nodiscard]] bool is_below_thunk() const { return frames_.size() > first_new_frame_; }
  bool take_frame();
  void visit(Value object, uint64_t closures, bool is_new);
  void begin_thunk(Value thunk, Header header);
  void count_allocation();
  [[nodiscard]] bool has_credit() const;
  [[nodiscard]] bool has_room(size_t bytes) const;
  // Returns whether the run has made any.
  bool drop_sparks();
  void miss();
  void end();

  const Tables& tables_;  // It reads only what a pause changes.
  ForcedBytes& bytes_;
  const std::shared_ptr<Chore> chore_;
  bool is_over_ = false;
  bool is_in_thunk_ = false;  // When it came to be over.
  bool has_slept_ = false;    // So it runs only because it is needed.

  std::vector<Walk::Frame> frames_;
  size_t first_new_frame_ = SIZE_MAX;  // From here on, they are of what the last old thunk has made.
  Value goal_;                         // The thunk under way, or an immediate.
  Header goal_header_;
  Value scout_;  // The evaluator's, during a run.
  Value old_thunk_;
  uint32_t old_code_ = 0;
  Variables last_variables_;  // Of the old thunk.
  std::vector<Value> held_;

  int64_t objects_left_ = policy::kFirstObjects;
  Duration time_left_ = policy::kFirstTime;
  Duration most_time_ = policy::kMostSavedTime;
  int64_t steps_left_ = 0;  // Of this run.
  // The chore has yet to hear of these two.
  uint64_t thunks_ = 0;
  int64_t held_objects_ = 0;
  const uint64_t* top_ = nullptr;
  size_t allocated_bytes_ = 0;  // Since the last old thunk, with the garbage.
  size_t uncharged_bytes_ = 0;
};

}  // namespace lazuli::graph
