// Objects that are longer than a piece, a packet or a message can say.
#include <sys/mman.h>

#include "graph/codec/packet.h"
#include "graph/codec/regions/sealer.h"
#include "graph/names/tables.h"
#include "graph/protocol/regions/protocol.h"
#include "graph/snapshots/crossings.h"
#include "machine/big.h"
#include "unit/graph/trees.h"

namespace lazuli::graph {
namespace {

constexpr size_t kMiB = size_t{1} << 20;

Value integer(Heaps::Node& node, size_t bytes) {
  return node.make(machine::kBig, {node.machine.heap().make_bytes(std::string(bytes, '7'))});
}

// Bytes of which only the header has memory. They are outside the heap, so that must not be collected.
class SealingLongBytes : public testing::TestWithParam<Header>, private machine::Host {
 protected:
  static constexpr size_t kMappedBytes = max_length(Kind::Bytes) + 4096;

  ~SealingLongBytes() override { munmap(words_, kMappedBytes); }

  bool is_declined(size_t bytes, size_t limit_bytes) {
    *words_ = Header::of_length(Kind::Bytes, bytes).bits;
    Heaps heaps(1);
    machine::Machine machine({.heap = {.limit_bytes = limit_bytes}}, *this);
    Tables tables{{.self = Heaps::peer(0), .root = Heaps::peer(0)}, machine, heaps[0]};
    Regions regions(tables);
    const Value root = machine.heap().allocate(GetParam());
    root.pointer(0) = Value::of(words_);
    Region& region = *regions.declare(root, 0, bytes).region;
    for (Sealer sealer(regions, region); !sealer.run(1000);) continue;
    return region.is_declined && region.manifest().bytes < 100;
  }

 private:
  std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }

  uint64_t* words_ = static_cast<uint64_t*>(mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE,
                                                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
};
INSTANTIATE_TEST_SUITE_P(BelowTheRootOfARegion, SealingLongBytes,
                         testing::Values(Header::make(Kind::Constructor, 0, 1), machine::kBig));

TEST_P(SealingLongBytes, ThoseThatNoPieceCanHoldAreLeftToPackets) {
  EXPECT_TRUE(is_declined(max_length(Kind::Bytes), size_t{40} << 30));
}

TEST_P(SealingLongBytes, SoAreThoseForWhichTheNodeHasNoRoom) {
  EXPECT_FALSE(is_declined(4 * kMiB, 64 * kMiB));
  EXPECT_TRUE(is_declined(16 * kMiB, 64 * kMiB));
}

TEST(LongObjects, TheLabelOfARegionKeepsItsSize) {
  ByteWriter out;
  write_label(out, {.estimate_bytes = uint64_t{5} << 30});
  ByteReader in(out.view());
  EXPECT_EQ(read_label(in, {}).estimate_bytes, uint64_t{5} << 30);
}

// A loan is one message, which nothing cuts into pieces.
TEST(LongObjects, ALoanLeavesALongIntegerToBeFetched) {
  Heaps heaps(2);
  const auto shared = heaps.share(0, 1, heaps[0].pair(integer(heaps[0], 20 * kMiB), {}));
  const auto direct = heaps.share(0, 1, integer(heaps[0], 20 * kMiB));
  EXPECT_LT(trees::counters(heaps[0]).bytes_sent, 1000);
  EXPECT_EQ(heaps[1].force(heaps[1].force(shared.value.get()).pointer(0)).pointer(0).bytes().size(),
            20 * kMiB);
  EXPECT_EQ(heaps[1].force(direct.value.get()).pointer(0).bytes().size(), 20 * kMiB);
  EXPECT_LT(heaps[0].largest_message_bytes, Pieces::kBytes + 100);
}

TEST(LongObjects, ManyIntegersDoNotAllGoAlong) {
  constexpr size_t kCount = 1500;
  PacketHeaps heaps(2);
  const Value array = heaps[0].machine.heap().allocate(Header::make(Kind::Array, kCount));
  for (Value& element : array.pointers()) element = integer(heaps[0], kMaxAlongBytes);
  const auto shared = heaps.share(0, 1, array);
  ASSERT_TRUE(heaps[1].force(shared.value.get()).is_evaluated());
  EXPECT_LT(trees::counters(heaps[0]).bytes_sent, kMaxAlongTotalBytes + kMiB);
  EXPECT_EQ(heaps[1].force(shared.value.get().pointer(kCount - 1)).pointer(0).bytes().size(), kMaxAlongBytes);
}

// A closure can hold them by themselves.
TEST(LongObjects, AnIntegerKeepsItsDigitsWhenACopyOfThemIsEvicted) {
  RegionHeaps heaps(2);
  const heap::Handle big = heaps[0].keep(integer(heaps[0], kMiB));
  const auto digits = heaps.share(0, 1, big.get().pointer(0));
  ASSERT_TRUE(heaps[1].force(digits.value.get()).is_evaluated());
  Tables& home = heaps[0].graph.innards().tables;
  Tables& reader = heaps[1].graph.innards().tables;
  // As after a fetch by their address.
  reader.directory.bind({reader.links.id_of(Heaps::peer(0)),
                         home.directory.address(home.directory.name(big.get().pointer(0))).slot},
                        digits.value.get());
  const auto whole = heaps.share(0, 1, big.get());
  ASSERT_TRUE(heaps[1].force(whole.value.get()).is_evaluated());
  heaps[1].graph.shed();
  EXPECT_TRUE(follow(heaps[1].force(whole.value.get()).pointer(0)).is_evaluated());
}

}  // namespace
}  // namespace lazuli::graph
