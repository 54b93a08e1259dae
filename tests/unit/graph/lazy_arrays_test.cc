#include <gtest/gtest.h>

#include "graph/hints/copies/copying.h"
#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

TEST(LazyArrays, CellsKeepTheirNumbersWhetherTheseRiseOrLieBehindSharedLinks) {
  constexpr Header kCell = Header::make(Kind::Thunk, 0x2000'1000, 2, 1);
  constexpr int64_t kLength = 1000;
  constexpr int64_t kRow = 200;
  Heaps heaps(2, 0, {kSpark, kCell});
  Tables& home = heaps[0].graph.innards().tables;
  Tables& reader = heaps[1].graph.innards().tables;
  const Value array = home.heap.allocate(Header::make(Kind::Array, kLength));
  Value link;
  for (int64_t i = 0; i < kLength; ++i) {
    if (i % kRow == 0) {
      link = heaps[0].spark({});
      home.machine.resolve(link, Value::small_word(7 * (i / kRow)));
    }
    array.pointer(i) = heaps[0].make(kCell, {link, Value::small_word(-i)}, {static_cast<uint64_t>(3 * i)});
  }
  heaps[0].graph.innards().copying.costs.vouch(1);
  const LazyArrays::Image image =
      heaps[0]
          .graph.innards()
          .copying.arrays.send(home.directory.name(array), home.links.id_of(Heaps::peer(1)))
          .value();
  EXPECT_LT(image.bytes.size(), kLength / 4);

  const Value copy = reader.heap.allocate(Header::make(Kind::Array, kLength));
  const Address address{reader.links.id_of(Heaps::peer(0)), 1};
  reader.directory.bind(address, copy);
  heaps[1].graph.innards().copying.arrays.receive(copy, address, reader.directory.find(address), image,
                                                  address.origin);
  for (int64_t i = 0; i < kLength; ++i) {
    const Value cell = copy.pointer(i);
    ASSERT_EQ(cell.pointer(0).payload(), 7 * (i / kRow));
    ASSERT_EQ(cell.pointer(1).payload(), -i);
    ASSERT_EQ(cell.raw(0), 3 * i);
  }
}

}  // namespace
}  // namespace lazuli::graph
