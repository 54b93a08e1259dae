#include "code/loader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "code/abi.h"
#include "code/frame_table.h"

namespace lazuli::code {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;
using namespace std::string_literals;

// mov eax, value; ret
Block returning(uint8_t value) {
  return {.image = "\xb8"s + static_cast<char>(value) + "\0\0\0\xc3"s,
          .entries = {{Header::make(Kind::Thunk, 0)}}};
}

// jmp to the start of the first dependency
Block jumping_to(std::vector<Hash> dependencies) {
  return {.dependencies = std::move(dependencies),
          .image = "\xe9\xfb\xff\xff\xff"s,
          .entries = {{Header::make(Kind::Function, 0, 2, 1, 3)}},
          .relocations = {{1, Relocation::Type::Relative32, 1}}};
}

Hash name_of(const Block& block) { return Hash::of(block.serialise()); }

class LoaderTest : public testing::Test {
 protected:
  LoaderTest() { loader.clear(); }

  Hash add(const Block& block) {
    loader.add(name_of(block), block.serialise());
    return name_of(block);
  }
  uint32_t address_of(const Hash& block) { return loader.find({block, 0})->header.low(); }

  Loader& loader = Loader::instance();
};

// UBSan would read a signature before the code, where a block has none.
__attribute__((no_sanitize("function"))) int call_at(uint32_t address) {
  return reinterpret_cast<int (*)()>(uintptr_t{address})();  // NOLINT(performance-no-int-to-ptr)
}

TEST_F(LoaderTest, MapsABlockOnceItsDependenciesHaveArrivedInAnyOrder) {
  const Block leaf = returning(42);
  const Block other = returning(7);
  const Block middle = jumping_to({name_of(leaf)});
  const Block top = jumping_to({name_of(middle), name_of(other)});
  EXPECT_THAT(loader.missing(name_of(top)), ElementsAre(name_of(top)));
  add(top);
  add(middle);
  EXPECT_TRUE(loader.is_held(name_of(top)));
  EXPECT_EQ(loader.find({name_of(top), 0}), nullptr);
  EXPECT_THAT(loader.missing(name_of(top)), UnorderedElementsAre(name_of(leaf), name_of(other)));
  add(leaf);
  EXPECT_TRUE(loader.is_mapped(name_of(middle)));
  EXPECT_FALSE(loader.is_mapped(name_of(top)));
  add(other);
  EXPECT_THAT(loader.missing(name_of(top)), IsEmpty());
  EXPECT_EQ(call_at(address_of(name_of(top))), 42);
  EXPECT_EQ(loader.bytes(name_of(top)), top.serialise());
}

TEST_F(LoaderTest, RefusesEveryFlippedBit) {
  const std::string bytes = returning(1).serialise();
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_THAT([&] { loader.add(Hash::of(bytes), damaged); },
                ThrowsMessage<Error>(HasSubstr("does not match")));
  }
  EXPECT_FALSE(loader.is_held(Hash::of(bytes)));
  EXPECT_EQ(loader.mapped_bytes(), 0);
}

TEST_F(LoaderTest, RefusesTruncatedBlocksEvenUnderTheirOwnHash) {
  Block block = jumping_to({add(returning(1))});
  block.call_sites = {{5, 3, false, {0, 2}}};
  const std::string bytes = block.serialise();
  EXPECT_EQ(Block::parse(bytes), block);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(loader.add(Hash::of(bytes.substr(0, size)), bytes.substr(0, size)), Error);
  }
  EXPECT_THROW(loader.add(Hash::of(bytes + "x"), bytes + "x"), Error);
}

TEST_F(LoaderTest, RefusesTablesThatPointOutOfBounds) {
  const std::vector<void (*)(Block&)> damages = {
      [](Block& block) { block.entries[0].header.bits += 6; },
      [](Block& block) { block.entries[0].header = Header::make(Kind::Array, 0); },
      [](Block& block) { block.entries[0] = {Header::make(Kind::Thunk, 0, 1), true}; },
      [](Block& block) { block.relocations = {{3, Relocation::Type::Address32}}; },
      [](Block& block) { block.relocations = {{0, Relocation::Type::Address64}}; },
      [](Block& block) { block.relocations = {{0, Relocation::Type::Address32, 1}}; },
      [](Block& block) { block.call_sites = {{7, 1}}; },
      [](Block& block) { block.call_sites = {{4, 1}, {5, 1}}; },
      [](Block& block) { block.call_sites = {{5, 1, false, {1}}}; },
      [](Block& block) { block.call_sites = {{5, 2, false, {1, 1}}}; },
      [](Block& block) { block.call_sites = {{5, 2, true}}; },
  };
  for (const auto& damage : damages) {
    Block block = returning(1);
    damage(block);
    EXPECT_THAT([&] { add(block); }, ThrowsMessage<Error>(HasSubstr("malformed block")));
    EXPECT_FALSE(loader.is_held(name_of(block)));
  }
}

TEST_F(LoaderTest, RefusesAnotherVersion) {
  std::string bytes = returning(1).serialise();
  ++bytes[4];
  EXPECT_THAT([&] { loader.add(Hash::of(bytes), bytes); }, ThrowsMessage<Error>(HasSubstr("version")));
}

TEST_F(LoaderTest, ConvertsBetweenAddressesAndNames) {
  const Hash leaf = add(returning(1));
  const Hash user = add(jumping_to({leaf}));
  const uint32_t address = address_of(user);
  EXPECT_EQ(loader.find({user, 0})->header, Header::make(Kind::Function, address, 2, 1, 3));
  EXPECT_EQ(loader.find({user, 0})->name, (EntryName{user, 0}));
  EXPECT_EQ(loader.find({user, 1}), nullptr);
  EXPECT_EQ(loader.locate(address + 3).value_or(CodeLocation{}).block, user);
  EXPECT_EQ(loader.locate(address + 3).value_or(CodeLocation{}).offset, 3);
  EXPECT_FALSE(loader.locate(abi::kStubsAddress));
  EXPECT_FALSE(loader.locate(address + 4096));
}

TEST_F(LoaderTest, GivesEachConstantItsOwnSlot) {
  Block first = returning(1);
  first.entries[0].is_constant = true;
  Block second = returning(0);
  second.entries[0].is_constant = true;
  second.relocations = {{1, Relocation::Type::Slot32}};
  EXPECT_EQ(loader.find({add(first), 0})->slot, 0);
  EXPECT_EQ(loader.find({add(second), 0})->slot, 1);
  EXPECT_EQ(call_at(address_of(name_of(second))), 8);
}

TEST_F(LoaderTest, FindsTheFrameOfEachCall) {
  Block block = returning(1);
  block.image.resize(16);
  block.call_sites = {{5, 3, false, {0, 2}}, {9, 1, true, {0}}};
  const uint32_t address = address_of(add(block));
  EXPECT_EQ(code::frame_at(address + 5).words, 3);
  EXPECT_THAT(code::frame_at(address + 5).roots, ElementsAre(0, 2));
  EXPECT_TRUE(code::frame_at(address + 9).only_updates);
}

TEST_F(LoaderTest, PacksSmallBlocksIntoPagesThatAreNotWritable) {
  std::vector<std::string> blocks;
  for (int value = 0; value < 256; ++value) blocks.push_back(returning(value).serialise());
  std::vector<BlockView> views;
  for (const std::string& block : blocks) views.emplace_back(Hash::of(block), block);
  loader.add(views);
  for (int value = 0; value < 256; ++value) EXPECT_EQ(call_at(address_of(views[value].first)), value);
  EXPECT_EQ(loader.mapped_bytes(), 256 * kImageAlignment);
  std::ifstream maps("/proc/self/maps");
  std::string line;
  while (std::getline(maps, line) && !line.starts_with(fmt::format("{:x}-", abi::kBlocksAddress))) {
  }
  EXPECT_THAT(line, HasSubstr(" r-xp "));
}

TEST_F(LoaderTest, MapsBlocksWhileAnotherThreadRunsTheLatest) {
  std::atomic<Hash*> latest = nullptr;
  std::vector<Hash> names(256);
  const std::jthread runner([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (const Hash* name = latest) ASSERT_EQ(call_at(address_of(*name)), name - names.data());
    }
  });
  for (int value = 0; value < 256; ++value) latest = &(names[value] = add(returning(value)));
}

TEST_F(LoaderTest, LoadsAnExecutableOnlyIfItIsWhole) {
  const Block leaf = returning(9);
  const Block top = jumping_to({name_of(leaf)});
  Executable executable{{name_of(top), 0}, true, {{name_of(top), top.serialise(), {{0, 5, "Main.main"}}}}};
  EXPECT_EQ(Executable::parse(executable.serialise()), executable);
  EXPECT_EQ(executable.function_at(name_of(top), 4), "Main.main");
  EXPECT_THROW(loader.load(executable), Error);
  executable.blocks.push_back({name_of(leaf), leaf.serialise()});
  EXPECT_EQ(call_at(loader.load(executable).low()), 9);
}

}  // namespace
}  // namespace lazuli::code
