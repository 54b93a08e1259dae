// Several users' jobs on one simulated cluster, each a run of Tenant.hs.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <memory>

#include "simulation/cluster.h"
#include "simulation/scratch_vault.h"

namespace lazuli::simulation {

// What a job does. Its lengths are in seconds of one thread.
struct Tenant {
  static constexpr double kForever = 1e7;
  static constexpr double kThousandsPerSecond = 50;

  std::string user = "ada";
  int kib = 1;
  double before = 0;
  double during = 0;
  double after = 0;
  int sparks = 0;
  size_t rows = 0;  // A sweep of so many, if any.

  [[nodiscard]] std::vector<std::string> arguments() const {
    const auto thousands = [](double seconds) {
      return fmt::format("{:.0f}", seconds * kThousandsPerSecond);
    };
    return {std::to_string(kib), thousands(before), thousands(during), thousands(after),
            std::to_string(sparks)};
  }
};

class SharedCluster {
 public:
  static constexpr int kNodeKib = 4096;

  explicit SharedCluster(size_t nodes, uint64_t seed = 1) : cluster_(seed, options(nodes), program()) {
    for (size_t node = 0; node < nodes; ++node) cluster_.node(node)->rotate_workers();
  }

  void restart_node(size_t node) {
    network().crash(cluster_.address(node));
    cluster_.start_node(node);
    cluster_.node(node)->rotate_workers();
  }

  Hash submit(const Tenant& tenant) {
    store::Submission submission{
        .program = program().source, .arguments = tenant.arguments(), .user = tenant.user};
    submission.rows.resize(tenant.rows);
    return ask(session_.submit(std::move(submission), ""));
  }
  // Returns once it has run for a while.
  Hash start(const Tenant& tenant) {
    const Hash job = submit(tenant);
    network().run_for(3s);
    EXPECT_EQ(status(job).state(), store::RUNNING);
    return job;
  }
  store::JobStatus status(const Hash& job) { return ask(session_.status(job)); }
  void cancel(const Hash& job) { ask(session_.cancel(job)); }
  // Its state once it has ended, or after that time.
  store::JobState state_within(const Hash& job, Duration time) {
    for (const Time end = network().now() + time;; network().run_for(500ms)) {
      const store::JobState state = status(job).state();
      if ((state != store::QUEUED && state != store::RUNNING) || network().now() >= end) return state;
    }
  }
  void expect_right_answer(const Hash& job, const Tenant& tenant) {
    std::string output;
    ask(read(session_, job, output));
    Program alone = program();
    alone.arguments = tenant.arguments();
    EXPECT_EQ(output, alone.evaluate().output);
  }

  size_t live_kib(size_t node) {
    size_t bytes = 0;
    if (cluster_.node(node) == nullptr) return 0;
    for (const auto& [run, job] : cluster_.node(node)->node().jobs()) bytes += job->used_bytes();
    return bytes >> 10;
  }
  Cluster* operator->() { return &cluster_; }
  net::SimNetwork& network() { return cluster_.network(); }

 private:
  static const Program& program() {
    static const Program compiled =
        Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Tenant.hs", {});
    return compiled;
  }
  [[nodiscard]] ClusterOptions options(size_t nodes) const {
    spdlog::set_level(spdlog::level::off);
    return {.nodes = nodes,
            .settings = {.memory_limit_bytes = size_t{kNodeKib} << 10,
                         .snapshots = {.vault = vault_.options(), .interval = 10s},
                         .nursery_bytes = 64 << 10,
                         .safe_points_per_run = 500},
            .slice = 10ms};
  }
  static store::Task<bool> read(store::Session& session, Hash job, std::string& output) {
    co_await session.result(job, [&output](std::string_view piece) { output += piece; });
    co_return true;
  }
  template <typename T>
  static store::Task<> keep(store::Task<T> task, std::shared_ptr<std::optional<T>> result) {
    *result = co_await std::move(task);
  }
  template <typename T>
  T ask(store::Task<T> task) {
    const auto result = std::make_shared<std::optional<T>>();
    session_.executor().spawn(keep(std::move(task), result));
    network().transport(client_).wake();
    network().run_until([&] { return result->has_value(); }, network().now() + 1min);
    return result->value();
  }

  ScratchVault vault_;
  Cluster cluster_;
  store::Session& session_ = cluster_.store().connect();
  net::Address client_ = cluster_.store().last_client();
};

}  // namespace lazuli::simulation
