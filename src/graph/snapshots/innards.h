// What snapshots need of a GlobalHeap.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <vector>

#include "heap/heap.h"

namespace lazuli::graph {

class Component;
struct Copying;
class Demands;
class Regions;
class Severances;
struct Tables;

struct Innards {
  Tables& tables;
  Severances& severances;
  Copying& copying;
  Regions& regions;
  Demands& demands;
  std::vector<Component*> components;
  absl::flat_hash_map<uint32_t, heap::Handle>& constants;  // By the number of their code.
  std::function<Value(uint32_t)> constant;
};

}  // namespace lazuli::graph
