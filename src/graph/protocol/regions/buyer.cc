#include "graph/protocol/regions/buyer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "graph/codec/packet.h"
#include "policy/credit.h"
#include "policy/reading.h"

namespace lazuli::graph {
namespace {

constexpr uint8_t kMaxRedirects = 8;
// A relay may be waiting for a long seal, or may have lost its core.
constexpr Duration kPatienceWithRelay = 2s;

// A task may want only a look at the top of each of many large regions, and it waits for their seals too.
// The first of a family may seem small and yet be a long list, of which it reads ten cells.
bool earns(const Region& region, uint32_t piece) {
  const Family& family = *region.supply.family;
  const bool is_alone = family.waits == 1 && family.members.size() == 1;
  return piece != piece::kRoot || region.is_rest || (region.is_small() && !is_alone) || family.has_columns;
}

uint64_t serial_of(const Region* region) { return region->supply.serial; }

bool is_bought(const Region* region) {
  return region->is_known() && region->supply.bought == region->manifest().pieces;
}

// Visits the region that was last waited for, and the later parts of its result. If tasks cross the family,
// the later ones follow, and then the earlier ones of its cohort. It stops when `visit` returns false.
template <typename Visit>
void visit_siblings(Family& family, const Visit& visit) {
  const std::vector<Region*>& members = family.members;
  const size_t first = std::ranges::lower_bound(members, family.last.serial, {}, serial_of) - members.begin();
  const auto goes_on = [&](size_t index) {
    return members[index]->is_cut_off || !members[index]->is_rooted || visit(*members[index]);
  };
  const bool has_last = first < members.size() && members[first]->supply.serial == family.last.serial;
  for (size_t index = first; index < std::min(members.size(), first + policy::kMaxSiblings); ++index) {
    const uint32_t column = members[index]->label.column;
    const bool is_in_row =
        index == first
            ? has_last
            : members[index]->is_rest || (column != kNoColumn && column > members[index - 1]->label.column);
    if (!(family.is_crossed || is_in_row) || !goes_on(index)) return;
  }
  if (!family.is_crossed) return;
  for (size_t index = first; index-- > first - std::min(first, policy::kMaxSiblings);) {
    if (members[index]->supply.cohort != family.last.cohort || !goes_on(index)) return;
  }
}

// A list of rows may be a region too. Its manifest names them all, but each root is met only as the list
// is read, which is too late to buy it.
void expect_rows_beside(const Region& region) {
  Family& family = *region.supply.family;
  const uint64_t list = region.supply.named_by;
  if (list == 0 || std::exchange(family.last_list, list) == list) return;
  for (Region* member : family.members) {
    if (member->supply.named_by == list) member->note_root_reference();
  }
}

}  // namespace

void Buyer::want(Value remote, uint64_t task) {
  if (settle(remote) ||
      std::ranges::any_of(waits_, [&](const Wait& wait) { return wait.remote.get() == remote; }))
    return;
  const Reference reference = Reference::of(remote);
  Region& region = reference.region();
  Family& family = *region.supply.family;
  waits_.push_back({{tables_.heap, remote},
                    {tables_.heap, reference.card},
                    reference.piece,
                    reference.span,
                    tables_.host.now()});
  ++tables_.counters.fetch_round_trips;
  if (family.waits++ == 0) buying_.push_back(&family);
  if (region.is_rooted)
    note_place(family,
               {region.supply.serial, region.supply.cohort, region.column_of(reference.piece),
                region.label.column != kNoColumn},
               task);
  earn(family, region.home(), earns(region, reference.piece) ? 1 : 0, {});
  ++region.supply.waits;
  const bool is_row = region.is_rooted && family.is_read_in_columns();
  if (is_row && family.is_crossed) expect_rows_beside(region);
  if (is_row) order_column(region, family.last.column);
  ask_for(region, reference.piece, reference.span);
  // Every reader of a column may wait for the same large row.
  if (is_row && family.is_crossed) {
    ++column_waits_;
  } else if (region.is_rooted && region.supply.waits >= policy::kWaitsPerWhole) {
    buy_rest(region);
  }
  has_waited_ = true;
  post_.flush();
}

bool Buyer::hand_over(Value remote) {
  const Reference reference = Reference::of(remote);
  const char8_t* const bytes = reference.region().bytes_of(reference.piece);
  if (bytes == nullptr || !regions_.is_long(bytes)) return false;
  reference.region().is_due = true;
  tables_.machine.resolve(remote, reference.make(tables_.heap));
  return true;
}

bool Buyer::settle(Value remote) {
  if (regions_.open(remote)) return true;
  const Reference reference = Reference::of(remote);
  Region& region = reference.region();
  if (piece::is_exit(reference.piece) && !region.is_cut_off && !region.is_own()) {
    tables_.machine.resolve(remote, placeholder_for_exit(reference));
    return true;
  }
  // Otherwise the piece is malformed, or there is no such piece.
  const bool can_come = !region.is_own() && region.bytes_of(reference.piece) == nullptr &&
                        (!region.is_known() || region.index_of(reference.piece) < region.manifest().pieces);
  if (can_come && !region.is_cut_off) return false;
  regions_.cut_off(region);
  tables_.machine.resolve(remote, regions_.repair(reference));
  return true;
}

// An exit is likely to be the rest of a stream.
Value Buyer::placeholder_for_exit(const Reference& reference) {
  const Region& region = reference.region();
  const Address address = Regions::address_of_exit(region, reference.piece);
  const Entry entry = tables_.directory.find(address);
  if (const Placeholder* known = tables_.placeholder_at(entry);
      known != nullptr && !known->hold.is_let_go && !tables_.directory.is_doomed(entry))
    return known->remote;
  const size_t bytes =
      std::clamp<size_t>(region.is_known() ? region.manifest().bytes : 0, kFirstPacketBytes, kMaxPacketBytes);
  const Wish wish = region.is_known() && region.manifest().exits == 1
                        ? Wish{.budget_bytes = bytes, .goes_on = true, .read_bytes = bytes}
                        : Wish{};
  Placeholder& record = tables_.placeholders.make(
      {.address = address, .source = region.home(), .reading = {.wish = wish, .is_lazy = true}},
      regions_.route_of(reference));
  tables_.placeholders.take_hold(record, region.home(), true);
  if (!tables_.directory.is_doomed(entry)) tables_.directory.bind(address, record.remote);
  exits_.push_back({Placeholders::id(record), {tables_.heap, reference.card}});
  return record.remote;
}

bool Buyer::can_wake() const {
  return std::ranges::any_of(waits_, [](const Wait& wait) {
    const Region& region = Card::region(wait.card.get());
    return region.is_cut_off || region.state() == Region::State::Named ||
           (region.is_known() && (region.index_of(wait.piece) >= region.manifest().pieces ||
                                  !region.supply.is_asked[region.index_of(wait.piece)]));
  });
}

void Buyer::wake() {
  std::erase_if(exits_,
                [&](const Exit& exit) { return tables_.placeholders.find(exit.placeholder) == nullptr; });
  if (waits_.empty()) return;
  std::erase_if(waits_, [&](const Wait& wait) {
    Region& region = Card::region(wait.card.get());
    // What it has been resolved to may be another reference, which has waits of its own.
    const Value remote = wait.remote.get();
    const bool is_same = Reference::is(remote) && Reference::of(remote).card == region.card &&
                         Reference::of(remote).piece == wait.piece;
    if (is_same && !hand_over(remote) && !settle(remote)) {
      ask_for(region, wait.piece, wait.span);
      return false;
    }
    spdlog::trace(
        "wait at {:.6f} on {}: {} us for piece {} of region {} of {}, family {}, {} bytes, credit {}",
        seconds(wait.since.time_since_epoch()), tables_.options.self.address.str(),
        (tables_.host.now() - wait.since) / 1us, static_cast<int32_t>(wait.piece),
        static_cast<uint32_t>(region.label.address.slot), tables_.links.peer(region.home()).address.str(),
        region.label.family, region.is_known() ? region.manifest().bytes : 0,
        region.supply.family->credit_bytes);
    if (earns(region, wait.piece))
      earn(*region.supply.family, region.home(), 0, tables_.host.now() - wait.since);
    return has_waited_ = true;
  });
}

void Buyer::note_place(Family& family, Family::Place place, uint64_t task) {
  if (family.places.size() == policy::kRememberedTasks) family.places.clear();
  place.readings = family.readings_of(place.column);
  family.last = place;
  const auto [found, is_new] = family.places.try_emplace(task, place);
  const Family::Place before = found->second;
  const bool is_later_part = place.is_part && place.column > before.column &&
                             place.serial - before.serial <= place.column - before.column;
  // A task that reads one whole column after another also waits in the same row each time.
  const bool has_read_column =
      family.is_crossed && family.readings_of(before.column) - before.readings >= policy::kReadingsOfAColumn;
  const bool is_same_row = (before.serial == place.serial && !has_read_column) || place.is_part;
  if (before.serial != place.serial && !is_later_part && !std::exchange(family.is_crossed, true))
    ++family.changes;
  family.is_read_in_rows =
      family.is_read_in_rows || (is_same_row && before.column != kNoColumn && place.column != kNoColumn &&
                                 before.column != place.column);
  // On its way to a column, a task waits for the region's root.
  if (place.column == kNoColumn) {
    family.last.column = before.column;
    family.last.readings = before.readings;
  }
  found->second = family.last;
}

int64_t Buyer::most_credit_bytes() const {
  if (!policy::kBuying) return 0;
  const size_t fixed_bytes = tables_.options.packet_bytes;
  const size_t most_bytes = fixed_bytes != 0 ? 4 * fixed_bytes
                                             : std::min(policy::kMostCreditBytes,
                                                        tables_.heap.limit_bytes() / policy::kLimitPerCredit);
  return static_cast<int64_t>(most_bytes);
}

void Buyer::earn(Family& family, PeerId source, uint64_t waits, Duration waited) {
  const net::LinkEstimate link =
      source == kSelf ? net::LinkEstimate{} : tables_.host.estimate(tables_.links.peer(source));
  const uint64_t read_bytes = family.worth_bytes();
  family.credit_bytes =
      policy::credit_bytes({.credit_bytes = family.credit_bytes,
                            .waits = waits,
                            .waited = waited,
                            .decoded_bytes = read_bytes - std::exchange(family.earning_bytes, read_bytes),
                            .round_trip = link.round_trip,
                            .link_bytes_per_second = link.bytes_per_second,
                            .most_bytes = most_credit_bytes()});
}

// The piece itself, whatever the credit, and as much as that buys of what lies below it.
void Buyer::ask_for(Region& region, uint32_t piece, uint32_t span) {
  const Family& family = *region.supply.family;
  const int64_t credit_bytes =
      std::max(family.credit_bytes, static_cast<int64_t>(policy::kFreePieces * regions_.sizes().piece_bytes));
  // Other regions lead here, to pieces that lie side by side.
  const uint64_t reach_bytes =
      region.is_rooted ? 0 : std::max<int64_t>(family.credit_bytes, 0) / policy::kCreditPerReach;
  if (region.state() == Region::State::Named) {
    const auto likely_bytes = static_cast<int64_t>(std::max(family.mean_bytes, region.label.estimate_bytes));
    open(region,
         {piece,
          span,
          static_cast<uint64_t>(credit_bytes),
          family.is_read_in_rows,
          true,
          false,
          {},
          reach_bytes},
         family.is_read_in_columns() && region.label.column == kNoColumn
             ? 0
             : std::min(credit_bytes, likely_bytes));
  }
  if (!region.is_known() || region.supply.is_asked[region.index_of(piece)]) return;
  const PieceRange range = region.below(piece, span, credit_bytes, false);
  ask(region, range, true);
  ask(region, region.around(range, reach_bytes), false);
}

// The sparks of a list read its columns in order, and go to a node in batches.
ColumnRun Buyer::run_from(const Region& region, uint32_t column) const {
  if (column == kNoColumn) return {};
  const uint64_t least_bytes =
      region.label.column == kNoColumn ? policy::kPiecesPerRun * regions_.sizes().piece_bytes : 0;
  const uint64_t least =
      std::min(least_bytes / (1 + region.supply.family->column_bytes), policy::kLongestRun);
  return {column, static_cast<uint32_t>(std::max(readers_, least))};
}

// Of the region itself and, if tasks cross the family, of its cohort and all later members.
void Buyer::order_column(Region& region, uint32_t column) {
  Family& family = *region.supply.family;
  const ColumnRun run = run_from(region, column);
  if (region.state() == Region::State::Named) region.supply.columns = {run};
  const std::vector<Region*>& members = family.members;
  const auto own = std::ranges::lower_bound(members, region.supply.serial, {}, serial_of);
  if (own == members.end()) return;
  const auto reach = family.is_crossed ? static_cast<ptrdiff_t>(policy::kMaxSiblings) : 0;
  const auto first =
      std::ranges::lower_bound(own - std::min(own - members.begin(), reach), own, region.supply.cohort, {},
                               [](const Region* member) { return member->supply.cohort; });
  Family::Order wanted{run, serial_of(*first), 1 + serial_of(own[std::min(members.end() - own - 1, reach)])};
  for (Family::Order& order : family.orders | std::views::reverse) {
    if (order.first_serial > wanted.first_serial || order.end_serial < wanted.end_serial) continue;
    if (run.count == 0 || order.run.has(column)) return;
    if (order.next_serial != order.first_serial || run.first > order.run.end() || order.run.first > run.end())
      continue;
    const uint32_t least = std::min(run.first, order.run.first);
    order.run = {least, std::max(run.end(), order.run.end()) - least};
    return;
  }
  if (family.orders.size() == policy::kMostOrders) family.orders.erase(family.orders.begin());
  family.orders.push_back(wanted);
  // The waits of the sparks that follow are paid in advance.
  const auto rows = static_cast<uint64_t>(own - first + std::min(members.end() - own - 1, reach) + 1);
  const auto advance_bytes =
      static_cast<int64_t>(column == kNoColumn ? 0 : rows * (readers_ - 1) * family.column_bytes);
  family.credit_bytes = std::min(family.credit_bytes + advance_bytes, most_credit_bytes());
}

void Buyer::buy_orders(Family& family) {
  const std::vector<Region*>& members = family.members;
  for (Family::Order& order : family.orders) {
    if (order.next_serial >= order.end_serial) continue;
    auto member = std::ranges::lower_bound(members, order.next_serial, {}, serial_of);
    for (; member != members.end() && serial_of(*member) < order.end_serial; ++member) {
      if (family.credit_bytes <= 0) return;
      if ((*member)->is_rooted) buy_columns(**member, order.run);
      order.next_serial = serial_of(*member) + 1;
    }
    order.next_serial = order.end_serial;
  }
}

void Buyer::buy_columns(Region& region, ColumnRun run) {
  const Family& family = *region.supply.family;
  if (region.is_cut_off || family.credit_bytes <= 0) return;
  if (region.label.column != kNoColumn) {
    if (run.has(region.label.column)) buy_rest(region);
  } else if (region.is_known()) {
    ask_for_columns(region, run);
  } else {
    region.supply.columns.push_back(run);
    const uint64_t bytes = std::max((1 + run.count) * family.column_bytes, regions_.sizes().piece_bytes);
    if (region.state() == Region::State::Named)
      open(region, {.budget_bytes = policy::kLargestPerMeanColumn * bytes}, static_cast<int64_t>(bytes));
  }
}

void Buyer::sort_leads() {
  for (const Lead& lead : regions_.take_leads()) {
    const Region* region = regions_.find(lead.address);
    if (!policy::kBuyingLeads || region == nullptr || region->is_own() || piece::is_exit(lead.piece))
      continue;
    std::vector<Lead>& leads = region->supply.family->leads;
    if (leads.size() == Lead::kMostKept) leads.erase(leads.begin(), leads.begin() + Lead::kMostKept / 2);
    leads.push_back(lead);
  }
}

void Buyer::buy_leads(Family& family) {
  std::vector<Lead> later;
  for (; family.credit_bytes > 0 && !family.leads.empty(); family.leads.pop_back()) {
    if (!buy(family.leads.back())) later.push_back(family.leads.back());
  }
  family.leads.insert(family.leads.end(), later.rbegin(), later.rend());
}

bool Buyer::buy(const Lead& lead) {
  Region* region = regions_.find(lead.address);
  if (region == nullptr) return true;
  const Family& family = *region->supply.family;
  const auto credit_bytes = static_cast<uint64_t>(family.credit_bytes);
  if (lead.piece == piece::kRoot) {
    family.is_read_in_columns() && region->label.column == kNoColumn ? buy_columns(*region, {})
                                                                     : static_cast<void>(buy_rest(*region));
  } else if (region->state() == Region::State::Named) {
    open(*region, {lead.piece, lead.span, credit_bytes},
         static_cast<int64_t>(std::min(credit_bytes, lead.span * regions_.sizes().piece_bytes)));
  } else if (!region->is_known()) {
    return false;
  } else if (lead.piece < region->manifest().pieces) {
    ask_for_commons(*region);
    ask(*region, region->below(lead.piece, lead.span, credit_bytes, false), false);
  }
  return true;
}

void Buyer::ask_for_commons(Region& region) {
  const uint32_t commons = region.manifest().commons;
  if (commons > 0 && region.bytes_of(commons - 1) == nullptr && !region.supply.is_asked[commons - 1])
    ask(region, region.below(commons - 1, commons, region.supply.family->credit_bytes, false), false);
}

// All of a usual run comes, whatever the credit, since its order will not come back to it.
void Buyer::ask_for_columns(Region& region, ColumnRun run) {
  const Family& family = *region.supply.family;
  const Manifest& manifest = region.manifest();
  const uint64_t usual_bytes =
      policy::kLargestPerMeanColumn * run.count * (manifest.bytes / (1 + manifest.columns.size()));
  const PieceRange range =
      region.below(run, std::max(static_cast<int64_t>(usual_bytes), family.credit_bytes));
  if (range.size() == 0) return;
  if (family.credit_bytes > 0) ask_for_commons(region);
  ask(region, range, false);
}

void Buyer::buy_whole(Family& family) {
  if (family.credit_bytes <= 0) return;
  // Nothing that it would look at has changed.
  const std::pair state(family.changes.load(), family.last.serial);
  if (family.sated_at == state) return;
  bool goes_on = true;
  visit_siblings(family,
                 [&](Region& region) { return goes_on = buy_rest(region) && family.credit_bytes > 0; });
  if (goes_on) family.sated_at = state;
  if (family.members.size() < family.prune_at) return;
  std::erase_if(family.members, is_bought);
  family.prune_at = family.members.size() + family.members.size() / 4;
}

bool Buyer::buy_rest(Region& region) {
  const Family& family = *region.supply.family;
  if (region.state() == Region::State::Named) {
    const uint64_t likely_bytes = family.mean_bytes > 0 ? family.mean_bytes : region.label.estimate_bytes;
    if (family.credit_bytes <
        std::min(static_cast<int64_t>(likely_bytes) / policy::kBytesPerCreditByte, most_credit_bytes() / 2))
      return false;
    const int64_t cost_bytes = std::min(family.credit_bytes, static_cast<int64_t>(likely_bytes));
    open(region,
         {.budget_bytes = 2 * static_cast<uint64_t>(cost_bytes), .takes_columns = family.is_read_in_rows},
         cost_bytes);
  }
  if (!region.is_known()) return true;
  const Manifest& manifest = region.manifest();
  while (region.supply.bought < manifest.pieces && family.credit_bytes > 0) {
    const uint32_t end = manifest.pieces - region.supply.bought;
    const auto size = static_cast<uint32_t>(
        std::min<uint64_t>(end, 1 + static_cast<uint64_t>(family.credit_bytes) / region.mean_piece_bytes()));
    ask(region, {end - size, end}, false);
    region.supply.bought += size;
  }
  return region.supply.bought == manifest.pieces;
}

bool Buyer::can_spend() const {
  const size_t lot_bytes = regions_.sizes().message_bytes;
  return !buying_.empty() && (has_waited_ || heard_ != regions_.heard() ||
                              std::ranges::any_of(buying_, [&](const Family* family) {
                                return family->worth_bytes() - family->earning_bytes >= lot_bytes;
                              }));
}

void Buyer::spend() {
  heard_ = regions_.heard();
  has_waited_ = false;
  sort_leads();
  for (Family* family : buying_) {
    earn(*family, kSelf, 0, {});
    buy_leads(*family);
    family->is_read_in_columns() ? buy_orders(*family) : buy_whole(*family);
  }
  post_.flush();
}

void Buyer::expect(Region& region, int64_t answers) {
  Supply& supply = region.supply;
  if (answers > 0 && supply.awaited == 0) {
    tables_.links.watch(supply.source);
    supply.heard_at = tables_.host.now();
    if (supply.source != region.home()) relayed_.push_back(region.label.address);
  }
  supply.awaited += answers;
  if (answers < 0 && supply.awaited == 0) tables_.links.unwatch(supply.source);
}

void Buyer::open(Region& region, Opening opening, int64_t cost_bytes) {
  region.set_state(Region::State::Busy);
  opening.is_direct = region.supply.is_direct;
  std::ranges::copy(region.supply.columns, std::back_inserter(opening.columns));
  region.supply.family->credit_bytes -= region.supply.charged_bytes = cost_bytes;
  expect(region, 1);
  opening.write(post_.add(region.supply.source, RegionStep::Open, region.label.address));
}

void Buyer::ask(Region& region, PieceRange range, bool is_awaited) {
  Supply& supply = region.supply;
  // A region that was sealed here has every piece, and no record of what was asked for.
  const auto is_lacking = [&](uint32_t index) {
    return region.bytes_of(index) == nullptr && !supply.is_asked[index];
  };
  for (uint32_t end = range.end; end > range.first;) {
    uint32_t first = end;
    for (; first > range.first && is_lacking(first - 1); --first) supply.is_asked[first - 1] = true;
    if (first == end) {
      --end;
      continue;
    }
    ByteWriter& out = post_.add(supply.source, RegionStep::Ask, region.label.address);
    write_range(out, {first, end});
    out.byte(std::exchange(is_awaited, false) ? 1 : 0);
    expect(region, end - first);
    supply.family->credit_bytes -= static_cast<int64_t>((end - first) * region.mean_piece_bytes());
    end = first;
  }
}

void Buyer::on_manifest(ByteReader& in, PeerId from, Address address) {
  const uint64_t pieces = in.varint();
  const uint64_t exits = in.varint();
  Manifest manifest{static_cast<uint32_t>(pieces),
                    static_cast<uint32_t>(exits),
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    in.varint() != 0,
                    static_cast<uint32_t>(in.varint())};
  // Its table takes two words for each piece.
  if (pieces <= manifest.commons || pieces >= piece::kFirstExit || exits > piece::kMaxExits ||
      manifest.bytes >> 40 != 0 || manifest.bytes / sizeof(piece::Prefix) < pieces)
    throw Error("malformed region: a bad manifest");
  std::vector<std::pair<Region::Label, bool>> bases(in.count());
  for (auto& base : bases) base = {read_label(in, tables_.links.read_address(in, from)), in.byte() != 0};
  manifest.columns.resize(in.count());
  for (PieceRange& column : manifest.columns) column = read_range(in, manifest.pieces);
  std::vector<PieceRange> promised(in.count());
  for (PieceRange& range : promised) range = read_range(in, manifest.pieces);

  Region* region = regions_.find(address);
  if (region == nullptr || region->state() != Region::State::Busy || region->supply.source != from) return;
  if (pieces * 2 * sizeof(Value) > tables_.heap.limit_bytes()) return regions_.cut_off(*region);
  const Region* holder = regions_.holder_of(*region);
  for (const auto& [label, is_rest] : bases) {
    Region& base = regions_.hear_of(label);
    if (base.supply.named_by == 0) base.supply.named_by = region->supply.serial;
    if (is_rest && !base.is_rest.exchange(true)) base.note_root_reference();
    // A newer region of its own home takes over, which lets the older go. Any other may keep it only through
    // this node.
    const bool takes_over = holder == region && base.home() == region->home() &&
                            Card::is(follow(base.card.pointer(Card::kKeeper)));
    if (holder != nullptr && !base.is_own() && (takes_over || !regions_.is_held(base)))
      base.card.pointer(Card::kKeeper) = holder->card;
    if (base.home() == region->home() && base.state() == Region::State::Named && !base.is_cut_off)
      base.supply.source = from;
    manifest.bases.push_back(&base);
  }
  const Value outlets = tables_.heap.allocate(Header::make(Kind::Array, bases.size()));
  std::ranges::transform(manifest.bases, outlets.pointers().begin(), &Region::card);
  tables_.heap.write(region->card.pointer(Card::kOutlets), outlets);
  region->publish(std::move(manifest), {});

  Supply& supply = region->supply;
  Family& family = *supply.family;
  const uint64_t bytes = region->manifest().bytes;
  family.mean_bytes = family.mean_bytes == 0 ? bytes : (family.mean_bytes + bytes) / 2;
  family.has_columns = !region->manifest().columns.empty() || region->label.column != kNoColumn;
  // Rows may differ much in size.
  const uint64_t column_bytes = bytes / std::max<size_t>(region->manifest().columns.size(), 1);
  const uint64_t rows = std::min(++family.manifests, policy::kRowsRemembered);
  family.column_bytes = ((rows - 1) * family.column_bytes + column_bytes + rows / 2) / rows;
  family.credit_bytes += std::exchange(supply.charged_bytes, 0);
  supply.is_asked.resize(pieces);
  for (const auto [first, end] : promised)
    std::fill(supply.is_asked.begin() + first, supply.is_asked.begin() + end, true);
  const int64_t coming = std::ranges::count(supply.is_asked, true);
  family.credit_bytes -= coming * static_cast<int64_t>(region->mean_piece_bytes());
  std::cmp_equal(coming, pieces) ? static_cast<void>(supply.bought = pieces)
                                 : static_cast<void>(++family.changes);
  expect(*region, coming);
  expect(*region, -1);
  for (const ColumnRun run : std::exchange(supply.columns, {})) ask_for_columns(*region, run);
}

void Buyer::on_pieces(ByteReader& in, PeerId from, Address address) {
  const auto first = static_cast<uint32_t>(in.varint());
  const uint64_t total_bytes = in.varint();
  const uint64_t offset_bytes = in.varint();
  const std::string_view bytes = in.sized();
  Region* region = regions_.find(address);
  if (region == nullptr || !region->is_known() || region->supply.source != from) return;
  if (total_bytes > tables_.heap.limit_bytes()) return regions_.cut_off(*region);
  region->supply.heard_at = tables_.host.now();
  const PieceRange range = region->add(first, total_bytes, offset_bytes, bytes);
  int64_t answers = 0;
  for (uint32_t index = range.first; index < range.end; ++index) {
    answers += region->supply.is_asked[index] ? 1 : 0;
    region->supply.is_asked[index] = false;
  }
  expect(*region, -answers);
}

// What was on its way is asked for again by whoever still wants it.
void Buyer::change_source(Region& region, PeerId source) {
  Supply& supply = region.supply;
  expect(region, -static_cast<int64_t>(supply.awaited));
  supply.source = source;
  supply.is_asked.assign(supply.is_asked.size(), false);
  supply.bought = 0;
  ++supply.family->changes;
  supply.family->credit_bytes += std::exchange(supply.charged_bytes, 0);
  if (!region.is_known()) region.set_state(Region::State::Named);
}

void Buyer::turn_to_home(Region& region) {
  region.supply.is_direct = true;
  change_source(region, region.home());
}

void Buyer::on_redirect(ByteReader& in, PeerId from, Address address) {
  const PeerId relay = tables_.links.read_peer(in, from);
  Region* region = regions_.find(address);
  if (region == nullptr || region->state() != Region::State::Busy || region->supply.source != from) return;
  const bool will_do =
      relay != kSelf && !tables_.links.is_suspected(relay) && ++region->supply.redirects <= kMaxRedirects;
  will_do ? change_source(*region, relay) : turn_to_home(*region);
}

void Buyer::on_missing(PeerId from, Address address) {
  Region* region = regions_.find(address);
  if (region == nullptr || region->supply.source != from) return;
  from == region->home() ? regions_.cut_off(*region) : turn_to_home(*region);
}

void Buyer::on_peer_lost(PeerId peer) {
  regions_.for_each([&](Region& region) {
    if (region.home() == peer) regions_.cut_off(region);
    if (!region.is_cut_off && region.supply.source == peer) turn_to_home(region);
  });
}

Time Buyer::check_relays(Time now) {
  Time next = kNever;
  std::erase_if(relayed_, [&](Address address) {
    Region* region = regions_.find(address);
    if (region == nullptr || region->supply.awaited == 0 || region->supply.source == region->home())
      return true;
    const Time overdue_at = region->supply.heard_at + kPatienceWithRelay;
    now >= overdue_at ? turn_to_home(*region) : static_cast<void>(next = std::min(next, overdue_at));
    return now >= overdue_at;
  });
  checked_relays_ = relayed_.size();
  return next;
}

}  // namespace lazuli::graph
