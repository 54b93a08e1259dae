// The store's stated limits. docs/store.md lists them for users.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "syntax/limits.h"

namespace lazuli::store {

inline constexpr size_t kReplicas = 3;
inline constexpr size_t kMajority = 2;

// Inputs and results travel and are stored in chunks. An end no longer than a tail stays in the manifest.
inline constexpr size_t kChunkBytes = size_t{1} << 20;
inline constexpr size_t kMaxTailBytes = size_t{16} << 10;

inline constexpr size_t kMaxSourceBytes = syntax::kMaxProgramBytes;  // All of a program's modules together.
using syntax::kMaxModules;
inline constexpr size_t kMaxArgumentBytes = size_t{1} << 20;  // All arguments together.
inline constexpr size_t kMaxKeyBytes = 1024;                  // And of a label.
inline constexpr uint64_t kMaxInputBytes = uint64_t{4} << 30;
inline constexpr size_t kMaxRows = 1'000'000;  // Of a sweep.
inline constexpr size_t kMostRowsInReply = 1024;
inline constexpr size_t kMaxRowsBytes = size_t{64} << 20;
inline constexpr size_t kMaxDataOfJob = 64;  // Names.
// Before compression, and with its files. Its manifest then has 36 MB.
inline constexpr uint64_t kMaxResultBytes = uint64_t{1} << 40;
inline constexpr size_t kMaxFiles = 100'000;
inline constexpr size_t kMaxPathBytes = 1000;
inline constexpr size_t kMaxErrorBytes = size_t{1} << 20;  // A longer message is cut short.
inline constexpr size_t kMaxTraceBytes = size_t{48} << 20;

// For each user, at each replica. Holders of the cluster key have no such limits.
inline constexpr double kSubmissionsPerSecond = 100;
inline constexpr double kSubmissionBurst = 1000;
inline constexpr size_t kMaxUnfinishedJobs = 1000;
inline constexpr size_t kCompilationsForEachUser = 2;  // At once. Further ones wait.

// Of a user's share of the cores, against 1 for others.
inline constexpr double kLeastWeight = 0.01;
inline constexpr double kMostWeight = 1000;

// Each takes 12 GiB of the 128 TiB of a node's addresses, and some of the kernel's mappings. Further ones
// wait.
inline constexpr size_t kMaxJobsOnNode = 3000;

// A job that runs out of memory with this much room on a node fails. With less, it waits for its neighbours.
inline constexpr uint64_t uncrowded_bytes(uint64_t node_bytes, uint64_t asked_bytes) {
  return asked_bytes == 0 ? node_bytes : std::min(node_bytes, asked_bytes);
}

// What older jobs that hold so much leave a job. While that is little they take nothing from it. Otherwise a
// job that leaks would never fail on a shared node, and one that needs a whole node would never run there.
inline constexpr uint64_t room_beside(uint64_t older_bytes, uint64_t node_bytes) {
  return older_bytes <= node_bytes / 16 ? node_bytes : node_bytes - std::min(node_bytes, older_bytes);
}

// A node with this much memory counts as no smaller. Machines of one make differ by a few pages.
inline constexpr uint64_t nearly(uint64_t node_bytes) { return node_bytes - node_bytes / 256; }

// A large cluster nearly always lacks a few of its nodes, and they add little.
inline constexpr bool lacks_nodes(uint64_t nodes, uint64_t usual_nodes) {
  return nodes < usual_nodes - usual_nodes / 64;
}

// With less free than this, a replica takes no inputs, results or programs, so that jobs can still be
// finished and deleted.
inline constexpr uint64_t kReserveBytes = uint64_t{64} << 20;
// With less than this, it takes only what cancelling, deleting and revoking need.
inline constexpr uint64_t kLastReserveBytes = uint64_t{4} << 20;

}  // namespace lazuli::store
