// The room that a replica holds on its disk, so that it can go on when something else has filled that.
//
// Room that is merely free belongs to whoever writes first. So the replica keeps some in three places:
//   - The file `ballast`. It is given up a step at a time, only to a write that has failed without it, and
//     what that write leaves, or a deletion frees, is taken back at once.
//   - The start of the write-ahead log, which every commit can use again. It is let go only for the moment in
//     which a longer log is cut, so even a program that takes all room as soon as it appears seldom gets it.
//   - A spare log and a spare index. SQLite's shell deletes a stopped replica's own, and these then take
//   their
//     names, so that their room is never free.
//
// A quota does not show in the free space that the system reports. So a write that fails on a disk that seems
// to have room leads to a trial of how much can be had, and trials go on until that is the reserve again.
//
// Thread safety: free_bytes() may be called on any thread, and the rest on one at a time.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>

#include "store/limits.h"

namespace lazuli::store {

class HeldRoom {
 public:
  static constexpr uint64_t kBallastBytes = kReserveBytes / 4;
  static constexpr uint64_t kLogBytes = uint64_t{2} << 20;
  static constexpr uint64_t kStepBytes = uint64_t{256} << 10;

  explicit HeldRoom(const std::filesystem::path& database);

  // What any program may take.
  [[nodiscard]] uint64_t available_bytes() const;
  // That, and the ballast.
  [[nodiscard]] uint64_t free_bytes() const { return available_bytes() + ballast_bytes_; }
  [[nodiscard]] bool is_whole() const { return ballast_bytes_ == kBallastBytes; }
  [[nodiscard]] uint64_t log_bytes() const;

  [[nodiscard]] bool is_near_quota() const { return allowed_bytes_ != kUnlimited; }

  void try_quota();
  // As much of what is missing as is available.
  void take();
  // From the ballast. Returns whether it had any.
  bool give(uint64_t bytes = kStepBytes);
  // Before the database is opened.
  void use_spares() const;

 private:
  static constexpr uint64_t kUnlimited = UINT64_MAX;

  [[nodiscard]] uint64_t reported_bytes() const;
  [[nodiscard]] uint64_t bytes_to_be_had() const;
  void measure();
  void make_spares() const;

  const std::filesystem::path ballast_;
  const std::filesystem::path database_;
  const std::filesystem::path log_;
  std::atomic<uint64_t> ballast_bytes_ = 0;
  std::atomic<uint64_t> allowed_bytes_ = kUnlimited;  // At the last trial.
};

}  // namespace lazuli::store
