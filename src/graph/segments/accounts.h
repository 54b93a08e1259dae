// Decides when a reader stops probing, and asks for a segment. Not thread-safe.
//
// Note [Waits buy bytes]
// Nobody knows how much of a structure will be read. But each wait for evaluated data costs about as much as
// moving some number of bytes, and earns a credit of so many. The credit buys what the same source has of the
// same family: the results of one code, or the inputs of loans. So waits cost a bounded share of what the
// data does, and data that is never read costs a bounded multiple of the waits.
//
// A reader that comes to what was bought unasked earns too, which a few tripwires in each segment show. The
// first waits earn little, so that a look-up or two stay cheap.
//
// Note [Ripe exits]
// The dearer thunks of a whole input stay at its source, whose own tasks soon evaluate them. A wait for one
// earns nothing, since it may be a wait for work. But once their fetches keep bringing large values, the
// reader asks for all that are ready by now, and the other readers get the same segment.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "graph/tables.h"

namespace lazuli::graph {

class Accounts {
 public:
  // The family of what was not evaluated when an input mentioned it. See Note [Ripe exits].
  static constexpr uint32_t kLazyInputs = Frontier::kInputs - 1;

  struct Key {
    PeerId source = kNoPeer;
    uint32_t family = 0;

    [[nodiscard]] bool is_common() const { return family >= kLazyInputs; }
    auto operator<=>(const Key&) const = default;
  };

  explicit Accounts(Tables& tables) : tables_(tables) {}

  // Gives a key without a source if no segment can bring the placeholder.
  [[nodiscard]] Key key_of(const Placeholder& record) const;
  // Its members may be bought from now on.
  void add(const std::shared_ptr<Frontier>& frontier);

  // For a wait. An array cannot be cut, so one of this length brings its own credit.
  void earn(Key key, size_t length);
  // A reader has come to a sample of what was bought.
  void earn_by_use(Key key, size_t bytes);
  // So many waits have piled up behind a request that brought this much.
  void earn_by_crowd(Key key, size_t waits, size_t bytes);
  // As much as it may hold.
  void fill(Key key);
  void pay(Key key, size_t bytes);
  // A request has brought nothing.
  void start_again(Key key);
  // 0 until it is worth a request.
  size_t allowance_bytes(Key key);
  // What to ask for: the placeholders that are waited for, and then those that came nearest to the first.
  std::vector<Address> choose_roots(Key key, const std::vector<Id>& awaited, uint64_t lineage);

 private:
  struct Account {
    int64_t credit_bytes = 0;
    size_t waits = 0;
    // By lineage, and then the newest first: that is the order of a depth-first reader.
    std::map<std::pair<uint64_t, uint64_t>, std::weak_ptr<Frontier>> frontiers;
    size_t prune_at = 0;
  };

  void add_credit(Key key, size_t bytes);

  Tables& tables_;
  std::map<Key, Account> accounts_;
  uint64_t added_ = 0;
};

}  // namespace lazuli::graph
