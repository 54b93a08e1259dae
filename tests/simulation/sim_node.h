// A real node and its workers in a simulated network, with a processor for each evaluator. Work takes virtual
// time: messages leave when the loop would have reached them, and those that arrive meanwhile wait.
//
// The evaluators take turns on one thread, in an order that the seed picks. A slice has all its effects when
// it begins, so no race within one is simulated, and a collection keeps only its own evaluator busy.
#pragma once

#include <deque>
#include <optional>
#include <random>
#include <variant>
#include <vector>

#include "node/node.h"
#include "simulation/sim_worker.h"

namespace lazuli::simulation {

class SimNode : public net::Process,
                private net::Transport,
                private sched::Clock,
                private node::Workshop,
                private worker::Cores::Host {
 public:
  // A run of Settings::safe_points_per_run takes `slice`. Without one, all work takes the processor time that
  // it really does.
  SimNode(net::Transport& network, node::Settings settings, std::optional<Duration> slice, uint64_t seed);

  void on_message(net::Message message, Time /*now*/) override { inbox_.emplace_back(std::move(message)); }
  void on_peer_lost(const net::Peer& peer, Time /*now*/) override { inbox_.emplace_back(peer); }
  Time step(Time now) override;

  node::Node& node() { return node_; }
  [[nodiscard]] const std::vector<SimWorker*>& workers() const { return workers_; }
  // From now on its slices take so many times as long, as if other programs had its cores.
  void slow_down(int times) { slowdown_ = times; }
  // Likewise, but it has all of a processor that is slow.
  void slow_processor(int times) { slowdown_ = processor_slowdown_ = times; }
  // From now on each turn of its loop is followed by up to so long of other jobs' work.
  void share_loop(Duration longest) { longest_absence_ = longest; }
  // From now on each slice is offered first to another worker. Otherwise a later one never asks for a core.
  void rotate_workers() { rotates_workers_ = true; }
  // Changes a byte in every answer to a request for blocks.
  void spoil_blocks() { spoils_blocks_ = true; }

 private:
  struct Evaluator {
    Time busy_until;
    Time next_work;
  };

  // In all, so far.
  struct Stops {
    Duration collected{};
    Duration paused{};
  };
  // Of one evaluator, in real time. It collects for all, and is charged as if they had helped.
  struct Turn {
    Duration processor_time{};  // These two are totals, as of the last reading.
    Duration collected{};
    Duration length{};
    Duration collecting{};
  };

  struct Outgoing {
    Time due;
    net::Peer to;
    net::Channel channel;
    std::string bytes;
    net::Priority priority;
  };

  [[nodiscard]] net::Peer self() const override { return network_.self(); }
  void send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority) override;
  void watch(const net::Peer& peer) override { network_.watch(peer); }
  void unwatch(const net::Peer& peer) override { network_.unwatch(peer); }
  [[nodiscard]] size_t queued_bytes(const net::Peer& peer) const override {
    return network_.queued_bytes(peer);
  }
  [[nodiscard]] net::LinkEstimate estimate(const net::Peer& peer) const override {
    return network_.estimate(peer);
  }
  [[nodiscard]] Time last_transfer(const net::Peer& peer) const override {
    return network_.last_transfer(peer);
  }
  void wake() override;

  bool summon_one() override;
  void summon_all() override;
  void summon_waiting() override { summon_all(); }
  void wake_loop() override { wake(); }
  void wake_node() override { wake(); }
  std::unique_ptr<node::WorkerLink> hire(node::Relay& relay, std::string name, size_t most_bytes,
                                         size_t disk_bytes) override;

  Time after_work(Time start, uint64_t safe_points) override;
  [[nodiscard]] Time read(Time known) const override;

  [[nodiscard]] Duration processor_time() const override { return read({}).time_since_epoch() - stolen_; }
  [[nodiscard]] double speed() const override { return 1.0 / processor_slowdown_; }
  [[nodiscard]] Duration process_time() const override { return processor_time() * evaluators_.size(); }

  [[nodiscard]] Time due(size_t evaluator) const;
  [[nodiscard]] Stops stops() const;
  void take_turn(size_t evaluator, Time now);
  Time run_loop(Time now);
  bool run_slice(Time now);

  net::Transport& network_;
  std::optional<Duration> slice_;
  uint64_t safe_points_per_slice_;
  uint64_t seed_;
  std::mt19937_64 random_;
  std::vector<Evaluator> evaluators_;
  std::vector<size_t> order_;
  mutable Turn turn_;
  std::deque<std::variant<net::Message, net::Peer>> inbox_;
  std::deque<Outgoing> outbox_;
  int slowdown_ = 1;
  int processor_slowdown_ = 1;
  Duration stolen_{};  // From evaluator 0.
  Duration longest_absence_{};
  bool spoils_blocks_ = false;
  bool rotates_workers_ = false;
  std::vector<SimWorker*> workers_;
  node::Node node_;
};

}  // namespace lazuli::simulation
