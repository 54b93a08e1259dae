// Measures the socket transport between processes on loopback.
//
//   transport_bench latency [PAIRS]      round trips: idle, with both ends evaluating, and beside a bulk
//   stream transport_bench rate                 one bulk stream transport_bench detect               the time
//   to notice a kill and a pause transport_bench crowd N SECONDS BUSY N processes that each watch 8 others:
//   suspicions, memory, processor time
//
// To give each process a core of its own, and no spare one, run `latency` under taskset with 2 * PAIRS cores.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>
#include <vector>

#include "net/socket_transport.h"

namespace lazuli::net {
namespace {

constexpr size_t kMostProcesses = 2048;
constexpr size_t kBulkBytes = 1 << 20;

// Memory that all the processes share.
struct Board {
  Credential key = Credential::generate();
  std::array<std::atomic<uint16_t>, kMostProcesses> ports{};
  std::atomic<uint64_t> suspicions = 0;
  std::atomic<bool> busy = false;

  Peer peer(size_t index) {
    while (ports.at(index) == 0) std::this_thread::sleep_for(20ms);
    return Peer::any_at(Address::loopback(ports.at(index)));
  }
};

Board& board() {
  static auto* const kBoard =
      new (mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Board;
  return *kBoard;
}

// Echoes requests and times replies, as a node would pass them on.
struct Station : Process {
  explicit Station(size_t index) { board().ports.at(index) = sockets->self().address.port; }

  void on_message(Message message, Time /*now*/) override {
    if (message.channel == Channel::kGraph)
      sockets->send(message.from, Channel::kSched, std::move(message.bytes));
    if (message.channel == Channel::kSched) ++replies;
  }
  void on_peer_lost(const Peer& /*peer*/, Time /*now*/) override {
    ++losses;
    ++board().suspicions;
  }
  Time step(Time /*now*/) override {
    while (stream_to && !sockets->congested(*stream_to)) {
      sockets->send(*stream_to, Channel::kCode, std::string(kBulkBytes, 'x'), Priority::kBulk);
    }
    return kNever;
  }

  Duration round_trip(const Peer& peer) {
    const Time start = now();
    awaited = replies + 1;
    sockets->send(peer, Channel::kGraph, std::string(64, 'x'));
    sockets->run_until(*this, [&] { return replies == awaited; }, kNever);
    awaited = -1;
    return now() - start;
  }
  void run_for(Duration duration) {
    sockets->run_until(*this, [] { return false; }, now() + duration);
  }

  std::unique_ptr<SocketTransport> sockets =
      SocketTransport::open({.credential = board().key, .listen = Address::loopback(0), .is_relay = true});
  std::optional<Peer> stream_to;
  int replies = 0;
  int awaited = -1;
  int losses = 0;
};

// Each child has a session of its own, as a node has, and dies with this process.
pid_t spawn(size_t index, const std::function<void(Station&)>& act) {
  board();
  const pid_t pid = fork();
  if (pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setsid();
  Station station(index);
  act(station);
  std::fflush(stdout);
  _exit(0);
}

void evaluate(const std::stop_token& stop) {
  while (!stop.stop_requested()) continue;
}

void serve(Station& station) { station.sockets->run(station); }

void report_round_trips(Station& station, const Peer& peer, std::string_view label, bool shown) {
  std::vector<double> samples;
  for (const Time end = now() + 2s; now() < end;) {
    samples.push_back(seconds(station.round_trip(peer)) * 1e6);
    station.run_for(200us);
  }
  std::ranges::sort(samples);
  const auto at = [&](double share) {
    return samples[static_cast<size_t>(share * static_cast<double>(samples.size() - 1))];
  };
  if (shown)
    fmt::print("{:<14} median {:.0f} us, 90% {:.0f} us, 99% {:.0f} us\n", label, at(0.5), at(0.9), at(0.99));
}

void latency(size_t pairs) {
  for (size_t pair = 0; pair < pairs; ++pair) spawn(2 * pair, serve);
  for (size_t pair = 0; pair < pairs; ++pair) {
    spawn(2 * pair + 1, [pair](Station& station) {
      const Peer peer = board().peer(2 * pair);
      const Duration first = station.round_trip(peer);
      if (pair == 0) fmt::print("{:<14} {:.0f} us\n", "with handshake", seconds(first) * 1e6);
      report_round_trips(station, peer, "idle", pair == 0);
      std::optional<std::array<std::jthread, 2>> evaluators({std::jthread(evaluate), std::jthread(evaluate)});
      report_round_trips(station, peer, "evaluating", pair == 0);
      evaluators.reset();
      station.stream_to = peer;
      report_round_trips(station, peer, "beside bulk", pair == 0);
    });
  }
  for (size_t pair = 0; pair < pairs; ++pair) wait(nullptr);
}

void rate() {
  spawn(0, serve);
  Station station(1);
  station.stream_to = board().peer(0);
  station.run_for(3s);
  fmt::print("{:.0f} MB/s, estimated as {:.0f}\n",
             static_cast<double>(station.sockets->counters().bytes_sent) / 3e6,
             station.sockets->estimate(*station.stream_to).bytes_per_second / 1e6);
}

void detect() {
  constexpr size_t kTrials = 10;
  std::vector<pid_t> victims;
  for (size_t index = 0; index < 2 * kTrials; ++index) victims.push_back(spawn(index, serve));
  Station station(2 * kTrials);
  for (size_t index = 0; index < victims.size(); ++index) {
    const Watch watch(*station.sockets, board().peer(index));
    station.run_for(500ms + index * 61ms);
    station.losses = 0;
    const Time start = now();
    kill(victims[index], index < kTrials ? SIGKILL : SIGSTOP);
    station.sockets->run_until(station, [&] { return station.losses > 0; }, kNever);
    fmt::print("{} noticed in {:.1f} ms\n", index < kTrials ? "kill" : "pause", seconds(now() - start) * 1e3);
  }
}

double processor_seconds(const std::vector<pid_t>& pids) {
  double total = 0;
  for (const pid_t pid : pids) {
    clockid_t clock{};
    timespec used{};
    if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &used);
    total += static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
  }
  return total;
}

std::string proportional_size(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/smaps_rollup", pid));
  std::string word;
  while (file >> word && word != "Pss:") continue;
  file >> word;
  return word;
}

void crowd(size_t count, Duration duration, bool busy) {
  std::vector<pid_t> pids;
  for (size_t index = 0; index < count; ++index) {
    pids.push_back(spawn(index, [=](Station& station) {
      for (size_t step = 1; step <= 8; ++step)
        station.sockets->watch(board().peer((index + step * step) % count));
      while (!board().busy) station.run_for(1s);
      const std::jthread evaluator(evaluate);
      serve(station);
    }));
  }
  std::this_thread::sleep_for(3s);
  board().busy = busy;
  const double before = processor_seconds(pids);
  std::this_thread::sleep_for(duration);
  fmt::print("{} suspicions, {:.2f} cores, {} kB a process\n", board().suspicions.load(),
             (processor_seconds(pids) - before) / seconds(duration), proportional_size(pids[0]));
}

}  // namespace
}  // namespace lazuli::net

int main(int argc, char** argv) {
  namespace net = lazuli::net;
  const std::vector<std::string> words(argv + 1, argv + argc);
  const std::string mode = words.empty() ? "" : words[0];
  if (mode == "latency") {
    net::latency(words.size() > 1 ? std::stoul(words[1]) : 1);
  } else if (mode == "rate") {
    net::rate();
  } else if (mode == "detect") {
    net::detect();
  } else if (mode == "crowd" && words.size() == 4) {
    net::crowd(std::stoul(words[1]), std::chrono::seconds(std::stoi(words[2])), words[3] == "1");
  } else {
    fmt::print(stderr, "usage: transport_bench latency [PAIRS] | rate | detect | crowd N SECONDS BUSY\n");
    return 2;
  }
}
