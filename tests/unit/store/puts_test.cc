// What a put has confirmed is there, and what was deleted or revoked stays so.
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string table() { return toy_bytes("table", 2 * kChunkBytes + 5); }

TEST(Puts, ARepeatMendsAVersionThatHasLostItsChunks) {
  DataWorld world;
  const DataVersion first = world.put("t", table());
  world.lose_all(Kind::kChunk);
  EXPECT_EQ(world.put("t", table()).version(), 1);
  world.store.kill(0);
  EXPECT_TRUE(world.read(first) == table());
}

TEST(Puts, SoDoesARepeatFromAJobsResult) {
  DataWorld world;
  const Toy toy{.output_bytes = 2 * kChunkBytes};
  const DataVersion first = world.put("t", toy.output());
  world.lose_all(Kind::kChunk);
  const Hash job = world.submit(toy);
  world.wait(job);
  EXPECT_EQ(world.run(world.admin(), world.admin().session->put({.name = "t", .job = job})).version(), 1);
  EXPECT_TRUE(world.read(first) == toy.output());
}

TEST(Puts, MendingMayTakeLongerThanOneRequest) {
  DataWorld world;
  const std::string bytes = toy_bytes("long", 8 * kChunkBytes);
  const DataVersion first = world.put("t", bytes);
  world.lose_all(Kind::kChunk);
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.disk(replica).max_sync_time = 3s;
  EXPECT_EQ(world.put("t", bytes).version(), 1);
  EXPECT_TRUE(world.read(first) == bytes);
}

TEST(Puts, OneWhoseChunksWereLostMeanwhileIsRefused) {
  DataWorld world;
  Request request;
  DataRequest::Put& put = *request.mutable_data()->mutable_put();
  put.set_name("t");
  put.mutable_manifest()->set_size_bytes(kChunkBytes);
  put.mutable_manifest()->add_chunks(bytes_of(Hash::of("lost")));
  put.set_version(ask(world, request).next_number());
  EXPECT_THAT(exit_of([&] { ask(world, request); }), testing::StartsWith("69: the store has lost"));
  EXPECT_THAT(world.versions(), IsEmpty());
}

TEST(Puts, EqualOnesAtOnceMakeOneVersion) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    DataWorld world(seed, 0);
    const std::string bytes = toy_bytes("table", kMaxTailBytes + 1);
    std::vector<uint64_t> numbers;
    const auto put = [&](Session& session) -> Task<> {
      numbers.push_back((co_await session.put(new_data("t", bytes))).version());
    };
    for (int each = 0; each < 6; ++each) {
      const World::User user = world.connect();
      world.spawn(user, put(*user.session));
    }
    world.network.run_for(10s);
    EXPECT_EQ(numbers, std::vector<uint64_t>(6, 1));
    EXPECT_EQ(world.count(Kind::kChunk), 2);
  }
}

TEST(Puts, OneThatWasCutShortDoesNotLandAfterItsNameWasDeleted) {
  for (const bool is_repeated : {false, true}) {
    for (size_t writes = 0;; writes += 2) {
      DataWorld world(1, 0);
      const World::User user = world.connect();
      if (!world.cut_short(user, user.session->put(new_data("t", "secret")), writes)) break;
      if (is_repeated) EXPECT_EQ(world.read(world.put("t", "secret")), "secret");
      world.remove_data("t");
      world.sweep();
      ASSERT_THAT(world.versions(), IsEmpty()) << writes;
      EXPECT_EQ(world.count(Kind::kChunk), 0) << writes;
    }
  }
}

TEST(Puts, NorAboveALaterOneOfTheNewestBytes) {
  for (size_t writes = 0;; writes += 2) {
    DataWorld world(1, 0);
    world.put("t", "kept");
    const World::User user = world.connect();
    if (!world.cut_short(user, user.session->put(new_data("t", "given up")), writes)) break;
    const DataVersion later = world.put("t", "kept");
    world.sweep();
    ASSERT_EQ(world.versions().back(), later.version()) << writes;
  }
}

TEST(Puts, OneThatWasCutShortInARestoredStoreDoesNotLandAfterItsNameWasDeleted) {
  for (size_t writes = 0;; writes += 2) {
    DataWorld world(1, 0);
    world.restore(world.back_up());
    world.accept_loss();
    const World::User user = world.connect();
    if (!world.cut_short(user, user.session->put(new_data("t", "secret")), writes)) break;
    world.put("t", "corrected");
    world.remove_data("t");
    world.sweep();
    ASSERT_THAT(world.versions(), IsEmpty()) << writes;
  }
}

TEST(Puts, OneThatWasCutShortBetweenTwoRestoresDoesNotLandAboveALaterOne) {
  for (size_t writes = 0;; writes += 2) {
    DataWorld world(1, 0);
    world.put("t", "kept");
    world.restore(world.back_up());
    world.accept_loss();
    const World::User user = world.connect();
    if (!world.cut_short(user, user.session->put(new_data("t", "given up")), writes)) break;
    world.restore(world.back_up());
    world.accept_loss();
    const DataVersion later = world.put("t", "kept");
    world.sweep();
    ASSERT_EQ(world.versions().back(), later.version()) << writes;
  }
}

// The put's replica is held up at each of its steps in turn, while the others revoke.
TEST(Puts, NoneLandsAfterItsUserWasRevoked) {
  std::set<size_t> outcomes;
  for (Duration delay{}; delay < 60ms; delay += 1ms) {
    DataWorld world(1, 0);
    const World::User ada = world.connect_only_to(0, world.add_user("ada"));
    world.run(ada, ada.session->list());
    world.spawn(ada, quietly(ada.session->put(new_data("t", "late"))));
    world.network.run_for(delay);
    world.network.pause(world.store.addresses()[0]);
    const World::User host = world.connect();
    Request request;
    request.mutable_revoke_user()->set_name("ada");
    world.run(host, host.session->ask(request));
    request.mutable_data()->set_list("");
    const size_t seen = world.run(host, host.session->ask(request)).data_versions_size();
    world.network.resume(world.store.addresses()[0]);
    world.network.run_for(5s);
    world.sweep();
    ASSERT_EQ(world.versions().size(), seen) << seconds(delay);
    outcomes.insert(seen);
  }
  EXPECT_THAT(outcomes, ElementsAre(0, 1));
}

Submission reader_of(const Versions& data) {
  Submission submission = Toy().submission();
  submission.data = data;
  return submission;
}

TEST(DeletedData, ARefusedSubmissionKeepsNone) {
  size_t refused_proposals = 0;
  for (Duration delay{}; delay < 40ms; delay += 2ms) {
    DataWorld world;
    Versions names{{"a", 0}, {"z", 0}};
    for (int each = 0; each < 30; ++each) names[fmt::format("m{}", each)] = 0;
    for (const auto& [name, version] : names) world.put(name, name);
    const World::User user = world.connect();
    world.spawn(user, quietly(user.session->submit(reader_of(names), "")));
    ASSERT_TRUE(
        world.network.run_until([&] { return user.session->is_committing(); }, world.network.now() + 1min));
    world.network.run_for(delay);
    world.remove_data("a");
    world.network.run_for(1s);
    if (!world.jobs().empty()) continue;
    refused_proposals += world.count(Kind::kJobProposal);
    world.remove_data("z");
    ASSERT_EQ(world.count(Kind::kChunk), names.size() - 2);
    if (refused_proposals > 1) break;
  }
  EXPECT_GT(refused_proposals, 0);
}

TEST(DeletedData, NorDoesOneThatWasCutShortOnceAllIsPruned) {
  for (size_t writes = 0;; writes += 2) {
    DataWorld world;
    world.put("t", "bytes");
    const World::User user = world.connect();
    if (!world.cut_short(user, user.session->submit(reader_of({{"t", 0}}), ""), writes)) break;
    world.remove_data("t");
    world.sweep();
    world.network.run_for(5s);
    world.run(world.admin(), world.admin().session->prune({}));
    ASSERT_EQ(world.count(Kind::kChunk), 0) << writes;
  }
}

TEST(DeletedData, ANameIsDeletedThoughTwoFullDisksLackOneOfItsVersions) {
  DataWorld world;
  DataVersion lone = world.put("t", "bytes");
  for (const size_t replica : {1, 2}) world.store.disk(replica).room = SimDisk::Room::kLast;
  lone.set_version(2);
  lone.set_folder(bytes_of(Hash::of("another upload")));
  plant(world, data_record(lone));
  EXPECT_TRUE(world.remove_data("t"));
  EXPECT_THAT(world.versions(), IsEmpty());
  EXPECT_EQ(world.count(Kind::kChunk), 0);
}

TEST(DeletedData, ItGoesWithItsLastJobThoughThatDeletionIsTriedTwice) {
  DataWorld world;
  world.put("t", "bytes");
  const Hash job = world.run(world.admin(), world.admin().session->submit(reader_of({{"t", 0}}), ""));
  world.wait(job);
  world.remove_data("t");
  JobRecord remains;
  remains.set_user(std::string(kOperator));
  plant(world, make_record(key_of(Kind::kTombstone, job), 0, remains.SerializeAsString()));
  Request request;
  request.mutable_remove()->set_job(bytes_of(job));
  request.mutable_remove()->set_is_retry(true);
  ask(world, request);
  EXPECT_EQ(world.count(Kind::kChunk), 0);
}

}  // namespace
}  // namespace lazuli::store
