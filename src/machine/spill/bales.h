// The bales that one heap has made: see Note [Bales]. open() is thread-safe under Access, and the rest are
// for a pause.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "heap/heap.h"
#include "machine/spill/cellar.h"
#include "machine/spill/parcels.h"

namespace lazuli::machine {

class Machine;

// Whether a short search through evaluated data finds an entry or a receipt.
bool leads_to_spilled(std::span<const Value> values);

class Bales : private heap::Roots {
 public:
  struct Counters {
    uint64_t baled_bytes = 0;
    std::atomic<uint64_t> opened_bytes = 0;
    std::atomic<uint64_t> scanned_bytes = 0;  // Of those, what was opened after a row of neighbours.
    std::atomic<uint64_t> fetched_bytes = 0;  // Likewise, what was not on this node's disk.
  };

  Bales(Machine& machine, Disk* disk);
  ~Bales() override { heap_.remove_roots(this); }

  Cellar& cellar() { return cellar_; }
  Counters& counters() { return counters_; }
  [[nodiscard]] size_t size() const { return bales_.size(); }
  // What it takes of the memory, outside the heap.
  [[nodiscard]] size_t held_bytes() const;
  // Roughly, all that it takes to keep track of the bales, in the heap or not.
  [[nodiscard]] size_t table_bytes() const;

  // Resolves an entry, with all the others of its parcel, or a receipt: to a Failure, if the bytes are lost.
  // If they are on another node, it gives the Remote that must be resolved first.
  std::optional<Value> open(Value spilled);
  // What a receipt would be resolved to.
  Value read(Value receipt);
  // A table::Service::Peek.
  bool peek(Value remote, std::vector<uint64_t>& words);
  // The bodies that a reader who has come to this entry will probably need next, within `most_bytes`.
  std::vector<Value> bodies_ahead(Value entry, size_t most_bytes);
  // Enough entries to open some bales that have lost one. Their garbage, and all that it leads to, stays
  // until they are opened.
  std::vector<Value> stale_entries(size_t most_bytes);
  // Rewrites bales that are mostly gaps, and then others, until gaps do not keep so many bytes off the disk.
  void close_gaps(size_t wanted_bytes);

  // These three are for whoever makes one.
  uint64_t add() { return ++last_number_; }
  void add_entry(Value entry) { bales_[bale::Spot{entry.raw(0)}.number()].entries.push_back(entry); }
  void set_bytes(uint64_t number, size_t bytes) { bales_[number].bytes = bytes; }
  // Or this, which gives an entry for each offset. The body may be an array: see Note [Cuttings].
  std::vector<Value> add(Value tag, std::span<const size_t> offsets);
  // All the entries that one part of a snapshot has brought.
  void adopt(std::span<Value> entries);

 private:
  struct Bale {
    std::vector<Value> entries;           // Weak. None, once it is open.
    size_t bytes = 0;                     // 0 if it is not known.
    std::atomic<uint64_t> opened_at = 0;  // By the count of openings.
    std::atomic<size_t> run_bytes = 0;    // Of it and of the neighbours that were opened in a row before it.
    bool is_stale = false;
    bool is_joining = false;  // Its slices are being opened: see Note [Slices].
  };

  using Numbered = std::map<uint64_t, Bale>::iterator;

  std::mutex& lock_for(uint64_t number) { return locks_[number % locks_.size()]; }
  // As open(), for a tag without a body.
  std::optional<Value> join(uint64_t number, Value tag);
  // Resolves its entries, if it has any.
  void open(Bale& bale, const Parcel& parcel);
  // Returns whether it is part of a scan.
  bool note_opening(Numbered opened, size_t bytes);
  // Null unless the body is on this node's disk.
  const Cellar::Lot* lot_on_disk(const Bale& bale);
  // The numbers of the bales that may have gaps, each after the share of it that is left.
  std::vector<std::pair<double, uint64_t>> emptiest_first();
  // Leaves in `words`, in the place of each object's header, its new self.
  void rebuild(std::span<uint64_t> words, std::span<const Value> exits);
  // These two give 0 unless the bale has been opened lately.
  [[nodiscard]] size_t run_bytes(const Bale& bale, uint64_t most_openings) const;
  size_t run_bytes(uint64_t number);
  Value make_loss();
  void sweep(heap::Collector& collector) override;

  Machine& machine_;
  heap::Heap& heap_;
  Cellar cellar_;
  std::map<uint64_t, Bale> bales_;
  uint64_t last_number_ = 0;
  size_t entry_count_ = 0;  // At the last major collection.
  std::atomic<uint64_t> openings_ = 0;
  std::array<std::mutex, 61> locks_;
  Counters counters_;
};

}  // namespace lazuli::machine
