// Runs seeded scenarios (scenario.h), each batch in a child process, so that a crash or a hang names its
// seed.
#include <absl/debugging/symbolize.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <ctime>
#include <map>
#include <thread>

#include "base/error.h"
#include "base/hash.h"
#include "policy/whim.h"
#include "simulation/cluster.h"
#include "simulation/hint_trial.h"
#include "simulation/scenario.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

#if __has_feature(address_sanitizer)
constexpr int kSlowdown = 10;
#else
constexpr int kSlowdown = 1;
#endif
// A backstop, for a loop within one event. The slowest sound seeds take a tenth of it.
constexpr itimerval kProcessorTimePerSeed{.it_value = {.tv_sec = time_t{200} * kSlowdown}};
constexpr size_t kMaxWorkers = 256;
// A restart is no error, so only their number shows whether repair works. See Note [Limits of repair].
constexpr uint64_t kKillsPerRestart = 200;
constexpr uint64_t kSpareRestarts = 2;

struct Options {
  uint64_t first = 0;
  uint64_t seeds = 1000;
  std::string shapes;
  Faults faults = Faults::kMixed;
  policy::Temper temper = policy::Temper::kReasoned;
  HintTrial::Kind hints = HintTrial::Kind::kNone;
  size_t workers = std::min<size_t>(std::thread::hardware_concurrency(), 8);
  bool has_snapshots = true;
  bool is_verbose = false;
  bool stops_early = false;
};

// The programs take turns, and each counts its own seeds from the first. So what a seed means for one program
// does not depend on which others there are.
struct Run {
  Run(const Options& options, const std::vector<Shape>& shapes, uint64_t index)
      : shape(shapes[index % shapes.size()]), seed(options.first + index / shapes.size()) {}

  [[nodiscard]] uint64_t scenario() const { return Hash::of(shape.name).prefix() + seed; }
  [[nodiscard]] std::string name() const { return fmt::format("seed {} of '{}'", seed, shape.name); }

  const Shape& shape;
  uint64_t seed;
};

// One worker's, which the first process reads once that has ended.
struct Desk {
  uint64_t index = 0;  // Of its run.
  std::array<char, 256> setup{};
  uint64_t slowest_index = 0;
  double slowest_seconds = 0;
  uint64_t most_events = 0;
};

// In memory that the workers share.
struct Progress {
  std::atomic<uint64_t> next, failures, faults, repairs, restarts, stolen, kills, restarting_kills;
  std::atomic<uint64_t> copied, findings, abandoned, resumed, regions, gifts;
  std::atomic<uint64_t> rollbacks, shards_lent, mail_missed, spares;
  std::array<Desk, kMaxWorkers> desks;
};

// The signal is then raised again, and ends the process.
void print_stack(int signal) {
  const auto say = [](std::string_view text) {
    std::ignore = write(STDOUT_FILENO, text.data(), text.size());
  };
  say("a seed has passed its limit on processor time, in:\n");
  std::array<void*, 24> frames{};
  for (void* frame : std::span(frames).first(backtrace(frames.data(), frames.size()))) {
    std::array<char, 200> name{};
    say("    ");
    say(absl::Symbolize(frame, name.data(), name.size()) ? name.data() : "?");
    say("\n");
  }
  std::ignore = raise(signal);
}

// The first backtrace loads a library. A task's own stack may be too small for one.
void print_stack_at_limit() {
  void* frame = nullptr;
  backtrace(&frame, 1);
  static std::array<char, size_t{256} << 10> room;
  const stack_t stack{.ss_sp = room.data(), .ss_size = room.size()};
  struct sigaction action{};
  action.sa_handler = print_stack;
  action.sa_flags = static_cast<int>(SA_ONSTACK | SA_RESETHAND);
  LAZULI_CHECK(sigaltstack(&stack, nullptr) == 0 && sigaction(SIGPROF, &action, nullptr) == 0);
}

void work(const Options& options, const std::vector<Shape>& shapes, Progress& progress, size_t worker) {
  Desk& desk = progress.desks.at(worker);
  const auto announce = [&](std::string_view setup) {
    desk.setup.at(setup.copy(desk.setup.data(), desk.setup.size() - 1)) = '\0';
  };
  for (uint64_t index = 0;
       (index = progress.next++) < options.seeds && !(options.stops_early && progress.failures > 0);) {
    const Run run(options, shapes, desk.index = index);
    const std::clock_t start = std::clock();
    setitimer(ITIMER_PROF, &kProcessorTimePerSeed, nullptr);
    const policy::ScopedTemper temper(options.temper, run.scenario());
    const HintTrial hints(options.hints, run.scenario());
    const Verdict verdict = run_scenario(run.scenario(), run.shape, options.faults, announce);
    if (const double took = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
        took > desk.slowest_seconds) {
      desk.slowest_seconds = took;
      desk.slowest_index = index;
    }
    desk.most_events = std::max(desk.most_events, verdict.events);
    const store::Stats& stats = verdict.stats;
    progress.failures += verdict.problem.empty() ? 0 : 1;
    progress.faults += verdict.faults;
    progress.repairs += stats.repairs();
    progress.restarts += stats.restarts();
    progress.kills += verdict.must_be_repaired ? 1 : 0;
    if (verdict.must_be_repaired && later_runs(stats) > 0) {
      ++progress.restarting_kills;
      fmt::print(stderr, "{}: a single kill sent the job back\n", run.name());
    }
    progress.rollbacks += static_cast<uint64_t>(store::counter(stats, "rollbacks"));
    progress.stolen += stats.sparks_stolen();
    const auto count = [&](const char* name) {
      return stats.more().contains(name) ? static_cast<uint64_t>(stats.more().at(name)) : 0;
    };
    progress.copied += count("thunks_copied");
    progress.findings += count("findings_read");
    progress.abandoned += count("abandoned_copies");
    progress.shards_lent += count("table_shards_lent");
    progress.mail_missed += count("table_mail_missed");
    progress.spares += count("table_spares_recalled");
    progress.regions += count("regions");
    progress.gifts += count("gifts");
    progress.resumed += count("resumed_copies");
    if (verdict.problem.empty() && !options.is_verbose) continue;
    fmt::print("{}: {} after {:.3f} s, {} stolen, {} repairs, {} restarts, {} events, trace {:016x}. {}\n",
               run.name(), verdict.problem.empty() ? "right" : verdict.problem, seconds(verdict.time),
               stats.sparks_stolen(), stats.repairs(), stats.restarts(), verdict.events, verdict.fingerprint,
               verdict.story + hints.description());
  }
}

int run(const Options& options) {
  std::vector<Shape> shapes = compile_shapes(options.shapes);
  for (Shape& shape : shapes) shape.has_snapshots = options.has_snapshots;
  void* shared = mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  LAZULI_CHECK(shared != MAP_FAILED);
  Progress& progress = *new (shared) Progress{};
  print_stack_at_limit();

  std::map<pid_t, size_t> workers;
  const auto start = [&](size_t worker) {
    const pid_t pid = fork();
    LAZULI_CHECK(pid >= 0);
    if (pid == 0) {
      work(options, shapes, progress, worker);
      _exit(0);
    }
    workers[pid] = worker;
  };
  if (options.seeds == 1) work(options, shapes, progress, 0);
  for (size_t worker = 0; worker < options.workers; ++worker) start(worker);
  while (!workers.empty()) {
    int status = 0;
    const size_t worker = workers.extract(wait(&status)).mapped();
    if (status == 0) continue;
    const Desk& desk = progress.desks.at(worker);
    fmt::print("{}: the process ended with status {}. {}\n", Run(options, shapes, desk.index).name(), status,
               desk.setup.data());
    ++progress.failures;
    start(worker);
  }
  fmt::print("{} seeds, {} failed: {} faults, {} sparks stolen, {} repairs, {} restarts, {} rollbacks\n",
             options.seeds, progress.failures.load(), progress.faults.load(), progress.stolen.load(),
             progress.repairs.load(), progress.restarts.load(), progress.rollbacks.load());
  fmt::print("{} thunks copied, {} findings read, {} copies abandoned, {} of those resumed\n",
             progress.copied.load(), progress.findings.load(), progress.abandoned.load(),
             progress.resumed.load());
  fmt::print("{} regions sealed, {} gifts\n", progress.regions.load(), progress.gifts.load());
  fmt::print("{} shards lent, {} missed their mail, {} spares recalled\n", progress.shards_lent.load(),
             progress.mail_missed.load(), progress.spares.load());
  const Desk& slowest = *std::ranges::max_element(progress.desks, {}, &Desk::slowest_seconds);
  fmt::print("the slowest was {}, with {:.1f} s of processor time. None had over {} events\n",
             Run(options, shapes, slowest.slowest_index).name(), slowest.slowest_seconds,
             std::ranges::max_element(progress.desks, {}, &Desk::most_events)->most_events);
  const bool has_few_restarts =
      progress.restarting_kills <= kSpareRestarts + progress.kills / kKillsPerRestart;
  fmt::print("{} of {} single kills restarted the job{}\n", progress.restarting_kills.load(),
             progress.kills.load(), has_few_restarts ? "" : ": too many");
  return progress.failures == 0 && has_few_restarts ? 0 : 1;
}

}  // namespace
}  // namespace lazuli::simulation

int main(int argc, char** argv) {
  absl::InitializeSymbolizer(argv[0]);
  lazuli::simulation::Options options;
  CLI::App app("Runs jobs on a simulated cluster with seeded faults.");
  app.add_option("--first", options.first, "The first seed of each program");
  app.add_option("--seeds", options.seeds,
                 "How many runs in all. A single one runs in this process, for debuggers");
  app.add_option("--shapes", options.shapes,
                 "The program of this name, or else those whose names contain it. Groups such as 'idioms' "
                 "run only if it begins with theirs");
  using lazuli::simulation::Faults;
  const std::map<std::string, Faults> kinds{{"mixed", Faults::kMixed},
                                            {"any", Faults::kAny},
                                            {"none", Faults::kNone},
                                            {"one-kill", Faults::kOneKill},
                                            {"rollbacks", Faults::kRollbacks},
                                            {"rollbacks-and-any", Faults::kRollbacksAndAny},
                                            {"lost-spills", Faults::kLostSpills}};
  app.add_option("--faults", options.faults, "Which faults to inject")
      ->transform(CLI::CheckedTransformer(kinds));
  using lazuli::policy::Temper;
  const std::map<std::string, Temper> tempers{{"off", Temper::kOff}, {"random", Temper::kRandom}};
  app.add_option("--policies", options.temper, "Turn every policy off, or make it random")
      ->transform(CLI::CheckedTransformer(tempers));
  using Trial = lazuli::simulation::HintTrial::Kind;
  const std::map<std::string, Trial> trials{{"each", Trial::kEach}, {"random", Trial::kRandom}};
  app.add_option("--hints", options.hints,
                 "Turn each hint off, and force it on, in turn; or set them at random on each node")
      ->transform(CLI::CheckedTransformer(trials));
  app.add_option("--workers", options.workers, "Processes")
      ->check(CLI::Range(size_t{1}, lazuli::simulation::kMaxWorkers));
  app.add_flag("!--no-snapshots", options.has_snapshots,
               "Take none. Their sizes vary by a few bytes between runs");
  app.add_flag("--stop", options.stops_early, "Start no seed after a failure");
  app.add_flag("--verbose", options.is_verbose, "Describe every run");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(options.is_verbose && options.seeds == 1 ? spdlog::level::trace : spdlog::level::off);
  LAZULI_CHECK(std::setvbuf(stdout, nullptr, _IOLBF, 0) == 0);
  return lazuli::simulation::run(options);
}
