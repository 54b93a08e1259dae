// Sends a large array of cheap thunks as one copy, and spreads its elements' values. Not thread-safe.
//
// Note [Lazy arrays]
// An address and a hold for each element would cost more than many elements do. So the elements have none:
// the array's address and an index name each. Neighbours mostly have the same code and variables, and only
// the difference is written. What else the array reaches is left to the packet.
//
// Every node with a copy floods the small values that it finds for elements along the
// holds on the array. See Note [Copies of thunks]. A reader that has no work is sent nothing until it has.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "graph/links.h"
#include "graph/tables/directory.h"
#include "graph/thunks/costs.h"
#include "graph/thunks/updates.h"

namespace lazuli::graph {

struct Tables;

class LazyArrays {
 public:
  // An array as it travels. The packet holds `variables` and the elements in `gaps`.
  struct Image {
    std::string_view bytes;                           // The other elements.
    Value variables;                                  // An array.
    std::vector<std::pair<uint32_t, uint32_t>> gaps;  // Where each begins and ends.

    void write(ByteWriter& out) const;
    // Allocates `variables`, for the caller to fill. Throws Error.
    static Image read(ByteReader& in, heap::Heap& heap, size_t length);
  };

  explicit LazyArrays(Tables& tables) : tables_(tables) {}

  // Whether it is a large array whose thunks are cheap, or may turn out to be. It should go only to whoever
  // asks for it, once they have been judged.
  bool is_lazy(Value object, PeerId reader);
  // Whether it is a large array with thunks of which too little is known.
  bool is_unjudged(Value object);
  // Gives nothing if it is no array of thunks that the reader may copy. The bytes last until the next call.
  std::optional<Image> send(Entry entry, PeerId reader);
  // Fills the new `array`, once its packet has been read. It is dropped unless it is what `address` stands
  // for. Throws Error, and leaves the remaining elements alone.
  void receive(Value array, Address address, const Image& image, PeerId sender);

  // Throws Error on malformed input.
  void on_elements(ByteReader& in, PeerId from);
  // A stretch's list is its array's entry.
  void on_update(Value thunk, const Updates::Stretch& stretch);
  void pass_on_values();
  // The peer is at work, so it gets what has been held back, and what follows for a while.
  void wake(PeerId peer);
  void on_major_collection();
  // Without two bits for each element.
  [[nodiscard]] size_t bytes() const;
  [[nodiscard]] bool has_open() const { return !shared_.empty(); }

 private:
  using Bits = std::vector<uint64_t>;

  // A message in the making.
  struct News {
    ByteWriter out;
    size_t last = 0;

    void add(size_t index, std::string_view value);
  };
  struct Shared {
    Address address;
    PeerId holder = kNoPeer;  // The sender. None at the array's home.
    CodeNumber code = 0;
    Bits open;        // The elements whose values have not been seen.
    Bits unexpected;  // Those that Updates does not know of. Empty if there are none.
    News news;
    bool is_pending = false;
  };
  struct Batch {
    Address address;
    std::shared_ptr<const std::string> values;
  };
  struct Reader {
    Time awake_until{};
    std::vector<Batch> backlog;
    size_t backlog_bytes = 0;
  };

  // Probes some elements of a large array, and gives the code of a thunk that passes the test.
  template <typename Test>
  static std::optional<Header> find_thunk(Value object, const Test& test);
  void share(Entry entry, PeerId holder, Header code);
  void make_pending(Entry entry, Shared& shared);
  // Gives nothing once it has gone.
  [[nodiscard]] std::optional<Value> array_at(Address address) const;
  // Returns whether the element is evaluated.
  bool look_at(Shared& shared, Value array, size_t index);
  void expect_open(Entry entry, Shared& shared, Value array);
  void flood(const Shared& shared, News news, PeerId except);
  void send_batch(PeerId to, const Batch& batch);

  Tables& tables_;
  absl::btree_map<Entry, Shared> shared_;
  std::vector<Entry> pending_;  // They have news, or unexpected elements.
  absl::btree_map<PeerId, Reader> readers_;
  ByteWriter scratch_;
};

}  // namespace lazuli::graph
