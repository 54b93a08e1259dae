// Changes of users and modules against late requests, wrong clocks and each other: see Note [Two steps].
#include <gmock/gmock.h>

#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;

Request change_of(const std::string& name, bool revokes) {
  Request request;
  (revokes ? request.mutable_revoke_user() : request.mutable_add_user())->set_name(name);
  return request;
}

World::User add_ada(World& world) {
  return world.connect({"ada", ask(world, change_of("ada", false)).users(0).serial()});
}

uint64_t push(World& world, const World::User& user, const std::string& text) {
  return world.run(user, push_one(*user.session, source_of("Lib", text), "")).version();
}

std::string newest_text(World& world) {
  Request request;
  request.mutable_get_module()->set_module("Lib");
  return ask(world, request).pushed_sources(0).text();
}

// Keeps a copy of all that a client sends during the action.
std::vector<std::string> overhear(World& world, const World::User& user,
                                  const std::function<void()>& action) {
  std::vector<std::string> copies;
  tap_requests(
      world, [&](const net::Address& /*receiver*/, const net::Message& message, const Request& /*request*/) {
        if (message.from.address == user.address) copies.push_back(message.bytes);
        return true;
      });
  action();
  world.network.set_tap(nullptr);
  return copies;
}

void deliver_late(World& world, const World::User& user, const std::vector<std::string>& copies) {
  for (const net::Address& replica : world.store.addresses()) {
    for (const std::string& copy : copies) {
      world.network.transport(user.address).send(net::Peer::any_at(replica), net::Channel::kStore, copy);
      world.network.run_for(1s);
    }
  }
}

TEST(Ordering, LateCopiesOfAPushChangeNothing) {
  World world;
  const World::User ada = add_ada(world);
  const auto copies = overhear(world, ada, [&] { push(world, ada, "old"); });
  push(world, ada, "new");
  deliver_late(world, ada, copies);
  EXPECT_EQ(newest_text(world), "new");
  EXPECT_EQ(push(world, ada, "newer"), 3);
}

TEST(Ordering, APushThatWasGivenUpDoesNotLandOverALaterOneOfTheNewestText) {
  World world;
  const net::Identity identity{"ada", ask(world, change_of("ada", false)).users(0).serial()};
  const World::User ada = world.connect(identity);
  const size_t steps = std::ranges::count_if(overhear(world, ada, [&] { push(world, ada, "kept"); }),
                                             [](const std::string& bytes) { return says(bytes, "kept"); });
  std::vector<std::string> sent;
  tap_requests(world,
               [&](const net::Address& /*receiver*/, const net::Message& message, const Request& request) {
                 if (request.has_push()) sent.push_back(message.bytes);
                 return !request.has_push() || sent.size() < steps;
               });
  const World::User gone = world.connect(identity);
  const auto given_up = [](Session& session) -> Task<> {
    co_await push_one(session, source_of("Lib", "given up"), "");
  };
  world.spawn(gone, given_up(*gone.session));
  world.network.run_for(1s);
  world.network.crash(gone.address);
  world.network.set_tap(nullptr);
  ASSERT_EQ(sent.size(), steps);
  push(world, ada, "kept");
  deliver_late(world, ada, {sent.back()});
  EXPECT_EQ(newest_text(world), "kept");
}

// The replicas all crash after each number of messages in turn.
TEST(Ordering, APackageIsPublishedWholeOrNotAtAll) {
  const auto push_package = [](Session& session, std::string text) -> Task<> {
    Program package;
    for (const char* name : {"A", "B", "C"}) *package.add_sources() = source_of(name, text);
    co_await session.push(package, "");
  };
  Request listing;
  listing.mutable_list_modules();
  size_t interruptions = 0;
  for (size_t allowed = 0;; allowed += 3, ++interruptions) {
    World world;
    const World::User ada = add_ada(world);
    world.run(ada, push_package(*ada.session, "old"));
    size_t sent = 0;
    tap_requests(world, [&](const auto&... /*message*/) { return ++sent <= allowed; });
    world.spawn(ada, push_package(*ada.session, "new"));
    world.network.run_for(1s);
    world.network.crash(ada.address);
    for (size_t i = 0; i < 3; ++i) world.store.kill(i);
    world.network.set_tap(nullptr);
    for (size_t i = 0; i < 3; ++i) world.store.start(i);
    world.network.run_for(10s);
    const Reply listed = ask(world, listing);
    ASSERT_EQ(listed.modules_size(), 3);
    for (const ModuleVersion& module : listed.modules())
      ASSERT_EQ(module.version(), listed.modules(0).version());
    if (listed.modules(0).version() == 2) break;
  }
  EXPECT_GT(interruptions, 6);
}

class ChangeOfAUser : public testing::TestWithParam<bool> {
 protected:
  void expect_undisturbed(const World::User& ada, const Hash& job) {
    EXPECT_EQ(exit_of([&] { world.submit({}, ada); }), "0");
    EXPECT_EQ(world.status(job).state(), RUNNING);
  }

  World world;
};

TEST_P(ChangeOfAUser, LateCopiesChangeNothing) {
  add_ada(world);
  const auto copies = overhear(world, world.admin(), [&] { ask(world, change_of("ada", GetParam())); });
  const World::User ada = add_ada(world);
  const Hash job = world.submit({"forever"}, ada);
  deliver_late(world, world.admin(), copies);
  expect_undisturbed(ada, job);
}

TEST_P(ChangeOfAUser, ATryThatIsLeftOnAReplicaWhoseClockIsAheadChangesNothing) {
  add_ada(world);
  world.store.set_clock(0, 10min);
  const World::User host = world.connect();
  lose_replica_0_at(world, host, 'U');
  const User changed = world.run(host, host.session->ask(change_of("ada", GetParam()))).users(0);
  ASSERT_FALSE(world.store.alive(0));
  const World::User ada = GetParam() ? add_ada(world) : world.connect({"ada", changed.serial()});
  const Hash job = world.submit({"forever"}, ada);
  bring_replica_0_back(world);
  expect_undisturbed(ada, job);
}

// The push's replica is held up at each of its steps in turn, while the others revoke.
TEST_P(ChangeOfAUser, NoPushOfTheOldCredentialLandsAfterIt) {
  const net::Address first = world.store.addresses()[0];
  std::set<std::string> outcomes;
  for (Duration delay{}; delay < 60ms; delay += 500us) {
    const std::string before = fmt::format("before {}", delay.count());
    const World::User ada = add_ada(world);
    push(world, ada, before);
    for (const size_t other : {1, 2}) world.network.cut(ada.address, world.store.addresses()[other]);
    world.run(ada, ada.session->list());
    const auto racing = [](Session& session, std::string text) -> Task<> {
      co_await push_one(session, source_of("Lib", text), "");
    };
    const auto quietly = [](Task<> task) -> Task<> { co_await succeeds(std::move(task)); };
    world.spawn(ada, quietly(racing(*ada.session, fmt::format("racing {}", delay.count()))));
    world.network.run_for(delay);
    world.network.pause(first);
    const World::User host = world.connect();
    world.run(host, host.session->ask(change_of("ada", GetParam())));
    Request newest;
    newest.mutable_get_module()->set_module("Lib");
    const std::string seen = world.run(host, host.session->ask(newest)).pushed_sources(0).text();
    world.network.resume(first);
    world.network.heal();
    world.network.run_for(1s);
    ASSERT_EQ(newest_text(world), seen);
    outcomes.insert(seen.substr(0, seen.find(' ')));
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("before", "racing"));
}

INSTANTIATE_TEST_SUITE_P(Ordering, ChangeOfAUser, testing::Bool());

TEST(Ordering, ARevocationHasCancelledEveryJobWhenItReturns) {
  World world;
  const World::User ada = add_ada(world);
  for (int i = 0; i < 20; ++i) world.submit({"forever"}, ada);
  ask(world, change_of("ada", true));
  const World::User again = add_ada(world);
  const JobList list = world.run(again, again.session->list());
  EXPECT_THAT(list.jobs, testing::AllOf(testing::SizeIs(20),
                                        testing::Each(testing::Property(&JobStatus::state, CANCELLED))));
}

TEST(Ordering, AJobWhoseCommitWasHeldUpIsCancelledThoughItsUserHasBeenAddedAgain) {
  World world;
  const World::User ada = add_ada(world);
  std::optional<Request> held;
  tap_requests(
      world, [&](const net::Address& /*receiver*/, const net::Message& /*message*/, const Request& request) {
        if (writes(request, 'J')) held = request;
        return !writes(request, 'J');
      });
  const auto submit = [](Session& session) -> Task<> {
    co_await session.submit(Toy{"forever"}.submission(), "ada");
  };
  world.spawn(ada, submit(*ada.session));
  world.network.run_for(1s);
  world.network.crash(ada.address);
  world.network.set_tap(nullptr);
  ask(world, change_of("ada", true));
  add_ada(world);
  const Record& record = held.value().write().records(0);
  plant(world, record);
  EXPECT_EQ(world.status(folder_of(record.key())).state(), CANCELLED);
}

TEST(Ordering, AChangeThatMayHaveBeenWrittenSaysSo) {
  World world;
  add_ada(world);
  tap_requests(world, [&](const net::Address& /*receiver*/, const net::Message& /*message*/,
                          const Request& request) { return !writes(request, 'U'); });
  EXPECT_THAT(exit_of([&] { ask(world, change_of("ada", true)); }), HasSubstr("may still take effect"));
}

TEST(Ordering, ACredentialThatARestoredStoreDoesNotKnowIsRefused) {
  World world;
  std::array<MemoryTable, kReplicas> backups;
  for (size_t replica = 0; replica < kReplicas; ++replica)
    backups.at(replica) = world.store.disk(replica).table();
  const World::User forgotten = add_ada(world);
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    world.store.kill(replica);
    world.store.disk(replica).table() = backups.at(replica);
  }
  for (size_t replica = 0; replica < kReplicas; ++replica) world.store.start(replica);
  world.network.run_for(1s);
  EXPECT_THAT(exit_of([&] { world.submit({}, forgotten); }), HasSubstr("69: the store does not know"));
  const World::User ada = add_ada(world);
  EXPECT_THAT(exit_of([&] { world.submit({}, forgotten); }), testing::StartsWith("69: "));
  EXPECT_EQ(exit_of([&] { world.submit({}, ada); }), "0");
}

}  // namespace
}  // namespace lazuli::store
