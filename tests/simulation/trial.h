// A job in virtual time, where a slice of work always takes as long.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster.h"

namespace lazuli::simulation {

inline Program workload(const char* name, std::vector<std::string> arguments) {
  return Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "bench/workloads" / name / "Main.hs",
                          std::move(arguments));
}

inline void PrintTo(const Answer& answer, std::ostream* out) {  // NOLINT(readability-identifier-naming)
  *out << answer.output << answer.error;
}

// A job on a cluster of its own.
class Trial : public Cluster {
 public:
  Trial(const Program& program, size_t nodes, Duration slice = 200us, const store::JobLimits& limits = {},
        uint64_t seed = 1, size_t evaluators = 1, policy::Waves waves = {})
      : Cluster(seed, options(nodes, slice, evaluators, waves), program) {
    submit(limits);
    start_ = network().now();
  }

  Duration finish() {
    EXPECT_TRUE(run_until_answered(start_ + 1h));
    return network().now() - start_;
  }
  [[nodiscard]] const store::Stats& stats() const { return status().stats(); }

  size_t nodes_at_work() {
    size_t count = 0;
    for (size_t index = 0; index < size(); ++index) {
      for (const auto& [run, job] : node(index)->node().jobs()) {
        count += job->evaluation() != nullptr && job->evaluation()->scheduler().tasks().ready() > 0 ? 1 : 0;
      }
    }
    return count;
  }

 private:
  static ClusterOptions options(size_t nodes, Duration slice, size_t evaluators, policy::Waves waves) {
    spdlog::set_level(spdlog::level::off);
    return {.nodes = nodes,
            .nodes_per_machine = 4,
            .settings = {.evaluators = evaluators,
                         .memory_limit_bytes = size_t{64} << 20,
                         .waves = waves,
                         .nursery_bytes = 64 << 10,
                         .safe_points_per_run = 500},
            .slice = slice};
  }

  Time start_;
};

}  // namespace lazuli::simulation
