#include "sched/memory/spiller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "machine/spill/bales.h"
#include "machine/stored_data.h"

namespace lazuli::sched {
namespace {

// They are always the same, so a leak on one node fills no more than these before it fails.
constexpr size_t kCandidates = 32;
// For one that is a member and does not answer. A cut link can last, and the job may fit in some other way.
// If it does not, it starts again: see Note [Nodes that are away].
constexpr Duration kPatience = 30s;
constexpr Duration kPatienceWithDisk = 50s;
constexpr Duration kRetryInterval = 250ms;

}  // namespace

void Spiller::set_peers(const std::vector<net::Peer>& peers, uint64_t seed) {
  random_.seed(seed);
  may_recruit_ = false;
  has_roster_ = true;
  candidates_.clear();
  const size_t count = std::min(peers.size(), kCandidates);
  for (size_t i = 1; i <= count; ++i) candidates_.push_back(peers[i * (peers.size() + 1) / (count + 1) - 1]);
}

bool Spiller::has_disk_for(size_t bytes) const {
  return machine_.bales().cellar().disk_room_bytes() >= bytes;
}

bool Spiller::has_outlet() const {
  constexpr size_t kLimitParts = 64;
  return may_recruit_ || !candidates_.empty() || machine_.bales().size() > 0 ||
         has_disk_for(machine_.heap().limit_bytes() / kLimitParts);
}

bool Spiller::is_reading() const {
  return machine_.bales().counters().opened_bytes - opened_bytes_ > machine_.heap().limit_bytes() / 2;
}

bool Spiller::can_go_on() const { return was_cut_short_ && machine_.bales().cellar().loose_bytes() == 0; }

// The tables of parcels are the runtime's choice, so they count only as far as those of bales would.
bool Spiller::fits_here(size_t used_bytes) const {
  machine::Bales& bales = machine_.bales();
  const size_t limit_bytes = machine_.heap().limit_bytes();
  const size_t excused_bytes = bales.table_bytes() - std::min(bales.table_bytes(), limit_bytes / 16);
  return used_bytes + bales.cellar().disk_bytes() <=
         limit_bytes + bales.cellar().disk().allowance_bytes() + excused_bytes;
}

// A scan wants large bales, whose entries cost least. Look-ups want small ones, and then parcels, of a size
// at which their entries and forks take about a third of the limit.
machine::BalingPlan Spiller::plan(size_t used_bytes, size_t spare_bytes) {
  constexpr size_t kLeastBytes = size_t{15} << 9;  // With what goes along, it packs into a block of the disk.
  constexpr size_t kUsualBytes = size_t{112} << 10;  // One that comes back from another node dies young.
  constexpr size_t kMostBytes = size_t{1} << 20;
  constexpr size_t kLeastParcelBytes = 256;
  constexpr size_t kLimitPerParcel = 160;
  constexpr size_t kTableBytesPerBale = 400;
  constexpr size_t kLimitParts = 64;
  machine::Bales& bales = machine_.bales();
  const machine::Bales::Counters& counters = bales.counters();
  const uint64_t opened = counters.opened_bytes - std::exchange(opened_bytes_, counters.opened_bytes);
  const uint64_t scanned = counters.scanned_bytes - std::exchange(scanned_bytes_, counters.scanned_bytes);
  const uint64_t fetched = counters.fetched_bytes - std::exchange(fetched_bytes_, counters.fetched_bytes);
  const size_t limit_bytes = machine_.heap().limit_bytes();
  // Larger bales would not shrink the tables of parcels. Deposits may have gone in bales of the least size.
  const size_t plain_bales =
      bales.cellar().disk_bytes() / bale_bytes_ + global_heap_.counters().deposited_bytes / kLeastBytes;
  const size_t plain_table_bytes = has_made_parcels_ ? plain_bales * kTableBytesPerBale : SIZE_MAX;
  const bool is_dear = std::min(bales.table_bytes(), plain_table_bytes) > limit_bytes / 8;
  const size_t most_bytes =
      std::clamp(limit_bytes / kLimitParts, kLeastBytes, is_dear ? kMostBytes : kUsualBytes);
  const bool is_scattered = opened > limit_bytes / 8 && scanned < opened / 4;
  scattered_rounds_ = is_scattered ? scattered_rounds_ + 1 : 0;
  const size_t bytes = std::min(bale_bytes_, most_bytes);
  bale_bytes_ = std::clamp(is_scattered && !is_dear ? bytes / 8 : 2 * bytes, kLeastBytes, most_bytes);

  const size_t parcel_bytes =
      std::max(kLeastParcelBytes, kLimitPerParcel * (used_bytes + bales.cellar().disk_bytes()) / limit_bytes);
  // Only a bale on this node's disk opens in part.
  const bool fits = fits_here(used_bytes);
  const bool stays_here = (fits || candidates_.empty()) && fetched < opened / 4;
  makes_parcels_ = scattered_rounds_ >= (has_made_parcels_ ? 1 : 2) && stays_here &&
                   parcel_bytes < kLeastBytes / 4 && bales.table_bytes() < limit_bytes / 2;
  has_made_parcels_ = has_made_parcels_ || makes_parcels_;
  bales.cellar().let_overdraw(has_made_parcels_ && fits);
  return {.bale_bytes = makes_parcels_ ? parcel_bytes : bale_bytes_,
          .most_loose_bytes = may_recruit_ || !candidates_.empty() ? spare_bytes : 0,
          .takes_thunks = takes_thunks_,
          .makes_parcels = makes_parcels_};
}

void Spiller::spill(size_t spare_bytes, bool keeps_copies, Measure measure, Time now) {
  constexpr size_t kLimitPerReopened = 32;
  machine::Bales& bales = machine_.bales();
  const heap::Heap& heap = machine_.heap();
  for (const Value entry : bales.stale_entries(heap.limit_bytes() / kLimitPerReopened)) {
    if (machine::is_spilled(entry)) global_heap_.on_blocked(entry, /*demanded=*/false);
  }
  bales.close_gaps(heap.limit_bytes() / 2);
  size_t before_bytes = 0;
  machine::BalingPlan made;
  machine_.stored_data().forget_own();
  global_heap_.bale([&]() -> std::optional<machine::BalingPlan> {
    const std::optional<size_t> used_bytes = measure();
    if (!used_bytes) return std::nullopt;
    before_bytes = heap.statistics().live_bytes;
    refusals_ = bales.cellar().disk().refusals();
    made = plan(*used_bytes, spare_bytes);
    bales.cellar().tidy();
    return made;
  });
  if (before_bytes == 0) return;
  was_cut_short_ = bales.cellar().resident_bytes() > spare_bytes;
  has_held_back_ = makes_parcels_ || (was_cut_short_ && bales.cellar().disk().frozen_bytes() > 0);
  spdlog::debug("bales of {} bytes took a heap from {} to {}, and leave {} loose", made.bale_bytes,
                before_bytes, heap.statistics().live_bytes, bales.cellar().loose_bytes());
  // The first collection could not know which chunks would be left nearly empty. Forks are too many to copy
  // again.
  const uint64_t collections = heap.statistics().major_collections;
  const auto all_bytes = [&] { return bales.cellar().bytes() + heap.statistics().live_bytes; };
  const size_t kept_bytes = all_bytes();
  if (!keeps_copies) {
    machine_.stored_data().evict();
    global_heap_.shed();
  }
  if (heap.statistics().major_collections == collections && heap.statistics().live_bytes < before_bytes / 2 &&
      !makes_parcels_)
    machine_.heap().collect(true);
  was_mostly_copies_ = kept_bytes > all_bytes() + before_bytes / 4;
  deposit(/*insists=*/false, now);
}

// The disk has more room once a snapshot has been written.
void Spiller::deposit(bool insists, Time now) {
  machine::Cellar& cellar = machine_.bales().cellar();
  owes_deposit_ = cellar.loose_bytes() > 0 && cellar.disk().frozen_bytes() > 0;
  if (owes_deposit_ || cellar.tidy().empty()) return;
  if (may_recruit_ && !patient_until_) patient_until_ = now + kPatience;
  may_recruit_ = owes_deposit_ = may_recruit_ && now < patient_until_;
  std::ranges::shuffle(candidates_, random_);
  global_heap_.deposit(candidates_, insists);
}

bool Spiller::is_busy(Time now) {
  if (owes_deposit_) deposit(/*insists=*/false, now);
  if (insists_at_ && now >= *insists_at_) {
    insists_at_.reset();
    deposit(/*insists=*/true, now);
  }
  return owes_deposit_ || insists_at_ || global_heap_.is_depositing();
}

bool Spiller::is_disk_full() const { return machine_.bales().cellar().disk().refusals() != refusals_; }

// A peer that is away for a moment, or a disk that is full, may cost time, but not the run.
bool Spiller::insist(Time now) {
  if (!global_heap_.has_deposit_missed_peer() && !is_disk_full()) return false;
  if (!patient_until_) patient_until_ = now + (is_disk_full() ? kPatienceWithDisk : kPatience);
  if (now >= *patient_until_) return is_busy(now);
  insists_at_ = now + kRetryInterval;
  has_waited_for_disk_ = is_disk_full();
  hindrance_ = has_waited_for_disk_
                   ? "The job waits for a node's disk, which is full or cannot be written."
                   : "The job waits for room on a node that does not answer, or whose disk is full.";
  return true;
}

std::string_view Spiller::take_warning() {
  constexpr int kRounds = 16;
  if (has_waited_for_disk_ && !std::exchange(has_named_disk_, true))
    return "lazuli: the job waits, since a node's disk is too full for what it must spill\n";
  if (scattered_rounds_ < kRounds || std::exchange(has_warned_, true)) return {};
  return "lazuli: the job is slow, since it reads in no order from more data than one node's memory holds\n";
}

std::string Spiller::explain() const {
  machine::Cellar& cellar = machine_.bales().cellar();
  const size_t allowance_bytes = cellar.disk().allowance_bytes();
  if (allowance_bytes == 0 || (cellar.loose_bytes() == 0 && has_disk_for(allowance_bytes / 2))) return {};
  return fmt::format("\n  It had {} MiB more on that node's disk, where --node-disk allows {} MiB",
                     cellar.disk_bytes() >> 20, allowance_bytes >> 20);
}

}  // namespace lazuli::sched
