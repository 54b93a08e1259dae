#include "net/sim_network.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <variant>
#include <vector>

namespace lazuli::net {
namespace {

constexpr Duration kRetryInterval = 500ms;

struct Lost {
  Peer peer;
};
struct Drained {
  Peer peer;
};
using Event = std::variant<Message, Lost, Drained>;

// The messages on their way from one incarnation to another, by time of arrival.
struct Pipe {
  std::multimap<Time, Message> in_flight;
  size_t bytes = 0;
  bool congested = false;
  Time urgent_sent{}, bulk_sent{}, urgent_arrives{}, bulk_arrives{};
  Time transfer_ends = Time::min();
};

}  // namespace

class SimNetwork::World {
 public:
  // One incarnation. It stays in memory after its death, so that events can point to it.
  struct Host final : Transport {
    Host(World& world, Peer peer, Identity identity)
        : world(world), peer(peer), identity(std::move(identity)) {}

    [[nodiscard]] Peer self() const override { return peer; }
    void send(const Peer& to, Channel channel, std::string bytes, Priority priority) override {
      if (alive) world.send(*this, to, {peer, identity, channel, std::move(bytes)}, priority);
    }
    void watch(const Peer& other) override {
      if (++watches[other] == 1 && alive) world.probe(*this, other);
    }
    void unwatch(const Peer& other) override {
      const auto found = watches.find(other);
      LAZULI_CHECK(found != watches.end());
      if (--found->second == 0) watches.erase(found);
    }
    [[nodiscard]] size_t queued_bytes(const Peer& other) const override {
      const Host* target = world.find(other);
      const auto found = target == nullptr ? pipes.end() : pipes.find(target->peer);
      return found == pipes.end() ? 0 : found->second.bytes;
    }
    [[nodiscard]] LinkEstimate estimate(const Peer& /*other*/) const override {
      return {world.options_.min_delay + world.options_.max_delay, world.options_.bytes_per_second};
    }
    [[nodiscard]] Time last_transfer(const Peer& other) const override {
      const Host* target = world.find(other);
      if (target == nullptr) return Time::min();
      const auto end_of = [](const Host& from, const Host& to) {
        const auto found = from.pipes.find(to.peer);
        return found == from.pipes.end() ? Time::min() : found->second.transfer_ends;
      };
      return std::min(world.now_, std::max(end_of(*this, *target), end_of(*target, *this)));
    }
    void wake() override { world.step_at(*this, world.now_); }

    World& world;
    Peer peer;
    Identity identity;
    bool alive = true;
    bool paused = false;
    Time next_step = kNever;
    std::deque<Event> inbox;
    std::map<Peer, int> watches;
    std::map<Peer, Pipe> pipes;
    std::set<Peer> unreported;      // Broken links that the process has not heard of. Sends on them vanish.
    std::multiset<Peer> reporting;  // The same, once the news is in its inbox.
    std::set<Peer> probed;          // Peers with a liveness check pending.
    std::set<Peer> retrying;        // Lost peers that will be tried again if still watched.
    std::set<Peer> dialled;         // A client can be reached only by these.
    std::unique_ptr<Process> process;
  };

  World(uint64_t seed, SimOptions options) : options_(options), random_(seed) {}
  ~World() {
    for (Host& host : hosts_) host.alive = false;
    for (Host& host : hosts_) host.process.reset();
  }

  Process& start(const Address& address, const Factory& factory, const Identity& identity) {
    stop(address, /*powered=*/true);
    unpowered_.erase(address);
    Host& host = hosts_.emplace_back(*this, Peer{address, {random_() | 1, hosts_.size()}}, identity);
    live_[address] = &host;
    host.process = factory(host);
    host.wake();
    return *host.process;
  }

  void stop(const Address& address, bool powered) {
    Host* host = find(Peer::any_at(address));
    if (host == nullptr) return;
    host->alive = false;
    live_.erase(address);
    if (!powered) unpowered_.insert(address);
    host->process.reset();
    host->inbox.clear();
    for (auto& [other_address, other] : live_) {
      other->pipes.erase(host->peer);
      at(now_ + notice_delay(other_address, address), [this, host, other] {
        host->pipes.erase(other->peer);
        mark_broken(*other, host->peer, 0ns);
      });
      // Whoever starts at the address next must not be heard before this death is.
      mark_broken(*other, Peer::any_at(address), notice_delay(other_address, address));
    }
  }

  void set_paused(const Address& address, bool paused) {
    Host* host = find(Peer::any_at(address));
    if (host == nullptr) return;
    host->paused = paused;
    host->next_step = kNever;
    host->wake();
    probe_all();
  }

  void cut(const Address& from, const Address& to) {
    cuts_.emplace(from, to);
    probe_all();
  }

  void isolate(const Address& address) {
    isolated_.insert(address);
    probe_all();
  }

  void heal() {
    cuts_.clear();
    isolated_.clear();
    for (Host& host : hosts_) {
      for (const auto& [peer, pipe] : host.pipes)
        at(now_, [this, &host, peer = peer] { arrive(host, peer); });
    }
  }

  void break_link(Host& first, Host& second) {
    if (&first == &second) return;
    const auto tell = [this](Host& host, const Host& other, Duration delay) {
      host.pipes.erase(other.peer);
      host.dialled.erase(other.peer);
      mark_broken(host, other.peer, delay);
      mark_broken(host, Peer::any_at(other.peer.address), delay);
    };
    tell(first, second, 0ns);
    tell(second, first, notice_delay(second.peer.address, first.peer.address));
  }

  void at(Time time, std::function<void()> action) {
    agenda_.emplace(std::max(time, now_), std::move(action));
  }

  bool run_until(const std::function<bool()>& done, Time deadline) {
    while (!done()) {
      if (agenda_.empty() || agenda_.begin()->first > deadline) {
        if (deadline != kNever) now_ = std::max(now_, deadline);
        return false;
      }
      const auto next = agenda_.extract(agenda_.begin());
      now_ = next.key();
      next.mapped()();
    }
    return true;
  }

  [[nodiscard]] Host* find(const Peer& peer) const {
    const auto found = live_.find(peer.address);
    if (found == live_.end()) return nullptr;
    return peer.incarnation == 0 || peer == found->second->peer ? found->second : nullptr;
  }

 private:
  friend class SimNetwork;

  Duration between(Duration low, Duration high) {
    return low + Duration(random_() % static_cast<uint64_t>((high - low).count() + 1));
  }
  Duration network_delay() { return between(options_.min_delay, options_.max_delay); }
  Duration silence_delay() { return between(options_.detection / 2, options_.detection); }
  // How long `watcher` takes to see that its connection to `other` is gone.
  Duration notice_delay(const Address& watcher, const Address& other) {
    return is_cut(other, watcher) || unpowered_.contains(other) ? silence_delay() : network_delay();
  }

  [[nodiscard]] bool is_cut(const Address& from, const Address& to) const {
    return from != to && (cuts_.contains({from, to}) || isolated_.contains(from) || isolated_.contains(to));
  }
  [[nodiscard]] bool is_silent(const Host& watcher, const Host& other) const {
    return other.paused || is_cut(watcher.peer.address, other.peer.address) ||
           is_cut(other.peer.address, watcher.peer.address);
  }

  // The host that `from` gets when it connects to `to`, if any.
  Host* dial(Host& from, const Peer& to) {
    Host* target = find(to);
    if (target == nullptr || target == &from) return target;
    if (to.is_client() && !target->dialled.contains(from.peer)) return nullptr;
    if (from.peer.is_client()) from.dialled.insert(target->peer);
    return target;
  }

  void send(Host& from, const Peer& to, Message message, Priority priority) {
    if (from.unreported.contains(to) || from.reporting.contains(to)) return;
    Host* target = dial(from, to);
    if (target == nullptr) return mark_broken(from, to, notice_delay(from.peer.address, to.address));
    Pipe& pipe = from.pipes[target->peer];
    const size_t size = message.bytes.size();
    const size_t limit = from.identity.is_member() ? kMaxMessageBytes : kMaxUserMessageBytes;
    if (size > limit || pipe.bytes + size > kMaxQueuedBytes) return break_link(from, *target);
    pipe.bytes += size;
    pipe.congested |= pipe.bytes >= kCongestedBytes;
    const Time arrival = schedule(pipe, size, priority);
    pipe.in_flight.emplace(arrival, std::move(message));
    at(arrival, [this, &from, peer = target->peer] { arrive(from, peer); });
    if (is_silent(from, *target)) probe(from, to);
  }

  Time schedule(Pipe& pipe, size_t size, Priority priority) {
    const Duration transfer(
        static_cast<int64_t>(static_cast<double>(size) * 1e9 / options_.bytes_per_second));
    Duration delay = network_delay();
    if (static_cast<double>(random_() >> 11) < options_.stall_probability * 0x1p53) {
      delay += between(0ns, options_.stall);
    }
    pipe.bulk_sent = std::max(pipe.bulk_sent, now_) + transfer;
    if (priority == Priority::kBulk) {
      pipe.transfer_ends = pipe.bulk_sent;
      return pipe.bulk_arrives = std::max({pipe.bulk_arrives, pipe.urgent_arrives, pipe.bulk_sent + delay});
    }
    pipe.urgent_sent = std::max(pipe.urgent_sent, now_) + transfer;
    return pipe.urgent_arrives = std::max(pipe.urgent_arrives, pipe.urgent_sent + delay);
  }

  void arrive(Host& from, const Peer& to) {
    const auto found = from.pipes.find(to);
    Host* target = find(to);
    if (found == from.pipes.end() || target == nullptr || is_cut(from.peer.address, to.address)) return;
    Pipe& pipe = found->second;
    while (!pipe.in_flight.empty() && pipe.in_flight.begin()->first <= now_) {
      Message message = std::move(pipe.in_flight.extract(pipe.in_flight.begin()).mapped());
      pipe.bytes -= message.bytes.size();
      if (from.alive) {
        report_if_broken(*target, from.peer);
        report_if_broken(*target, Peer::any_at(from.peer.address));
      }
      post(*target, std::move(message));
    }
    if (pipe.congested && pipe.bytes < kCongestedBytes / 2) {
      pipe.congested = false;
      post(from, Drained{to});
    }
  }

  void mark_broken(Host& host, const Peer& peer, Duration delay) {
    host.unreported.insert(peer);
    at(now_ + delay, [this, &host, peer] { report_if_broken(host, peer); });
  }
  void report_if_broken(Host& host, const Peer& peer) {
    if (host.unreported.erase(peer) == 0) return;
    host.reporting.insert(peer);
    post(host, Lost{peer});
  }

  void probe_all() {
    for (auto& [address, host] : live_) {
      for (const auto& [peer, count] : host->watches) probe(*host, peer);
    }
  }

  // Stands in for heartbeats, which would cost the simulation most of its events.
  void probe(Host& host, const Peer& peer) {
    const Host* target = dial(host, peer);
    if (target == nullptr) return mark_broken(host, peer, notice_delay(host.peer.address, peer.address));
    if (!is_silent(host, *target) || !host.probed.insert(peer).second) return;
    at(now_ + silence_delay(), [this, &host, peer] {
      host.probed.erase(peer);
      Host* other = find(peer);
      if (host.alive && !host.paused && other != nullptr && is_silent(host, *other)) break_link(host, *other);
    });
  }

  void post(Host& host, Event event) {
    if (!host.alive) return;
    host.inbox.push_back(std::move(event));
    host.wake();
  }

  void step_at(Host& host, Time time) {
    if (time >= host.next_step) return;
    host.next_step = time;
    at(time, [this, &host] {
      if (host.alive && !host.paused && host.next_step <= now_) step(host);
    });
  }

  void step(Host& host) {
    for (; !host.inbox.empty(); host.inbox.pop_front()) {
      std::visit([&](auto& event) { dispatch(host, event); }, host.inbox.front());
    }
    host.next_step = kNever;
    const Time next = host.process->step(now_);
    step_at(host, next <= now_ ? now_ + options_.busy_step : next);
  }

  void dispatch(Host& host, Message& message) {
    if (tap_) tap_(host.peer.address, message);
    ++messages_;
    bytes_ += message.bytes.size();
    for (const uint64_t part :
         {static_cast<uint64_t>(now_.time_since_epoch().count()), host.peer.incarnation.low,
          message.from.incarnation.low, uint64_t{message.bytes.size()}}) {
      fingerprint_ = (fingerprint_ ^ part) * 0x100000001b3;
    }
    host.process->on_message(std::move(message), now_);
  }
  void dispatch(Host& host, const Drained& drained) { host.process->on_drained(drained.peer, now_); }
  void dispatch(Host& host, const Lost& lost) {
    host.reporting.erase(host.reporting.find(lost.peer));
    if (!host.watches.contains(lost.peer)) return;
    host.process->on_peer_lost(lost.peer, now_);
    if (!host.retrying.insert(lost.peer).second) return;
    at(now_ + kRetryInterval, [this, &host, peer = lost.peer] {
      host.retrying.erase(peer);
      if (host.alive && host.watches.contains(peer)) probe(host, peer);
    });
  }

  SimOptions options_;
  std::mt19937_64 random_;
  Time now_{1h};
  std::multimap<Time, std::function<void()>> agenda_;
  std::deque<Host> hosts_;
  std::map<Address, Host*> live_;
  std::set<std::pair<Address, Address>> cuts_;
  std::set<Address> isolated_;
  std::set<Address> unpowered_;
  Tap tap_;
  uint64_t messages_ = 0;
  uint64_t bytes_ = 0;
  uint64_t fingerprint_ = 0;
};

SimNetwork::SimNetwork(uint64_t seed, SimOptions options) : world_(std::make_unique<World>(seed, options)) {}
SimNetwork::~SimNetwork() = default;

Process& SimNetwork::start(const Address& address, const Factory& factory, const Identity& identity) {
  return world_->start(address, factory, identity);
}
bool SimNetwork::alive(const Address& address) const { return world_->live_.contains(address); }
Transport& SimNetwork::transport(const Address& address) const {
  LAZULI_CHECK(alive(address));
  return *world_->live_.at(address);
}

void SimNetwork::crash(const Address& address) { world_->stop(address, /*powered=*/true); }
void SimNetwork::power_off(const Address& address) { world_->stop(address, /*powered=*/false); }
void SimNetwork::pause(const Address& address) { world_->set_paused(address, true); }
void SimNetwork::resume(const Address& address) { world_->set_paused(address, false); }
void SimNetwork::cut_one_way(const Address& from, const Address& to) { world_->cut(from, to); }
void SimNetwork::cut(const Address& a, const Address& b) {
  cut_one_way(a, b);
  cut_one_way(b, a);
}
void SimNetwork::isolate(const Address& address) { world_->isolate(address); }
void SimNetwork::heal() { world_->heal(); }
void SimNetwork::suspect(const Address& watcher, const Address& suspected) {
  if (alive(watcher) && alive(suspected)) {
    world_->break_link(*world_->live_.at(watcher), *world_->live_.at(suspected));
  }
}
void SimNetwork::set_tap(Tap tap) { world_->tap_ = std::move(tap); }

void SimNetwork::at(Time time, std::function<void()> action) { world_->at(time, std::move(action)); }
bool SimNetwork::run_until(const std::function<bool()>& done, Time deadline) {
  return world_->run_until(done, deadline);
}
void SimNetwork::run_for(Duration duration) {
  run_until([] { return false; }, now() + duration);
}

Time SimNetwork::now() const { return world_->now_; }
std::mt19937_64& SimNetwork::random() { return world_->random_; }
uint64_t SimNetwork::messages_delivered() const { return world_->messages_; }
uint64_t SimNetwork::bytes_delivered() const { return world_->bytes_; }
uint64_t SimNetwork::fingerprint() const { return world_->fingerprint_; }

}  // namespace lazuli::net
