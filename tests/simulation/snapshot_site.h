// A job whose parts all go to files, on nodes whose disks can fail. It watches that no run begins further
// back than the newest snapshot that was committed.
#pragma once

#include <gtest/gtest.h>

#include "simulation/scratch_vault.h"
#include "simulation/trial.h"

namespace lazuli::simulation {

inline Program hoards(size_t rounds, size_t sparks, size_t words, size_t steps) {
  return Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Hoards.hs",
      {std::to_string(rounds), std::to_string(sparks), std::to_string(words), std::to_string(steps)});
}

enum class Disk : uint8_t { kSound, kFull, kNearlyFull, kHung };

struct SiteOptions {
  size_t nodes = 4;
  bool is_shared = false;
  uint64_t seed = 1;
  double limit_seconds = 0;
  std::function<void(size_t node, node::Settings&)> adjust;
};

class SnapshotSite : private ScratchVault, public Cluster {
 public:
  SnapshotSite(const Program& program, const SiteOptions& site)
      : Cluster(site.seed, options_of(site, options(site.is_shared)), program) {
    store::JobLimits limits;
    limits.set_seconds(site.limit_seconds);
    submit(limits);
  }

  using ScratchVault::copies_of;
  using ScratchVault::files;
  using ScratchVault::folder;

  // Of the latest run, or null.
  const node::RootJob* root_job() {
    const node::RootJob* latest = nullptr;
    for (size_t index = 0; index < size(); ++index) {
      if (node(index) == nullptr) continue;
      for (const auto& [run, job] : node(index)->node().jobs()) {
        if (!job->is_root() || job->spec().attempt() < attempt_) continue;
        latest = static_cast<const node::RootJob*>(job.get());
        attempt_ = job->spec().attempt();
        root_ = index;
      }
    }
    return latest;
  }
  // The latest root's node, or one that follows it.
  size_t beside_root(size_t steps = 0) {
    root_job();
    return (root_ + steps) % size();
  }

  // Returns whether it has come true.
  bool run_until(const std::function<bool()>& condition, Duration patience) {
    run_until_answered(network().now() + patience, [&] {
      watch_progress();
      return condition();
    });
    return condition();
  }
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }
  bool await_commits(size_t count, Duration patience = 30s) {
    return run_until([this, wanted = commits_ + count] { return commits_ >= wanted; }, patience);
  }
  bool await_heap_of(size_t bytes) {
    return run_until([&] { return root_job() != nullptr && root_job()->director().heap_bytes() >= bytes; },
                     1min);
  }
  void finish() {
    run_for(1h);
    EXPECT_EQ(answer(), program().evaluate());
  }
  // By the runs that began before the newest snapshot.
  [[nodiscard]] double lost_seconds() const { return lost_seconds_; }

  void kill_root() { network().crash(address(beside_root())); }
  void drain(size_t index) {
    node(index)->node().drain(network().now());
    network().transport(address(index)).wake();
  }
  void kill_all() {
    for (size_t index = 0; index < size(); ++index) {
      if (node(index) != nullptr) network().crash(address(index));
    }
  }
  void start_all() {
    for (size_t index = 0; index < size(); ++index) start_node(index);
  }
  // Not from the replicas.
  void cut_from_other_nodes(size_t index) {
    for (size_t other = 0; other < size(); ++other) {
      if (other != index) network().cut(address(index), address(other));
    }
  }
  void set_disk(size_t index, Disk disk) {
    node::Vault& vault = node(index)->node().vault();
    vault.set_longest_file(disk == Disk::kFull ? 0 : disk == Disk::kNearlyFull ? 20'000 : UINT64_MAX);
    vault.set_hung(disk == Disk::kHung);
    network().transport(address(index)).wake();
  }

 private:
  static ClusterOptions options_of(const SiteOptions& site, node::Vault::Options vault) {
    spdlog::set_level(
        spdlog::level::from_str(std::getenv("LAZULI_LOG") != nullptr ? std::getenv("LAZULI_LOG") : "off"));
    return {.nodes = site.nodes,
            .settings = {.snapshots = {.vault = std::move(vault), .small_part_bytes = 0},
                         .nursery_bytes = 64 << 10,
                         .safe_points_per_run = 500},
            .slice = 10ms,
            .adjust = site.adjust};
  }

  void watch_progress() {
    const node::RootJob* job = root_job();
    if (job == nullptr || job->director().is_restoring()) return;
    const double saved = seconds(job->director().saved_work());
    if (std::exchange(run_, job->run_id()) != job->run_id())
      lost_seconds_ += std::max(0.0, saved_seconds_ - saved);
    else if (saved > saved_seconds_)
      ++commits_;
    saved_seconds_ = saved;
  }

  uint64_t attempt_ = 0;
  size_t root_ = 0;
  node::RunId run_ = 0;
  size_t commits_ = 0;
  double saved_seconds_ = 0;
  double lost_seconds_ = 0;
};

}  // namespace lazuli::simulation
