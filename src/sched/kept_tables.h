// Keeps the entries of the lazy tables and trees that the root's sparks share, and puts them back in a later
// run. It is the loop's, with the evaluators stopped. All its references are weak.
//
// A part of something named is named by the fields that lead to it. It walks what is evaluated, and watches
// what is not: a part that was seen as a thunk is an *entry*, and may have been dear.
//
//                .-- has a record: it is given that value
//     an entry --+-- is marked: it is evaluated now, since there are records below it --.
//                '-- otherwise --> watched ---------------------------------------------+--> evaluated
//
//     evaluated --+-- throughout, and not large: recorded, and the entries above it are marked
//                 '-- otherwise: walked
//
// A mark is an empty record. An entry that another node has evaluated is fetched for its record.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "graph/global_heap.h"
#include "heap/weak_list.h"
#include "sched/kept_work.h"
#include "sched/lineage.h"
#include "sched/recorded_values.h"
#include "sched/scheduler.h"

namespace lazuli::sched {

class KeptTables : private heap::Roots {
 public:
  struct Counts {
    uint64_t kept = 0;
    uint64_t recalled = 0;
    uint64_t effort = 0;  // Objects looked at.
  };

  KeptTables(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& global_heap,
             const CodeNumbers& code, const Lineage& lineage, RecordedValues& values, KeptWork& kept);
  KeptTables(const KeptTables&) = delete;
  KeptTables& operator=(const KeptTables&) = delete;
  ~KeptTables() override;

  void add(Value table, const Name& name);
  // Puts back what it can. Returns whether it waits for entries that it has had evaluated.
  bool restore();
  // Records that have come since its last look are not missed.
  void look_up_again();
  // `age` is the job's. Looking for entries may be in vain, so it has a small part of that.
  void keep(Duration age, const std::function<bool()>& may_go_on);

  [[nodiscard]] bool empty() const {
    return watched_.empty() && forced_.empty() && added_.empty() && unwalked_.empty() && awaited_.empty();
  }
  [[nodiscard]] const Counts& counts() const { return counts_; }

 private:
  // What add() was given. Several often lead to the same objects. The earliest is likeliest to have the same
  // name in another run, so the others are dropped.
  struct Table {
    uint64_t serial = 0;
    bool is_dropped = false;
  };
  // An entry that has been walked.
  struct Branch {
    Name name;
    std::shared_ptr<Branch> above;
    std::shared_ptr<Table> table;
    bool is_awaited = false;  // An earlier run has marked it.
    bool is_marked = false;
    int64_t fuel = 0;  // How many more evaluated objects may be walked.
  };
  enum class Absence : uint8_t { kNone, kSeen, kFetched };
  struct Part {
    Value value;
    Name name;
    std::shared_ptr<Branch> above;
    uint32_t depth = 0;
    Absence absence = Absence::kNone;
    uint32_t next = 0;  // The first of its fields that has not been walked.
  };

  // Returns whether it has taken the entry.
  bool recall(const Part& entry);
  void begin_walk(const Part& entry);
  // Looks at some of its fields. Returns whether it is done with it.
  bool walk(Part& part);
  heap::WeakList<Part>& unwalked(const Branch& branch) { return branch.is_awaited ? awaited_ : unwalked_; }
  // Returns false if another table has it.
  bool claim(const Part& part);
  void gather(Part& entry, Value remote);
  bool record(const Part& entry, Value value);

  void sweep(heap::Collector& collector) override;

  machine::Machine& machine_;
  Scheduler& scheduler_;
  graph::GlobalHeap& global_heap_;
  const CodeNumbers& code_;
  const Lineage& lineage_;
  RecordedValues& values_;
  KeptWork& kept_;
  heap::WeakList<Part> added_;
  heap::WeakList<Part> unwalked_;
  heap::WeakList<Part> awaited_;  // The unwalked that have records below them.
  heap::WeakList<Part> watched_;
  heap::WeakList<Part> forced_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Table>> walked_;  // By object, for the first few.
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> restored_;   // Tables and objects, during restore().
  uint64_t tables_ = 0;
  ByteWriter flat_;
  uint64_t recording_effort_ = 0;
  // Fetches that it may begin. One that gives a record earns two.
  int64_t fetches_left_ = 8;
  bool looks_up_ = false;
  Counts counts_;
};

}  // namespace lazuli::sched
