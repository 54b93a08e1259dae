// What a replica answers from its own records, after catching up, while its peers' differ.
#include <gmock/gmock.h>

#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

class LoneRecords : public testing::Test {
 protected:
  World::User client_of(size_t replica) {
    const World::User user = world.connect();
    for (const size_t step : {1, 2}) world.network.cut(user.address, address((replica + step) % kReplicas));
    return user;
  }
  net::Address address(size_t replica) { return world.store.addresses()[replica]; }

  // As if the others had been cut off at that moment, and had not yet merged.
  void keep_on_replica_0(char kind, const std::function<void()>& change) {
    tap_requests(world, [&](const net::Address& receiver, const net::Message&, const Request& request) {
      return receiver == address(0) ? !request.has_merge() : !writes(request, kind);
    });
    ASSERT_THAT(exit_of(change), testing::StartsWith("69"));
    tap_requests(world, [&](const net::Address& receiver, const net::Message&, const Request& request) {
      return receiver != address(0) || !request.has_merge();
    });
  }

  // The answer of replica 0 must outlive it.
  void expect_lasting(const std::function<std::string(const World::User&)>& look) {
    const std::string first = look(client_of(0));
    world.store.kill(0);
    EXPECT_EQ(look(client_of(1)), first);
  }

  World world;
};

class LoneVersion : public LoneRecords {
 protected:
  LoneVersion() {
    const World::User user = client_of(0);
    const auto push = [&](const char* text) {
      world.run(user, push_one(*user.session, source_of("Lib", text), ""));
    };
    push("old");
    keep_on_replica_0('M', [&] { push("new"); });
  }
};

TEST_F(LoneVersion, OneThatWasListedStays) {
  Request request;
  request.mutable_list_modules();
  expect_lasting([&](const World::User& user) {
    return std::to_string(world.run(user, user.session->ask(request)).modules(0).version());
  });
}

TEST_F(LoneVersion, OneThatWasGotStays) {
  Request request;
  request.mutable_get_module()->set_module("Lib");
  expect_lasting([&](const World::User& user) {
    return world.run(user, user.session->ask(request)).pushed_sources(0).text();
  });
}

TEST_F(LoneVersion, OneThatWasImportedStays) {
  Program program = Toy().submission().program;
  program.mutable_sources(0)->add_imports("Lib");
  expect_lasting([&](const World::User& user) {
    return world.run(user, user.session->resolve(program, {})).sources(1).text();
  });
}

TEST_F(LoneRecords, LargeVersionsAreWrittenBackOneAtATime) {
  const World::User user = client_of(0);
  int most_records = 0;
  int written = 0;
  // No peer merges from replica 0, so it knows none of its records to be shared.
  tap_requests(world, [&](const net::Address& receiver, const net::Message&, const Request& request) {
    if (receiver == address(1) && writes(request, 'M')) {
      most_records = std::max(most_records, request.write().records_size());
      written += request.write().records_size();
    }
    return receiver != address(0) || !request.has_merge();
  });
  for (const char letter : {'a', 'b', 'c'})
    world.run(user, push_one(*user.session, source_of("Lib", std::string(size_t{1} << 20, letter)), ""));
  most_records = written = 0;
  Request request;
  request.mutable_list_modules()->set_name("Lib");
  EXPECT_EQ(world.run(user, user.session->ask(request)).modules_size(), 3);
  EXPECT_EQ(written, 3);
  EXPECT_EQ(most_records, 1);
}

TEST_F(LoneRecords, ARevocationThatWasListedStays) {
  const World::User admin = client_of(0);
  Request request;
  request.mutable_add_user()->set_name("ada");
  ask(world, request);
  request.mutable_revoke_user()->set_name("ada");
  keep_on_replica_0('U', [&] { world.run(admin, admin.session->ask(request)); });
  request.mutable_list_users();
  expect_lasting([&](const World::User& user) {
    return world.run(user, user.session->ask(request)).users(0).revoked() ? "revoked" : "active";
  });
}

// Replica 0 has missed the outcome. The job is deleted after a peer has listed that, and before it is copied.
TEST_F(LoneRecords, AJobThatIsDeletedWhileItsOutcomeIsCopiedIsNotShownAsRunning) {
  const Hash job = world.submit({.run_ms = 2000});
  world.network.run_for(1s);
  std::vector<std::pair<net::Address, std::string>> late_copies;
  bool is_listing = false;
  tap_requests(world, [&](const net::Address& receiver, const net::Message& message, const Request& request) {
    if (receiver == address(0)) return !request.has_write();
    if (message.from.address != address(0)) return true;
    if (request.has_copy()) late_copies.emplace_back(receiver, message.bytes);
    return !request.has_copy() && (is_listing || !request.has_merge());
  });
  const World::User owner = client_of(1);
  ASSERT_EQ(world.run(owner, owner.session->wait(job, {})).state(), SAVED);

  const World::User asker = client_of(0);
  std::optional<JobList> listed;
  const auto list = [](Session& session, std::optional<JobList>& into) -> Task<> {
    into = co_await session.list({});
  };
  is_listing = true;
  world.spawn(asker, list(*asker.session, listed));
  ASSERT_TRUE(world.network.run_until([&] { return late_copies.size() == 2; }, world.network.now() + 3s));
  world.run(owner, owner.session->remove(job));
  world.network.set_tap(nullptr);
  for (const auto& [peer, bytes] : late_copies)
    world.network.transport(address(0)).send(net::Peer::any_at(peer), net::Channel::kStore, bytes);
  ASSERT_TRUE(world.network.run_until([&] { return listed.has_value(); }, world.network.now() + 1s));
  EXPECT_TRUE(listed->jobs.empty());
}

}  // namespace
}  // namespace lazuli::store
