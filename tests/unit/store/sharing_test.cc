// Several users on one store: credentials, limits and pushed modules.
#include <gmock/gmock.h>

#include "unit/store/world.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class Sharing : public testing::Test {
 protected:
  World::User add_user(const std::string& name) {
    Request request;
    request.mutable_add_user()->set_name(name);
    return world.connect(
        {name, world.run(world.admin(), world.admin().session->ask(request)).users(0).serial()});
  }
  std::string ask(const World::User& user, const Request& request) {
    return exit_of([&] { world.run(user, user.session->ask(request)); });
  }
  ModuleVersion push(const World::User& user, const std::string& name, const std::string& text,
                     const std::string& import = "Prelude") {
    Source source;
    source.set_module(name);
    source.set_text(text);
    source.add_imports(import);
    return world.run(user, push_one(*user.session, source, ""));
  }
  Hash submit_importing(const std::string& module, int run_ms = 1, Versions versions = {}) {
    Submission submission = Toy{.output_bytes = 0, .run_ms = run_ms}.submission();
    submission.program.mutable_sources(0)->add_imports(module);
    submission.versions = std::move(versions);
    return world.run(bob, bob.session->submit(submission, bob.name));
  }

  World world;
  World::User ann = add_user("ann");
  World::User bob = add_user("bob");
};

TEST_F(Sharing, SubmissionsAtOnceDoNotPassTheLimitOfUnfinishedJobs) {
  const Toy endless{.run_ms = 3'600'000};
  for (size_t job = 1; job < kMaxUnfinishedJobs; ++job) world.submit(endless, ann);
  world.network.run_for(1s);
  const auto submit = [](Session& session, Submission submission) -> Task<> {
    co_await succeeds([](Task<Hash> task) -> Task<> { co_await task; }(session.submit(submission, "ann")));
  };
  std::vector<World::User> racers;
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    const World::User racer = world.connect(ann.identity);
    for (const size_t step : {1, 2})
      world.network.cut(racer.address, world.store.addresses()[(replica + step) % kReplicas]);
    world.run(racer, racer.session->list());
    racers.push_back(racer);
  }
  for (const World::User& racer : racers) world.spawn(racer, submit(*racer.session, endless.submission()));
  world.network.run_for(1s);
  for (int racer = 0; racer < 2; ++racer) world.spawn(ann, submit(*ann.session, endless.submission()));
  world.network.run_for(1s);
  EXPECT_THAT(exit_of([&] { world.submit(endless, ann); }), HasSubstr("which is the limit"));
  EXPECT_EQ(world.run(ann, ann.session->list()).jobs.size(), kMaxUnfinishedJobs);
}

TEST_F(Sharing, AnotherUsersJobDoesNotExist) {
  const Hash job = world.submit({.text = "traced", .output_bytes = kChunkBytes}, ann);
  world.wait(job);
  std::array<Request, 5> requests;
  requests[0].mutable_get_status()->set_job(bytes_of(job));
  requests[1].mutable_get_result()->set_job(bytes_of(job));
  requests[1].mutable_get_result()->set_hash(world.run(ann, ann.session->saved(job)).chunks(0));
  requests[2].mutable_get_trace()->set_job(bytes_of(job));
  requests[3].mutable_cancel()->set_job(bytes_of(job));
  requests[4].mutable_remove()->set_job(bytes_of(job));
  EXPECT_EQ(world.run(ann, ann.session->list()).jobs.size(), 1);
  EXPECT_EQ(world.run(bob, bob.session->list()).jobs.size(), 0);
  for (const Request& request : requests) {
    EXPECT_THAT(ask(bob, request), StartsWith("1: there is no job"));
    EXPECT_EQ(ask(ann, request), "0");
  }
}

TEST_F(Sharing, NorDoesOneThatAnotherUserHasDeletedEvenToASecondTry) {
  const Hash job = world.submit({}, ann);
  world.wait(job);
  world.run(ann, ann.session->remove(job));
  std::array<Request, 2> requests;
  requests[0].mutable_get_status()->set_job(bytes_of(job));
  requests[1].mutable_remove()->set_job(bytes_of(job));
  requests[1].mutable_remove()->set_is_retry(true);
  for (const Request& request : requests) EXPECT_THAT(ask(bob, request), StartsWith("1: there is no job"));
  EXPECT_THAT(ask(ann, requests[0]), HasSubstr("has been deleted"));
  EXPECT_EQ(ask(ann, requests[1]), "0");
}

TEST_F(Sharing, OneKeyNamesDifferentJobsForDifferentUsers) {
  EXPECT_NE(world.submit({.key = "k"}, ann), world.submit({.key = "k"}, bob));
}

TEST_F(Sharing, AUserCannotActAsAnOperatorANodeAReplicaOrAnotherUser) {
  std::array<Request, 7> requests;
  requests[0].mutable_add_user()->set_name("eve");
  requests[1].mutable_join()->set_name("eve");
  requests[2].mutable_save();
  requests[3].mutable_get_input();
  requests[4].mutable_write();
  requests[5].mutable_merge();
  requests[6].mutable_share();
  for (const Request& request : requests) EXPECT_EQ(ask(ann, request), "69: that needs the cluster key");
  Submission submission = Toy().submission();
  submission.user = "bob";
  EXPECT_THAT(exit_of([&] { world.run(ann, ann.session->submit(submission, "ann")); }),
              HasSubstr("only an operator"));
}

TEST_F(Sharing, ARevokedOrReplacedCredentialGetsNothing) {
  Request request;
  request.mutable_revoke_user()->set_name("ann");
  ASSERT_EQ(ask(world.admin(), request), "0");
  const World::User new_bob = add_user("bob");
  world.network.run_for(10ms);
  EXPECT_THAT(exit_of([&] { world.submit({}, ann); }), HasSubstr("revoked"));
  EXPECT_THAT(exit_of([&] { world.submit({}, bob); }), HasSubstr("revoked"));
  EXPECT_EQ(exit_of([&] { world.submit({}, new_bob); }), "0");
  EXPECT_EQ(exit_of([&] { world.submit({}, add_user("ann")); }), "0");
}

TEST_F(Sharing, AReplicaThatCouldNotStoreARevocationStillRefusesTheCredential) {
  const Hash job = world.submit({}, ann);
  world.wait(job);
  for (size_t full = 0; full < kReplicas; ++full) {
    const World::User leaked = add_user("ann");
    world.network.run_for(1s);
    world.store.disk(full).room = SimDisk::Room::kFull;
    add_user("ann");
    for (size_t other = 0; other < kReplicas; ++other) {
      if (other != full) world.network.cut_one_way(leaked.address, world.store.addresses()[other]);
    }
    EXPECT_THAT(exit_of([&] { world.run(leaked, leaked.session->status(job)); }), HasSubstr("revoked"));
    EXPECT_THAT(exit_of([&] { world.run(leaked, leaked.session->remove(job)); }), HasSubstr("revoked"));
    EXPECT_THAT(exit_of([&] { world.submit({}, leaked); }), HasSubstr("revoked"));
    world.network.heal();
    world.store.disk(full).room = SimDisk::Room::kPlenty;
  }
  EXPECT_EQ(world.result(job), Toy().output());
}

TEST_F(Sharing, AnOldDiskBesideOneThatMissedItRevivesNeitherACredentialNorAJob) {
  const Toy large{.text = "traced", .output_bytes = 2 * kChunkBytes, .key = "k"};
  const Hash deleted = world.submit(large);
  const Hash kept = world.submit({}, ann);
  world.wait(deleted);
  world.wait(kept);
  world.network.run_for(1s);
  const MemoryTable backup = world.store.disk(1).table();
  world.store.kill(0);
  Request revoke;
  revoke.mutable_revoke_user()->set_name("ann");
  ASSERT_EQ(ask(world.admin(), revoke), "0");
  world.run(world.admin(), world.admin().session->remove(deleted));
  world.store.kill(1);
  world.store.kill(2);
  world.store.disk(1).table() = backup;
  // They would give both back.
  for (size_t node = 0; node < world.nodes.size(); ++node) world.start_node(node);
  world.store.start(0);
  world.store.start(1);

  const auto requests_about = [](const Hash& job) {
    std::array<Request, 5> requests;
    requests[0].mutable_get_status()->set_job(bytes_of(job));
    requests[1].mutable_get_result()->set_job(bytes_of(job));
    requests[2].mutable_get_trace()->set_job(bytes_of(job));
    requests[3].mutable_cancel()->set_job(bytes_of(job));
    requests[4].mutable_remove()->set_job(bytes_of(job));
    return requests;
  };
  const auto unsure = StartsWith("69: the store cannot be sure");
  for (const Request& request : requests_about(kept)) EXPECT_THAT(ask(ann, request), unsure);
  for (const Request& request : requests_about(deleted)) EXPECT_THAT(ask(world.admin(), request), unsure);
  EXPECT_THAT(exit_of([&] { world.submit({}, ann); }), unsure);
  EXPECT_THAT(exit_of([&] { world.submit(large); }), unsure);
  const Hash later = world.submit({});
  EXPECT_EQ(world.finish(later), Toy().output());
  const JobList list = world.run(world.admin(), world.admin().session->list());
  ASSERT_EQ(list.jobs.size(), 1);
  EXPECT_EQ(list.jobs[0].id(), later.view());

  world.store.start(2);
  world.network.run_for(1s);
  EXPECT_THAT(exit_of([&] { world.submit({}, ann); }), HasSubstr("revoked"));
  EXPECT_THAT(exit_of([&] { world.status(deleted); }), HasSubstr("has been deleted"));
  EXPECT_EQ(world.result(kept), Toy().output());
}

TEST_F(Sharing, AFloodIsRefusedAndOthersAreNot) {
  std::string refusal = "0";
  for (int i = 0; i < 3 * kSubmissionBurst && refusal == "0"; ++i) {
    refusal = exit_of([&] { world.submit({}, ann); });
  }
  EXPECT_THAT(refusal, StartsWith("69: too many submissions"));
  EXPECT_EQ(exit_of([&] { world.submit({}, bob); }), "0");
}

TEST_F(Sharing, AJobPinsTheVersionsThatItResolved) {
  push(ann, "Base", "base1");
  push(ann, "Lib", "lib1", "Base");
  const Hash first = submit_importing("Lib", 5000);
  EXPECT_EQ(push(ann, "Base", "base2").version(), 2);
  const Hash second = submit_importing("Lib");
  const Hash pinned = submit_importing("Lib", 1, {{"Base", 1}});
  world.start_node(world.root_of(first));
  EXPECT_EQ(world.finish(first), "plain;lib1;base1;");
  EXPECT_EQ(world.finish(second), "plain;lib1;base2;");
  EXPECT_EQ(world.finish(pinned), "plain;lib1;base1;");
  EXPECT_EQ(world.status(second).pinned(1).version(), 2);
  EXPECT_EQ(exit_of([&] { submit_importing("Lib", 1, {{"Base", 3}}); }), "1: module Base has no version 3");
}

TEST_F(Sharing, OnlyACheckedModuleIsPublishedAndOnlyByItsOwner) {
  EXPECT_THAT(exit_of([&] { push(bob, "Lib", "wrong"); }), HasSubstr("error: wrong"));
  EXPECT_THAT(exit_of([&] { push(bob, "Prelude", "mine"); }), HasSubstr("of the library"));
  EXPECT_EQ(push(ann, "Lib", "one").version(), 1);
  EXPECT_EQ(exit_of([&] { push(bob, "Lib", "mine"); }), "1: module Lib belongs to ann");
  EXPECT_EQ(push(ann, "Lib", "one").version(), 1);
  EXPECT_EQ(push(ann, "Lib", "two").version(), 2);
  EXPECT_EQ(push(ann, "Lib", "one").version(), 3);
  Request request;
  request.mutable_list_modules()->set_name("Lib");
  EXPECT_EQ(world.run(bob, bob.session->ask(request)).modules_size(), 3);
}

TEST_F(Sharing, APinOfAVersionWithoutAListOfImportsTakesThoseOfItsTime) {
  const auto plant = [&](const std::string& name, uint64_t version, uint64_t unix_ms,
                         const std::string& import) {
    ModuleRecord module;
    module.mutable_version()->set_module(name);
    module.mutable_version()->set_version(version);
    module.mutable_version()->set_pushed_unix_ms(unix_ms);
    module.mutable_source()->set_module(name);
    module.mutable_source()->set_version(version);
    module.mutable_source()->set_text(fmt::format("{}{}", name, version));
    module.mutable_source()->add_imports(import);
    Request request;
    *request.mutable_write()->add_records() =
        make_record(key_of(Kind::kModule, Hash::of(name), Hash::of(module.source().text()).view()), version,
                    module.SerializeAsString());
    ASSERT_EQ(ask(world.admin(), request), "0");
  };
  plant("Util", 1, 100, "Prelude");
  plant("Util", 2, 200, "Prelude");
  plant("Lib", 1, 300, "Util");
  plant("Util", 3, 400, "Prelude");
  world.network.run_for(5s);
  EXPECT_EQ(push(ann, "Util", "Util4").version(), 4);
  EXPECT_EQ(world.finish(submit_importing("Lib", 1, {{"Lib", 1}})), "plain;Lib1;Util2;");
  EXPECT_EQ(world.finish(submit_importing("Lib")), "plain;Lib1;Util4;");
}

TEST_F(Sharing, AnAbandonedUploadIsSweptAfterADay) {
  Request put;
  put.mutable_put_input()->set_data("never committed");
  ASSERT_EQ(ask(ann, put), "0");
  const Toy kept{"input", 1, 1, toy_bytes("in", kChunkBytes)};
  world.wait(world.submit(kept, ann));
  const auto chunks_after_sweep = [&] {
    Request sweep;
    sweep.mutable_sweep_uploads()->set_least_age_ms(30 * 24h / 1ms);
    EXPECT_EQ(ask(world.admin(), sweep), "0");
    world.network.run_for(1s);
    return world.store.disk(0).table().scan(prefix_of(Kind::kChunk), "", 10).size();
  };
  EXPECT_EQ(chunks_after_sweep(), 2);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.kill(replica);
  for (const auto& [index, node] : world.nodes) world.network.crash(World::node_address(index));
  world.network.run_for(25h);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
  EXPECT_EQ(chunks_after_sweep(), 1);
}

TEST_F(Sharing, RevokingAUserCancelsTheirJobsButANewCredentialDoesNot) {
  const Hash of_ann = world.submit({.text = "forever"}, ann);
  const Hash of_bob = world.submit({.text = "forever"}, bob);
  world.store.kill(world.network.random()() % kReplicas);
  Request request;
  request.mutable_revoke_user()->set_name("ann");
  ASSERT_EQ(ask(world.admin(), request), "0");
  add_user("bob");
  world.network.run_for(200ms);
  EXPECT_EQ(world.status(of_ann).state(), CANCELLED);
  EXPECT_THAT(exit_of([&] { world.result(of_ann); }), HasSubstr("the credential of ann was revoked"));
  EXPECT_EQ(world.status(of_bob).state(), RUNNING);

  const Hash later = world.submit({.text = "forever"}, add_user("ann"));
  world.network.run_for(1s);
  EXPECT_EQ(world.status(later).state(), RUNNING);
}

TEST_F(Sharing, AmongOthersJobsAUsersRootsGoRoundTheNodes) {
  const auto roots_of_three = [&] {
    std::set<std::string> roots;
    for (int i = 0; i < 3; ++i) roots.insert(world.wait(world.submit({}, ann)).root());
    return roots.size();
  };
  EXPECT_EQ(roots_of_three(), 1);
  world.submit({.text = "forever"}, bob);
  EXPECT_EQ(roots_of_three(), 3);
}

TEST_F(Sharing, AUserWhoKeepsMoreThanIsFreeGetsNoMoreUntilTheyDelete) {
  for (size_t replica = 0; replica < kReplicas; ++replica)
    world.store.disk(replica).plenty_bytes = kReserveBytes;
  world.network.run_for(1s);
  Toy too_much{.text = "input"};
  // Equal chunks would be stored once.
  while (too_much.input.size() < 2 * kReserveBytes)
    too_much.input += toy_bytes(std::to_string(too_much.input.size()), kChunkBytes);
  EXPECT_THAT(exit_of([&] { world.submit(too_much, ann); }), StartsWith("69: ann keeps"));
  world.network.run_for(100ms);
  const Hash with_input = world.submit({.text = "input", .input = toy_bytes("", kReserveBytes / 2)}, ann);
  EXPECT_EQ(world.wait(with_input).state(), SAVED);
  const JobStatus too_long = world.wait(world.submit({.output_bytes = 256 * kChunkBytes}, ann));
  EXPECT_TRUE(too_long.cluster_failure());
  EXPECT_THAT(too_long.error(), StartsWith("out of disk: ann keeps"));

  for (size_t replica = 0; replica < kReplicas; ++replica) {
    world.store.kill(replica);
    world.store.start(replica);
    world.network.run_for(1s);
  }
  EXPECT_THAT(exit_of([&] { world.submit({}, ann); }), StartsWith("69: ann keeps"));
  EXPECT_THAT(exit_of([&] { push(ann, "Lib", "text"); }), StartsWith("69: ann keeps"));
  EXPECT_EQ(world.finish(world.submit({}, bob)), Toy().output());

  world.run(ann, ann.session->remove(Hash::from_bytes(too_long.id())));
  world.network.run_for(100ms);
  EXPECT_EQ(world.finish(world.submit({}, ann)), Toy().output());
}

TEST_F(Sharing, AResultOutlastsAMomentInWhichLessIsFreeThanItsOwnerKeeps) {
  ASSERT_EQ(world.wait(world.submit({.output_bytes = kReserveBytes / 8 * 9}, ann)).state(), SAVED);
  const Hash job = world.submit({.output_bytes = kChunkBytes, .run_ms = 1500}, ann);
  const uint64_t usual_bytes = world.store.disk(0).plenty_bytes;
  for (const uint64_t bytes : {kReserveBytes, usual_bytes}) {
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.disk(replica).plenty_bytes = bytes;
    world.network.run_for(2500ms);
  }
  EXPECT_EQ(world.wait(job).error(), "");
}

// A root goes round the replicas in the first, and then stays with one.
TEST_F(Sharing, AndASecondSuchMoment) {
  ASSERT_EQ(world.wait(world.submit({.output_bytes = kReserveBytes / 8 * 9}, ann)).state(), SAVED);
  const Hash job = world.submit({.run_ms = 60'000}, ann);
  Request request;
  request.mutable_put_result()->set_folder(bytes_of(job));
  request.mutable_put_result()->set_data("output");
  const uint64_t usual_bytes = world.store.disk(0).plenty_bytes;
  const auto set_room = [&](uint64_t bytes, Duration length) {
    for (size_t replica = 0; replica < kReplicas; ++replica) world.store.disk(replica).plenty_bytes = bytes;
    world.network.run_for(length);
  };
  const auto ask_once = [](Session& session, Request request) -> Task<> {
    co_await succeeds([](Task<Reply> task) -> Task<> { co_await task; }(session.ask(request)));
  };
  for (int moment = 0; moment < 2; ++moment) {
    set_room(kReserveBytes, 1s);
    world.spawn(world.admin(), ask_once(*world.admin().session, request));
    world.network.run_for(1s);
    set_room(usual_bytes, 4s);
  }
  EXPECT_EQ(world.wait(job).error(), "");
}

// It leaves chunks out, so it counts none.
TEST_F(Sharing, AReplicaThatIsShortOfRoomLetsNobodyPassTheirShare) {
  for (size_t replica = 0; replica < kReplicas; ++replica)
    world.store.disk(replica).plenty_bytes = replica == 0 ? kReserveBytes / 2 : kReserveBytes;
  world.network.run_for(1s);
  const JobStatus too_long = world.wait(world.submit({.output_bytes = 2 * kReserveBytes}, ann));
  EXPECT_THAT(too_long.error(), StartsWith("out of disk: ann keeps"));

  // Each client begins with a replica of its own choice.
  for (int client = 0; client < 8; ++client) {
    Request request;
    request.mutable_put_input()->set_folder("nonce");
    request.mutable_put_input()->set_data(toy_bytes(std::to_string(client), kChunkBytes));
    EXPECT_THAT(ask(world.connect(ann.identity), request), StartsWith("69: ann keeps"));
  }
  EXPECT_EQ(world.finish(world.submit({}, bob)), Toy().output());
}

TEST_F(Sharing, PushesAtTheSameMomentGetNumbersOfTheirOwn) {
  std::map<uint64_t, std::string> texts;
  const auto push_one = [&texts](Session& session, Source source) -> Task<> {
    const ModuleVersion pushed = co_await store::push_one(session, source, "ann");
    texts[pushed.version()] = source.text();
  };
  for (int i = 0; i < 6; ++i) {
    Source source;
    source.set_module("Lib");
    source.set_text(fmt::format("text{}", i));
    const World::User pusher = world.connect();
    world.spawn(pusher, push_one(*pusher.session, source));
  }
  world.network.run_for(5s);
  EXPECT_EQ(texts.size(), 6);
  for (const auto& [number, text] : texts) {
    EXPECT_EQ(world.finish(submit_importing("Lib", 1, {{"Lib", number}})), "plain;" + text + ";");
  }
}

TEST_F(Sharing, AUsersCompilationsTakeTurnsAndHoldUpNobodyElse) {
  constexpr int kPrograms = 40;
  int acknowledged = 0;
  const auto submit_one = [&acknowledged](Session& session, Toy toy) -> Task<> {
    co_await session.submit(toy.submission(), "ann");
    ++acknowledged;
  };
  for (int i = 0; i < kPrograms; ++i) world.spawn(ann, submit_one(*ann.session, {.text = std::to_string(i)}));
  world.submit({.text = "of bob"}, bob);
  EXPECT_LE(acknowledged, 2 * kCompilationsForEachUser);
  world.network.run_for(1s);
  EXPECT_EQ(acknowledged, kPrograms);
}

// The simulated compiler does not stop, like one that another client still waits for.
TEST_F(Sharing, ATurnLastsAsLongAsItsCompilationThoughItsClientIsKilled) {
  const auto submit_one = [](Session& session, Toy toy) -> Task<> {
    co_await session.submit(toy.submission(), "ann");
  };
  Request request;
  request.mutable_list_users();
  const User user = world.run(world.admin(), world.admin().session->ask(request)).users(0);
  for (int i = 0; i < 6; ++i) {
    const World::User client = world.connect({user.name(), user.serial()});
    world.spawn(client, submit_one(*client.session, {.text = std::to_string(i)}));
    world.network.run_for(3ms);
    world.network.crash(client.address);
  }
  world.network.run_for(1s);
  uint64_t compilations = 0;
  for (size_t replica = 0; replica < kReplicas; ++replica)
    compilations += world.store.replica(replica).counters().compilations;
  EXPECT_EQ(compilations, kCompilationsForEachUser);
}

TEST_F(Sharing, AJobThatEndedUnsavedShowsHowMuchOutputItKeeps) {
  const Hash job = world.submit({.text = "forever"}, ann);
  world.nodes[world.root_of(job)]->link().write_result(job, toy_bytes("output", 3 * kChunkBytes));
  world.run(ann, ann.session->cancel(job));
  world.network.run_for(2s);
  const JobStatus listed = world.run(ann, ann.session->list({})).jobs.at(0);
  EXPECT_EQ(listed.progress().result_bytes(), 3 * kChunkBytes);
  EXPECT_EQ(listed.result_bytes(), 0);
}

TEST_F(Sharing, ARootIsToldOnHowManyNodesItsUserHasWork) {
  const Hash first = world.submit({.text = "forever"}, ann);
  world.submit({.text = "forever"}, bob);
  world.network.run_for(1s);
  EXPECT_NEAR(world.log.breadths[first], 1.0 / 3, 1e-9);
  world.submit({.text = "forever"}, ann);
  world.network.run_for(1s);
  EXPECT_NEAR(world.log.breadths[first], 2.0 / 3, 1e-9);
}

}  // namespace
}  // namespace lazuli::store
