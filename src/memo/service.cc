#include "memo/service.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <queue>
#include <utility>

#include "memo/audit.h"

namespace lazuli::memo {
namespace {

// The constructors of Control.Parallel.Memo's Lookup.
constexpr Header kFound = Header::make(Kind::Constructor, 0, 1);
constexpr Header kTicket = Header::make(Kind::Constructor, 1, 1, 3);

// What an evaluator makes beyond this, while the link is behind, is not pushed.
constexpr size_t kMostOutboxBytes = size_t{256} << 10;

// In a table, a word is its 1 to 8 low bytes that are in use. A draft has a zero after its own, at least one.
bool is_draft(std::string_view bytes) { return bytes.size() > 1 && bytes.back() == 0; }
std::string_view unpadded(std::string_view bytes) {
  return bytes.substr(0, bytes.find_last_not_of('\0') + 1);
}

bool is_word(Value flat) { return flat.is_immediate() || flat.kind() == Kind::Constructor; }
uint64_t word_in(Value flat) { return flat.is_immediate() ? flat.payload() : flat.raw(0); }
size_t used_bytes(Value draft) { return (draft.object()[1] + 7) / 8 - sizeof(uint64_t); }

Digest key_in(Value ticket) { return {ticket.raw(1), ticket.raw(2)}; }

OpenEntry* entry_at(const WriteOnceTable::Place& place) {
  return reinterpret_cast<OpenEntry*>(place.mark().value_or(0));  // NOLINT(performance-no-int-to-ptr)
}

// It is a Box too.
Value found(heap::Heap& heap, Value value) {
  const Value box = heap.allocate_small(kFound, /*is_lasting=*/false);
  heap.write(box.pointer(0), value);
  return box;
}

size_t budget_bytes(const heap::Heap& heap) {
  return Budget::bytes_beside(heap.statistics().live_bytes, heap.limit_bytes());
}

}  // namespace

Service::Service(heap::Heap& heap, Disk* disk, uint64_t seed, std::function<bool(Value)> is_spoilt)
    : heap_(heap),
      disk_(disk),
      seed_(seed),
      is_spoilt_(std::move(is_spoilt)),
      budget_{budget_bytes(heap)},
      desks_(heap.evaluators()),
      open_(heap) {
  heap_.add_roots(this);
}

Service::~Service() { heap_.remove_roots(this); }

Value Service::open() {
  const std::scoped_lock lock(mutex_);
  ByteWriter origin;
  origin.word(seed_);
  origin.word(start_.time_since_epoch().count());
  origin.word(++tables_made_);
  ByteWriter out;
  out.raw(Digest::of(Digest::Of::kTable, origin.view(), node_).view());
  out.raw(node_);
  const Value name = heap_.make_bytes(out.view());
  const TablePointer table = add(out.view());
  hold(*table, name);
  recent(table->number) = {name, table};
  if (budget_.is_spent()) heap_.request_collection(/*major=*/false);
  return name;
}

Value Service::find(Value name, Value key) {
  const Digest whose = digest_in(name.bytes());
  MemoTable& table = table_of(name);
  const Digest digest = is_word(key) ? whose.key_for(word_in(key))
                                     : whose.key_for(key.bytes().substr(sizeof(uint64_t), used_bytes(key)));
  const WriteOnceTable::Found entry = table.entries.find(digest, desks_[heap::this_evaluator()].is_needed);
  if (entry.is_news && table.is_shared) ++table.outboxes[heap::this_evaluator()].news_read;
  if (!entry.value.empty() && !(kAudit && should_audit(digest, entry.is_news)))
    return found(heap_, value_of(entry.value));
  if (table.archive && entry.value.empty() && !entry.is_marked) {
    if (const std::string value = bring_back(table, digest); !value.empty())
      return found(heap_, value_of(value));
  }
  const Value ticket = heap_.allocate_small(kTicket, /*is_lasting=*/false);
  heap_.write(ticket.pointer(0), name);
  std::ranges::copy(std::array{table.number, digest.low, digest.high}, &ticket.raw(0));
  return ticket;
}

std::string Service::bring_back(MemoTable& table, Digest key) {
  std::string value = table.archive->find(key);
  if (value.empty()) return value;
  WriteOnceTable::Place place(table.entries, key);
  if (!place.mark()) place.set_value(value, source());
  if (budget_.is_spent()) heap_.request_collection(/*major=*/false);
  return value;
}

WriteOnceTable::Source Service::source() const {
  using enum WriteOnceTable::Source;
  return desks_[heap::this_evaluator()].is_needed ? kNeededWork : kSpeculation;
}

// Each entry that is evaluated again looks up others, so their number must be bounded.
bool Service::should_audit(Digest key, bool is_news) {
  constexpr uint64_t kHitsPerAudit = 4;
  Desk& desk = desks_[heap::this_evaluator()];
  if (++desk.hits % kHitsPerAudit != 0 || (!is_news && desk.audits >= desk.made / 2)) return false;
  ++desk.audits;
  desk.audited = key;
  return true;
}

Value Service::begin(uint32_t task, Value ticket, Value thunk) {
  if (Recursion* const recursion = recursions_.find(task, ticket.raw(0))) recursion->enter();
  MemoTable* const table = table_for(ticket);
  if (table == nullptr ||
      (kAudit && std::exchange(desks_[heap::this_evaluator()].audited, {}) == key_in(ticket)))
    return found(heap_, thunk);
  WriteOnceTable::Place place(table->entries, key_in(ticket));
  if (!place.value().empty()) return found(heap_, value_of(place.value()));
  if (OpenEntry* const first = entry_at(place)) {
    if (!is_spoilt_(first->thunk)) return found(heap_, first->thunk);
    open_.end(*first, {});
  }
  place.set_mark(reinterpret_cast<uint64_t>(&open_.add(thunk, table->number, key_in(ticket))));
  return found(heap_, thunk);
}

void Service::store(uint32_t task, Value ticket, Value value) {
  MemoTable* const table = table_for(ticket);
  if (table == nullptr) return;
  const uint64_t word = is_word(value) ? word_in(value) : 0;
  const std::string_view bytes =
      is_word(value)
          ? std::string_view(reinterpret_cast<const char*>(&word), (std::bit_width(word | 1) + 7) / 8)
          : value.bytes().substr(sizeof(uint64_t), std::max<size_t>(used_bytes(value), 1) + 1);
  if (Recursion* const recursion = recursions_.find(task, table->number))
    end_step(*recursion, *table, key_in(ticket), bytes);
  {
    WriteOnceTable::Place place(table->entries, key_in(ticket));
    OpenEntry* const entry = entry_at(place);
    if (kAudit) {
      for (const std::string_view known : {place.value(), owned(key_in(ticket))})
        if (!known.empty() && unpadded(known) != unpadded(bytes)) fail_audit();
    }
    place.set_value(bytes, source());
    if (entry == nullptr) return;
    const bool was_made_here = entry->stage != OpenEntry::Stage::kSetAside;
    open_.end(*entry, bytes);
    if (!was_made_here) return;
  }
  ++desks_[heap::this_evaluator()].made;
  if (budget_.is_spent()) heap_.request_collection(/*major=*/false);
  if (!table->is_shared) return;
  MemoTable::Outbox& outbox = table->outboxes[heap::this_evaluator()];
  const std::scoped_lock lock(outbox.lock);
  ++outbox.made;
  if (outbox.batch.view().size() + bytes.size() < kMostOutboxBytes) outbox.batch.add(key_in(ticket), bytes);
}

// Speculation has only the room that is left over, so what it repeats shows nothing.
void Service::end_step(Recursion& recursion, MemoTable& table, Digest key, std::string_view value) {
  const bool counts =
      desks_[heap::this_evaluator()].is_needed && !(table.archive && table.archive->is_held_up());
  recursion.leave(key, counts);
  if (!counts || !recursion.needs_disk()) return;
  if (table.archive) {
    table.archive->add(key, value);
  } else {
    table.wants_archive = true;
  }
}

Value Service::value_of(std::string_view bytes) {
  if (!is_draft(bytes)) {
    int64_t word = 0;
    for (size_t i = bytes.size(); i-- > 0;) word = word << 8 | static_cast<uint8_t>(bytes[i]);
    return Value::fits(word) ? Value::small_word(word) : heap_.make_word(word);
  }
  // Its reader needs a word to spare, even after a last field of no bits.
  const size_t length =
      heap::round_up(sizeof(uint64_t) + bytes.size(), sizeof(uint64_t)) + 2 * sizeof(uint64_t);
  const Value draft = heap_.allocate(Header::of_length(Kind::Bytes, length));
  std::memset(draft.data(), 0, length);
  std::ranges::copy(bytes, draft.data() + sizeof(uint64_t));
  draft.object()[1] = 8 * (sizeof(uint64_t) + bytes.size());
  return draft;
}

Service::Recent& Service::recent(uint64_t number) {
  auto& all = desks_[heap::this_evaluator()].recent;
  return all[number % all.size()];
}

MemoTable& Service::table_of(Value name) {
  Recent& known = recent(number_in(name.bytes()));
  if (known.name != name) known = {name, table_named(name)};
  return *known.table;
}

// Like any field, the name may have been spilled, left on another node, or lost.
MemoTable* Service::table_for(Value ticket) {
  const Value name = follow(ticket.pointer(0));
  return name.is_evaluated() && name.kind() == Kind::Bytes ? &table_of(name) : table_numbered(ticket.raw(0));
}

MemoTable* Service::table_numbered(uint64_t number) {
  Recent& known = recent(number);
  if (known.table != nullptr && known.table->number == number) return known.table.get();
  const std::scoped_lock lock(mutex_);
  const auto found = tables_.find(number);
  known = {{}, found == tables_.end() ? nullptr : found->second};
  return known.table.get();
}

Service::TablePointer Service::table_named(Value name) {
  const std::scoped_lock lock(mutex_);
  const bool is_new = !tables_.contains(number_in(name.bytes()));
  TablePointer table = add(name.bytes());
  hold(*table, name);
  // One that this node made has been dropped. It is shared again if another node asks.
  if (is_new && maker_in(name.bytes()) != node_) announce(table);
  return table;
}

void Service::announce(const TablePointer& table) {
  begin_sharing(*table);
  newcomers_.push_back(table);
  has_newcomers_ = true;
}

Service::TablePointer Service::add(std::string_view name) {
  TablePointer& table = tables_[number_in(name)];
  if (table == nullptr) {
    table = std::make_shared<MemoTable>(name, budget_, seed_);
    budget_.bytes += sizeof(MemoTable);
  }
  return table;
}

void Service::remove(MemoTable& table) {
  table.archive.reset();
  budget_.bytes -= sizeof(MemoTable);
  tables_.erase(uint64_t{table.number});
}

// Each packet may bring a copy of the name. The oldest copies and the newest are the likeliest to last.
void Service::hold(MemoTable& table, Value name) {
  constexpr size_t kMostHolders = 16;
  if (std::ranges::count(table.holders, name) > 0) return;
  if (table.holders.size() == kMostHolders) table.holders.erase(table.holders.begin() + kMostHolders / 2);
  table.holders.push_back(name);
  table.is_held = true;
  if (!std::exchange(table.is_listed, true)) young_.push_back(&table);
}

void Service::begin_sharing(MemoTable& table) {
  if (table.outboxes.empty()) table.outboxes = std::vector<MemoTable::Outbox>(desks_.size());
  table.is_shared = true;
}

std::vector<Service::TablePointer> Service::take_newcomers() {
  if (!has_newcomers_) return {};
  const std::scoped_lock lock(mutex_);
  has_newcomers_ = false;
  return std::exchange(newcomers_, {});
}

Service::TablePointer Service::share(std::string_view name) {
  const std::scoped_lock lock(mutex_);
  TablePointer table = add(name);
  begin_sharing(*table);
  return table;
}

void Service::unshare(MemoTable& table) {
  const std::scoped_lock lock(mutex_);
  table.is_shared = false;
  for (Desk& desk : desks_) desk.recent = {};
  if (!table.is_held) remove(table);
}

void Service::own(Digest key, std::string_view value) {
  EntryBatch batch;
  batch.add(key, value);
  owned_.file(batch.view(), {});
  owned_.find(key, /*is_needed=*/true);
}

OpenEntry* Service::open_entry(uint64_t table, Digest key) {
  MemoTable* const found = table_numbered(table);
  return found == nullptr ? nullptr : entry_at({found->entries, key});
}

std::vector<const MemoTable*> Service::tables() const {
  std::vector<const MemoTable*> all;
  for (const auto& [number, table] : tables_) all.push_back(table.get());
  return all;
}

Service::TablePointer Service::restore(Value name, WriteOnceTable::ShardSet shards) {
  TablePointer table = table_named(name);
  table->restored_shards |= shards;
  if (shards.none() || table->is_shared) return table;
  const std::scoped_lock lock(mutex_);
  announce(table);
  return table;
}

Service::Counts Service::counts() const {
  Counts counts{.dropped = dropped_};
  for (const Desk& desk : desks_) counts.made += desk.made;
  return counts;
}

void Service::forget_unreached(const heap::Collector& collector) {
  const std::scoped_lock lock(mutex_);
  open_.end_unreached(collector, [&](const OpenEntry& entry) {
    const auto table = tables_.find(entry.table);
    if (table == tables_.end()) return;
    WriteOnceTable::Place place(table->second->entries, entry.key);
    if (entry_at(place) == &entry) place.withdraw();
  });
}

void Service::sweep(heap::Collector& collector) {
  constexpr size_t kLeastGrowthBytes = size_t{32} << 20;
  forget_unreached(collector);
  const std::scoped_lock lock(mutex_);
  for (Desk& desk : desks_) desk.recent = {};
  open_.sweep(collector);
  sweep_tables(collector);
  if (budget_.bytes > bytes_after_tidying_ + bytes_after_tidying_ / 32) thin_to(SIZE_MAX);
  bytes_after_tidying_ = std::min<size_t>(bytes_after_tidying_, budget_.bytes);
  budget_.limit_bytes = budget_bytes(heap_);

  // Only a major collection finds that an old table has gone, and tables alone would never bring one.
  const size_t growth_bytes = budget_.bytes - std::min<size_t>(budget_.bytes, bytes_after_major_);
  const size_t live_bytes = heap_.statistics().live_bytes;
  const bool wants_major =
      !collector.is_major() && tables_.size() > 1 &&
      growth_bytes > (budget_.is_spent() ? live_bytes / 4
                                         : std::max({live_bytes, bytes_after_major_, kLeastGrowthBytes}));
  if (wants_major) return heap_.request_collection(/*major=*/true);
  const size_t before_bytes = budget_.bytes;
  if (budget_.is_spent()) thin_to(budget_.easy_bytes());
  bytes_after_major_ -= std::min<size_t>(bytes_after_major_, before_bytes - budget_.bytes);
  if (collector.is_major()) bytes_after_major_ = budget_.bytes;
  // What is left may be marks, which cannot be dropped. They must not bring a collection for each entry.
  budget_.limit_bytes = std::max<size_t>(budget_.limit_bytes, budget_.bytes + budget_.bytes / 8);
}

void Service::sweep_tables(const heap::Collector& collector) {
  if (collector.is_major()) {
    young_.clear();
    for (const auto& [number, table] : tables_) young_.push_back(table.get());
  }
  std::erase_if(young_, [&](MemoTable* table) {
    auto& holders = table->holders;
    holders.erase(
        std::ranges::remove_if(holders, [&](Value& name) { return !collector.survives(name); }).begin(),
        holders.end());
    table->is_held = !holders.empty();
    table->is_listed = std::ranges::any_of(holders, [&](Value name) { return collector.is_young(name); });
    if (table->is_listed) return false;
    if (!table->is_held && !table->is_shared) remove(*table);
    return true;
  });
}

bool Service::shed() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [number, table] : tables_) tend_archive(*table);
  const size_t goal_bytes = budget_.bytes / 4 * 3;
  if (goal_bytes < Budget::least_bytes(heap_.limit_bytes())) return false;
  thin_to(goal_bytes);
  return budget_.bytes <= goal_bytes;
}

void Service::drop_tables() {
  const std::scoped_lock lock(mutex_);
  recursions_.lose_sight_of(open_);
  open_.visit(SIZE_MAX / 2, [&](OpenEntry& entry) { open_.end(entry, {}); });
  for (Desk& desk : desks_) desk.recent = {};
  young_ = {};
  newcomers_.clear();
  owned_.clear();
  while (!tables_.empty()) {
    MemoTable& table = *tables_.begin()->second;
    table.is_shared = false;
    table.entries.clear();
    remove(table);
  }
  bytes_after_major_ = bytes_after_tidying_ = 0;
}

void Service::tend_archive(MemoTable& table) {
  if (table.archive) return table.archive->give_way();
  if (table.wants_archive && disk_ != nullptr && disk_->allowance_bytes() > 0)
    table.archive = std::make_unique<Archive>(*disk_, budget_);
}

// Entries that are not needed give way first, and then those of the largest table. But what this node owns
// may be the only copy. A table that is left empty goes too, unless it is shared.
void Service::thin_to(size_t bytes) {
  constexpr size_t kMostHalvings = 8;
  constexpr size_t kOwnedWorth = 4;
  std::vector<MemoTable*> all{nullptr};
  for (const auto& [number, table] : tables_) all.push_back(table.get());
  const auto entries = [&](size_t i) -> WriteOnceTable& { return i == 0 ? owned_ : all[i]->entries; };
  for (size_t i = 0; i < all.size(); ++i) entries(i).tidy();
  absl::flat_hash_set<MemoTable*> emptied;
  const auto is_over = [&] { return budget_.bytes - emptied.size() * sizeof(MemoTable) > bytes; };
  for (const bool keeps_needed : {true, false}) {
    if (!is_over()) break;
    if (!keeps_needed) {
      recursions_.watch(open_, [&](uint64_t table) { return tables_.contains(table); });
      for (const auto& [number, table] : tables_) tend_archive(*table);
    }
    std::priority_queue<std::pair<size_t, size_t>> largest;
    const auto offer = [&](size_t i) {
      if (entries(i).bytes() == 0) {
        if (i > 0 && !all[i]->is_shared) emptied.insert(all[i]);
      } else if (!keeps_needed || entries(i).may_have_unneeded()) {
        largest.emplace(entries(i).bytes() / (i == 0 ? kOwnedWorth : 1), i);
      }
    };
    for (size_t i = 0; i < all.size(); ++i) offer(i);
    for (std::vector<size_t> turns(all.size()); is_over() && !largest.empty();) {
      const size_t next = largest.top().second;
      largest.pop();
      dropped_ += entries(next).thin(keeps_needed);
      if (++turns[next] < kMostHalvings * entries(next).shard_count()) offer(next);
    }
  }
  if (!emptied.empty()) {
    for (Desk& desk : desks_) desk.recent = {};
    std::erase_if(young_, [&](MemoTable* table) { return emptied.contains(table); });
    for (MemoTable* table : emptied) remove(*table);
  }
  bytes_after_tidying_ = budget_.bytes;
}

}  // namespace lazuli::memo
