#include "store/sim/sim_cluster.h"

#include <deque>

namespace lazuli::store {
namespace {

constexpr uint32_t kFirstReplicaIp = 0x0afe0001;
constexpr uint32_t kFirstClientIp = 0x0aff0000;
constexpr uint16_t kReplicaPort = 7400;
constexpr Duration kCompileTime = 20ms;
constexpr Duration kAge = 24h * 365 * 50;  // From 1970 to the simulation's start.

}  // namespace

class SimCluster::SimCompiler : public Compiler {
 public:
  SimCompiler(const net::SimNetwork& network, const Compile& compile)
      : network_(network), compile_(compile) {}

  [[nodiscard]] Hash version() const override { return {}; }
  [[nodiscard]] bool in_library(std::string_view module) const override { return module == "Prelude"; }
  void compile(const Hash& /*key*/, Program program, Goal /*goal*/,
               std::function<void(Result)> done) override {
    running_.push_back({network_.now() + kCompileTime, compile_(program), std::move(done)});
  }
  void cancel(const Hash& /*key*/) override {}
  void keep(const Hash& /*key*/, const Bundle& /*bundle*/) override {}
  void poll(Time now) override {
    for (; next_poll() <= now; running_.pop_front()) {
      running_.front().done({running_.front().bundle, seconds(kCompileTime)});
    }
  }
  [[nodiscard]] Time next_poll() const override { return running_.empty() ? kNever : running_.front().ends; }

 private:
  struct Run {
    Time ends;
    Bundle bundle;
    std::function<void(Result)> done;
  };

  const net::SimNetwork& network_;
  const Compile& compile_;
  std::deque<Run> running_;
};

SimCluster::SimCluster(net::SimNetwork& network, Compile compile, Rule broken)
    : network_(network), compile_(std::move(compile)), settings_{.broken = broken} {
  for (uint32_t replica = 0; replica < kReplicas; ++replica) {
    settings_.replicas.push_back({kFirstReplicaIp + replica, kReplicaPort});
    disks_.at(replica) = std::make_unique<SimDisk>(network_.random()());
  }
  for (size_t replica = 0; replica < kReplicas; ++replica) start(replica);
}

SimCluster::~SimCluster() {
  for (size_t replica = 0; replica < kReplicas; ++replica) kill(replica);
}

void SimCluster::start(size_t replica) {
  if (alive(replica)) return;
  compilers_.at(replica) = std::make_unique<SimCompiler>(network_, compile_);
  settings_.unix_offset = [this, replica] { return kAge + skews_.at(replica); };
  settings_.fresh_now = [this, replica] { return network_.now() - lost_.at(replica); };
  settings_.on_set_aside = [this, replica, start = ++starts_.at(replica)] {
    network_.at(network_.now(), [this, replica, start] {
      if (!alive(replica) || starts_.at(replica) != start) return;
      kill(replica);
      this->start(replica);
    });
  };
  replicas_.at(replica) =
      &network_.emplace<Replica>(addresses().at(replica), settings_, disk(replica), *compilers_.at(replica));
}

void SimCluster::kill(size_t replica) {
  if (std::exchange(replicas_.at(replica), nullptr) == nullptr) return;
  network_.crash(addresses().at(replica));
  disk(replica).crash();
}

void SimCluster::power_off(size_t replica) {
  if (std::exchange(replicas_.at(replica), nullptr) == nullptr) return;
  network_.power_off(addresses().at(replica));
  disk(replica).crash();
}

Session& SimCluster::connect(const net::Identity& identity) {
  ++clients_;
  const Hash secret = Hash::of(std::to_string(network_.random()()));
  return static_cast<Session&>(network_.start(
      last_client(),
      [&](net::Transport& transport) {
        return std::make_unique<Session>(transport, addresses(), secret,
                                         [this] { return kAge + network_.now().time_since_epoch(); });
      },
      identity));
}

net::Address SimCluster::last_client() const { return {kFirstClientIp + clients_, 0}; }

}  // namespace lazuli::store
