// Packages that are pushed again and again.
#include <gtest/gtest.h>

#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

TEST(Packages, AnImportReadsAFewRecordsForEachModuleHoweverOftenItWasPushed) {
  constexpr uint64_t kModules = 30;
  constexpr int kPushes = 12;
  World world;
  Session& session = *world.admin().session;
  Program program = Toy{}.submission().program;
  for (uint64_t i = 0; i < kModules; ++i) program.mutable_sources(0)->add_imports(fmt::format("M{}", i));
  for (int push = 1; push <= kPushes; ++push) {
    Program package;
    for (uint64_t i = 0; i < kModules; ++i)
      *package.add_sources() = source_of(fmt::format("M{}", i), std::to_string(push));
    world.run(world.admin(), session.push(package, ""));
  }
  world.network.run_for(10s);
  const auto reads = [&] {
    uint64_t sum = 0;
    for (size_t replica = 0; replica < kReplicas; ++replica) sum += world.store.disk(replica).table().reads;
    return sum;
  };

  const uint64_t before = reads();
  const Program resolved = world.run(world.admin(), session.resolve(program, {}, nullptr));
  EXPECT_LT(reads() - before, 15 * kModules);
  ASSERT_EQ(resolved.sources_size(), kModules + 1);
  for (int i = 1; i < resolved.sources_size(); ++i)
    EXPECT_EQ(resolved.sources(i).text(), std::to_string(kPushes));
}

}  // namespace
}  // namespace lazuli::store
