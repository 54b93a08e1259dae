// What evaluators leave for the node's loop about the sparks that they make. Each writes only its
// own page, under heap access; the loop reads them all while the evaluators are stopped.
#pragma once

#include <cstddef>
#include <vector>

#include "heap/heap.h"
#include "sched/local/grains.h"
#include "sched/local/rank.h"

namespace lazuli::sched {

class Notes : private heap::Roots {
 public:
  struct Spark {
    Value thunk;  // Weak.
    Rank rank;
    bool is_wanted = true;  // Otherwise it is only a sample.
  };
  struct List {
    uint32_t code = 0;
    size_t length = 0;
  };
  struct Listed {
    Value value;  // Weak. It may have been evaluated.
    Header header;
  };
  struct alignas(heap::kCacheLineBytes) Page {
    std::vector<Spark> made;      // They are in a queue too.
    std::vector<Spark> refused;   // Taken from a queue and not started, since their input is on another node.
    std::vector<uint32_t> codes;  // Of sparks, each at least the first time that it is seen.
    std::vector<List> rounds;     // See Note [Shares].
    std::vector<Listed> listed;   // The sparks of long lists.
  };

  Notes(heap::Heap& heap, size_t evaluators) : heap_(heap), pages_(evaluators) { heap_.add_roots(this); }
  Notes(const Notes&) = delete;
  Notes& operator=(const Notes&) = delete;
  ~Notes() override { heap_.remove_roots(this); }

  Page& own() { return pages_[heap::this_evaluator()]; }
  std::vector<Page>& pages() { return pages_; }

 private:
  void sweep_part(const heap::Collector& collector, size_t evaluator) override {
    Page& page = pages_[evaluator];
    for (Listed& listed : page.listed) {
      if (!collector.survives(listed.value)) listed.value = {};
    }
    for (std::vector<Spark>* sparks : {&page.made, &page.refused}) {
      for (Spark& spark : *sparks) {
        if (!collector.survives(spark.thunk)) spark.thunk = {};
      }
      std::erase_if(*sparks, [](const Spark& spark) { return spark.thunk.is_evaluated(); });
    }
  }

  heap::Heap& heap_;
  std::vector<Page> pages_;
};

}  // namespace lazuli::sched
