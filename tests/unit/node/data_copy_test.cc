// See Note [Copies of stored data].
#include "node/data_copy.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>

#include "base/descriptor_passing.h"
#include "machine/stored_data.h"

namespace lazuli::node {
namespace {

constexpr uint64_t kFile = 1;

size_t mappings() {
  std::ifstream maps("/proc/self/maps");
  size_t count = 0;
  for (std::string line; std::getline(maps, line);) count += line.find("lazuli-data") != std::string::npos;
  return count;
}

class MappedCopy : public testing::Test {
 protected:
  MappedCopy() {
    std::ranges::generate(bytes_, [next = 0]() mutable { return static_cast<char>(++next % 251); });
    const size_t half = bytes_.size() / 2;
    copy_.write(half, std::string_view(bytes_).substr(half));
    copy_.write(0, std::string_view(bytes_).substr(0, half));
    copy_.seal();
  }
  Descriptor passed() {
    const auto [sending, receiving] = make_descriptor_pipe();
    EXPECT_TRUE(send_descriptor(sending, copy_.descriptor()));
    return receive_descriptor(receiving);
  }
  Value map() {
    stored_.give(kFile, bytes_.size(), passed());
    return stored_.whole(kFile).value();
  }

  std::string bytes_ = std::string((size_t{5} << 20) + 3, 0);
  DataCopy copy_{bytes_.size()};
  heap::Heap heap_{{}};
  machine::StoredData stored_{heap_, kFile};
};

TEST_F(MappedCopy, CannotBeChangedOrCutShortThroughItsDescriptor) {
  const Descriptor file = passed();
  EXPECT_LT(pwrite(file.get(), "x", 1, 100), 0);
  EXPECT_LT(ftruncate(file.get(), 0), 0);
  EXPECT_LT(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 1 << 20), 0);
  EXPECT_TRUE(copy_.read(0, bytes_.size()) == bytes_);
}

TEST_F(MappedCopy, IsOneStringWhoseWritesReachNobodyElse) {
  EXPECT_FALSE(stored_.whole(kFile));
  const heap::Handle string(heap_, map());
  heap_.collect(/*major=*/true);
  EXPECT_TRUE(string.get().bytes() == bytes_);
  EXPECT_EQ(stored_.whole(kFile), string.get());
  EXPECT_EQ(stored_.mapped_bytes(), bytes_.size());
  EXPECT_GE(heap_.statistics().live_bytes, bytes_.size());
  string.get().data()[3'000'000] ^= 1;
  EXPECT_TRUE(copy_.read(0, bytes_.size()) == bytes_);
}

TEST_F(MappedCopy, GoesWithItsString) {
  map();
  EXPECT_EQ(mappings(), 1);
  heap_.collect(/*major=*/true);
  EXPECT_EQ(mappings(), 0);
  EXPECT_EQ(stored_.mapped_bytes(), 0);
  EXPECT_FALSE(stored_.whole(kFile));
  EXPECT_TRUE(map().bytes() == bytes_);
}

TEST_F(MappedCopy, GoesWithItsHeap) {
  {
    heap::Heap heap({});
    machine::StoredData stored(heap, kFile);
    stored.give(kFile, bytes_.size(), passed());
    EXPECT_TRUE(stored.whole(kFile).value().bytes() == bytes_);
  }
  EXPECT_EQ(mappings(), 0);
}

TEST_F(MappedCopy, GoesWhenItIsGivenASubstituteAndRootsKeepItsBytes) {
  const heap::Handle string(heap_, map());
  heap_.substitute({{{string.get(), heap_.make_bytes("other")}}});
  EXPECT_EQ(mappings(), 0);
  EXPECT_TRUE(stored_.mapped().empty());
  EXPECT_TRUE(string.get().bytes() == bytes_);
}

TEST_F(MappedCopy, IsAnEmptyStringIfTheNodeRefuses) {
  stored_.give(kFile, bytes_.size(), {});
  EXPECT_EQ(stored_.whole(kFile).value().bytes(), "");
}

}  // namespace
}  // namespace lazuli::node
