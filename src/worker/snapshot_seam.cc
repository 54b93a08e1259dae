#include "worker/snapshot_seam.h"

#include "machine/stored_data.h"
#include "worker/evaluation.h"
#include "worker/wire.h"

namespace lazuli::worker {

void SnapshotSeam::open(Evaluation& evaluation, const wire::Start& start) {
  evaluation_ = &evaluation;
  participant_.emplace(snapshot::Run{evaluation.machine_, evaluation.scheduler_, evaluation.global_heap_,
                                     snapshot::fingerprint_of(wire::split_hashes(start.spec().blocks()))},
                       static_cast<Host&>(*this), evaluation.is_root_,
                       /*is_real=*/!evaluation.machine_.counts_safe_points());
}

void SnapshotSeam::on_peer_lost(const net::Peer& peer, Time now) {
  if (participant_) participant_->on_peer_lost(peer, now);
}

void SnapshotSeam::on_order(const snapshot::wire::Order& order, Time now) {
  if (!participant_) return;
  participant_->on_order(order, now);
  if (order.has_cut()) evaluation_->courier_.end_lull();
}

void SnapshotSeam::await_lull() { evaluation_->courier_.lull().await(); }

Time SnapshotSeam::serve(Time now) {
  if (!participant_) return kNever;
  if (evaluation_->courier_.lull().take_news()) {
    wire::Notice notice;
    notice.mutable_lull();
    node_.tell(std::move(notice));
  }
  return participant_->serve(now);
}

void SnapshotSeam::send(const net::Peer& to, net::Channel channel, std::string bytes,
                        net::Priority priority) {
  if (participant_) participant_->stamp(bytes);
  node_.send(to, channel, std::move(bytes), priority);
}

void SnapshotSeam::send_stamped(const net::Peer& to, std::string bytes) {
  node_.send(to, net::Channel::kGraph, std::move(bytes), net::Priority::kUrgent);
}

void SnapshotSeam::tell(wire::Notice notice) {
  output_bytes_ += notice.output().size();
  node_.tell(std::move(notice));
}

void SnapshotSeam::tell_node(snapshot::wire::Notice notice) {
  wire::Notice outer;
  *outer.mutable_snapshot() = std::move(notice);
  node_.tell(std::move(outer));
}

void SnapshotSeam::pause_for(Time& now, absl::FunctionRef<void()> work) { evaluation_->pause_for(now, work); }

snapshot::Extras SnapshotSeam::extras(uint64_t& output_bytes) {
  flush_output_();
  output_bytes = output_bytes_;
  snapshot::Extras extras{.board = evaluation_->machine_.board().save(), .log = evaluation_->log_.text()};
  for (const auto& [share, thunk] : evaluation_->bundles_.open_shares()) {
    extras.replacements[share.bits] = thunk;
    extras.sparks.push_back(thunk);
  }
  return extras;
}

bool SnapshotSeam::await_file(uint64_t file) {
  return evaluation_->machine_.stored_data().has_answer(file) || !evaluation_->input_.demand_file(file);
}

void SnapshotSeam::on_cannot_restore() { evaluation_->end({Ending::Kind::kLost}); }

void SnapshotSeam::on_crowded(double share) {
  evaluation_->guard_.close_ranks(share);
  evaluation_->guard_.set_held(true);
}

void SnapshotSeam::on_all_loaded() { evaluation_->guard_.set_held(false); }

void SnapshotSeam::on_restored(std::string_view log) {
  const heap::Heap& heap = evaluation_->machine_.heap();
  evaluation_->restored_bytes_ = heap.old_bytes();
  evaluation_->collections_at_restore_ = heap.statistics().major_collections;
  evaluation_->log_.append(log);
  evaluation_->guard_.set_held(true);
  evaluation_->may_run_ = false;
}

}  // namespace lazuli::worker
