#include "node/worker_processes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/memory_reserve.h"
#include "net/watchdog.h"
#include "node/worker_process.h"

namespace lazuli::node {
namespace {

// Long enough for the store to deal more rows, or to order the next batch.
constexpr Duration kLongestIdleness = 200ms;

// Stands in for a worker for which the system had no room.
class Unborn : public WorkerLink {
 public:
  Unborn(Death::Kind kind, const Error& error)
      : death_{kind, fmt::format("could not start: {}", error.what())} {}

  void order(const wire::Order& /*order*/, Time /*now*/) override {}
  void deliver(net::Message /*message*/, Time /*now*/) override {}
  void give_file(uint32_t /*data*/, const Descriptor* /*copy*/, Time /*now*/) override {}
  Time serve(Time& /*now*/) override { return kNever; }
  std::optional<wire::Notice> take_notice() override { return std::nullopt; }
  [[nodiscard]] std::optional<Death> death() const override { return death_; }
  worker::Grant& grant() override { return grant_; }
  void on_grant_changed() override {}
  [[nodiscard]] Duration processor_time() const override { return {}; }

 private:
  Death death_;
  worker::Grant grant_;
};

}  // namespace

WorkerProcesses::WorkerProcesses(Zygote& zygote, size_t ring_bytes, Duration patience,
                                 std::filesystem::path disk_folder)
    : zygote_(zygote),
      ring_bytes_(ring_bytes),
      disk_folder_(std::move(disk_folder)),
      patience_(patience),
      least_allowance_(net::Watchdog::usual_allowance(patience)) {
  poller_.add(zygote.descriptor(), EPOLLIN, &zygote);
  poller_.add(gates_.descriptor(), EPOLLIN, &gates_);
}

std::unique_ptr<WorkerLink> WorkerProcesses::hire(Relay& relay, std::string name, size_t most_bytes,
                                                  size_t disk_bytes) {
  try {
    if (lacks_memory_) throw NoMemory("the system gives its node no more memory");
    return std::make_unique<WorkerProcess>(*this, relay, std::move(name), most_bytes, disk_bytes);
  } catch (const NoMemory& error) {
    return std::make_unique<Unborn>(Death::Kind::kRefusedMemory, error);
  } catch (const Error& error) {
    return std::make_unique<Unborn>(Death::Kind::kUnborn, error);
  }
}

void WorkerProcesses::put_by(std::unique_ptr<WorkerLink> worker, const std::string& kin) {
  idle_.push_back({std::move(worker), kin, now() + kLongestIdleness});
}

std::unique_ptr<WorkerLink> WorkerProcesses::hire_again(const std::string& kin, Relay& relay,
                                                        const std::string& name) {
  for (size_t place = idle_.size(); place-- > 0;) {
    if (idle_[place].kin != kin) continue;
    std::unique_ptr<WorkerLink> worker = std::move(idle_[place].worker);
    idle_.erase(idle_.begin() + static_cast<ptrdiff_t>(place));
    if (dynamic_cast<WorkerProcess&>(*worker).turn_to(relay, name)) return worker;
  }
  return nullptr;
}

size_t WorkerProcesses::resident_bytes() const {
  size_t bytes = 0;
  for (const auto& [ticket, worker] : workers_) bytes += worker->resident_bytes();
  return bytes;
}

void WorkerProcesses::look_after_reserve() {
  constexpr double kMostSpent = 0.5;
  constexpr Duration kComplaintInterval = 60s;
  const double spent = MemoryReserve::refill();
  lacks_memory_ = spent > 0;
  if (lacks_memory_ && now() >= next_complaint_) {
    next_complaint_ = now() + kComplaintInterval;
    spdlog::warn("the system gives this node no more memory, so it starts no workers meanwhile");
  }
  if (spent <= kMostSpent || workers_.empty()) return;
  const auto bytes_of = [](const auto& entry) { return entry.second->letter_bytes(); };
  std::ranges::max_element(workers_, {}, bytes_of)->second->end_for_want_of_memory();
}

void WorkerProcesses::poll() {
  while (!idle_.empty() && (lacks_memory_ || idle_.front().until <= now())) idle_.pop_front();
  look_after_reserve();
  std::array<epoll_event, 64> buffer;
  bool has_news = zygote_.holds_news();
  for (const epoll_event& event : poller_.wait(buffer, 0)) {
    if (event.data.ptr == &zygote_) {
      has_news = true;
    } else if (event.data.ptr == &gates_) {
      std::array<epoll_event, 16> calls;
      for (const epoll_event& call : gates_.wait(calls, 0))
        static_cast<WorkerProcess*>(call.data.ptr)->on_gate(call.events);
    } else if (event.data.ptr != nullptr) {
      static_cast<WorkerProcess*>(event.data.ptr)->read_log();
    }
  }
  if (!has_news) return;
  while (std::optional<Zygote::News> news = zygote_.take_news()) {
    if (const auto found = workers_.find(news->ticket); found != workers_.end())
      found->second->on_news(std::move(*news));
  }
}

}  // namespace lazuli::node
