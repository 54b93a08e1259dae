// A simulated store with toy nodes, and blocking calls on it.
#pragma once

#include <spdlog/spdlog.h>

#include <optional>

#include "store/sim/sim_cluster.h"
#include "unit/store/toy_node.h"

namespace lazuli::store {

class World {
 public:
  struct User {
    Session* session;
    net::Address address;
    std::string name;
    net::Identity identity;
  };

  explicit World(uint64_t seed = 1, size_t node_count = 3, Rule broken = Rule::kNone,
                 net::SimOptions options = {})
      : network(seed, options),
        store(network, [this](const Program& program) { return compile(program); }, broken) {
    spdlog::set_level(spdlog::level::off);
    log.threads = node_count;
    for (size_t node = 0; node < node_count; ++node) start_node(node);
    network.run_for(1s);
    operator_ = connect();
  }

  static net::Address node_address(size_t node) { return {static_cast<uint32_t>(0x0a000001 + node), 9000}; }
  void start_node(size_t node) {
    nodes[node] = &network.emplace<ToyNode>(node_address(node), store.addresses(), std::to_string(node), log);
  }
  User connect(const net::Identity& identity = {}) {
    return {&store.connect(identity), store.last_client(), identity.user, identity};
  }
  [[nodiscard]] const User& admin() const { return operator_; }

  void spawn(const User& user, Task<> task) {
    user.session->executor().spawn(std::move(task));
    network.transport(user.address).wake();
  }

  // Runs the network until the task ends. Throws what the task throws.
  template <typename T>
  T run(const User& user, Task<T> task) {
    const auto ended = std::make_shared<Ended<T>>();
    spawn(user, await(std::move(task), ended));
    if (!network.run_until([&] { return ended->done; }, network.now() + 5min)) throw Error("it never ended");
    if (ended->error) std::rethrow_exception(ended->error);
    return ended->value.take();
  }

  Hash submit(const Toy& toy, const User& user) {
    return run(user, user.session->submit(toy.submission(), user.name));
  }
  Hash submit(const Toy& toy) { return submit(toy, admin()); }
  JobStatus status(const Hash& job) { return run(admin(), admin().session->status(job)); }
  JobStatus wait(const Hash& job) { return run(admin(), admin().session->wait(job, {})); }
  std::string result(const Hash& job) {
    std::string bytes;
    run(admin(), admin().session->result(job, [&](std::string_view piece) { bytes += piece; }));
    return bytes;
  }
  std::string finish(const Hash& job) {
    wait(job);
    return result(job);
  }
  void commit_snapshot(const Hash& job, size_t bytes = 1) {
    Request request;
    request.mutable_snapshot()->set_job(bytes_of(job));
    SnapshotSlot& slot = *request.mutable_snapshot()->mutable_commit();
    slot.set_rank(uint64_t{1000} << 32);
    slot.mutable_snapshot()->add_parts()->set_bytes(std::string(bytes, 'x'));
    run(admin(), admin().session->ask(request));
  }
  // Stops a live replica as SIGTERM does.
  void retire(size_t replica) {
    store.replica(replica).retire();
    network.transport(store.addresses().at(replica)).wake();
    network.run_until([&] { return store.replica(replica).has_retired(); },
                      network.now() + Merger::kHandOverPatience);
    store.kill(replica);
  }
  size_t root_of(const Hash& job) {
    const Time deadline = network.now() + 1min;
    do {
      if (network.now() > deadline) throw Error("the job has had no root for a minute");
      network.run_for(20ms);
    } while (status(job).state() == QUEUED);
    return std::stoul(status(job).root());
  }

  ToyLog log;
  SimCluster::Compile compile = toy_compile;
  net::SimNetwork network;
  SimCluster store;
  std::map<size_t, ToyNode*> nodes;

 private:
  template <typename T>
  struct Ended {
    bool done = false;
    TaskValue<T> value;
    std::exception_ptr error;
  };

  template <typename T>
  static Task<> await(Task<T> task, std::shared_ptr<Ended<T>> ended) {
    try {
      if constexpr (std::is_void_v<T>) {
        co_await task;
      } else {
        ended->value.return_value(co_await task);
      }
    } catch (const StoreError&) {
      ended->error = std::current_exception();
    }
    ended->done = true;
  }

  User operator_;
};

// "EXIT_CODE: message" if the action throws StoreError, and otherwise "0".
template <typename Action>
std::string exit_of(const Action& action) {
  try {
    action();
    return "0";
  } catch (const StoreError& error) {
    return fmt::format("{}: {}", error.exit_code(), error.what());
  }
}

inline Task<ModuleVersion> push_one(Session& session, Source module, std::string user) {
  Program package;
  *package.add_sources() = std::move(module);
  const std::vector<ModuleVersion> pushed = co_await session.push(package, user);
  co_return pushed.at(0);
}

}  // namespace lazuli::store
