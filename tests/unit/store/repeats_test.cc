// Submissions that are repeated with their key: see Note [Repeats].
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

TEST(Repeats, OneMendsTheInputAndTheProgramOfItsJob) {
  for (const Kind lost : {Kind::kChunk, Kind::kProgram}) {
    DataWorld world(1, 0);
    const Toy toy{.text = "input" + std::string(kMaxTailBytes, ' '),
                  .input = toy_bytes("in", 2 * kChunkBytes),
                  .key = "k"};
    const Hash job = world.submit(toy);
    const size_t parts = world.count(lost);
    world.lose_all(lost);
    EXPECT_EQ(world.submit(toy), job);
    EXPECT_EQ(world.count(lost), parts);
    world.start_node(0);
    EXPECT_TRUE(world.finish(job) == toy.output());
  }
}

TEST(Repeats, OneWhoseJobHasLostItsResultIsRefused) {
  DataWorld world;
  const Toy toy{.output_bytes = kChunkBytes, .key = "k"};
  world.wait(world.submit(toy));
  world.lose_all(Kind::kChunk);
  EXPECT_THAT(exit_of([&] { world.submit(toy); }), HasSubstr("has lost its result"));
}

class AfterLostContact : public testing::Test {
 protected:
  AfterLostContact() {
    world.put("t", "one");
    push("one");
  }

  void push(const std::string& text) {
    world.run(world.admin(), push_one(*world.admin().session, source_of("Lib", text), ""));
  }
  Hash submit(const Toy& toy) {
    Submission submission = toy.submission();
    submission.program.mutable_sources(0)->add_imports("Lib");
    submission.data = data;
    return world.run(world.admin(), world.admin().session->submit(submission, ""));
  }
  // No write of that kind succeeds. Returns the key that the message asks for.
  std::string lose_contact_at(char kind) {
    tap_requests(world, [=](const net::Address&, const net::Message&, const Request& request) {
      return !writes(request, kind);
    });
    message = exit_of([&] { submit({}); });
    world.network.set_tap(nullptr);
    EXPECT_THAT(message, testing::StartsWith("75: "));
    return message.substr(message.rfind(' ') + 1);
  }
  const Receipt& receipt() { return world.admin().session->receipt(); }

  DataWorld world;
  Versions data{{"t", 0}};
  std::string message;
};

TEST_F(AfterLostContact, TheRepeatNamesTheSameJobWhateverWasPutOrPushed) {
  for (const char kind : {'R', 'J'}) {
    const std::string key = lose_contact_at(kind);
    world.put("t", key);
    push(key);
    const Hash job = submit({.key = key});
    EXPECT_THAT(message, HasSubstr(job.hex()));
    EXPECT_EQ(receipt().is_outdated, kind == 'J');
    EXPECT_EQ(world.wait(job).state(), SAVED);
  }
  EXPECT_THAT(world.jobs(), SizeIs(2));
}

TEST_F(AfterLostContact, OrDeleted) {
  const std::string key = lose_contact_at('J');
  const Hash job = submit({.key = key});
  world.remove_data("t");
  EXPECT_EQ(submit({.key = key}), job);
  EXPECT_TRUE(receipt().is_outdated);
}

TEST_F(AfterLostContact, ThePlainKeyRunsTheNewestCode) {
  const Hash old = submit({.key = "k"});
  EXPECT_EQ(submit({.key = "k"}), old);
  push("two");
  EXPECT_THAT(world.finish(submit({.key = "k"})), testing::StartsWith("plain;two;"));
}

TEST_F(AfterLostContact, NoSubmissionIsGivenAJobThatDoesOtherWork) {
  const std::string key = lose_contact_at('R');
  world.put("t", "two");
  submit({.key = key});
  const std::string plain = receipt().key;
  EXPECT_THAT(exit_of([&] { submit({.text = "edited", .key = key}); }), HasSubstr("with other code"));
  EXPECT_THAT(exit_of([&] { submit({.output_bytes = 1, .key = key}); }), HasSubstr("with other code"));
  data["t"] = 1;
  EXPECT_THAT(exit_of([&] { submit({.key = plain}); }), HasSubstr("with other code"));
}

TEST(Repeats, AJobWithoutAnOriginIsFoundByItsKey) {
  DataWorld world;
  Submission submission = Toy{.key = "k"}.submission();
  submission.data["t"] = 0;
  Request request;
  Commit& commit = *request.mutable_commit();
  *commit.mutable_program() = submission.program;
  commit.mutable_arguments()->Assign(submission.arguments.begin(), submission.arguments.end());
  commit.set_key("k");
  *commit.add_data() = world.put("t", "one");
  ask(world, request);
  world.run(world.admin(), world.admin().session->submit(submission, ""));
  EXPECT_THAT(world.jobs(), SizeIs(1));
}

}  // namespace
}  // namespace lazuli::store
