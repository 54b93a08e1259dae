// How far a whole job has got, and how long the rest will take, from the weight that its nodes have left: see
// Note [Weights].
//
// It follows that weight against the work done, so a job's share of the cluster may change. It says nothing
// unless the weight has been falling, lately at about the usual rate. A `main` that makes sparks in rounds
// may have any number left, so it says nothing either until a round has outlasted all before it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

namespace lazuli::policy {

class Outlook {
 public:
  struct Reading {
    double seconds = 0;       // Since the run began.
    double work_seconds = 0;  // Likewise, on all threads.
    double waiting = 0;
    double running = 0;
    uint64_t round = 0;  // It changes whenever `main` makes further outermost sparks.
  };
  struct Estimate {
    double share_done = 0;
    double seconds_left = 0;
  };

  void note(const Reading& reading);
  [[nodiscard]] std::optional<Estimate> estimate(bool is_from_snapshot) const;

 private:
  struct Point {
    double seconds = 0;
    double work_seconds = 0;
    double weight = 0;
  };

  // The mean of those points.
  [[nodiscard]] Point middle_of(size_t first, size_t end) const;
  // Weight for each second of work, from that point on.
  [[nodiscard]] double rate_from(size_t first) const;

  uint64_t round_ = 0;
  uint64_t readings_ = 0;  // Of this round.
  uint64_t stride_ = 1;
  bool has_had_backlog_ = false;
  std::array<Point, 3> latest_;
  std::vector<Point> points_;  // One for each stride, and the last is the newest.
};

}  // namespace lazuli::policy
