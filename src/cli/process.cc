#include "cli/process.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/file.h"
#include "cli/exit.h"
#include "net/stop_signals.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

// The fields of /proc/PID/stat that matter here, numbered as in proc(5).
struct ProcStat {
  static constexpr size_t kState = 3;
  static constexpr size_t kFlags = 9;
  static constexpr size_t kThreads = 20;
  static constexpr size_t kStartTime = 22;
  static constexpr size_t kPendingSignals = 31;
  static constexpr uint64_t kExitingFlag = 4;

  static std::optional<ProcStat> read(pid_t pid) {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
    std::istringstream rest(line.substr(line.rfind(')') + 1));
    ProcStat stat{{std::istream_iterator<std::string>(rest), {}}};
    return stat.fields.size() > kPendingSignals ? std::optional(stat) : std::nullopt;
  }

  [[nodiscard]] const std::string& field(size_t number) const { return fields[number - kState]; }
  [[nodiscard]] bool has_bit(size_t number, uint64_t bit) const {
    return (std::stoull(field(number)) & bit) != 0;
  }
  [[nodiscard]] std::string birth() const {
    static const std::string kBoot = read_file("/proc/sys/kernel/random/boot_id").substr(0, 8);
    return kBoot + "-" + field(kStartTime);
  }

  std::vector<std::string> fields;
};

Descriptor open_or_throw(const fs::path& path, int flags) {
  Descriptor opened(open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!opened.valid()) throw Error("cannot open {}: {}", path.string(), system_reason());
  return opened;
}

// A run of this program, made ready so that starting it takes only system calls.
class OwnProgram {
 public:
  explicit OwnProgram(std::vector<std::string> arguments) : words_(std::move(arguments)) {
    // Read once, since the link leads nowhere after an upgrade has replaced the file.
    static const std::string kProgram = fs::read_symlink("/proc/self/exe");
    words_.insert(words_.begin(), kProgram);
    for (std::string& word : words_) argv_.push_back(word.data());
    argv_.push_back(nullptr);
  }
  OwnProgram(const OwnProgram&) = delete;
  OwnProgram& operator=(const OwnProgram&) = delete;

  // In place of the calling process, of whose descriptors it keeps only the standard ones.
  [[noreturn]] void run() const {
    // Other threads may still be using them, and must not find the numbers reused.
    if (close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC) != 0) closefrom(STDERR_FILENO + 1);
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    execv(argv_[0], argv_.data());
    _exit(kFailed);
  }

 private:
  std::vector<std::string> words_;
  std::vector<char*> argv_;
};

const OwnProgram* fresh_start = nullptr;

void start_again(int /*signal*/) {
  sleep(1);
  // The fresh start would forget a request to stop. One that comes after this look ends the process by
  // itself.
  for (const int signal : {SIGTERM, SIGINT}) std::signal(signal, SIG_DFL);
  if (net::StopSignals::is_raised()) _exit(EXIT_SUCCESS);
  fresh_start->run();
}

}  // namespace

pid_t launch(const Launch& request) {
  const OwnProgram program(request.arguments);
  const Descriptor input = open_or_throw("/dev/null", O_RDONLY);
  const Descriptor log =
      request.log.empty() ? Descriptor() : open_or_throw(request.log, O_WRONLY | O_CREAT | O_APPEND);
  const pid_t parent = getpid();

  const pid_t child = fork();
  if (child < 0) throw Error("cannot start a process: {}", system_reason());
  if (child > 0) return child;

  // The parent may have threads, so the child makes only system calls.
  if (request.signal_when_orphaned != 0) {
    prctl(PR_SET_PDEATHSIG, request.signal_when_orphaned);
    if (getppid() != parent) _exit(kFailed);
  }
  request.has_own_session ? setsid() : setpgid(0, 0);
  dup2(input.get(), STDIN_FILENO);
  if (log.valid()) {
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
  }
  program.run();
}

void start_again_if_a_mapping_fails() {
  std::vector<std::string> words = ProcessId::of(getpid()).arguments();
  if (words.empty()) return;
  words.erase(words.begin());
  fresh_start = new OwnProgram(std::move(words));
  std::signal(SIGBUS, &start_again);
}

void continue_in_new_session() {
  std::signal(SIGCHLD, SIG_DFL);
  const pid_t child = fork();
  if (child < 0) throw Error("cannot start a process: {}", system_reason());
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setsid();
    return;
  }
  int status = 0;
  _exit(waitpid(child, &status, 0) == child && WIFEXITED(status) ? WEXITSTATUS(status) : kFailed);
}

ProcessId ProcessId::of(pid_t pid) {
  const std::optional<ProcStat> stat = ProcStat::read(pid);
  return {pid, stat ? stat->birth() : ""};
}

ProcessId ProcessId::find(const std::vector<std::string>& words) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc", ignored)) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid)) continue;
    const ProcessId process = of(pid);
    const std::vector<std::string> given = process.arguments();
    if (std::ranges::all_of(words,
                            [&](const std::string& word) { return std::ranges::count(given, word) > 0; }))
      return process;
  }
  return {};
}

ProcessId ProcessId::load(const fs::path& file) {
  ProcessId id;
  std::ifstream(file) >> id.pid >> id.birth;
  return id;
}

void ProcessId::save(const fs::path& file) const { replace_file(file, fmt::format("{} {}\n", pid, birth)); }

ProcessId::State ProcessId::state() const {
  const std::optional<ProcStat> stat = ProcStat::read(pid);
  if (!stat || stat->birth() != birth) return State::kGone;
  if (stat->field(ProcStat::kState) == "Z" && stat->field(ProcStat::kThreads) == "1") return State::kGone;
  const bool dying = stat->has_bit(ProcStat::kFlags, ProcStat::kExitingFlag) ||
                     stat->has_bit(ProcStat::kPendingSignals, 1 << (SIGKILL - 1));
  return dying ? State::kDying : State::kAlive;
}

std::vector<std::string> ProcessId::arguments() const {
  std::vector<std::string> words;
  if (state() != State::kAlive) return words;
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

void ProcessId::signal(int number) const {
  if (state() != State::kGone) kill(pid, number);
}

}  // namespace lazuli::cli
