// One replica's machine differs from the others'.
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

TEST(OddReplica, AFastClockDoesNotMakeItsPeerCountAsRestarted) {
  World world;
  const Hash job = world.submit({});
  world.wait(job);
  world.store.kill(2);
  for (int tenths = 0; tenths < 600; ++tenths) {
    world.store.lose_time(0, -3ms);
    world.network.run_for(100ms);
  }
  EXPECT_EQ(exit_of([&] { world.status(job); }), "0");
}

// Each replica compiles once, the job's coordinator first.
TEST(OddReplica, AJobIsGivenUpOnlyIfNoneCanCompileIt) {
  for (const size_t unable : {1, 2, 3}) {
    DataWorld world(1, 0);
    const Hash job = world.submit({});
    world.restart_all();
    world.compile = [unable, tries = size_t{0}](const Program& program) mutable {
      Bundle bundle = toy_compile(program);
      if (++tries <= unable || unable == kReplicas) bundle.set_error("compiling needed more than 256 MiB");
      return bundle;
    };
    world.start_node(0);
    EXPECT_EQ(world.wait(job).state(), unable == kReplicas ? FAILED : SAVED);
  }
}

}  // namespace
}  // namespace lazuli::store
