// A job whose record reaches a majority only after its user was revoked.
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

TEST(LateJobs, OneThatACutOffReplicaHeldDoesNotRunAfterARevocation) {
  DataWorld world(1, 1);
  const std::vector<net::Address>& replicas = world.store.addresses();
  const World::User ann = world.connect_only_to(0, world.add_user("ann"));
  bool is_cut = true;
  tap_requests(world, [&](const net::Address& receiver, const net::Message& message, const Request& request) {
    if ((receiver == replicas[0]) == (message.from.address == replicas[0])) return true;
    if (request.has_merge()) return false;
    return !is_cut || !(writes(request, 'J') || writes(request, 'U'));
  });
  ASSERT_THAT(exit_of([&] { world.submit({}, ann); }), testing::StartsWith("75"));
  Request revoke;
  revoke.mutable_revoke_user()->set_name("ann");
  const World::User host = world.connect_only_to(1);
  world.run(host, host.session->ask(revoke));
  is_cut = false;
  world.network.run_for(2min);
  world.restart_all();
  EXPECT_EQ(world.jobs().at(0).state(), CANCELLED);
  EXPECT_TRUE(world.log.starts.empty());
}

}  // namespace
}  // namespace lazuli::store
