// Sends a large array of cheap thunks as one copy. Not thread-safe.
//
// Note [Lazy arrays]
// An address and a hold for each element would cost more than many elements do. So the elements have none:
// the array's address and an index name each. Neighbours mostly have the same code and variables, and only
// the difference is written. What else the array reaches is left to the packet.
//
// The variables come with names, so that a cell has the same key on every node: see Note [Findings].
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "graph/hints/copies/costs.h"
#include "graph/hints/copies/findings.h"
#include "graph/hints/copies/sampler.h"
#include "graph/hints/copies/thunk_copies.h"
#include "graph/names/directory.h"
#include "graph/names/links.h"
#include "memo/digest.h"

namespace lazuli::graph {

struct Tables;

class LazyArrays {
 public:
  static constexpr size_t kMostElementsPerByte = 127;

  // An array as it travels. The packet holds `variables` and the elements in `gaps`.
  struct Image {
    std::string_view bytes;                           // The other elements.
    Value variables;                                  // An array.
    std::vector<memo::Digest> names;                  // Of the variables.
    std::vector<std::pair<uint32_t, uint32_t>> gaps;  // Where each begins and ends.

    void write(ByteWriter& out) const;
    // Allocates `variables`, for the caller to fill. Throws Error.
    static Image read(ByteReader& in, heap::Heap& heap, size_t length);
  };

  LazyArrays(Tables& tables, Costs& costs, Sampler& sampler, Findings& findings, ThunkCopies& thunks)
      : tables_(tables), costs_(costs), sampler_(sampler), findings_(findings), thunks_(thunks) {}

  // Whether it is a large array whose thunks are cheap, or may turn out to be. It should go only to whoever
  // asks for it, once they have been judged.
  bool is_lazy(Value object, PeerId reader);
  // Whether it is a large array with thunks of which too little is known.
  bool is_unjudged(Value object);
  // Whether it is one whose thunks have been found cheap.
  bool is_ready(Value object);
  // Gives nothing if it is no array of thunks that the reader may copy. The bytes last until the next call.
  std::optional<Image> send(Entry entry, PeerId reader);
  // Fills the new `array`, once its packet has been read. It is dropped unless it is what `entry` stands
  // for. Throws Error, and leaves the remaining elements alone.
  void receive(Value array, Address address, Entry entry, const Image& image, PeerId sender);

 private:
  // Probes some elements of a large array for a thunk that passes the test.
  template <typename Test>
  static bool has_thunk(Value object, const Test& test);

  Tables& tables_;
  Costs& costs_;
  Sampler& sampler_;
  Findings& findings_;
  ThunkCopies& thunks_;
  ByteWriter scratch_;
};

}  // namespace lazuli::graph
