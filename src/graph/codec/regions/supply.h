// What a reader has asked for, of one region and of a family of them. See Note [Buying regions]. It is the
// loop's, except that evaluators count what they decode.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "graph/names/address.h"

namespace lazuli::graph {

class Region;

inline constexpr uint32_t kNoColumn = UINT32_MAX;

// Neighbouring columns. Their pieces lie side by side.
struct ColumnRun {
  uint32_t first = 0;
  uint32_t count = 0;

  [[nodiscard]] uint32_t end() const { return first + count; }
  [[nodiscard]] bool has(uint32_t column) const { return column - first < count; }
};

// A reference that a task has been handed, to what is not here: by a packet, or by a piece of another region.
struct Lead {
  static constexpr size_t kMostKept = size_t{1} << 16;

  Address address;
  uint32_t piece = 0;
  uint32_t span = 0;
};

struct Family {
  static constexpr uint64_t kAskBytes = 1024;  // That cost as much as a range by itself does.

  // Where a task last waited.
  struct Place {
    uint64_t serial = 0;
    uint64_t cohort = 0;
    uint32_t column = kNoColumn;
    bool is_part = false;   // The region is that column, and no more.
    uint32_t readings = 0;  // Of that column, by then.
  };

  // Columns that are wanted of the members from one serial up to another.
  struct Order {
    ColumnRun run;
    uint64_t first_serial = 0;
    uint64_t end_serial = 0;
    uint64_t next_serial = first_serial;  // Those before it have been bought.
  };

  std::vector<Region*>
      members;  // Those that have yet to be bought whole, in the order in which it heard of them.
  std::atomic<uint64_t> read_bytes = 0;
  uint64_t earning_bytes = 0;                          // Of worth_bytes(), so many have earned.
  std::array<std::atomic<uint32_t>, 1024> readings{};  // Of columns, by the low bits of the index.
  std::atomic<uint64_t> all_readings = 0;
  int64_t credit_bytes = 0;
  uint64_t waits = 0;
  Place last;
  uint64_t last_list = 0;                  // The members that this region names are expected.
  std::atomic<uint64_t> changes = 0;       // It rises whenever there is more to buy whole.
  std::pair<uint64_t, uint64_t> sated_at;  // That and the last place, when there was nothing left.
  size_t prune_at = 0;
  std::vector<Lead> leads;                      // The last is bought first.
  std::vector<Order> orders;                    // The newest is last.
  absl::flat_hash_map<uint64_t, Place> places;  // By task.
  uint64_t manifests = 0;
  uint64_t mean_bytes = 0;       // Of the latest whose manifests have come.
  uint64_t column_bytes = 0;     // Likewise, over many more of them.
  bool has_columns = false;      // Likewise.
  bool is_crossed = false;       // A task has waited for two of them.
  bool is_read_in_rows = false;  // A task has waited for two columns of one.

  std::atomic<uint32_t>& readings_of(uint32_t column) { return readings[column % readings.size()]; }
  [[nodiscard]] uint64_t worth_bytes() const { return read_bytes + all_readings * kAskBytes; }
  [[nodiscard]] bool is_read_in_columns() const { return has_columns && !is_read_in_rows; }
};

struct Supply {
  Family* family = nullptr;
  uint64_t serial = 0;      // Orders the members of a family.
  uint64_t cohort = 0;      // The same for those that were heard of between two waits.
  uint64_t named_by = 0;    // The serial of the first region whose manifest had it as a base.
  PeerId source = kNoPeer;  // Its home, or a relay. See Note [Relaying regions].
  uint32_t waits = 0;
  uint8_t redirects = 0;
  bool is_direct = false;       // A relay has failed this node.
  Time heard_at;                // From the source, or else when it was asked.
  std::vector<PeerId> readers;  // Who have opened it here, in order.
  uint64_t awaited = 0;       // Answers: the manifest, and pieces. The source is watched while there are any.
  int64_t charged_bytes = 0;  // For what the manifest will promise.
  std::vector<bool> is_asked;      // For each piece: it is on its way.
  std::vector<ColumnRun> columns;  // To ask for, once the manifest has come.
  uint32_t bought = 0;             // So many of the last pieces have been here, or are on their way.
};

}  // namespace lazuli::graph
