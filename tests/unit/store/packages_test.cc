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
  // As release 0.5.0 wrote a push of one file. With `left_out`, it is of the package `p`.
  void plant_file(const std::string& name, uint64_t version, const Versions& imports = {},
                  const std::vector<std::string>& left_out = {}) {
    world.network.run_for(1s);
    std::vector<std::string> names{name};
    if (!left_out.empty()) names.emplace_back("operator/p");
    for (const std::string& each : names) {
      ModuleRecord module;
      ModuleVersion& pushed = *module.mutable_version();
      pushed.set_module(each);
      pushed.set_version(version);
      pushed.set_owner("operator");
      pushed.set_pushed_unix_ms(++planted_unix_ms);
      *module.mutable_source() = source_of(each, std::to_string(version));
      module.mutable_source()->set_version(version);
      module.mutable_imports();
      for (const auto& [import, number] : imports) {
        module.mutable_source()->add_imports(import);
        ModuleVersion& imported = *module.mutable_imports()->add_versions();
        imported.set_module(import);
        imported.set_version(number);
      }
      module.mutable_cabal()->mutable_left_out()->Assign(left_out.begin(), left_out.end());
      std::string key = key_of(Kind::kModule, Hash::of(each), Hash::of(module.source().text()).view());
      if (!left_out.empty()) {
        module.mutable_cabal()->set_name("p");
        module.set_package(name);
        module.mutable_package_modules()->Assign(names.begin(), names.end());
        key = key_in_package(each, version);
      }
      plant(world, make_record(key, version, module.SerializeAsString()));
    }
  }
  static Task<> pushing_file(Session& session, std::string name, std::string text, std::string& exit) {
    try {
      co_await push_one(session, source_of(name, text), "");
      exit = "0";
    } catch (const StoreError& error) {
      exit = error.what();
    }
  }
  std::string text_of(const std::string& name) {
    Request request;
    request.mutable_get_module()->set_module(name);
    return ask(world, request).pushed_sources(0).text();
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
  uint64_t planted_unix_ms = 0;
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

TEST_F(NamedPackages, OfTwoFilesThatArePushedAtOnceNeitherUndoesTheOther) {
  const std::array clients{world.connect_only_to(0), world.connect_only_to(1)};
  for (const std::string package : {"", "p"}) {
    push(package, {"A", "B"});
    for (Duration delay{}; delay < 200ms; delay += 5ms) {
      const std::string text = std::to_string(delay.count());
      std::array<std::string, 2> exits;
      world.spawn(clients[0], pushing_file(*clients[0].session, "A", text, exits[0]));
      world.network.run_for(delay);
      world.spawn(clients[1], pushing_file(*clients[1].session, "B", text, exits[1]));
      world.network.run_for(10s);
      ASSERT_THAT(exits, testing::Each("0"));
      ASSERT_THAT((std::array{text_of("A"), text_of("B")}), testing::Each(text));
    }
  }
}

TEST_F(NamedPackages, AFileDoesNotUndoAnotherFoldersPushOfItsSibling) {
  const std::array clients{world.connect_only_to(0), world.connect_only_to(1)};
  for (Duration delay = -200ms; delay < 200ms; delay += 2ms) {
    const std::string suffix = std::to_string((delay + 1s).count());
    plant_push({"A" + suffix, "B" + suffix, "C" + suffix}, 1);
    std::string exit;
    const auto folder = [&] {
      world.spawn(clients[0], pushing(*clients[0].session, "", {"B" + suffix, "Z" + suffix}));
    };
    if (delay < 0ms) folder();
    world.network.run_for(std::max<Duration>(-delay, 0ms));
    world.spawn(clients[1], pushing_file(*clients[1].session, "A" + suffix, "mended", exit));
    world.network.run_for(std::max<Duration>(delay, 0ms));
    if (delay >= 0ms) folder();
    world.network.run_for(3s);
    ASSERT_EQ(text_of("B" + suffix), "new") << delay.count() << ": " << exit;
  }
}

TEST_F(NamedPackages, AFileIsNotPushedAloneIfItsSiblingsWouldKeepTheOldOne) {
  plant_push({"Price", "Util", "Rate"}, 1);
  push("", {"Util", "Other"});
  EXPECT_THAT(exit_of([&] {
                world.run(world.admin(), push_one(*world.admin().session, source_of("Rate", "2"), ""));
              }),
              HasSubstr("push the folder"));
}

TEST_F(NamedPackages, AFileOfACabalPackageDoesNotTakeBackAModuleThatHasMovedAway) {
  push("p", {"Moved", "Kept"});
  push("", {"Moved", "Other"});
  EXPECT_THAT(exit_of([&] {
                world.run(world.admin(), push_one(*world.admin().session, source_of("Kept", "2"), ""));
              }),
              HasSubstr("push the folder"));
  EXPECT_EQ(versions_for({"Moved"}), "Moved=2");
}

TEST_F(NamedPackages, AFileThatTwoPlainFoldersHaveIsNotGuessedToBeOfTheLater) {
  plant_push({"A", "Util"}, 1);
  plant_push({"B", "Util"}, 2);
  EXPECT_THAT(exit_of([&] {
                world.run(world.admin(), push_one(*world.admin().session, source_of("Util", "3"), ""));
              }),
              HasSubstr("push its folder"));
}

TEST_F(NamedPackages, AnOldFileReachesItsSiblingsThoughOneHasMovedAway) {
  plant_push({"Price", "Util", "Rate"}, 1);
  plant_push({"Util", "Other"}, 2);
  plant_file("Rate", 2);
  EXPECT_THAT(versions_for({"Price"}), HasSubstr("Price=1 is stale"));
  EXPECT_EQ(versions_for({"Price"}, {{"Rate", 2}}), "Price=1 Rate=2");
}

TEST_F(NamedPackages, AFileFollowsAPushThatWasDecidedAndThenCutOff) {
  push("p", {"A", "B"});
  std::string exit;
  const World::User slow = world.connect_only_to(0);
  // Replica 0 is cut off as it writes the last record.
  bool is_cut_off = false;
  tap_requests(world, [&](const net::Address& from, const net::Message& message, const Request& request) {
    for (const Record& record : request.write().records())
      is_cut_off = is_cut_off || record.key() == key_in_package("operator/p", 2);
    return !is_cut_off ||
           (from != world.store.addresses()[0] && message.from.address != world.store.addresses()[0]);
  });
  world.spawn(slow, pushing_file(*slow.session, "A", "slow", exit));
  world.network.run_for(1s);
  ASSERT_TRUE(is_cut_off);
  const World::User quick = world.connect_only_to(1);
  EXPECT_EQ(exit_of([&] { world.run(quick, push_one(*quick.session, source_of("B", "quick"), "")); }), "0");
  world.network.set_tap(nullptr);
  world.network.run_for(10s);
  EXPECT_THAT((std::array{text_of("A"), text_of("B")}), testing::ElementsAre("slow", "quick"));
}

TEST_F(NamedPackages, AFileIsPushedWithItsPackageAfterARestore) {
  push("p", {"A", "B"});
  world.restore(world.back_up());
  const uint64_t number =
      world.run(world.admin(), push_one(*world.admin().session, source_of("A", "mended"), "")).version();
  EXPECT_EQ(versions_for({"A", "B"}), fmt::format("A={0} B={0}", number));
  EXPECT_EQ(versions_for({"A", "B"}, {{"B", 1}}), "A=1 B=1");
}

TEST_F(NamedPackages, ALockIsRefusedIfANumberHasAnotherHash) {
  push("p", {"A"});
  Request request;
  *request.mutable_prepare()->mutable_program() = Toy{}.submission().program;
  ModuleVersion& locked = *request.mutable_prepare()->add_lock();
  locked.set_module("A");
  locked.set_version(1);
  locked.set_hash(bytes_of(Hash::of("other")));
  EXPECT_THAT(exit_of([&] { ask(world, request); }), HasSubstr("A=1 has another text"));
}

TEST_F(NamedPackages, AnOldLoneFileIsReadAsItsFolderWithThatFileReplaced) {
  plant_push({"A", "B", "Util"}, 1);
  plant_file("Util", 2);
  plant_file("Top", 1, {{"A", 1}, {"Util", 2}});
  plant_file("B", 2);
  plant_file("Util", 3);
  EXPECT_EQ(versions_for({"A", "B"}), "A=1 B=2 Util=3");
  EXPECT_EQ(versions_for({"Top"}), "Top=1 A=1 Util=3");
  EXPECT_EQ(versions_for({"A", "B"}, {{"A", 1}}), "A=1 B=1 Util=1");
  EXPECT_EQ(versions_for({"A", "B"}, {{"B", 2}}), "A=1 B=2 Util=2");
  EXPECT_EQ(versions_for({"Top", "B"}, {{"Top", 1}}), "Top=1 B=1 A=1 Util=2");
  world.run(world.admin(), push_one(*world.admin().session, source_of("B", "new"), ""));
  EXPECT_EQ(versions_for({"A", "B"}), "A=4 B=4 Util=4");
  EXPECT_EQ(text_of("Util"), "3");
}

TEST_F(NamedPackages, AnOldFileOfACabalPackageIsReadAsThePushBeforeWithThatFileReplaced) {
  plant_push({"A", "B", "Dropped", "Util"}, 1);
  plant_file("Util", 2, {}, {"A", "B"});
  plant_file("B", 3, {}, {"A", "Util"});
  plant_file("Util", 4, {}, {"A", "B"});
  EXPECT_EQ(versions_for({"B", "Util"}), "B=3 Util=4");
  EXPECT_EQ(versions_for({"A", "B"}), "A=1 B=3 Util=4");
  EXPECT_EQ(versions_for({"A"}), "A=1 Util=4");
  EXPECT_EQ(versions_for({"A", "B"}, {{"B", 3}}), "A=1 B=3 Util=2");
  EXPECT_THAT(versions_for({"B", "Dropped"}), HasSubstr("Dropped=1 is stale"));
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
  EXPECT_THAT(versions_for({"Dropped"}), HasSubstr("Dropped=1 is stale"));
  EXPECT_EQ(versions_for({"Dropped"}, {{"Dropped", 1}}), "Dropped=1");
  EXPECT_THAT(versions_for({"Dropped", "User"}, {{"Dropped", 1}}),
              HasSubstr("two pushes with a module Kept"));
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
