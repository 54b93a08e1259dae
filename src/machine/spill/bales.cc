#include "machine/spill/bales.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/word_packing.h"
#include "machine/machine.h"

namespace lazuli::machine {
namespace {

using bale::Spot;

// How many openings may lie between two of one scan.
constexpr uint64_t kLateBales = 1024;
constexpr uint64_t kLateParcels = 64;

// It stays there when another evaluator resolves the entry.
Spot spot_of(Value entry) { return {entry.object()[1 + kBaleEntry.pointers()]}; }

// The entries of a bale are different values, so they do not become one object.
Value twin_of(heap::Heap& heap, Value failure) {
  const Value twin = heap.allocate(failure.header());
  heap.write(twin.pointer(0), failure.pointer(0));
  return twin;
}

Value concatenate(heap::Heap& heap, std::span<const Value> arrays) {
  size_t length = 0;
  for (const Value array : arrays) {
    LAZULI_CHECK_JOB(array.kind() == Kind::Array);
    length += array.pointers().size();
  }
  const Value whole = heap.allocate(Header::of_length(Kind::Array, length), /*is_lasting=*/true);
  for (Value* next = &whole.pointer(0); const Value array : arrays)
    next = std::ranges::copy(array.pointers(), next).out;
  return whole;
}

}  // namespace

bool leads_to_spilled(std::span<const Value> values) {
  constexpr size_t kMostObjects = 512;
  std::vector<Value> found(values.begin(), values.end());
  for (size_t next = 0; next < found.size(); ++next) {
    const Value value = follow(found[next]);
    if (is_spilled(value)) return true;
    if (!value.is_evaluated() || value.is_immediate() || found.size() >= kMostObjects) continue;
    const std::span<const Value> fields =
        value.pointers().first(std::min(value.pointers().size(), kMostObjects));
    found.insert(found.end(), fields.begin(), fields.end());
  }
  return false;
}

Bales::Bales(Machine& machine, Disk* disk) : machine_(machine), heap_(machine.heap()), cellar_(heap_, disk) {
  heap_.add_roots(this);
}

size_t Bales::held_bytes() const {
  constexpr size_t kNodeBytes = 56;  // Of a map.
  return cellar_.loose_bytes() + cellar_.size() * (sizeof(Cellar::Lot) + kNodeBytes) +
         bales_.size() * (sizeof(Bale) + kNodeBytes) + entry_count_ * sizeof(Value);
}

size_t Bales::table_bytes() const {
  constexpr size_t kBytesPerBale = 400;
  return bales_.size() * kBytesPerBale + entry_count_ * (kBaleEntry.words() + 2) * sizeof(Value);
}

std::optional<Value> Bales::open(Value spilled) {
  const Header header = spilled.header();
  if (header == kReceipt) {
    const std::scoped_lock lock(lock_for(spilled.bits));
    if (is_receipt(spilled)) machine_.resolve(spilled, read(spilled));
  }
  if (header != kBaleEntry) return std::nullopt;
  const uint64_t number = spot_of(spilled).number();
  std::unique_lock lock(lock_for(number));
  if (spilled.header() != kBaleEntry) return std::nullopt;
  const auto found = bales_.find(number);
  LAZULI_CHECK_JOB(found != bales_.end());
  Bale& bale = found->second;
  for (const Value entry : bale.entries) __builtin_prefetch(entry.object() + 2);
  const Value tag = spilled.pointer(0);
  const Value body = follow(tag.pointer(0));
  if (body.is_immediate()) {
    bale.is_joining = true;
    lock.unlock();
    return join(number, tag);
  }
  Cellar::Lot* lot = cellar_.find(body);
  if (lot == nullptr && !body.is_evaluated() && !is_failure(body)) return body;

  if (body.kind() == Kind::Array) {
    for (const Value entry : std::exchange(bale.entries, {}))
      machine_.resolve(entry, body.pointer(spot_of(entry).offset_words()));
    return std::nullopt;
  }
  std::string read(lot != nullptr ? lot->bytes() : 0, '\0');
  if (is_failure(body) || (lot != nullptr && !lot->read(read.data()))) {
    const Value failure = is_failure(body) ? body : make_loss();
    for (const Value entry : std::exchange(bale.entries, {}))
      machine_.resolve(entry, twin_of(heap_, failure));
    return std::nullopt;
  }
  const ParcelReader all(lot != nullptr ? read : body.bytes(), tag);
  ParcelReader parcels = all;
  std::optional<Parcel> parcel = parcels.next();
  while (parcel && !parcel->has(spot_of(spilled))) parcel = parcels.next();
  LAZULI_CHECK_JOB(parcel.has_value());
  const size_t bytes = parcel->words * heap::kWordBytes;
  // A gap in memory, or on another node, would go on counting against a limit.
  const bool may_leave_gap = lot != nullptr && lot->loose().empty();
  const bool is_scan = note_opening(found, may_leave_gap ? bytes : std::max(bytes, bale.bytes));
  if (may_leave_gap && !is_scan) {
    open(bale, *parcel);
    if (!bale.entries.empty()) cellar_.lighten(*lot, bytes);
    return std::nullopt;
  }
  if (!may_leave_gap) counters_.fetched_bytes += std::max(bytes, bale.bytes);
  if (may_leave_gap && lot->weight_bytes() > bytes) note_opening(found, lot->weight_bytes() - bytes);
  for (parcels = all; (parcel = parcels.next());) open(bale, *parcel);
  return std::nullopt;
}

void Bales::open(Bale& bale, const Parcel& parcel) {
  const auto is_inside = [&](Value entry) { return parcel.has(spot_of(entry)); };
  if (std::ranges::none_of(bale.entries, is_inside)) return;
  std::vector<uint64_t> words(parcel.words + heap::kSmallWords);
  unpack(parcel.packed, {words.data(), parcel.words});
  rebuild({words.data(), parcel.words}, parcel.exits);
  std::ranges::fill(parcel.exits, Value{});
  for (const Value entry : bale.entries) {
    if (is_inside(entry))
      machine_.resolve(entry, {words[spot_of(entry).offset_words() - parcel.offset_words]});
  }
  std::erase_if(bale.entries, is_inside);
}

std::optional<Value> Bales::join(uint64_t number, Value tag) {
  std::vector<Value> slices;
  for (const Value slice : tag.pointers().subspan(1)) {
    if (const std::optional<Value> body = open(follow(slice))) return body;
    slices.push_back(machine_.inspect(slice));
  }
  const std::scoped_lock lock(lock_for(number));
  Bale& bale = bales_.at(number);
  if (bale.entries.empty()) return std::nullopt;
  const auto failure = std::ranges::find_if(slices, is_failure);
  const Value whole = failure != slices.end() ? twin_of(heap_, *failure) : concatenate(heap_, slices);
  machine_.resolve(std::exchange(bale.entries, {}).front(), whole);
  note_opening(bales_.find(number), 0);
  return std::nullopt;
}

bool Bales::note_opening(Numbered opened, size_t bytes) {
  auto& [number, bale] = *opened;
  const uint64_t late_openings = bytes < bale.bytes ? kLateParcels : kLateBales;
  size_t before_bytes = 0;
  for (auto near = opened == bales_.begin() ? opened : std::prev(opened);
       near != bales_.end() && near->first <= number + 1; ++near) {
    if (near->first + 1 >= number)
      before_bytes = std::max(before_bytes, run_bytes(near->second, late_openings));
  }
  bale.run_bytes = before_bytes + bytes;
  bale.opened_at = ++openings_;
  counters_.opened_bytes += bytes;
  // A look-up in a tree often ends with two or three neighbours.
  const bool is_scan = before_bytes > 3 * std::max(bytes, bale.bytes);
  if (is_scan) counters_.scanned_bytes += bytes;
  return is_scan;
}

Value Bales::read(Value receipt) {
  const Cellar::Lot& lot = *cellar_.find(receipt);
  const Value bytes = heap_.allocate(Header::of_length(Kind::Bytes, lot.bytes()));
  return lot.read(bytes.data()) ? bytes : make_loss();
}

bool Bales::peek(Value remote, std::vector<uint64_t>& words) {
  const std::scoped_lock lock(lock_for(remote.bits));
  const Cellar::Lot* lot = cellar_.find(remote);
  if (lot == nullptr) return false;
  words.resize((lot->bytes() + sizeof(uint64_t) - 1) / sizeof(uint64_t));
  return lot->read(reinterpret_cast<char*>(words.data()));
}

Value Bales::make_loss() {
  spdlog::warn("the disk has damaged data that a job had put there");
  return make_failure(heap_, Reason::Lost, "a value was lost to a damaged disk");
}

void Bales::rebuild(std::span<uint64_t> words, std::span<const Value> exits) {
  heap_.note_lasting(words.size_bytes());
  for (size_t at = 0; at < words.size();) {
    const size_t count = Header{words[at]}.words();
    LAZULI_CHECK_JOB(count <= words.size() - at);
    uint64_t* const object = heap_.allocate_words(count);
    bale::copy_words(&words[at], count, object);
    words[std::exchange(at, at + count)] = Value::of(object).bits;
  }
  for (size_t at = 0; at < words.size();) {
    const Value object{words[at]};
    for (size_t word = object.header().pointer_count(); word > 0; --word) {
      Value& field = object.pointer(word - 1);
      if (bale::is_literal(field)) continue;
      if (field.bits >= bale::kExit) {
        heap_.write(field, exits[(field.bits - bale::kExit) / sizeof(uint64_t) - 1]);
      } else {
        field.bits = words[at + word + field.bits / sizeof(uint64_t) - bale::kInner / sizeof(uint64_t)];
      }
    }
    at += object.header().words();
  }
}

size_t Bales::run_bytes(const Bale& bale, uint64_t most_openings) const {
  // Several tasks may take turns. By chance, one in a few dozen would seem to follow a neighbour.
  const uint64_t late_openings = std::clamp<uint64_t>(bales_.size() / 32, 4, most_openings);
  return openings_ - bale.opened_at < late_openings ? bale.run_bytes.load() : 0;
}

size_t Bales::run_bytes(uint64_t number) {
  const auto found = bales_.find(number);
  return found == bales_.end() ? 0 : run_bytes(found->second, kLateBales);
}

// As much again as it has read in a row.
std::vector<Value> Bales::bodies_ahead(Value entry, size_t most_bytes) {
  const uint64_t number = spot_of(entry).number();
  const int step = run_bytes(number - 1) >= run_bytes(number + 1) ? 1 : -1;
  most_bytes = std::min(most_bytes, run_bytes(number - step));
  std::vector<Value> bodies;
  size_t bytes = 0;
  for (auto next = bales_.find(number + step); next != bales_.end(); next = bales_.find(next->first + step)) {
    const Bale& bale = next->second;
    if ((bytes += bale.bytes > 0 ? bale.bytes : most_bytes / 8 + 1) >= most_bytes) break;
    if (!bale.entries.empty()) bodies.push_back(follow(bale.entries.front().pointer(0).pointer(0)));
  }
  return bodies;
}

std::vector<Value> Bales::stale_entries(size_t most_bytes) {
  std::vector<Value> entries;
  size_t bytes = 0;
  for (const auto& [number, bale] : bales_) {
    if (!bale.is_stale || bale.entries.empty()) continue;
    entries.insert(entries.end(), bale.entries.begin(),
                   lot_on_disk(bale) != nullptr ? bale.entries.end() : bale.entries.begin() + 1);
    if ((bytes += bale.bytes > 0 ? bale.bytes : most_bytes / 8) >= most_bytes) break;
  }
  return entries;
}

const Cellar::Lot* Bales::lot_on_disk(const Bale& bale) {
  if (bale.entries.empty()) return nullptr;
  const Cellar::Lot* lot = cellar_.find(bale.entries.front().pointer(0).pointer(0));
  return lot != nullptr && lot->loose().empty() ? lot : nullptr;
}

std::vector<std::pair<double, uint64_t>> Bales::emptiest_first() {
  std::vector<std::pair<double, uint64_t>> found;
  for (const auto& [number, bale] : bales_) {
    const Cellar::Lot* lot = lot_on_disk(bale);
    if (lot == nullptr || lot->weight_bytes() == bale.bytes) continue;
    found.emplace_back(
        bale.bytes == 0 ? 0 : static_cast<double>(lot->weight_bytes()) / static_cast<double>(bale.bytes),
        number);
  }
  std::ranges::sort(found);
  return found;
}

void Bales::close_gaps(size_t wanted_bytes) {
  constexpr double kLeastShare = 0.4;
  const Disk& disk = cellar_.disk();
  const bool might_overdraw = cellar_.let_overdraw(true);  // It adds no weight.
  ParcelWriter out;
  uint64_t to = 0;
  const auto finish = [&] {
    set_bytes(to, out.words() * heap::kWordBytes);
    const Value tag = out.finish(heap_, cellar_);
    for (const Value entry : bales_.at(to).entries) entry.pointer(0) = tag;
  };
  for (const auto& [share, number] : emptiest_first()) {
    // While a snapshot is being written, what is freed is no room.
    if (disk.frozen_bytes() > 0 || disk.is_damaged()) break;
    if (share >= kLeastShare && disk.room_bytes() >= wanted_bytes) break;
    Bale& bale = bales_.at(number);
    const Cellar::Lot& lot = *lot_on_disk(bale);
    std::string body(lot.bytes(), '\0');
    if (!lot.read(body.data())) break;
    ParcelReader parcels(body, bale.entries.front().pointer(0));
    // One from a snapshot may turn out to have none.
    if ((bale.bytes = parcels.words() * heap::kWordBytes) == lot.weight_bytes()) continue;
    std::vector<Value> entries = std::exchange(bale.entries, {});
    while (const std::optional<Parcel> parcel = parcels.next()) {
      const auto inside =
          std::ranges::partition(entries, [&](Value entry) { return !parcel->has(spot_of(entry)); });
      if (inside.empty()) continue;
      if (out.words() == 0) to = add();
      for (const Value entry : inside) {
        entry.raw(0) = Spot::at(to, out.words() + spot_of(entry).offset_words() - parcel->offset_words).bits;
        add_entry(entry);
      }
      entries.erase(inside.begin(), inside.end());
      bales_.at(to).is_stale |= bale.is_stale;
      out.add(*parcel);
      if (!out.has_room()) finish();
    }
    cellar_.drop(lot.receipt().raw(0));
  }
  if (out.words() > 0) finish();
  cellar_.let_overdraw(might_overdraw);
}

std::vector<Value> Bales::add(Value tag, std::span<const size_t> offsets) {
  const uint64_t number = add();
  std::vector<Value>& entries = bales_[number].entries;
  for (const size_t offset : offsets) {
    const Value entry = entries.emplace_back(heap_.allocate_small(kBaleEntry, /*is_lasting=*/true));
    entry.pointer(0) = tag;
    entry.raw(0) = Spot::at(number, offset).bits;
    entry.raw(1) = Value{}.bits;
  }
  return entries;
}

void Bales::adopt(std::span<Value> entries) {
  std::ranges::sort(entries, {}, [](Value entry) { return spot_of(entry).bits; });
  uint64_t former = 0;
  for (const Value entry : entries) {
    const Spot spot = spot_of(entry);
    if (std::exchange(former, spot.number()) != spot.number()) add();
    entry.raw(0) = Spot::at(last_number_, spot.offset_words()).bits;
    add_entry(entry);
  }
}

void Bales::sweep(heap::Collector& collector) {
  if (!collector.is_major()) return;
  cellar_.sweep(collector);
  entry_count_ = 0;
  for (auto next = bales_.begin(); next != bales_.end();) {
    Bale& bale = next->second;
    if (std::erase_if(bale.entries, [&](Value& entry) { return !collector.survives(entry); }) > 0)
      bale.is_stale = true;
    // What the baler is shown stays. Otherwise the first slices could leave again while the last are fetched.
    if (bale.is_joining && !bale.entries.empty()) {
      for (Value slice : bale.entries.front().pointer(0).pointers()) collector.survives(slice);
    }
    entry_count_ += bale.entries.size();
    next = bale.entries.empty() ? bales_.erase(next) : std::next(next);
  }
}

}  // namespace lazuli::machine
