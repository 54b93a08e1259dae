// Sends a large array of cheap thunks as one copy, and spreads its elements' values. Not thread-safe.
//
// Note [Lazy arrays]
// An address and a hold for each element would cost more than many elements do. So the elements have none:
// the array's address and an index name each. Neighbours mostly have the same code and variables, and only
// the difference is written. What else the array reaches is left to the packet.
//
// Every node with a copy looks now and then for elements that have small values, and floods those along the
// holds on the array. See Note [Copies of thunks].
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "graph/links.h"
#include "graph/tables/directory.h"
#include "graph/thunks/scan_pace.h"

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
  // Gives nothing if it is no array of thunks that the reader may copy. The bytes last until the next call.
  std::optional<Image> send(Entry entry, PeerId reader);
  // Fills the new `array`, once its packet has been read. It is dropped unless it is what `address` stands
  // for. Throws Error, and leaves the remaining elements alone.
  void receive(Value array, Address address, const Image& image, PeerId sender);

  // Throws Error on malformed input.
  void on_elements(ByteReader& in, PeerId from);
  // Passes on the values that have been found. Returns when to call it again.
  Time step(Time now);

 private:
  struct Shared {
    Address address;
    PeerId holder = kNoPeer;     // The sender. None at the array's home.
    std::vector<uint64_t> open;  // A bit for each element whose value has not been seen.
    size_t open_count = 0;
    ScanPace pace;

    // Returns whether it was open.
    bool close(size_t index);
  };
  // A message in the making.
  struct News {
    ByteWriter out;
    size_t last = 0;

    void add(size_t index, std::string_view value);
  };

  template <typename Test>
  static bool has_thunk(Value object, const Test& test);
  void share(Value array, Address address, PeerId holder);
  // Gives nothing once it has gone.
  [[nodiscard]] std::optional<Value> array_at(Address address) const;
  // Returns whether it found any value.
  bool scan(Shared& shared, Value array);
  void flood(const Shared& shared, const News& news, PeerId except);

  Tables& tables_;
  std::vector<Shared> shared_;
  ByteWriter scratch_;
};

}  // namespace lazuli::graph
