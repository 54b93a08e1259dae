// Fetches the parts of sparks' results ahead of their readers, from all their sources at once. Not
// thread-safe.
//
// Note [Sheets]
// A large result stays where it was made, and its head comes back with references to its parts. The results
// of one code that were out on loan together form a sheet, with a row for each result and a column for each
// place in one. A reference keeps its label wherever it is passed on. Where one task waits shows how it
// reads:
//
//   three times in a row   It reads that result, as a spark does its shard.   The row is bought.
//   in four rows           It takes its piece of each, as in an exchange.     Each column that it meets is
//   bought. both                   It reads them all, as a merge does.                The sheet is bought.
//
// The next sheet of that code is taken to be read in the same way, from its first wait on.
//
// A wait earns twice what could have been moved meanwhile, and so does entering a sample of what was bought.
// So what is bought in vain costs a bounded multiple of the waits and of what is read. A purchase is an
// ordinary fetch that nobody waits for yet, so one that fails is simply made again when somebody does.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "graph/tables.h"

namespace lazuli::graph {

// The way from a result to a place in it.
struct Trail {
  static constexpr uint32_t kColumns = 1 << 21;

  uint64_t hash = 1;

  [[nodiscard]] Trail then(uint64_t field) const {
    return {(hash ^ hash >> 29 ^ field) * 0x9e3779b97f4a7c15};
  }
  [[nodiscard]] uint32_t column() const { return 1 + (hash >> 32) % (kColumns - 1); }
};

class Sheets {
 public:
  explicit Sheets(Tables& tables) : tables_(tables) {}

  // Gives rows to sparks that have just been lent.
  void on_lent(std::span<const Id> sparks);
  // For a spark of this code, wherever it is evaluated.
  Part next_row(uint32_t code);
  // Whether one that was lent has come back in parts.
  bool has_parts(uint32_t code) { return lendings_[code].has_parts; }
  // A reply of `bytes` for `asked` has left these placeholders. Returns the sample that the value should
  // carry, if its bytes are not 0.
  Tripwire::Sample on_reply(const Placeholder& asked, std::span<const Id> left, size_t bytes);
  // A task has come to a placeholder that nothing waited for.
  void on_wait(Placeholder& record, uint64_t task);
  void on_use(const Tripwire::Sample& sample);
  // The placeholders to fetch now. Each has its wish.
  std::vector<Id> take_purchases();

 private:
  enum class Pattern : uint8_t { Unknown, Rows, Columns, All };

  // A row or a column.
  struct Line {
    std::vector<Id> idle;  // Some have ended.
    bool is_read = false;
  };
  // How one task has waited in one sheet.
  struct Reader {
    Part last;
    size_t rows = 0;
    size_t in_row = 0;
    bool reads_rows = false;
  };
  // How the results of one code have lately been read.
  struct Habit {
    Pattern pattern = Pattern::Unknown;
    size_t samples = 0;  // Of what was bought.
    size_t uses = 0;     // Of those.
  };
  struct Sheet {
    absl::flat_hash_map<uint32_t, Line> rows;
    absl::flat_hash_map<uint32_t, Line> columns;
    absl::flat_hash_map<uint64_t, Reader> readers;
    bool is_read = false;
    absl::btree_set<std::pair<uint32_t, Id>> wanted;  // By row.
    uint32_t cursor = 0;                              // The row of the last wait.
    int64_t credit_bytes = 0;
    size_t grown_bytes = 0;  // What uses have earned beyond their size.
    size_t unsampled_bytes = 0;
    size_t listed = 0;  // Since it was last pruned.
    size_t prune_at = 0;
  };
  // Of the sparks of one code that this node lends.
  struct Lending {
    std::vector<Id> open;  // Some have ended.
    uint32_t generation = 0;
    uint32_t rows = 0;
    bool has_overlapped = false;  // Sparks that come one at a time make no rounds.
    bool has_parts = false;
  };

  void label_result(const Placeholder& spark, std::span<const Id> parts);
  void take_arrivals();
  void add(const Placeholder& record);
  void prune(Sheet& sheet);
  Pattern observe(Sheet& sheet, Part part, uint64_t task);
  void read(Sheet& sheet, Line& line);
  void earn(uint32_t number, size_t bytes);
  void set_wish(Sheet& sheet, Placeholder& record);
  [[nodiscard]] size_t most_bytes() const;

  Tables& tables_;
  absl::flat_hash_map<uint32_t, Sheet> sheets_;
  absl::flat_hash_map<uint32_t, Lending> lendings_;  // These two are by code.
  absl::flat_hash_map<uint32_t, Habit> habits_;
  absl::btree_set<uint32_t> changed_;  // Sheets that may have something to buy.
  size_t prune_at_ = 0;
};

}  // namespace lazuli::graph
