// Every message of the store's protocol, between a user, the replicas and the nodes. The run goes on after
// the forgery. If that came from the user, an operator's job must still give the right result afterwards.
#include "fuzz/forgery.h"
#include "fuzz/target.h"
#include "unit/store/world.h"

namespace lazuli::fuzz {
namespace {

using store::World;

size_t message_count = 0;

store::Task<> use_every_request(store::Session& session, std::string user) {
  store::Source module;
  module.set_module("Shared");
  module.set_text("module Shared where");
  co_await push_one(session, module, user);
  const store::Toy toy{.text = "import Shared\ninput", .input = "some input"};
  const Hash job = co_await session.submit(toy.submission(), user);
  co_await session.wait(job, {});
  co_await session.result(job, [](std::string_view /*piece*/) {});
  co_await session.list();
  co_await session.cancel(co_await session.submit(store::Toy{.text = "forever"}.submission(), user));
  co_await session.remove(job);
}

void run_user(World& world, net::SimNetwork::Tap tap) {
  store::Request request;
  request.mutable_add_user()->set_name("ada");
  const uint64_t serial = world.run(world.admin(), world.admin().session->ask(request)).users(0).serial();
  const World::User user = world.connect({"ada", serial});
  world.network.set_tap(std::move(tap));
  world.run(user, use_every_request(*user.session, user.name));
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> inputs;
  World world(1, 1);
  run_user(world, [&](const net::Address& /*receiver*/, net::Message& message) {
    inputs.push_back(Forgery{message_count++, message.bytes}.serialise());
  });
  return inputs;
}

void try_input(std::string_view input) {
  const std::optional<Forgery> forgery = Forgery::parse(input);
  if (!forgery || forgery->number >= message_count) return;
  World world(1, 1);
  size_t number = 0;
  bool is_from_user = false;
  try {
    run_user(world, [&](const net::Address& /*receiver*/, net::Message& message) {
      if (number++ != forgery->number) return;
      message.bytes = forgery->bytes;
      is_from_user = !message.identity.is_member();
    });
  } catch (const store::StoreError&) {
    // The user was refused.
  } catch (const Error&) {
    return;  // The receiver was, and the simulator does not go on after that.
  }
  const store::Toy toy;
  if (is_from_user) LAZULI_CHECK(world.finish(world.submit(toy)) == toy.output());
}

}  // namespace lazuli::fuzz
