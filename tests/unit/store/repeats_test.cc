// Submissions that are repeated with their key: see Note [Repeats].
#include "store/repeats.h"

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

TEST(Repeats, OneWhoseJobHasLostItsResultAndItsInputRunsItAgain) {
  DataWorld world;
  const Toy toy{
      .text = "input", .output_bytes = kChunkBytes, .input = toy_bytes("in", kChunkBytes), .key = "k"};
  const Hash job = world.submit(toy);
  world.wait(job);
  world.lose_all(Kind::kChunk);
  EXPECT_THAT(exit_of([&] { world.result(job); }), HasSubstr("no longer in the store"));
  EXPECT_EQ(world.submit(toy), job);
  EXPECT_TRUE(world.finish(job) == toy.output());
}

class AfterLostContact : public testing::Test {
 protected:
  AfterLostContact() {
    world.put("t", "one");
    push("one");
  }

  void push(const std::string& text, const std::string& import = {}) {
    Source source = source_of("Lib", text);
    if (!import.empty()) source.add_imports(import);
    if (!import.empty())
      world.run(world.admin(), push_one(*world.admin().session, source_of(import, "pushed"), ""));
    world.run(world.admin(), push_one(*world.admin().session, source, ""));
  }
  Hash submit(const Toy& toy) {
    Submission submission = toy.submission();
    submission.program.mutable_sources(0)->add_imports("Lib");
    submission.data = data;
    submission.versions = pins;
    for (const auto& [name, text] : files) {
      submission.program.mutable_sources(0)->add_imports(name);
      *submission.program.add_sources() = source_of(name, text);
    }
    return world.run(world.admin(), world.admin().session->submit(submission, ""));
  }
  void expect_other_work(const Toy& toy) {
    EXPECT_THAT(exit_of([&] { submit(toy); }), testing::MatchesRegex("69: .*with other code.*"));
  }
  // No write of that kind succeeds. Returns the key that the message asks for.
  std::string lose_contact_at(char kind, const Toy& toy = {}) {
    tap_requests(world, [=](const net::Address&, const net::Message&, const Request& request) {
      return !writes(request, kind);
    });
    message = exit_of([&] { submit(toy); });
    world.network.set_tap(nullptr);
    EXPECT_THAT(message, testing::StartsWith("75: "));
    return message.substr(message.rfind(' ') + 1);
  }
  const Receipt& receipt() { return world.admin().session->receipt(); }

  DataWorld world;
  Versions data{{"t", 0}};
  Versions pins;
  std::map<std::string, std::string> files;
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

TEST_F(AfterLostContact, ARepeatThatNoLongerCompilesFinishesWhatWasProposed) {
  const std::string key = lose_contact_at('J');
  world.compile = [](const Program& program) {
    Bundle bundle = toy_compile(program);
    if (says(bundle.blocks(0), "plain;renamed")) bundle.set_error("not in scope");
    return bundle;
  };
  push("renamed");
  EXPECT_THAT(world.finish(submit({.key = key})), testing::StartsWith("plain;one;"));
}

TEST_F(AfterLostContact, OneIsRefusedOnlyOnceNoReplicaCanHoldAProposal) {
  const std::string key = lose_contact_at('R');
  world.remove_data("t");
  world.store.kill(2);
  EXPECT_THAT(exit_of([&] { submit({.key = key}); }), testing::StartsWith("75: "));
  world.store.start(2);
  world.network.run_for(2s);
  EXPECT_EQ(exit_of([&] { submit({.key = key}); }), "1: there is no data t");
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

TEST_F(AfterLostContact, NorAfterAPush) {
  const std::string key = lose_contact_at('J', {.text = "input", .input = "first"});
  push("two");
  const Hash job = submit({.text = "input", .input = "first", .key = key});
  expect_other_work({.text = "input", .input = "second", .key = key});
  expect_other_work({.text = "input, edited", .input = "first", .key = key});
  EXPECT_EQ(submit({.text = "input", .input = "first", .key = key}), job);
  EXPECT_TRUE(receipt().is_outdated);
}

TEST_F(AfterLostContact, NorIfItIsTheOneThatMakesTheJob) {
  const std::string key = lose_contact_at('J', {.text = "input", .input = "first"});
  push("two");
  const Toy other{.text = "input", .input = "second", .key = key};
  EXPECT_NE(exit_of([&] { submit(other); }), "0");
  expect_other_work(other);
}

TEST_F(AfterLostContact, NorIfItNamesOtherVersions) {
  const std::string key = lose_contact_at('J');
  const Hash job = submit({.key = key});
  push("two");
  world.put("t", "two");
  pins["Lib"] = 2;
  expect_other_work({.key = key});
  pins["Lib"] = 1;
  data["t"] = 2;
  expect_other_work({.key = key});
  data = {{"misspelt", 0}};
  expect_other_work({.key = key});
  data = {{"t", 1}};
  EXPECT_EQ(submit({.key = key}), job);
  EXPECT_FALSE(receipt().is_outdated);
}

TEST_F(AfterLostContact, NorIfItPinsAModuleThatTheJobLacks) {
  const std::string key = lose_contact_at('J');
  pins["Unused"] = 1;
  expect_other_work({.key = key});
}

TEST(Repeats, AFileThatHidesAModuleOfTheLibraryIsOtherCode) {
  Commit repeat;
  *repeat.mutable_program() = Toy().submission().program;
  repeat.mutable_program()->mutable_sources(0)->add_imports("Data.List");
  const Program job = repeat.program();
  EXPECT_TRUE(has_same_own_code(job, repeat));
  *repeat.mutable_program()->add_sources() = source_of("Data.List", "mine");
  EXPECT_FALSE(has_same_own_code(job, repeat));
}

TEST_F(AfterLostContact, NorAfterItsDataWasDeleted) {
  files["Own"] = "mine";
  const std::string key = lose_contact_at('J', {.text = "input"});
  const Hash job = submit({.text = "input", .key = key});
  world.remove_data("t");
  expect_other_work({.text = "input", .input = "where there was none", .key = key});
  for (const char* text : {"edited", "wrong"}) {
    files["Own"] = text;
    expect_other_work({.text = "input", .key = key});
  }
  files["Own"] = "mine";
  EXPECT_EQ(submit({.text = "input", .key = key}), job);
}

TEST_F(AfterLostContact, APushMayChangeWhichModulesAndInputTheProgramUses) {
  push("two", "First");
  files = {{"Own", "mine"}};
  Toy toy{.input = "unread"};
  toy.key = lose_contact_at('J', toy);
  push("input", "Other");
  EXPECT_THAT(exit_of([&] { submit(toy); }), testing::EndsWith("repeat the command with --id " + toy.key));
  EXPECT_THAT(message, HasSubstr(submit(toy).hex()));
  files["Own"] = "edited";
  expect_other_work(toy);
}

TEST(Repeats, OtherBytesUnderTheNumberOfLostDataMakeANewJob) {
  DataWorld world(1, 1);
  Submission submission = Toy{.key = "k"}.submission();
  submission.data["t"] = 0;
  const auto submit = [&] { return world.run(world.admin(), world.admin().session->submit(submission, "")); };
  world.put("t", "old");
  const Hash old = submit();
  world.wait(old);
  world.network.run_for(1s);
  // A loss that raises the alarm would make the numbers jump.
  for (const Kind kind : {Kind::kData, Kind::kPromise, Kind::kProposal, Kind::kDecision})
    world.lose_all(kind);
  ASSERT_EQ(world.status(old).state(), SAVED);
  const DataVersion fresh = world.put("t", "new");
  ASSERT_EQ(fresh.version(), 1);
  EXPECT_EQ(world.wait(submit()).data(0).hash(), fresh.hash());
}

class FormerOrigins : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Digits, FormerOrigins, testing::Values(0, 24));

TEST_P(FormerOrigins, AJobOfAnEarlierReleaseIsFoundByItsKey) {
  DataWorld world;
  Submission submission = Toy{.key = "k"}.submission();
  submission.data["t"] = 0;
  Request request;
  Commit& commit = *request.mutable_commit();
  *commit.mutable_program() = submission.program;
  commit.mutable_arguments()->Assign(submission.arguments.begin(), submission.arguments.end());
  commit.set_key("k");
  *commit.add_data() = world.put("t", "one");
  commit.set_origin(content_of(kOperator, commit).hex().substr(0, GetParam()));
  ask(world, request);
  world.run(world.admin(), world.admin().session->submit(submission, ""));
  EXPECT_THAT(world.jobs(), SizeIs(1));
}

}  // namespace
}  // namespace lazuli::store
