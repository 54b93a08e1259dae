// Names the root's sparks by how they were born. Equal names mean equal values, in any run of the job.
//
// One thread at a time, under Access: other evaluators may be running. All its references are weak.
//
// Note [Lineage]
// A spark is described as it is made, before anyone else can see it, with its thunks as they stand. So the
// description does not depend on who evaluates what. The thunks, functions and large data in it are then
// *pinned*: whatever they turn into, and on whichever node, later descriptions refer to them by their place
// in this one. A shared table is therefore read once, and the results of earlier sparks not at all.
//
// Large data has a description of its own, which may be read a part at a time. But up to its first `par` a
// job is one sequential evaluation, in which timing decides only whether a variable is still a thunk (Note
// [Eager paths]). So that spark's variables have the same values in every run, and large data that they reach
// through values alone is pinned unread. Nothing below another thunk is: equal values may be made by thunks
// that hold different things, as selectors do.
//
//     described --------- all that it uses has a name ---------> named
//     reading ----------- all of it has been read -------------> named
//        '--- it holds something absent or under way, or has become garbage ---> failed
//
// A number has no identity to pin. So a pin that has become a number stands for that number, and a name is
// best asked for late. A race can give a spark another name in another run, which costs only time. The
// reports of a search (machine/board.h) differ between runs, but so do their names, which include the
// search's id.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "machine/machine.h"
#include "sched/closure_name.h"

struct XXH3_state_s;

namespace lazuli::sched {

// The name of a part of what has a name.
Name name_of_part(const Name& whole, uint64_t place, uint64_t kind = 0);

class Lineage : private heap::Roots {
 public:
  struct Birth;
  struct Pin {
    enum class Role : uint8_t { kPrivate, kShared, kSpark };

    std::optional<Value> object;  // Until it is garbage, or a number.
    std::shared_ptr<Birth> birth;
    uint32_t place = 0;
    Role role = Role::kPrivate;
    absl::InlinedVector<uint64_t, 3> number;  // Its description, once it is one.
    std::shared_ptr<Pin> selected;            // A selector only stands for this.
  };
  using PinPointer = std::shared_ptr<Pin>;

  Lineage(machine::Machine& machine, const CodeNumbers& code);
  Lineage(const Lineage&) = delete;
  Lineage& operator=(const Lineage&) = delete;
  ~Lineage() override;

  // Null if it can have no name.
  PinPointer describe(Value spark, bool is_first_par = false);
  // The pins other than sparks that a second description has used since the last call, and those of the first
  // `par`.
  std::vector<PinPointer> take_shared() { return std::exchange(shared_, {}); }
  // Makes a pin that has been evaluated known by its value too. A collection also does.
  void update(const PinPointer& pin);
  void update_all();
  [[nodiscard]] size_t unevaluated() const { return unevaluated_.size(); }
  // A new object, for a pin that has become a number.
  Value number_of(const Pin& pin);
  [[nodiscard]] bool is_spark(Value value) const;

  // Reads about so many words of large data. Returns whether any of them was a thunk.
  bool read(size_t words);
  [[nodiscard]] bool is_reading() const { return !readings_.empty(); }
  // Nothing while it waits for read(), and for ever if it has failed.
  std::optional<Name> name_of(const Pin& pin);
  [[nodiscard]] static bool has_failed(const Pin& pin);

  // Words and objects that it has looked at.
  [[nodiscard]] uint64_t effort() const { return effort_; }

 private:
  enum class Bulk : uint8_t { kClosed, kOpen, kLarge };
  // A value, past its links and the selectors that are ready; or else the first pin on the way.
  struct Met {
    Value value;
    const PinPointer* pin = nullptr;
  };
  struct Step {
    Value value;
    uint32_t next = 0;  // If it is not 0, the rest of an array.
  };
  struct Reading {
    std::shared_ptr<Birth> birth;
    std::vector<Step> steps;
  };
  using Pins = absl::flat_hash_map<uint64_t, PinPointer>;

  [[nodiscard]] const PinPointer* find(Value value) const;
  void insert(const PinPointer& pin);
  PinPointer pin(Value object, std::shared_ptr<Birth> birth, uint32_t place);
  Met meet(Value value, uint64_t before_serial);
  Bulk bulk_of(Value data);
  // Appends its header and raw words, and gives its pointers unless it is an array. It must be evaluated or a
  // thunk, and returns false if it has stopped being so.
  bool spell(Value object, std::vector<uint64_t>& words, absl::InlinedVector<Value, 8>& pointers);
  void use(Birth& birth, const PinPointer& pin);
  PinPointer begin_reading(Value data);
  // Returns false if it has no name.
  bool refer(PinPointer held, std::vector<uint64_t>& words);
  void conclude(Birth& birth);
  // Returns false if the reading has failed.
  bool read_step(Reading& reading, bool& has_thunk);
  void end_reading(bool has_succeeded);

  void sweep(heap::Collector& collector) override;

  machine::Machine& machine_;
  const CodeNumbers& code_;
  Pins young_;
  Pins old_;
  std::vector<PinPointer> unevaluated_;
  std::vector<PinPointer> shared_;
  std::deque<Reading> readings_;
  // These four are of the first reading.
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> hash_;
  std::vector<uint64_t> unhashed_;
  std::array<absl::flat_hash_map<uint64_t, uint64_t>, 2> numbered_;  // The old objects, and the young.
  uint64_t steps_taken_ = 0;
  uint64_t serial_ = 0;
  uint64_t effort_ = 0;
};

}  // namespace lazuli::sched
