// What one node has of one region: its name, its manifest, and the pieces that are here.
//
// Note [Regions]
// Large data without thunks moves as a region: bytes that are made once, by any thread, and that mean the
// same to every reader. A packet only mentions it. A reader asks for ranges of its pieces, which are served
// as they lie, and whoever enters a reference decodes one piece. It leads outwards only to its bases, which
// are other regions, and to its exits, which are fetched from its home like any other value.
//
//     at its home    Named --somebody asks--> Busy --sealed--> Known
//     at a reader    Named --asks-----------> Busy --manifest--> Known, with more and more of its pieces
//
// In any state it is cut off once its home is lost, or only recipes reach it. What is here can still be
// decoded. The rest is repaired, reference by reference, and a later mention begins a new record.
//
// Thread safety: the loop makes all changes, but for a seal's one call of publish(). Any evaluator may read
// under heap access, and fill cells. Bytes go only while the evaluators are stopped.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "code/object.h"
#include "graph/codec/regions/format.h"
#include "graph/codec/regions/supply.h"
#include "graph/names/address.h"

namespace lazuli::graph {

class Region;

// The pieces from `first` up to `end`.
struct PieceRange {
  uint32_t first = 0;
  uint32_t end = 0;

  [[nodiscard]] uint32_t size() const { return end - first; }
};

struct Manifest {
  uint32_t pieces = 0;
  uint32_t exits = 0;
  uint64_t bytes = 0;
  // With the parts of its bases that it mentions, and with the longest chain of bases that it keeps alive.
  uint64_t weight_bytes = 0;
  uint64_t chain_bytes = 0;
  bool is_deep = false;  // As a long list is.
  uint32_t commons = 0;  // The first so many pieces. See Note [Pieces].
  std::vector<Region*> bases;
  // If its root is a directory: what lies below each element, in order. They may be for different readers.
  std::vector<PieceRange> columns;

  // Later regions must not build on it, or the versions of a structure would keep each other for ever.
  [[nodiscard]] bool is_worn() const {
    constexpr uint64_t kChainPerWeight = 4;
    return chain_bytes > kChainPerWeight * weight_bytes;
  }
};

// A run of whole pieces, with slack beyond them.
class PieceBlock {
 public:
  explicit PieceBlock(size_t capacity);

  [[nodiscard]] const char8_t* begin() const { return bytes_.get(); }
  [[nodiscard]] const char8_t* end() const { return begin() + size_; }
  [[nodiscard]] size_t capacity() const { return capacity_; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t room() const { return capacity_ - size_; }
  void append(const void* bytes, size_t count) {
    LAZULI_CHECK_JOB(count <= room());
    std::memcpy(bytes_.get() + size_, bytes, count);
    size_ += count;
  }

 private:
  std::unique_ptr<char8_t[]> bytes_;  // NOLINT(modernize-avoid-c-arrays)
  size_t capacity_;
  size_t size_ = 0;
};

class Region {
 public:
  enum class State : uint8_t { Named, Busy, Known };

  // By the number of a base and one of its pieces: a place among the outlets that follow the exits.
  using StandIns = absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint32_t>;

  // What a mention says.
  struct Label {
    Address address;
    uint32_t family = 0;  // Regions that are the same part of the same kind of spark have the same.
    uint64_t estimate_bytes = 0;
    uint32_t column = kNoColumn;  // If it is an element of a list in a result's head: which.
  };

  // `total_bytes` counts the memory of all of a node's regions.
  Region(const Label& given, std::atomic<size_t>& total_bytes) : label(given), total_bytes_(total_bytes) {
    count(sizeof *this);
  }
  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;
  ~Region() { total_bytes_ -= bytes_; }

  [[nodiscard]] PeerId home() const { return label.address.origin; }
  [[nodiscard]] bool is_own() const { return home() == kSelf; }
  // It costs less to move than to wait for.
  [[nodiscard]] bool is_small() const {
    return (is_known() ? manifest_.bytes : label.estimate_bytes) < uint64_t{64} << 10;
  }
  [[nodiscard]] State state() const { return state_.load(std::memory_order_acquire); }
  [[nodiscard]] bool is_known() const { return state() == State::Known; }
  void set_state(State state) { state_ = state; }
  void note_root_reference() {
    if (!is_rooted && !is_rooted.exchange(true) && supply.family != nullptr) ++supply.family->changes;
  }
  // Makes it Known. `blocks` are all of its pieces, or none.
  void publish(Manifest manifest, std::vector<PieceBlock> blocks);

  // These are for a Known one.

  [[nodiscard]] const Manifest& manifest() const { return manifest_; }
  [[nodiscard]] uint32_t index_of(uint32_t piece) const {
    return piece == piece::kRoot ? manifest_.pieces - 1 : piece;
  }
  [[nodiscard]] uint64_t mean_piece_bytes() const { return manifest_.bytes / manifest_.pieces; }
  // A large tree is mostly kept and probed. A list or a column is mostly read once.
  [[nodiscard]] bool is_table() const {
    constexpr uint32_t kLeastPieces = 32;
    return manifest_.pieces >= kLeastPieces && !manifest_.is_deep && manifest_.columns.empty() &&
           label.column == kNoColumn;
  }
  // The piece, which it must have, and about `budget_bytes` of the `span` below it. Below a root that has
  // columns nothing lies, unless it `takes_columns`.
  [[nodiscard]] PieceRange below(uint32_t piece, uint32_t span, uint64_t budget_bytes,
                                 bool takes_columns) const;
  // The range, and about `reach_bytes` on either side of it.
  [[nodiscard]] PieceRange around(PieceRange range, uint64_t reach_bytes) const;
  // What lies below a run of columns, as far as it has them. At most about `budget_bytes`.
  [[nodiscard]] PieceRange below(ColumnRun run, uint64_t budget_bytes) const;
  // The column that a piece belongs to, or kNoColumn. It need not be Known.
  [[nodiscard]] uint32_t column_of(uint32_t piece) const;
  // Takes the next `bytes` of a run of pieces, and returns their range once the run is whole. Only a run of
  // one long piece comes in parts. Throws Error if they are no pieces, or not its own.
  PieceRange add(uint32_t first, uint64_t total_bytes, uint64_t offset_bytes, std::string_view bytes);
  // What has come of that piece, if it is on its way in parts. Its capacity is the whole.
  [[nodiscard]] const PieceBlock* arriving(uint32_t piece) const {
    return unfinished_ && unfinished_piece_ == piece ? &*unfinished_ : nullptr;
  }
  void drop_bytes();

  // Starts at the piece's prefix. Null unless it is here.
  [[nodiscard]] const char8_t* bytes_of(uint32_t piece) const {
    return has(piece) ? slots_[index_of(piece)].bytes.load(std::memory_order_acquire) : nullptr;
  }
  // The weak place of the object that a piece stands for here. Null if it has none yet.
  std::atomic<Value>* cell(uint32_t piece) {
    return piece == piece::kRoot ? &root_ : has(piece) ? &slots_[piece].cell : nullptr;
  }
  // That object, or an immediate.
  Value object(uint32_t piece) {
    const std::atomic<Value>* place = cell(piece);
    return place == nullptr ? Value{} : place->load(std::memory_order_acquire);
  }
  [[nodiscard]] size_t bytes() const { return bytes_; }

  const Label label;
  Value card;  // Weak.
  Supply supply;
  std::mutex decoding_root;       // If that is long. Its holder passes no safe point.
  bool may_have_columns = false;  // Known at its home from the start.
  bool is_headless = false;       // Likewise: a packet does not copy its top. See Note [Heads].
  bool is_input = false;          // Likewise: it was declared for a loan.
  bool has_doomed_hold = false;   // See Note [Doomed garbage].

  // These four are for its home. See Note [Outboxes].
  bool is_outbox = false;
  bool is_unasked = false;           // It was sealed before anybody asked, and nobody has since.
  bool is_self_contained = false;    // Decoding it here needs no route, whatever is lost.
  StandIns stand_ins;                // What an outbox's mentions of other regions stood for, to make it so.
  std::atomic<bool> is_due = false;  // A task has been woken to decode it, so its bytes are not dropped.
  std::atomic<bool> is_rooted = false;  // This node has had a reference to its root, or soon will.
  std::atomic<bool> is_rest = false;    // The seal of another region has left it over.
  std::atomic<bool> is_cut_off = false;
  std::atomic<bool> is_declined =
      false;  // It turned out lazy, a graph or too large, so its root is just an exit.

  std::atomic<bool> is_withdrawn = false;  // Likewise: the seal that declared it began again.

 private:
  struct Slot {
    std::atomic<const char8_t*> bytes = nullptr;
    std::atomic<Value> cell;
  };

  [[nodiscard]] bool has(uint32_t piece) const { return is_known() && index_of(piece) < manifest_.pieces; }
  PieceRange check_and_take(uint32_t first, PieceBlock block);
  // Returns the end of the range.
  uint32_t take(uint32_t first, PieceBlock block);
  void count(size_t bytes) {
    bytes_ += bytes;
    total_bytes_ += bytes;
  }

  std::atomic<size_t>& total_bytes_;
  size_t bytes_ = 0;
  std::atomic<State> state_ = State::Named;
  std::atomic<Value> root_;
  Manifest manifest_;
  std::vector<Slot> slots_;
  std::vector<PieceBlock> blocks_;
  std::optional<PieceBlock> unfinished_;
  uint32_t unfinished_piece_ = 0;
};

}  // namespace lazuli::graph
