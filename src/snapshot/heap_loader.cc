#include "snapshot/heap_loader.h"

#include <cstring>
#include <span>

#include "base/bytes.h"
#include "snapshot/heap_format.h"

namespace lazuli::snapshot {
namespace {

class HeapLoader {
 public:
  HeapLoader(machine::Machine& machine, Input& in) : machine_(machine), in_(in) {}

  LoadedHeap load() {
    const std::string bytes = in_.read_sized();
    ByteReader index(bytes);
    allocate_slabs(index);
    loaded_.stand_ins.resize(index.varint());
    for (Value& stand_in : loaded_.stand_ins) {
      stand_in = machine_.make_remote(0, 1, kStandInSubkind);
      stand_in.raw(0) = 0;  // No placeholder's id.
    }
    read_tasks(index);
    read_cells(index);
    loaded_.values.resize(index.count());
    for (Value& value : loaded_.values) value = decode(index.word());
    for (const std::span<uint64_t> slab : slabs_) read_slab(slab);
    return std::move(loaded_);
  }

 private:
  void allocate_slabs(ByteReader& index) {
    slabs_.resize(index.count());
    for (std::span<uint64_t>& slab : slabs_) {
      const size_t words = index.varint();
      if (words > heap_.limit_bytes() || heap_.old_bytes() + words * sizeof(uint64_t) > heap_.limit_bytes())
        throw heap::OutOfMemory("it needs more than the node's {} MiB", heap_.limit_bytes() >> 20);
      heap_.note_lasting(words * sizeof(uint64_t));
      slab = {heap_.allocate_words(words), words};
    }
  }

  [[nodiscard]] Value decode(uint64_t bits) const {
    if (is_written_as_it_is(Value{bits})) return {bits};
    const auto offset = static_cast<uint32_t>(bits);
    if (bits >> 32 == kRemoteSlab) return loaded_.stand_ins.at(offset / sizeof(uint64_t));
    return {reinterpret_cast<uint64_t>(slabs_.at((bits >> 32) - 1).data()) + offset};
  }

  void read_tasks(ByteReader& index) {
    for (size_t count = index.count(); count > 0; --count) {
      const auto old_id = static_cast<machine::TaskId>(index.varint());
      machine::SavedTask task{.state = static_cast<machine::Task::State>(index.byte()),
                              .value = {index.word()},
                              .allocation = {.primitive = static_cast<Primitive>(index.byte()),
                                             .word = index.varint(),
                                             .is_long = index.byte() != 0}};
      const std::string_view stack = index.sized();
      task.stack.resize(stack.size() / sizeof(uint64_t));
      std::memcpy(task.stack.data(), stack.data(), task.stack.size() * sizeof(uint64_t));
      task.for_each_value([&](uint64_t& bits) { bits = decode(bits).bits; });
      loaded_.tasks[old_id] = machine_.restore(std::move(task));
    }
  }

  void read_cells(ByteReader& index) {
    machine::Cells::Saved cells{.last_let_go = static_cast<int64_t>(index.varint())};
    for (size_t count = index.count(); count > 0; --count)
      cells.entries.push_back(
          {static_cast<int64_t>(index.varint()), decode(index.word()), decode(index.word())});
    machine_.cells().restore(cells);
  }

  void read_slab(std::span<uint64_t> slab) {
    in_.read(slab.data(), slab.size_bytes());
    while (!slab.empty()) {
      const Header header{slab[0]};
      if (header.words() > slab.size()) throw Error("a part of a snapshot is malformed");
      if (header.is_blackhole()) slab[0] += (uint64_t{loaded_.tasks.at(header.task())} - header.task()) << 32;
      for (uint64_t& field : slab.subspan(1, header.pointer_count()))
        heap_.write(reinterpret_cast<Value&>(field), decode(field));
      slab = slab.subspan(header.words());
    }
  }

  machine::Machine& machine_;
  heap::Heap& heap_ = machine_.heap();
  Input& in_;
  std::vector<std::span<uint64_t>> slabs_;
  LoadedHeap loaded_;
};

}  // namespace

LoadedHeap load_heap(machine::Machine& machine, Input& in) {
  try {
    return HeapLoader(machine, in).load();
  } catch (const std::out_of_range&) {
    throw Error("a part of a snapshot is malformed");
  }
}

}  // namespace lazuli::snapshot
