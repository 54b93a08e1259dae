#include "sched/kept_tables.h"

#include <algorithm>

#include "sched/flat_value.h"

namespace lazuli::sched {
namespace {

// Beyond this it is a stream, and no tree.
constexpr uint32_t kMaxDepth = 96;
constexpr uint32_t kMaxSharedDepth = 8;
constexpr size_t kMaxWalked = 512;
constexpr size_t kMaxWatched = size_t{1} << 17;
// A walk ends where the data is strict.
constexpr int64_t kFirstFuel = 1024;
constexpr int64_t kFuelPerEntry = 16;
// Of the job's age, for each object that is looked at: about 200 times what that takes.
constexpr Duration kAgePerLook = 3us;
constexpr uint64_t kFirstLooks = 200'000;
constexpr size_t kHeapBytesPerLook = 2;
constexpr uint64_t kLooksPerRecord = 64;
constexpr Duration kLeastAgeToGather = 200ms;
constexpr int64_t kMaxFetches = 256;
constexpr uint64_t kEffortPerFetch = 500;
constexpr size_t kFieldsAtOnce = 2048;
constexpr size_t kMaxEntryBytes = size_t{64} << 10;

bool always() { return true; }

}  // namespace

KeptTables::KeptTables(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& global_heap,
                       const CodeNumbers& code, const Lineage& lineage, RecordedValues& values,
                       KeptWork& kept)
    : machine_(machine),
      scheduler_(scheduler),
      global_heap_(global_heap),
      code_(code),
      lineage_(lineage),
      values_(values),
      kept_(kept) {
  machine_.heap().add_roots(this);
}

KeptTables::~KeptTables() { machine_.heap().remove_roots(this); }

void KeptTables::add(Value table, const Name& name) {
  // It stands above the table, and is never marked.
  auto top =
      std::make_shared<Branch>(Branch{.table = std::make_shared<Table>(Table{++tables_}), .is_marked = true});
  added_.add({table, name, std::move(top)});
}

bool KeptTables::recall(const Part& entry) {
  const std::optional<std::string_view> record = looks_up_ ? kept_.find(entry.name) : std::nullopt;
  const Value thunk = follow(entry.value);
  if (!record || thunk.is_evaluated()) return false;
  if (record->empty()) {
    scheduler_.tasks().start(thunk, Rank::awaited(), Urgency::kAwaited);
    forced_.add(entry);
  } else if (thunk.kind() == Kind::Remote) {
    global_heap_.supply(thunk, values_.read(*record));
    ++counts_.recalled;
  } else if (thunk.header().is_thunk()) {
    machine_.resolve(thunk, values_.read(*record));
    ++counts_.recalled;
  }
  return true;
}

void KeptTables::begin_walk(const Part& entry) {
  const bool is_awaited = looks_up_ && kept_.find(entry.name);
  auto branch = std::make_shared<Branch>(
      Branch{entry.name, entry.above, entry.above->table, is_awaited, is_awaited, kFirstFuel});
  unwalked(*branch).add({follow(entry.value), entry.name, branch, entry.depth});
}

bool KeptTables::claim(const Part& part) {
  if (part.next > 0 || part.depth >= kMaxSharedDepth) return true;
  const std::shared_ptr<Table>& table = part.above->table;
  const auto found = walked_.find(part.value.bits);
  if (found == walked_.end()) {
    if (walked_.size() < kMaxWalked) walked_.emplace(part.value.bits, table);
    return true;
  }
  if (part.above->is_awaited) return true;
  if (found->second->serial <= table->serial) return false;
  std::exchange(found->second, table)->is_dropped = true;
  return true;
}

bool KeptTables::walk(Part& part) {
  // It may have been given up for a placeholder.
  if (part.value.is_immediate() || !part.value.is_evaluated() || part.depth >= kMaxDepth) return true;
  if (part.above->table->is_dropped || !claim(part)) return true;
  const Header header = part.value.header();
  const uint64_t kind = header.kind() == Kind::Function ? uint64_t{1} + code_.number_of(header.low()) : 0;
  int64_t& fuel = part.above->fuel;
  const size_t end = std::min(header.pointer_count(), part.next + kFieldsAtOnce);
  for (; part.next < end; ++part.next) {
    ++counts_.effort;
    const Value value = follow(part.value.pointer(part.next));
    if (value.is_immediate() || (value.is_evaluated() && (value.pointers().empty() || --fuel < 0)) ||
        machine::is_state(value) || lineage_.is_spark(value))
      continue;
    // Data may be shared or cyclic, and the walks that restore have no share of the time to stop them.
    if (part.above->is_awaited && value.is_evaluated() &&
        !restored_.emplace(part.above->table->serial, value.bits).second)
      continue;
    Part child{value, name_of_part(part.name, part.next, kind), part.above, part.depth + 1};
    counts_.effort += 8;
    if (value.is_evaluated()) {
      if (unwalked(*part.above).size() < kMaxWatched) unwalked(*part.above).add(std::move(child));
      continue;
    }
    fuel = std::max<int64_t>(fuel, 0) + kFuelPerEntry;
    if (!recall(child) && watched_.size() < kMaxWatched) watched_.add(std::move(child));
  }
  return end == header.pointer_count();
}

// The job may be about to fetch it anyway, so the first look only notes it.
void KeptTables::gather(Part& entry, Value remote) {
  if (entry.absence == Absence::kNone) {
    entry.absence = Absence::kSeen;
  } else if (entry.absence == Absence::kSeen && entry.depth > 0 && fetches_left_ > 0 &&
             global_heap_.is_begun(remote)) {
    entry.absence = Absence::kFetched;
    --fetches_left_;
    counts_.effort += kEffortPerFetch;
    recording_effort_ += kEffortPerFetch;
    global_heap_.on_blocked(remote, /*demanded=*/false);
  }
}

bool KeptTables::record(const Part& entry, Value value) {
  ByteWriter& out = flat_;
  out.clear();
  const bool is_closed =
      write_closed(out, machine_, code_, value, entry.depth == 0 ? kMaxFlatBytes : kMaxEntryBytes);
  const uint64_t effort = 8 + out.size() / 4;
  counts_.effort += effort;
  if (!is_closed) return false;
  recording_effort_ += effort + kLooksPerRecord;
  if (kept_.add(0, entry.name, out.view())) ++counts_.kept;
  for (Branch* branch = entry.above.get(); branch != nullptr && !std::exchange(branch->is_marked, true);
       branch = branch->above.get())
    kept_.add(0, branch->name, {});
  return true;
}

bool KeptTables::restore() {
  added_.visit(always, [&](const Part& table) {
    if (follow(table.value).is_evaluated()) {
      begin_walk(table);
    } else if (!recall(table)) {
      watched_.add(table);
    }
    return true;
  });
  forced_.visit(always, [&](const Part& entry) {
    const Value value = machine_.inspect(entry.value);
    if (value.is_evaluated()) begin_walk(entry);
    return value.is_evaluated() || value.kind() == Kind::Failure;
  });
  // A tree is no larger than the heap. A walk that is has met a cycle, and would never end.
  const uint64_t most_looks = counts_.effort + kFirstLooks + machine_.heap().old_bytes() / kHeapBytesPerLook;
  while (!awaited_.empty())
    awaited_.visit(always, [&](Part& part) { return counts_.effort > most_looks || walk(part); });
  restored_ = {};
  return !forced_.empty();
}

void KeptTables::look_up_again() {
  looks_up_ = true;
  watched_.rewind();
  watched_.visit(always, [&](const Part& entry) { return recall(entry); });
}

void KeptTables::keep(Duration age, const std::function<bool()>& may_go_on) {
  const uint64_t most_looks = kFirstLooks + age / kAgePerLook;
  const auto may_look = [&] { return counts_.effort < most_looks + recording_effort_ && may_go_on(); };
  const auto may_walk = [&] { return watched_.size() < kMaxWatched && may_look(); };
  while (!unwalked_.empty() && unwalked_.visit(may_walk, [&](Part& part) { return walk(part); })) continue;
  watched_.visit(may_look, [&](Part& entry) {
    ++counts_.effort;
    if (entry.above->table->is_dropped) return true;
    const Value value = follow(entry.value);
    if (!value.is_evaluated()) {
      if (age >= kLeastAgeToGather && value.kind() == Kind::Remote) gather(entry, value);
      return false;
    }
    if (lineage_.is_spark(value)) return true;
    if (!record(entry, value)) {
      begin_walk(entry);
    } else if (entry.absence == Absence::kFetched) {
      fetches_left_ = std::min(fetches_left_ + 2, kMaxFetches);
    }
    return true;
  });
}

void KeptTables::sweep(heap::Collector& collector) {
  for (heap::WeakList<Part>* list : {&added_, &unwalked_, &awaited_, &watched_, &forced_})
    list->sweep(collector);
  const auto is_young = [&](const auto& entry) { return collector.is_young(Value{entry.first}); };
  if (!collector.is_major() && std::ranges::none_of(walked_, is_young)) return;
  for (auto& [bits, table] : std::exchange(walked_, {})) {
    if (Value object{bits}; collector.survives(object)) walked_.emplace(object.bits, std::move(table));
  }
}

}  // namespace lazuli::sched
