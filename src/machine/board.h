// What one node has heard of each search (Control.Parallel.Search) of one job: its best solution, and when
// its turn ends. Any of it may be late or lost, which costs only time. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/spin_lock.h"
#include "base/time.h"
#include "base/unique_numbers.h"

namespace lazuli::machine {

class Board {
 public:
  struct Options {
    uint64_t key_range = 0;  // See Note [Ranges of keys].
    std::function<Time()> clock = &now;
    std::function<void()> on_news;  // From any evaluator: take_news() has something.
    bool is_in_order = false;       // See Note [Searching in order].
  };

  // No search has this id. What is shown under it is the text of a find of `parAnyShowing`.
  static constexpr uint64_t kFinds = 0;

  explicit Board(Options options);

  // Gives 0 if the search is to go in order, and needs no board.
  uint64_t open();
  // Whether any search has begun.
  [[nodiscard]] bool has_been_used();
  void close(uint64_t id);
  // Counts the searches that were their tasks' outermost.
  void count_driven() { ++driven_; }
  [[nodiscard]] uint64_t driven() const { return driven_; }
  // Whether the search began on another node, or another has been heard to take part.
  [[nodiscard]] bool is_shared(uint64_t id);
  // Gives the least key so far. An empty one is none.
  std::string offer(uint64_t id, std::string_view key);
  // Notes that a turn ends within `left`, and gives what is left of it.
  Duration share_turn(uint64_t id, uint64_t turn, Duration left);

  // Notes, on the search's own node, that no solution costs less. The least number means that nothing is
  // known.
  void bound(uint64_t id, int64_t lowest);
  // A solution's key, a word of zeros, and then its text in UTF-8, padded with 0xff. The least is kept.
  void show(uint64_t id, std::string_view shown);
  // Charges the time that a text has wasted, and returns whether there is more. All searches share it.
  bool spend_on_showing(Duration time);
  struct Outlook {
    std::optional<int64_t> best_cost;
    std::optional<int64_t> lower_bound;
    std::optional<std::string> best;
  };
  // The board does not forget the last search that this was asked about.
  Outlook outlook(uint64_t id);
  struct Find {
    uint64_t number = 0;
    std::optional<std::string> text;
  };
  Find last_find();

  // What has changed in the searches that have reached other nodes.
  [[nodiscard]] bool has_news() const { return has_news_; }
  // It leaves the rest for later calls. A solution that is longer by itself is not told.
  std::string take_news(size_t most_bytes = SIZE_MAX);
  // All that it knows, as news.
  std::string save();
  // Throws Error on malformed bytes.
  void hear(std::string_view news);

 private:
  static constexpr size_t kFixedNewsBytes = 64;

  struct Search {
    std::string best;
    std::optional<int64_t> best_cost;  // Of a solution, which the best key need not be.
    std::string shown;
    std::optional<int64_t> lowest;
    uint64_t turn = 0;  // The earlier ones are over.
    Time turn_ends = kNever;
    uint64_t last_use = 0;
    bool is_shared = true;
    bool is_news = false;

    [[nodiscard]] std::optional<std::string> text_of_best() const;
    // At most, as news.
    [[nodiscard]] size_t bytes() const { return kFixedNewsBytes + best.size() + shown.size(); }
  };

  Search& find(uint64_t id);
  static bool improve(std::string& best, std::string_view key);
  static bool take_key(Search& search, std::string_view key);
  void announce(Search& search);
  std::string encode(std::vector<uint64_t> ids, bool with_bounds, size_t most_bytes = SIZE_MAX);

  const Options options_;
  std::atomic<bool> has_news_ = false;
  std::atomic<uint64_t> driven_ = 0;
  SpinLock lock_;
  UniqueNumbers ids_{options_.key_range};
  uint64_t uses_ = 0;
  uint64_t watched_ = kFinds;
  std::optional<Time> first_shown_;
  Duration showing_{};
  absl::flat_hash_map<uint64_t, Search> searches_;
};

}  // namespace lazuli::machine
