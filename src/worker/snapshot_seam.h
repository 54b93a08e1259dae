// The seam as a run that takes snapshots sees it: every message that leaves gets its epoch, whoever sends it.
// It also joins the run's Participant to its Evaluation. On the loop's thread.
#pragma once

#include <functional>
#include <optional>

#include "snapshot/participant.h"
#include "worker/seam.h"

namespace lazuli::worker {

class Evaluation;

class SnapshotSeam : public Seam, private snapshot::Participant::Host {
 public:
  // `flush_output` tells the node of all that has been printed.
  SnapshotSeam(Seam& node, std::function<void()> flush_output)
      : node_(node), flush_output_(std::move(flush_output)) {}

  // Until this, it only passes things on.
  void open(Evaluation& evaluation, const wire::Start& start);
  // Before the evaluation goes.
  void close() { participant_.reset(); }

  // These four are as in Participant.
  bool admit(net::Message& message, Time now) {
    return !participant_ || participant_->admit(message.from, message.bytes, now);
  }
  void on_peer_lost(const net::Peer& peer, Time now);
  void on_order(const snapshot::wire::Order& order, Time now);
  void await_lull();
  Time serve(Time now);

  [[nodiscard]] net::Peer self() const override { return node_.self(); }
  void send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority) override;
  void watch(const net::Peer& peer) override { node_.watch(peer); }
  void unwatch(const net::Peer& peer) override { node_.unwatch(peer); }
  [[nodiscard]] net::LinkEstimate estimate(const net::Peer& peer) const override {
    return node_.estimate(peer);
  }
  void wake() override { node_.wake(); }
  void tell(wire::Notice notice) override;

 private:
  void pause_for(Time& now, absl::FunctionRef<void()> work) override;
  snapshot::Extras extras(uint64_t& output_bytes) override;
  bool await_file(uint64_t file) override;
  void on_crowded(double share) override;
  void on_all_loaded() override;
  void on_restored(std::string_view log) override;
  void on_cannot_restore() override;
  void send_stamped(const net::Peer& to, std::string bytes) override;
  void tell_node(snapshot::wire::Notice notice) override;

  Seam& node_;
  std::function<void()> flush_output_;
  Evaluation* evaluation_ = nullptr;
  std::optional<snapshot::Participant> participant_;
  uint64_t output_bytes_ = 0;
};

}  // namespace lazuli::worker
