// A worker in its node's own process, whose loop and evaluators are the node's.
#pragma once

#include <deque>
#include <optional>

#include "node/context.h"
#include "node/relay.h"
#include "node/worker_link.h"
#include "worker/worker.h"

namespace lazuli::node {

class LocalWorker : public WorkerLink, private worker::Seam, private worker::Crew {
 public:
  LocalWorker(const Context& context, RunId run, Relay& relay)
      : context_(context), run_(run), relay_(relay) {}

  void order(const wire::Order& order, Descriptor descriptor, Time now) override;
  void deliver(net::Message message, Time now) override;
  Time serve(Time& now) override;
  std::optional<wire::Notice> take_notice() override;
  worker::Evaluation* evaluation() override { return worker_ ? worker_->evaluation() : nullptr; }

 private:
  [[nodiscard]] net::Peer self() const override { return context_.transport.self(); }
  void send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority) override {
    relay_.send(to, channel, std::move(bytes), priority);
  }
  void watch(const net::Peer& peer) override { relay_.watch(peer); }
  void unwatch(const net::Peer& peer) override { relay_.unwatch(peer); }
  [[nodiscard]] net::LinkEstimate estimate(const net::Peer& peer) const override {
    return context_.transport.estimate(peer);
  }
  void wake() override { context_.transport.wake(); }
  void tell(wire::Notice notice) override { notices_.push_back(std::move(notice)); }

  void on_work() override { context_.rota.on_work(); }
  void summon_all() override { context_.rota.summon_all(); }
  void open(worker::Work& work) override { context_.rota.open(run_, work); }
  void close() override { context_.rota.close(run_); }

  template <typename Action>
  void charge_for(const Action& action);

  const Context& context_;
  RunId run_;
  Relay& relay_;
  std::deque<wire::Notice> notices_;
  std::optional<worker::Worker> worker_;
};

}  // namespace lazuli::node
