// Generated pushes and jobs, against a model of Note [Locks] that knows only packages and their pushes.
#include <gmock/gmock.h>

#include <random>
#include <regex>

#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

// The first three have Cabal files, the next is a plain folder, and the last a lone file. A module is named
// by its package's letter and a digit, and imports only names that sort before its own.
constexpr std::string_view kPackages = "ABCDE";

bool has_cabal_file(char package) { return package < 'D'; }
int modules_in(char package) { return package == 'E' ? 1 : 3; }

using Modules = std::map<std::string, Source>;

struct ModelPush {
  Modules modules;
  int version = 1;
  std::map<char, int> highest;  // The versions that it allows.
  uint64_t number = 0;
  std::map<char, size_t> brings;
};

struct Choice {
  std::map<char, size_t> pushes;
  std::map<std::string, std::string> texts;
};

class Model {
 public:
  std::map<char, std::vector<ModelPush>> history;

  // Nothing if it is refused. `files` are a job's own, or those of a push.
  [[nodiscard]] std::optional<Choice> choose(const Modules& files, const Versions& pins) const {
    std::map<char, size_t> fixed;
    for (const auto& [name, number] : pins) {
      const auto& pushes = history.at(name[0]);
      const auto pinned = std::ranges::find(pushes, number, &ModelPush::number);
      std::map<char, size_t> wanted = pinned->brings;
      wanted[name[0]] = pinned - pushes.begin();
      for (const auto& [package, index] : wanted) {
        if (fixed.try_emplace(package, index).first->second != index) return std::nullopt;
      }
    }
    Choice choice;
    std::vector<std::string> names;
    for (const auto& [name, file] : files) {
      std::ranges::copy_if(file.imports(), std::back_inserter(names),
                           [&](auto& one) { return !files.contains(one); });
    }
    for (size_t i = 0; i < names.size(); ++i) {
      const std::string name = names[i];
      const auto& pushes = history.at(name[0]);
      const size_t index = fixed.contains(name[0]) ? fixed.at(name[0]) : pushes.size() - 1;
      if (files.contains(name) || !pushes[index].modules.contains(name)) return std::nullopt;
      const Source& module = pushes[index].modules.at(name);
      choice.pushes[name[0]] = index;
      if (choice.texts.emplace(name, module.text()).second)
        std::ranges::copy(module.imports(), std::back_inserter(names));
    }
    const auto is_used = [&](const auto& pin) { return choice.texts.contains(pin.first); };
    const auto is_content = [&](const auto& one) {
      return allows(history.at(one.first)[one.second], choice.pushes);
    };
    if (!std::ranges::all_of(pins, is_used) || !std::ranges::all_of(choice.pushes, is_content))
      return std::nullopt;
    return choice;
  }

  // A new push's bounds also hold for the packages that it does not import.
  bool add(char package, ModelPush push) {
    const std::optional<Choice> choice = choose(push.modules, {});
    std::map<char, size_t> newest;
    for (const auto& [other, pushes] : history) newest[other] = pushes.size() - 1;
    if (!choice || choice->pushes.contains(package) || !allows(push, newest)) return false;
    push.brings = choice->pushes;
    history[package].push_back(std::move(push));
    return true;
  }

 private:
  [[nodiscard]] bool allows(const ModelPush& push, const std::map<char, size_t>& others) const {
    return std::ranges::all_of(push.highest, [&](const auto& bound) {
      return !others.contains(bound.first) ||
             history.at(bound.first)[others.at(bound.first)].version <= bound.second;
    });
  }
};

class LockModel : public testing::TestWithParam<int> {
 protected:
  bool one_in(int count) { return random() % count == 0; }

  Source generate(const std::string& name) {
    Source source = source_of(name, fmt::format("text{}", ++texts));
    for (const char package : kPackages) {
      for (int i = 0; i < modules_in(package); ++i) {
        const std::string import = fmt::format("{}{}", package, i);
        if (import < name && one_in(5)) source.add_imports(import);
      }
    }
    return source;
  }

  static packages::CabalFile cabal_of(char package, const ModelPush& push) {
    packages::CabalFile cabal;
    if (!has_cabal_file(package)) return cabal;
    cabal.set_name(std::string(1, package));
    cabal.set_version(std::to_string(push.version));
    for (char other = 'A'; other < package; ++other) cabal.add_needs(std::string(1, other));
    for (const auto& [other, version] : push.highest) {
      packages::VersionBound& bound = *cabal.add_bounds();
      bound.set_package(std::string(1, other));
      bound.set_range(fmt::format("<={}", version));
    }
    return cabal;
  }

  void send(char package, const ModelPush& push, const Modules& sent, bool is_folder) {
    Program program;
    for (const auto& [name, source] : sent) *program.add_sources() = source;
    packages::CabalFile cabal = cabal_of(package, push);
    for (const auto& [name, source] : push.modules) {
      if (has_cabal_file(package) && !sent.contains(name)) cabal.add_left_out(name);
    }
    uint64_t number = 0;
    const std::string exit = exit_of([&] {
      number =
          world.run(world.admin(), world.admin().session->push(program, "", is_folder, cabal))[0].version();
    });
    ASSERT_EQ(exit == "0", model.add(package, push)) << exit;
    if (exit == "0") model.history[package].back().number = number;
  }

  void push_folder(char package) {
    ModelPush push{.version = 1 + static_cast<int>(random() % 3)};
    const bool is_first = !model.history.contains(package);
    for (int i = 0; i < modules_in(package); ++i) {
      const std::string name = fmt::format("{}{}", package, i);
      if (is_first || i != 1 || !has_cabal_file(package) || !one_in(6)) push.modules[name] = generate(name);
    }
    for (char other = 'A'; other < package && has_cabal_file(package) && !is_first; ++other) {
      if (one_in(2)) push.highest[other] = 1 + static_cast<int>(random() % 3);
    }
    send(package, push, push.modules, package != 'E');
  }

  void push_file(char package) {
    ModelPush push = model.history.at(package).back();
    const std::string name =
        std::next(push.modules.begin(), static_cast<int>(random() % push.modules.size()))->first;
    push.modules[name] = generate(name);
    send(package, push, {{name, push.modules[name]}}, false);
  }

  std::string compare(const Modules& files, const Versions& pins) {
    Program program;
    for (const auto& [name, source] : files) *program.add_sources() = source;
    const std::string exit =
        exit_of([&] { program = world.run(world.admin(), world.admin().session->resolve(program, pins)); });
    const std::optional<Choice> choice = model.choose(files, pins);
    EXPECT_THAT(exit, testing::StartsWith(choice ? "0" : "1: "));
    std::map<std::string, std::string> taken;
    for (const Source& source : program.sources()) {
      if (source.version() != 0) taken[source.module()] = source.text();
    }
    EXPECT_EQ(taken, choice.value_or(Choice()).texts);
    return exit;
  }

  void try_job() {
    Modules files{{"Main", generate("Main")}};
    Versions pins;
    for (const std::string& name : files.at("Main").imports()) {
      const auto& pushes = model.history.at(name[0]);
      const ModelPush& push = pushes[random() % pushes.size()];
      if (one_in(3) && push.modules.contains(name)) {
        pins[name] = push.number;
      } else if (one_in(6)) {
        files[name] = source_of(name, "own");
      }
    }
    const std::string exit = compare(files, pins);
    ++(exit == "0" ? taken_jobs : refused_jobs);
    std::smatch advice;
    if (!std::regex_search(exit, advice, std::regex("--pin (\\w+)=(\\d+)"))) return;
    EXPECT_TRUE(pins.emplace(advice[1], std::stoull(advice[2])).second) << exit;
    files.erase(advice[1]);
    EXPECT_NE(compare(files, pins), exit);
  }

  World world{1, 0};
  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  Model model;
  int texts = 0;
  int taken_jobs = 0;
  int refused_jobs = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LockModel, testing::Range(0, 8));

TEST_P(LockModel, JobsAndPushesGetWhatTheRuleSays) {
  for (const char package : kPackages) push_folder(package);
  for (int step = 0; step < 40 && !HasFailure(); ++step) {
    const char package = kPackages[random() % kPackages.size()];
    one_in(3) ? push_file(package) : push_folder(package);
    for (int job = 0; job < 5; ++job) try_job();
  }
  EXPECT_GT(taken_jobs, 10);
  EXPECT_GT(refused_jobs, 10);
}

}  // namespace
}  // namespace lazuli::store
