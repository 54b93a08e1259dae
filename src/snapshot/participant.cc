#include "snapshot/participant.h"

#include <malloc.h>

#include <cstring>

#include "base/memory.h"
#include "policy/slow_root.h"

#include "machine/spill/bales.h"

namespace lazuli::snapshot {
namespace {

constexpr size_t kPieceBytes = size_t{512} << 10;
constexpr size_t kMostUntakenPieces = 8;
constexpr Duration kPollInterval = 2ms;

// A fork costs the evaluators several times what writing does: each page that they change is copied, which
// interrupts them all. But a child needs no room for the part, and makes no long pause.
constexpr size_t kUncountedBytes = size_t{48} << 20;
constexpr size_t kMostPauseBytesPerThread = size_t{2} << 30;

// A stamp is one of these and then the epoch. To protobuf it is an unknown field.
constexpr std::string_view kRunMark = "\x85\x7d";
constexpr std::string_view kOwnMark = "\x8d\x7d";
constexpr size_t kStampBytes = kRunMark.size() + sizeof(uint32_t);

void spin_for_a_probe() {
  for (const Time end = now() + policy::SlowRoot::kProbeLength; now() < end;) {
  }
}

}  // namespace

void Participant::stamp(std::string& message, bool is_own) const {
  message += is_own ? kOwnMark : kRunMark;
  message.append(reinterpret_cast<const char*>(&epoch_), sizeof epoch_);
}

bool Participant::admit(const net::Peer& from, std::string& message, Time now) {
  if (message.size() < kStampBytes) throw Error("malformed message: it has no epoch");
  const std::string_view stamp = std::string_view(message).substr(message.size() - kStampBytes);
  const bool is_own = stamp.starts_with(kOwnMark);
  if (!is_own && !stamp.starts_with(kRunMark)) throw Error("malformed message: it has no epoch");
  uint32_t epoch = 0;
  std::memcpy(&epoch, &stamp[kRunMark.size()], sizeof epoch);
  message.resize(message.size() - kStampBytes);
  cut(epoch, now);
  is_joining_ = is_joining_ || is_own;
  if (is_own && joiner_) host_.pause_for(now, [&] { joiner_->on_message(from, message); });
  return !is_own;
}

// Before the joining no message can have been lost, and a peer that stays away is reported again.
void Participant::on_peer_lost(const net::Peer& peer, Time now) {
  lost_peers_.insert(peer);
  must_trace_all_ = true;
  if (is_joining_ && joiner_ && !joiner_->is_done())
    host_.pause_for(now, [&] { joiner_->on_peer_lost(peer); });
}

void Participant::on_order(const wire::Order& order, Time now) {
  wire::Notice notice;
  switch (order.body_case()) {
    case wire::Order::kPiece:
      arrivals_.add(order.piece());
      notice.set_piece_taken(true);
      return host_.tell_node(std::move(notice));
    case wire::Order::kSplit:
      notice.set_surveyed(true);
      if (arrivals_.split(order.split())) host_.tell_node(std::move(notice));
      return;
    case wire::Order::kBase:
      if (order.base() == 0) last_ = {};
      if (order.base() == epoch_ && !next_.empty()) last_ = Recollection::parse(std::exchange(next_, {}));
      return;
    case wire::Order::kPrepare:
      awaited_files_ = arrivals_.files();
      return;
    case wire::Order::kBegin:
      return begin(order.begin(), now);
    case wire::Order::kJoin:
      is_joining_ = true;
      if (joiner_) host_.pause_for(now, [&] { joiner_->join_others(); });
      may_release_ = true;
      return;
    case wire::Order::kCut:
      return cut(order.cut(), now);
    case wire::Order::kCensus:
      return host_.pause_for(now, [&] { run_.global_heap.begin_census(); });
    case wire::Order::kPieceTaken:
      --untaken_pieces_;
      return;
    case wire::Order::kProbe:
      if (is_real_) host_.pause_for(now, spin_for_a_probe);
      return;
    case wire::Order::BODY_NOT_SET:
      throw Error("empty order about a snapshot");
  }
}

void Participant::await_files() {
  if (!awaited_files_) return;
  std::erase_if(*awaited_files_, [&](const auto& entry) { return host_.await_file(entry.first); });
  if (!awaited_files_->empty()) return;
  awaited_files_.reset();
  wire::Notice notice;
  notice.set_prepared(true);
  host_.tell_node(std::move(notice));
}

void Participant::begin(const wire::Begin& order, Time now) {
  summed_up_at_ = now;
  std::map<net::Peer, net::Peer> hosts;
  for (const wire::Host& host : order.hosts())
    hosts[net::Peer::from_bytes(host.writer())] = net::Peer::from_bytes(host.node());
  is_restored_ = !hosts.empty();
  wire::Notice notice;
  wire::Loaded& loaded = *notice.mutable_loaded();
  host_.pause_for(now, [&] {
    try {
      run_.machine.cells().use_range(order.key_range());
      is_held_ = order.crowded_share() > 0 || !arrivals_.empty();
      if (order.crowded_share() > 0) host_.on_crowded(order.crowded_share());
      if (arrivals_.empty()) return;
      joiner_.emplace(run_.global_heap.innards(), std::move(hosts),
                      [this](const net::Peer& to, std::string bytes) {
                        stamp(bytes, /*is_own=*/true);
                        host_.send_stamped(to, std::move(bytes));
                      });
      LoadedPart loaded_parts = arrivals_.load(order, *joiner_, now);
      if (order.has_base_part()) last_ = std::move(loaded_parts.recollection);
      joiner_->join_here();
      host_.on_restored(loaded_parts.log);
    } catch (const Error& error) {
      RefusedAddresses::exit_if_so();
      joiner_.reset();
      loaded.set_obstacle(error.what());
      loaded.set_is_host_unfit(dynamic_cast<const heap::OutOfMemory*>(&error) != nullptr ||
                               dynamic_cast<const blob::Stock::DiskFailure*>(&error) != nullptr);
      host_.on_cannot_restore();
    }
  });
  host_.tell_node(std::move(notice));
}

void Participant::cut(uint32_t epoch, Time now) {
  if (epoch <= epoch_) return;
  cut_at_ = now;
  writing_.reset();
  part_bytes_ = 0;
  next_.clear();
  host_.pause_for(now, [&] {
    writing_ = start_writing(epoch);
    epoch_ = epoch;
  });
  paused_ = now - cut_at_;
}

std::unique_ptr<Writing> Participant::start_writing(uint32_t epoch) {
  if (joiner_ && joiner_->is_done()) joiner_->drop_exports();
  Extras extras = host_.extras(output_bytes_);
  extras.epoch = epoch;
  extras.is_restored = is_restored_;
  extras.has_lost_peer = !lost_peers_.empty();
  if (std::exchange(must_trace_all_, false)) last_.plain.clear();
  const auto write = [&](const blob::Sink& sink) {
    if (joiner_ && !joiner_->is_done()) throw Error("the last one is still being restored");
    if (is_root_ && run_.scheduler.tasks().root() == nullptr) throw Error("`main` is not running");
    return write_part(run_, extras, last_, sink);
  };
  const size_t most_bytes = is_real_ ? room_for_a_part() : SIZE_MAX;
  std::unique_ptr<Writing> writing = most_bytes > 0 ? Writing::at_once(write, most_bytes) : nullptr;
  if (writing) return writing;
  writing = Writing::in_child(write);
  writing->freeze = run_.machine.bales().cellar().disk().freeze();
  return writing;
}

size_t Participant::room_for_a_part() const {
  constexpr size_t kCopiesOfStacks = 4;  // On their way to being compressed.
  if (kCopiesOfStacks * run_.machine.stack_bytes() > kUncountedBytes) return 0;
  const heap::Heap& heap = run_.machine.heap();
  const size_t bytes = heap.old_bytes() + run_.machine.stack_bytes();
  const size_t room = std::min(kUncountedBytes, heap.limit_bytes() / 16) +
                      (heap.limit_bytes() - std::min(bytes, heap.limit_bytes())) / 4;
  constexpr size_t kSettledBytesPerNew = 8;  // That take as long.
  const bool is_settled =
      !last_.plain.empty() && last_.major_collections == heap.statistics().major_collections;
  const size_t spared_bytes =
      is_settled ? last_.settled_bytes - last_.settled_bytes / kSettledBytesPerNew : 0;
  const machine::Cellar& cellar = run_.machine.bales().cellar();
  size_t new_spilled_bytes = cellar.bytes();
  for (const auto& [number, id] : last_.lots) {
    if (const machine::Cellar::Lot* lot = cellar.numbered(number)) new_spilled_bytes -= lot->weight_bytes();
  }
  const bool is_long =
      bytes + new_spilled_bytes > kMostPauseBytesPerThread * heap.evaluators() + spared_bytes;
  return last_part_bytes_ > room || is_long ? 0 : room;
}

Time Participant::serve(Time now) {
  await_files();
  if (is_held_ && may_release_ && (!joiner_ || joiner_->is_done())) {
    is_held_ = false;
    host_.pause_for(now, [&] { host_.on_all_loaded(); });
    return now;
  }
  if (!writing_) return kNever;
  for (; untaken_pieces_ < kMostUntakenPieces; ++untaken_pieces_) {
    std::string bytes = writing_->take(kPieceBytes);
    if (bytes.empty()) break;
    part_bytes_ += bytes.size();
    wire::Notice notice;
    notice.mutable_piece()->set_number(epoch_);
    notice.mutable_piece()->set_bytes(std::move(bytes));
    host_.tell_node(std::move(notice));
  }
  std::optional<wire::Summary> summary = writing_->summary();
  if (!summary) return now + kPollInterval;
  writing_.reset();
  last_part_bytes_ = part_bytes_;
  next_ = std::exchange(*summary->mutable_recollection(), {});
  const auto is_lost = [&](const std::string& peer) {
    return lost_peers_.contains(net::Peer::from_bytes(peer));
  };
  must_trace_all_ = must_trace_all_ || !summary->obstacle().empty() || summary->has_gap() ||
                    std::ranges::any_of(summary->sources(), is_lost);
  if (is_real_ && summary->heap_bytes() > kUncountedBytes) malloc_trim(0);
  summary->set_epoch(epoch_);
  summary->set_paused_seconds(seconds(paused_));
  summary->set_interval_seconds(seconds(cut_at_ - std::min(cut_at_, std::exchange(summed_up_at_, cut_at_))));
  summary->set_output_bytes(output_bytes_);
  wire::Notice notice;
  *notice.mutable_summary() = std::move(*summary);
  host_.tell_node(std::move(notice));
  return kNever;
}

}  // namespace lazuli::snapshot
