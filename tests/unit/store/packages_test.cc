// Packages that are pushed again and again, at once, late, or by an earlier release.
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "packages/library_names.h"
#include "store/services/module_records.h"
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

using packages::CabalFile;

uint64_t reads_of(World& world) {
  uint64_t sum = 0;
  for (size_t replica = 0; replica < kReplicas; ++replica) sum += world.store.disk(replica).table().reads;
  return sum;
}

TEST(Packages, AnImportReadsAFewRecordsForEachModuleHoweverOftenItWasPushed) {
  constexpr uint64_t kModules = 30;
  constexpr int kPushes = 12;
  World world;
  Session& session = *world.admin().session;
  Program program = Toy{}.submission().program;
  for (uint64_t i = 0; i < kModules; ++i) program.mutable_sources(0)->add_imports(fmt::format("M{}", i));
  for (int push = 1; push <= kPushes; ++push) {
    Program package;
    for (uint64_t i = 0; i < kModules; ++i)
      *package.add_sources() = source_of(fmt::format("M{}", i), std::to_string(push));
    world.run(world.admin(), session.push(package, ""));
  }
  world.network.run_for(10s);

  const uint64_t before = reads_of(world);
  const Program resolved = world.run(world.admin(), session.resolve(program, {}));
  EXPECT_LT(reads_of(world) - before, 15 * kModules);
  ASSERT_EQ(resolved.sources_size(), kModules + 1);
  for (int i = 1; i < resolved.sources_size(); ++i)
    EXPECT_EQ(resolved.sources(i).text(), std::to_string(kPushes));
}

constexpr uint64_t kChain = 30;

// For a job that imports a chain of modules, each of which was pushed alone, after an edit of the first.
uint64_t reads_for_chain(World& world, const CabalFile& needs, int rounds) {
  Session& session = *world.admin().session;
  const auto name = [](uint64_t i) { return fmt::format("M{}", i); };
  const auto push_alone = [&](uint64_t module, const std::string& text) {
    Program file;
    *file.add_sources() = source_of(name(module), text);
    if (module > 0) file.mutable_sources(0)->add_imports(name(module - 1));
    CabalFile cabal = needs;
    cabal.set_name("chain");
    for (uint64_t i = 0; i < kChain; ++i) {
      if (i != module) cabal.add_left_out(name(i));
    }
    world.run(world.admin(), session.push(file, "", false, cabal));
  };
  for (int round = 0; round < rounds; ++round) {
    for (uint64_t i = 0; i < kChain; ++i) push_alone(i, std::to_string(round));
  }
  push_alone(0, "new");
  world.network.run_for(10s);
  Program program = Toy{}.submission().program;
  program.mutable_sources(0)->add_imports(name(kChain - 1));

  const uint64_t before = reads_of(world);
  EXPECT_EQ(world.run(world.admin(), session.resolve(program, {})).sources_size(), kChain + 1);
  return reads_of(world) - before;
}

TEST(Packages, ModulesThatWerePushedOneByOneAreReadAsOnePush) {
  World world;
  EXPECT_LT(reads_for_chain(world, {}, 1), 50 * kChain);
}

TEST(Packages, ANeedOfANameThatTwoUsersHaveAddsFewReads) {
  DataWorld world{1, 0};
  for (const World::User& user : {world.admin(), world.connect(world.add_user("carol"))}) {
    Program package;
    *package.add_sources() = source_of("Of" + user.name, "text");
    CabalFile cabal;
    cabal.set_name("utils");
    world.run(user, user.session->push(package, user.name, true, cabal));
  }
  CabalFile cabal;
  cabal.add_needs("utils");
  EXPECT_LT(reads_for_chain(world, cabal, 2), 100 * kChain);
}

using testing::HasSubstr;

class NamedPackages : public testing::Test {
 protected:
  static Task<> pushing(Session& session, std::string name, std::vector<std::string> modules,
                        std::string import = "Prelude") {
    Program package;
    for (const std::string& module : modules)
      (*package.add_sources() = source_of(module, "new")).add_imports(import);
    CabalFile cabal;
    cabal.set_name(name);
    co_await session.push(package, "", !name.empty(), cabal);
  }
  void push(std::string name, std::vector<std::string> modules, std::string import = "Prelude") {
    world.run(world.admin(),
              pushing(*world.admin().session, std::move(name), std::move(modules), std::move(import)));
  }
  // As version 3 of the database has it. The others import the last.
  void plant_push(const std::vector<std::string>& modules, uint64_t version,
                  const std::string& owner = "operator") {
    for (const std::string& name : modules) {
      ModuleRecord module;
      module.mutable_version()->set_module(name);
      module.mutable_version()->set_version(version);
      module.mutable_version()->set_owner(owner);
      *module.mutable_source() = source_of(name, std::to_string(version));
      module.mutable_source()->set_version(version);
      ModuleVersions& imports = *module.mutable_imports();
      if (name != modules.back()) {
        module.mutable_source()->add_imports(modules.back());
        (*imports.add_versions() = module.version()).set_module(modules.back());
      }
      module.set_package(modules[0]);
      module.mutable_package_modules()->Assign(modules.begin(), modules.end());
      plant(world, make_record(key_in_package(name, version), version, module.SerializeAsString()));
    }
  }
  std::string importing(const std::string& module, const Versions& pins = {}) {
    Program program = Toy{}.submission().program;
    program.mutable_sources(0)->add_imports(module);
    return exit_of([&] { world.run(world.admin(), world.admin().session->resolve(program, pins)); });
  }
  // Or else the refusal.
  std::string versions_for(const std::vector<std::string>& imports, const Versions& pins = {}) {
    Program program = Toy{}.submission().program;
    program.mutable_sources(0)->mutable_imports()->Assign(imports.begin(), imports.end());
    const std::string exit =
        exit_of([&] { program = world.run(world.admin(), world.admin().session->resolve(program, pins)); });
    std::vector<std::string> versions;
    for (int i = 1; i < program.sources_size(); ++i)
      versions.push_back(fmt::format("{}={}", program.sources(i).module(), program.sources(i).version()));
    return exit == "0" ? absl::StrJoin(versions, " ") : exit;
  }

  DataWorld world{1, 0};
};

TEST_F(NamedPackages, OfTwoPushesAtOnceThatShareNoModuleOneIsTheLater) {
  const std::array clients{world.connect_only_to(0), world.connect_only_to(1)};
  for (Duration delay{}; delay < 100ms; delay += 5ms) {
    const std::string suffix = std::to_string(delay.count());
    world.spawn(clients[0], pushing(*clients[0].session, "p", {"A" + suffix}));
    world.network.run_for(delay);
    world.spawn(clients[1], pushing(*clients[1].session, "p", {"B" + suffix}));
    world.network.run_for(10s);
    ASSERT_THAT((std::array{importing("A" + suffix), importing("B" + suffix)}),
                testing::UnorderedElementsAre("0", HasSubstr("is stale")));
  }
}

TEST_F(NamedPackages, APushThatWasGivenUpDoesNotLandOverALaterOneOfOtherModules) {
  std::optional<Request> second_step;
  tap_requests(world, [&](const net::Address&, const net::Message&, const Request& request) {
    if (request.push().version() != 0) second_step = request;
    return request.push().version() == 0;
  });
  const World::User gone = world.connect();
  world.spawn(gone, pushing(*gone.session, "p", {"A"}));
  world.network.run_for(1s);
  world.network.crash(gone.address);
  world.network.set_tap(nullptr);
  push("p", {"p:A", "B"});
  ask(world, second_step.value());
  EXPECT_EQ(importing("B"), "0");
  EXPECT_THAT(importing("A", {{"A", 1}}), HasSubstr("no such module"));
}

TEST_F(NamedPackages, AnOldRecordHasTheNameInItsHiddenModules) {
  plant_push({"A", "p:Inner"}, 5);
  EXPECT_EQ(importing("A"), "0");
  push("p", {"B"});
  EXPECT_THAT(importing("A"), HasSubstr("is stale"));
}

TEST_F(NamedPackages, AnOldPushIsNotMixedWithANamedOneThatHasItsSibling) {
  plant_push({"Kept", "Dropped"}, 1);
  push("p", {"Kept"});
  push("", {"User"}, "Kept");
  EXPECT_EQ(versions_for({"Dropped"}), "Dropped=1");
  EXPECT_THAT(versions_for({"Dropped", "User"}), HasSubstr("two pushes with a module Kept"));
  push("q", {"Dropped"});
  EXPECT_EQ(versions_for({"Dropped", "User"}), "Dropped=2 User=1 Kept=2");
}

TEST_F(NamedPackages, AnImportDoesNotMoveToAnotherOldPackage) {
  plant_push({"Globe", "Datum"}, 1);
  push("charts", {"Chart"}, "Datum");
  plant_push({"Survey", "Datum"}, 2);
  EXPECT_THAT(importing("Chart"), HasSubstr("add --pin Chart=1"));
  EXPECT_EQ(versions_for({"Chart"}, {{"Chart", 1}}), "Chart=1 Datum=1");
}

// The toy library has only this one module.
TEST_F(NamedPackages, TheLibraryDoesNotReplaceAPackagesOwnModuleOnceThatIsRetired) {
  plant_push({"Dice", "Prelude"}, 1);
  world.run(world.admin(),
            push_one(*world.admin().session, source_of("Prelude", packages::retirement_text("Prelude")), ""));
  EXPECT_EQ(versions_for({"Dice"}), "Dice=1 Prelude=1");
}

}  // namespace
}  // namespace lazuli::store
