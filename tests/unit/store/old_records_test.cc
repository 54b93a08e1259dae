// Records as earlier releases wrote them, which lack facts that later ones have.
#include <gmock/gmock.h>

#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;

class OldRecords : public testing::Test {
 protected:
  void plant_module(const std::string& name, uint64_t version, uint64_t unix_ms, const std::string& import) {
    ModuleRecord module;
    module.mutable_version()->set_module(name);
    module.mutable_version()->set_version(version);
    module.mutable_version()->set_pushed_unix_ms(unix_ms);
    *module.mutable_source() = source_of(name, fmt::format("{}{}", name, version));
    module.mutable_source()->set_version(version);
    module.mutable_source()->add_imports(import);
    plant(world, make_record(key_of(Kind::kModule, Hash::of(name), Hash::of(module.source().text()).view()),
                             version, module.SerializeAsString()));
  }
  std::string run_with(Versions pins) {
    Submission submission = Toy{.output_bytes = 0}.submission();
    submission.program.mutable_sources(0)->add_imports("Top");
    submission.versions = std::move(pins);
    return world.finish(world.run(world.admin(), world.admin().session->submit(submission, "")));
  }

  World world;
};

TEST_F(OldRecords, APinGetsWhatItImportedThoughItsStampIsBeforeEveryVersionOfThat) {
  plant_module("Base", 1, 100, "Prelude");
  plant_module("Base", 2, 200, "Prelude");
  plant_module("Top", 1, 50, "Base");
  EXPECT_EQ(run_with({{"Top", 1}}), "plain;Top1;Base2;");
}

TEST_F(OldRecords, WhereTheStampsAndTheLogDisagreeTheUserMustSay) {
  plant_module("Base", 1, 100, "Prelude");
  plant_module("Base", 2, 200, "Prelude");
  plant_module("Top", 1, 150, "Base");
  EXPECT_THAT(exit_of([&] { run_with({{"Top", 1}}); }), HasSubstr("pin Base too"));
  EXPECT_EQ(run_with({{"Top", 1}, {"Base", 2}}), "plain;Top1;Base2;");
}

TEST_F(OldRecords, ASerialFromAClockFarAheadWorksUntilItIsRevoked) {
  User user;
  user.set_name("ada");
  user.set_serial(uint64_t{1} << 45);
  plant(world,
        make_record(key_of(Kind::kUser, Hash::of("ada")), 2 * user.serial(), user.SerializeAsString()));
  const World::User ada = world.connect({"ada", user.serial()});
  const Hash job = world.submit({"forever"}, ada);
  Request revoke;
  revoke.mutable_revoke_user()->set_name("ada");
  ask(world, revoke);
  EXPECT_THAT(exit_of([&] { world.submit({}, ada); }), HasSubstr("revoked"));
  EXPECT_EQ(world.wait(job).state(), CANCELLED);
}

TEST_F(OldRecords, TwoSlowClocksAtTheFirstPruneMakeNoJobOld) {
  const Hash id = Hash::of("unstamped");
  Outcome outcome;
  outcome.set_kind(Outcome::SAVED);
  plant(world, make_record(key_of(Kind::kOutcome, id), outcome.kind(), outcome.SerializeAsString()));
  JobRecord job;
  job.mutable_input()->set_folder(bytes_of(Hash::of("upload")));
  plant(world, make_record(key_of(Kind::kJob, id), 0, job.SerializeAsString()));
  world.store.kill(2);
  const auto prune = [&](Duration skew, Duration age) {
    for (const size_t replica : {0, 1}) world.store.set_clock(replica, skew);
    return world.run(world.admin(), world.admin().session->prune(age));
  };
  EXPECT_EQ(prune(-48h, 24h), 0);
  EXPECT_EQ(prune({}, 24h), 0);
  world.network.run_for(1min);
  EXPECT_EQ(prune({}, 30s), 1);
}

TEST_F(OldRecords, ARepeatOfAJobThatHasLostItsInputIsRefused) {
  const Toy toy{.text = "input forever", .input = toy_bytes("in", kChunkBytes), .key = "k"};
  Request get;
  get.mutable_get_job()->set_job(bytes_of(world.submit(toy)));
  plant(world, tombstone(Hash::from_bytes(ask(world, get).job().input().folder())));
  EXPECT_THAT(exit_of([&] { world.submit(toy); }), HasSubstr("has lost its input"));
}

}  // namespace
}  // namespace lazuli::store
