#include "snapshot/arrivals.h"

#include "base/switch.h"
#include "machine/spill/bales.h"
#include "policy/snapshots.h"

namespace lazuli::snapshot {
namespace {

// Every host spills its parts as it loads them, so that small programs reach that code. It is off because it
// slows a restore. Turn it on in tests: journal/bugs/snapshots/snapshot-that-does-not-fit.md.
const Switch kOverflow{"overflow", false};

}  // namespace

Arrivals::Part& Arrivals::numbered(size_t number) {
  while (parts_.size() <= number) parts_.emplace_back();
  return parts_[number];
}

void Arrivals::add(const wire::Piece& piece) {
  blob::Stock& stock = numbered(piece.number()).stock;
  size_t bytes = piece.bytes().size();
  for (const Part& part : parts_) bytes += part.stock.bytes();
  const bool has_room = bytes < run_.machine.heap().limit_bytes() / 2;
  if (piece.begins_file()) stock.begin_file();
  stock.add(piece.bytes(), has_room ? nullptr : &run_.machine.bales().cellar().disk());
}

bool Arrivals::split(const wire::Split& split) {
  Part& part = numbered(split.part());
  part.is_annexed = split.own_keeper() > 0;
  if (!std::exchange(part.is_split, true)) {
    part.stock.set_sieve(blob::Stock::Sieve::kAllButOpaque);
    return false;
  }
  part.stock.set_sieve(blob::Stock::Sieve::kOpaqueInUse);
  try {
    part.loader.emplace(run_, part.stock, split).survey(/*spills=*/true);
  } catch (const Error&) {
    failure_ = std::current_exception();
  }
  return true;
}

Files Arrivals::files() {
  Files all;
  try {
    for (Part& part : parts_) {
      if (failure_ || part.is_annexed) continue;
      if (!part.loader) part.loader.emplace(run_, part.stock);
      all.insert(part.loader->files().begin(), part.loader->files().end());
    }
  } catch (const Error&) {
    failure_ = std::current_exception();
  }
  return all;
}

LoadedPart Arrivals::load(const wire::Begin& order, graph::CrossingsJoiner& joiner, Time now) {
  uint64_t bytes = order.heap_bytes();
  for (const auto& [file, size_bytes] : files()) bytes += size_bytes;
  std::deque<Part> parts = std::exchange(parts_, {});
  if (failure_) std::rethrow_exception(failure_);
  const bool spills = kOverflow || bytes >= policy::most_loaded_bytes(run_.machine.heap().limit_bytes());
  // They collect, so they come first.
  for (; !parts.empty() && parts.back().is_annexed; parts.pop_back())
    parts.back().loader.value().load(joiner, now);
  LoadedPart all;
  for (uint32_t number = 0; !parts.empty(); parts.pop_front(), ++number) {
    Part& part = parts.front();
    part.loader.value().survey(spills);
    LoadedPart loaded = part.loader.value().load(joiner, now);
    all.log += loaded.log;
    if (order.has_base_part() && order.base_part() == number)
      all.recollection = std::move(loaded.recollection);
  }
  return all;
}

}  // namespace lazuli::snapshot
