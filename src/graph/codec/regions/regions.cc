#include "graph/codec/regions/regions.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/freed_pages.h"
#include "graph/codec/regions/decoder.h"
#include "graph/names/tables.h"
#include "policy/reading.h"

namespace lazuli::graph {
namespace {

// The slots of cards, and those of exits, which are computed from them.
constexpr uint64_t kFirstCardSlot = uint64_t{2} << 43;
constexpr uint64_t kFirstExitSlot = uint64_t{3} << 43;
constexpr uint64_t kMaxRegions = (uint64_t{1} << 43) / piece::kMaxExits;
// Sealed bytes cannot be shed or deposited.
constexpr size_t kLimitPerSealed = 8;
constexpr uint32_t kRefusalsPerDecline = 16;
constexpr uint32_t kMostDoublings = 12;
constexpr size_t kPiecesPerLong = 64;
constexpr size_t kLastingPieceBytes = size_t{1} << 20;
constexpr size_t kPiecesPerOutbox = 64;
constexpr size_t kPiecesPerLongSeal = 8192;
constexpr size_t kMostLikely = 4096;
constexpr size_t kLeastGrowthBytes = size_t{96} << 20;
constexpr size_t kLeastOpenBytes = size_t{2} << 20;

Regions::Sizes sizes_for(size_t packet_bytes) {
  if (packet_bytes == 0) return {.piece_bytes = 512, .message_bytes = size_t{256} << 10, .slice_steps = 8192};
  return {.piece_bytes = packet_bytes / 8 + 1, .message_bytes = packet_bytes, .slice_steps = packet_bytes};
}

std::optional<Value> own_exit(const Region& region, uint32_t number) {
  if (!region.is_own() || !region.is_known() || number >= region.manifest().exits) return std::nullopt;
  return region.card.pointer(Card::kOutlets).pointer(region.manifest().bases.size() + number);
}

void note_reading(Family& family, const Reference& reference, uint64_t bytes) {
  Region& region = reference.region();
  const bool is_root = reference.piece == piece::kRoot;
  family.read_bytes.fetch_add(bytes, std::memory_order_relaxed);
  if (!reference.is_column && !(is_root && region.label.column != kNoColumn)) return;
  ++family.readings_of(region.column_of(reference.piece));
  ++family.all_readings;
}

Value load(const Value& slot) { return {__atomic_load_n(&slot.bits, __ATOMIC_ACQUIRE)}; }

}  // namespace

Regions::Regions(Tables& tables)
    : tables_(tables), sizes_(sizes_for(tables.options.packet_bytes)), origins_(tables.heap.evaluators()) {
  for (size_t i = 0; i < tables.heap.evaluators(); ++i)
    decoders_.push_back(std::make_unique<Decoder>(tables.heap, tables.code, tables.routes, stored_data(),
                                                  sizes_.piece_bytes));
  tables.machine.set_opener(this);
  tables.directory.set_exits([this](Address address) { return exit_at(address); });
}

Regions::~Regions() { tables_.machine.set_opener(nullptr); }

heap::Heap& Regions::heap() { return tables_.heap; }

machine::StoredData& Regions::stored_data() { return tables_.machine.stored_data(); }
CodeTable& Regions::code() { return tables_.code; }

Value Regions::value_of(Value remote) {
  const Reference reference = Reference::of(remote);
  Value value = reference.region().object(reference.piece);
  if (value.is_immediate() && reference.piece == piece::kRoot)
    value = load(reference.card.pointer(Card::kOriginal));
  if (value.is_immediate()) {
    value =
        (piece::is_exit(reference.piece) ? own_exit(reference.region(), reference.piece - piece::kFirstExit)
                                         : decode(remote, reference))
            .value_or(remote);
  }
  return value;
}

bool Regions::open(Value remote) {
  if (!Reference::is(remote)) return remote.header().is_link();
  Reference reference = Reference::of(remote);
  const Value value = value_of(remote);
  if (follow(value) == remote) return false;
  if (!tables_.machine.try_resolve(remote, value) || reference.parent.is_immediate()) return true;
  // The parent may have been evicted since.
  if (!reference.parent.is_evaluated()) return true;
  Value& field = reference.parent.pointer(reference.field);
  if (load(field) != remote) return true;
  if (std::exchange(reference.is_column, false) && !reference.region().is_cut_off) {
    __atomic_store_n(&field.bits, reference.make(tables_.heap, true).bits, __ATOMIC_RELEASE);
  } else if (value.is_evaluated() && !tables_.heap.is_young(value)) {
    // Only a major collection would remove the indirection.
    __atomic_store_n(&field.bits, value.bits, __ATOMIC_RELEASE);
  }
  return true;
}

// What an old reference leads to would be promoted at once.
std::optional<Value> Regions::decode(Value remote, const Reference& reference) {
  Region& region = reference.region();
  const char8_t* const bytes = region.bytes_of(reference.piece);
  if (bytes == nullptr) return std::nullopt;
  const bool is_root = reference.piece == piece::kRoot;
  std::unique_lock lock(region.decoding_root, std::defer_lock);
  if (is_root && is_long(bytes)) {
    lock.lock();
    if (const Value root = region.object(piece::kRoot); !root.is_immediate()) return root;
  }
  const bool is_directory = is_root && !region.manifest().columns.empty();
  Decoder& decoder = *decoders_[heap::this_evaluator()];
  Value value;
  try {
    value = decoder.decode(reference, !tables_.heap.is_young(remote) || is_directory || region.is_table() ||
                                          piece::prefix_at(bytes).length > kLastingPieceBytes);
  } catch (const heap::OutOfMemory&) {
    throw;
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
    return std::nullopt;
  }
  const size_t length = piece::prefix_at(bytes).length;
  if (Family* family = region.supply.family) note_reading(*family, reference, length);
  if (region.is_due) region.is_due = false;
  if (!region.is_own() && region.manifest().exits > 0)
    open_bytes_.fetch_add(length, std::memory_order_relaxed);
  note_leads(decoder.leads());
  const Value object = keep({&region, reference.piece}, value);
  if (is_root && object == value && value.is_evaluated() && !value.is_immediate() && !region.is_own())
    tables_.heap.write(reference.card.pointer(Card::kRoute), route_of(reference));
  return object;
}

Value Regions::keep(Origin origin, Value value) {
  const Region& region = *origin.region;
  for (const auto& [piece, object] : decoders_[heap::this_evaluator()]->others())
    origins_.fill({origin.region, piece}, object, false);
  if (!value.is_evaluated() || value.is_immediate()) return value;
  const bool is_small =
      origin.piece >= region.manifest().commons &&
      piece::is_small(piece::prefix_at(region.bytes_of(origin.piece)).length, sizes_.piece_bytes);
  return origins_.fill(origin, value,
                       origin.piece == piece::kRoot || (!region.manifest().is_worn() && !is_small));
}

Value Regions::route_of(const Reference& reference) {
  return reference.count == 0 ? reference.route
                              : tables_.routes.extend(reference.route, {reference.field, reference.count});
}

// A repair that is under way is not joined, since it may be waiting for this one.
Value Regions::repair(const Reference& reference) {
  Value& repair = repairs_[{reference.region().label.address, reference.piece}];
  const Value value = follow(repair);
  if (value.is_evaluated() && !value.is_immediate()) return value;
  return repair = tables_.placeholders.make({.state = Placeholder::Repair{}}, route_of(reference)).remote;
}

size_t Regions::room_bytes() const {
  const size_t limit_bytes = tables_.heap.limit_bytes();
  const size_t used_bytes = tables_.heap.statistics().live_bytes + bytes_;
  const size_t own_bytes = limit_bytes / kLimitPerSealed;
  return std::min(own_bytes - std::min<size_t>(own_bytes, sealed_bytes_),
                  limit_bytes / 8 * 5 - std::min(limit_bytes / 8 * 5, used_bytes));
}

Region& Regions::add(const Region::Label& label) {
  Region& region = *all_.emplace_back(std::make_unique<Region>(label, bytes_));
  region.card = Card::make(tables_.heap, region);
  by_address_[label.address] = &region;
  return region;
}

Origin Regions::declare(Value object, uint32_t family, uint64_t estimate_bytes, uint32_t column,
                        bool may_have_columns) {
  const std::scoped_lock lock(mutex_);
  if (declared_ == kMaxRegions || room_bytes() == 0) return {};
  if (const auto found = declines_.find(family); found != declines_.end()) {
    Declines& declines = found->second;
    if (declines.refusals++ < kRefusalsPerDecline << std::min(declines.seals, kMostDoublings)) return {};
    declines.refusals = 0;
  }
  Region& region = add({{kSelf, kFirstCardSlot + declared_++}, family, estimate_bytes, column});
  region.may_have_columns = may_have_columns;
  tables_.heap.write(region.card.pointer(Card::kOriginal), object);
  origins_.fill({&region, piece::kRoot}, object, true);
  return {&region, piece::kRoot};
}

bool Regions::is_long(const char8_t* piece) const {
  return piece::prefix_at(piece).length > kPiecesPerLong * sizes_.piece_bytes;
}

void Regions::note_result(const Region& region) {
  const size_t least_pieces = region.may_have_columns ? kPiecesPerOutbox : kPiecesPerLongSeal;
  const int64_t foresight = foresight_[region.label.family];
  if (!policy::kEarlySeals.applies(foresight >= 0)) return;
  if (policy::kEarlySeals.applies(region.label.estimate_bytes >= least_pieces * sizes_.piece_bytes))
    return foreseen_.push_back(region.label.address);
  if (likely_.size() == kMostLikely) likely_.pop_front();
  likely_.push_back(region.label.address);
}

void Regions::foresee_more() {
  for (uint64_t bytes = 0; !likely_.empty() && bytes < sizes_.message_bytes; likely_.pop_front()) {
    const Region* region = find(likely_.front());
    if (region == nullptr || region->state() != Region::State::Named || foresight_[region->label.family] < 0)
      continue;
    foreseen_.push_back(likely_.front());
    bytes += std::min(region->label.estimate_bytes, sizes_.message_bytes / decoders_.size());
  }
}

// Half of the room is kept for what is asked for.
std::vector<Region*> Regions::take_foreseen() {
  std::vector<Region*> regions;
  const bool has_room = room_bytes() > tables_.heap.limit_bytes() / kLimitPerSealed / 2;
  for (const Address address : std::exchange(foreseen_, {})) {
    Region* region = find(address);
    if (!has_room || region == nullptr || region->state() != Region::State::Named) continue;
    region->is_unasked = true;
    region->is_outbox = region->may_have_columns;
    regions.push_back(region);
    if (region->is_outbox) full_outboxes_.push_back(address);
  }
  return regions;
}

void Regions::note_opened(Region& region) {
  if (std::exchange(region.is_unasked, false)) ++foresight_[region.label.family];
}

void Regions::empty_outboxes() {
  std::erase_if(full_outboxes_, [&](Address address) {
    Region* region = find(address);
    if (region == nullptr || !region->is_known()) return region == nullptr;
    const Value array = region->object(piece::kRoot);
    if (array.is_immediate() || array.kind() != Kind::Array) return true;
    const std::vector<PieceRange>& columns = region->manifest().columns;
    for (uint32_t index = 0; index < columns.size(); ++index) {
      if (columns[index].size() == 0) continue;
      const Reference reference{.card = region->card,
                                .piece = columns[index].end - 1,
                                .span = columns[index].size(),
                                .field = index,
                                .parent = tables_.heap.is_young(array) ? Value{} : array,
                                .is_column = true};
      array.pointer(index) = reference.make(tables_.heap, true);
    }
    return true;
  });
}

void Regions::note_graph(uint32_t family, bool shared_much) {
  const std::scoped_lock lock(mutex_);
  shared_much ? static_cast<void>(graph_families_.insert(family))
              : static_cast<void>(graph_families_.erase(family));
}

bool Regions::has_graphs(uint32_t family) {
  const std::scoped_lock lock(mutex_);
  return graph_families_.contains(family);
}

void Regions::note_sealed(const Region& region, uint64_t bytes) {
  sealed_bytes_ += bytes;
  const std::scoped_lock lock(mutex_);
  region.is_declined ? static_cast<void>(++declines_[region.label.family].seals)
                     : static_cast<void>(declines_.erase(region.label.family));
}

Region* Regions::find(Address address) {
  const std::scoped_lock lock(mutex_);
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? nullptr : found->second;
}

Region& Regions::hear_of(const Region::Label& label) {
  if (label.address.slot - kFirstCardSlot >= kMaxRegions) throw Error("malformed region: a bad address");
  if (Region* known = find(label.address)) return *known;
  std::unique_lock lock(mutex_);
  Region& region = add(label);
  lock.unlock();
  // One of this node's own has been collected too early.
  if (region.is_own() || tables_.links.is_suspected(region.home())) {
    cut_off(region);
    return region;
  }
  Family& family = families_[label.family];
  region.supply = {.family = &family, .serial = ++heard_, .cohort = family.waits, .source = region.home()};
  family.members.push_back(&region);
  family.has_columns = family.has_columns || label.column != kNoColumn;
  return region;
}

void Regions::note_leads(std::span<const Lead> leads) {
  if (leads.empty()) return;
  const std::scoped_lock lock(mutex_);
  if (leads_.size() < Lead::kMostKept) leads_.insert(leads_.end(), leads.rbegin(), leads.rend());
  ++heard_;
}

std::vector<Lead> Regions::take_leads() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(leads_, {});
}

const Region* Regions::holder_of(const Region& region) {
  for (const Region* above = &region; !above->is_cut_off;) {
    if (above->is_own()) return above;
    const Value keeper = follow(above->card.pointer(Card::kKeeper));
    if (!Card::is(keeper)) {
      const Placeholder* record = tables_.placeholders.of(keeper);
      return record != nullptr && record->hold.peer != kNoPeer &&
                     !tables_.links.is_suspected(record->hold.peer)
                 ? above
                 : nullptr;
    }
    above = &Card::region(keeper);
  }
  return nullptr;
}

Entry Regions::entry_of(const Region& region) {
  const Entry entry = tables_.directory.find(region.label.address);
  return entry != kNoEntry && tables_.directory.value(entry) == region.card
             ? entry
             : tables_.directory.bind(region.label.address, region.card);
}

Address Regions::address_of_exit(const Region& region, uint32_t piece) {
  return {region.home(), kFirstExitSlot + (region.label.address.slot - kFirstCardSlot) * piece::kMaxExits +
                             (piece - piece::kFirstExit)};
}

std::optional<Value> Regions::exit_at(Address address) {
  const uint64_t number = address.slot - kFirstExitSlot;
  if (address.origin != kSelf || number / piece::kMaxExits >= kMaxRegions) return std::nullopt;
  const Region* region = find({kSelf, kFirstCardSlot + number / piece::kMaxExits});
  return region == nullptr ? std::nullopt : own_exit(*region, number % piece::kMaxExits);
}

void Regions::cut_off(Region& region) {
  if (region.is_cut_off.exchange(true)) return;
  if (std::exchange(region.supply.awaited, 0) > 0) tables_.links.unwatch(region.supply.source);
  const std::scoped_lock lock(mutex_);
  by_address_.erase(region.label.address);
}

void Regions::shed() {
  for_each([](Region& region) {
    if (!region.is_own() && !region.is_cut_off && !region.is_due) region.drop_bytes();
  });
}

std::vector<heap::Heap::Substitution> Regions::evictions(const absl::flat_hash_set<uint64_t>& spared) {
  std::vector<heap::Heap::Substitution> substitutions;
  for_each([&](Region& region) {
    const Value root = region.object(piece::kRoot);
    if (root.is_immediate() || region.is_own() || !is_held(region) || spared.contains(root.bits) ||
        root.header().words() == 1)
      return;
    const Reference reference{.card = region.card, .route = region.card.pointer(Card::kRoute)};
    substitutions.push_back({root, reference.make(tables_.heap)});
  });
  return substitutions;
}

bool Regions::is_bloated() const {
  if (open_bytes_ > std::max(kLeastOpenBytes, tables_.heap.statistics().live_bytes)) return true;
  const size_t growth_bytes =
      std::max(kLeastGrowthBytes,
               swept_bytes_ + 2 * (tables_.heap.statistics().live_bytes + tables_.heap.lasting_bytes()));
  return bytes_ > swept_bytes_ + std::min(growth_bytes, tables_.heap.limit_bytes() / kLimitPerSealed / 2);
}

bool Regions::trace_rooted(heap::Collector& collector) {
  if (!collector.is_major()) return false;
  if (!unreached_) {
    unreached_.emplace();
    for_each([&](Region& region) {
      if (!region.is_cut_off && !(region.is_own() && region.is_known())) unreached_->push_back(&region);
    });
  }
  bool has_traced = false;
  std::erase_if(*unreached_, [&](Region* region) {
    Value root = region->object(piece::kRoot);
    if (root.is_immediate() || collector.survives(region->card)) return true;
    if (!collector.survives(root)) return false;
    collector.trace(region->card);
    return has_traced = true;
  });
  return has_traced;
}

void Regions::cut_off_unreached(const heap::Collector& collector) {
  if (collector.is_major()) {
    unreached_.reset();
    for_each([&](Region& region) {
      if (!collector.survives(region.card)) cut_off(region);
    });
  }
  origins_.sweep(collector);
  absl::erase_if(repairs_, [&](auto& repair) { return !collector.survives(repair.second); });
  for (const std::unique_ptr<Decoder>& decoder : decoders_) decoder->sweep(collector);
}

void Regions::sweep(const heap::Collector& collector) {
  if (!collector.is_major()) return;
  // The next round will have about as many.
  if (bytes_ > kLeastGrowthBytes / 8)
    keep_freed_pages(std::min(2 * bytes_, tables_.heap.limit_bytes() / kLimitPerSealed));
  const auto is_cut_off = [](const Region* region) { return region->is_cut_off.load(); };
  for (auto& [number, family] : families_) std::erase_if(family.members, is_cut_off);
  std::erase_if(all_, [&](const std::unique_ptr<Region>& region) {
    if (collector.survives(region->card)) return false;
    if (region->is_own() && region->is_known()) sealed_bytes_ -= region->manifest().bytes;
    if (region->is_unasked) --foresight_[region->label.family];
    return true;
  });
  swept_bytes_ = bytes_;
  open_bytes_ = 0;
}

}  // namespace lazuli::graph
