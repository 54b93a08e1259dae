// The slots of a heap's Handles. Thread-safe under Access.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "heap/roots.h"

namespace lazuli::heap {

class Handles : public Roots {
 public:
  Value* add();
  void remove(Value* slot);
  // It now holds a young object, and did not before.
  void note_young(Value* slot);

  void trace(Collector& collector) override;

 private:
  std::mutex mutex_;
  std::deque<Value> slots_;
  std::vector<Value*> young_;
  std::vector<Value*> free_;
};

}  // namespace lazuli::heap
