// A machine whose heap a test writes as a snapshot does, or into which it loads one.
#pragma once

#include <mutex>

#include "snapshot/heap_loader.h"
#include "snapshot/heap_writer.h"
#include "snapshot/writing.h"

namespace lazuli::snapshot {

struct Place : machine::Host {
  explicit Place(size_t limit_bytes = size_t{256} << 20, Disk* disk = nullptr)
      : machine({.heap = {.limit_bytes = limit_bytes}, .disk = disk}, *this) {}
  std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }

  Value pair(Value first, Value second) {
    const Value made = heap.allocate(Header::make(Kind::Constructor, 1, 2));
    made.pointer(0) = first;
    made.pointer(1) = second;
    return made;
  }

  Value numbers(int64_t count) {
    Value list;
    while (count > 0) list = pair(Value::small_word(--count), list);
    return list;
  }

  Value cell(Value contents, Value region) {
    const Value made = heap.allocate(abi::kCell);
    made.pointer(0) = contents;
    made.pointer(1) = region;
    return made;
  }

  wire::Summary write(const std::vector<Value>& kept, const blob::Sink& sink,
                      const std::vector<Value>& mentioned = {}) {
    if (!builds_on_last) last = {};
    HeapWriter writer(
        machine, [](Value remote) { return remote.pointers().empty() ? remote : remote.pointer(0); }, last,
        threads);
    for (const Value value : kept) writer.keep(value);
    for (const Value value : mentioned) writer.mention(value);
    writer.trace();
    blob::Output out(sink, last.catalogue, ++epoch, threads);
    wire::Summary summary;
    summary.set_heap_bytes(writer.write(out));
    return summary;
  }

  std::string write(const std::vector<Value>& kept, const std::vector<Value>& mentioned = {}) {
    std::string bytes;
    std::mutex mutex;
    const auto append = [&](std::string_view more) {
      const std::scoped_lock lock(mutex);
      bytes += more;
    };
    write(kept, append, mentioned);
    return bytes;
  }

  LoadedHeap load(const std::string& bytes) { return load(std::vector{bytes}); }

  LoadedHeap load(const std::vector<std::string>& files) {
    blob::Stock stock;
    for (const std::string& file : files) {
      stock.begin_file();
      for (size_t at = 0; at < file.size(); at += 1001) stock.add(file.substr(at, 1001), nullptr);
    }
    blob::Input in(stock, threads);
    LoadedHeap loaded = HeapLoader(machine, in, spills).load();
    in.finish();
    last = loaded.recollection;
    last.catalogue = stock.catalogue(in.key());
    return loaded;
  }

  // As a host or an annex reads it: twice, and in the first place without its opaque frames.
  LoadedHeap load(const std::string& file, const Split& split) {
    blob::Stock stock;
    const auto feed = [&](blob::Stock::Sieve sieve) {
      stock.set_sieve(sieve);
      stock.begin_file();
      for (size_t at = 0; at < file.size(); at += 1001) stock.add(file.substr(at, 1001), nullptr);
    };
    feed(blob::Stock::Sieve::kAllButOpaque);
    blob::Input in(stock, threads);
    HeapLoader loader(machine, in, /*spills=*/true, split);
    feed(blob::Stock::Sieve::kOpaqueInUse);
    stocked_bytes = stock.bytes();
    return loader.load();
  }

  machine::Machine machine;
  heap::Heap& heap = machine.heap();
  size_t threads = 1;
  bool spills = false;
  bool builds_on_last = false;
  Recollection last;
  uint32_t epoch = 0;
  size_t stocked_bytes = 0;
};

}  // namespace lazuli::snapshot
