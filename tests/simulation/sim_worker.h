// A worker in its node's own process. Its loop is the node's, and a letter takes no time.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "node/worker_link.h"
#include "worker/cores.h"
#include "worker/worker.h"

namespace lazuli::simulation {

class SimWorker : public node::WorkerLink, private worker::Seam {
 public:
  // It is in `staff` for as long as it lives.
  SimWorker(node::Relay& relay, sched::Clock& clock, worker::Cores::Host& host, size_t evaluators,
            size_t disk_bytes, std::vector<SimWorker*>& staff);
  SimWorker(const SimWorker&) = delete;
  SimWorker& operator=(const SimWorker&) = delete;
  ~SimWorker() override { std::erase(staff_, this); }

  worker::Cores& cores() { return cores_; }
  // It does nothing more.
  void crash();
  // Meanwhile it has no core, whatever its node grants.
  void set_starved(bool is_starved) {
    grant_.cores = is_starved ? 0 : unheeded_grant_.cores.load();
    is_starved_ = is_starved;
  }
  // Between these two, every write fails.
  void fill_disk();
  void free_disk();
  [[nodiscard]] size_t spilled_bytes() const { return disk_.allowance_bytes() - disk_.room_bytes(); }
  // What has been written so far becomes zeros.
  void damage_disk() const;

  void order(const wire::Order& order, Time now) override;
  void deliver(net::Message message, Time now) override;
  void give_file(uint32_t data, const Descriptor* copy, Time now) override;
  Time serve(Time& now) override;
  std::optional<wire::Notice> take_notice() override;
  [[nodiscard]] std::optional<node::Death> death() const override { return death_; }
  worker::Grant& grant() override { return is_starved_ ? unheeded_grant_ : grant_; }
  void on_grant_changed() override { host_.wake_loop(); }
  [[nodiscard]] Duration processor_time() const override { return worker_ ? worker_->busy_time() : 0ns; }
  worker::Evaluation* evaluation() override { return worker_ && !death_ ? worker_->evaluation() : nullptr; }

 private:
  [[nodiscard]] net::Peer self() const override { return self_; }
  void send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority) override {
    relay_.send(to, channel, std::move(bytes), priority);
  }
  void watch(const net::Peer& peer) override { relay_.watch(peer); }
  void unwatch(const net::Peer& peer) override { relay_.unwatch(peer); }
  [[nodiscard]] net::LinkEstimate estimate(const net::Peer& peer) const override {
    return relay_.estimate(peer);
  }
  void wake() override { host_.wake_loop(); }
  void tell(wire::Notice notice) override { notices_.push_back(std::move(notice)); }

  node::Relay& relay_;
  sched::Clock& clock_;
  worker::Cores::Host& host_;
  std::vector<SimWorker*>& staff_;
  net::Peer self_;
  int disk_file_;
  Disk disk_{Descriptor(disk_file_)};
  Descriptor writable_file_;  // While the disk is full.
  worker::Grant grant_;
  worker::Grant unheeded_grant_;
  bool is_starved_ = false;
  worker::Cores cores_;
  std::deque<wire::Notice> notices_;
  std::optional<node::Death> death_;
  std::optional<worker::Worker> worker_;
};

}  // namespace lazuli::simulation
