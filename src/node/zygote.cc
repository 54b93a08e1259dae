#include "node/zygote.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <map>

#include "base/error.h"
#include "base/memory_reserve.h"
#include "base/sandbox.h"
#include "base/shared_pages.h"
#include "net/socket.h"
#include "node/clone_gate.h"
#include "worker/run_worker.h"

namespace lazuli::node {
namespace {

using Ticket = Zygote::Ticket;
using News = Zygote::News;

// A request is a ticket, with descriptors to start a worker, or with none to end it. News has the same
// form, and a new worker hands over its gate as news.
constexpr size_t kDescriptors = 5;
constexpr size_t kMostReasonBytes = 512;
// Of a worker. Each pipe can hold some of the kernel's memory.
constexpr rlim_t kMostOpenFiles = 1024;
constexpr size_t kReserveBytes = size_t{1} << 20;
constexpr char kHasGates = '+';

struct Parcel {
  Parcel() = default;
  Parcel(const Parcel&) = delete;
  Parcel& operator=(const Parcel&) = delete;

  void attach(std::span<const int> descriptors) {
    header.msg_controllen = descriptors.empty() ? 0 : CMSG_SPACE(descriptors.size_bytes());
    if (cmsghdr* rights = CMSG_FIRSTHDR(&header)) {
      *rights = {CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
      std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
    }
  }

  // Those that did not come are not valid.
  std::array<Descriptor, kDescriptors> detach() {
    std::array numbers{-1, -1, -1, -1, -1};
    if (const cmsghdr* rights = CMSG_FIRSTHDR(&header))
      std::memcpy(&numbers, CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
    return {Descriptor(numbers[0]), Descriptor(numbers[1]), Descriptor(numbers[2]), Descriptor(numbers[3]),
            Descriptor(numbers[4])};
  }

  struct Words {
    Ticket ticket = 0;
    News::Kind kind{};
    int number = 0;
  } words;
  iovec body{&words, sizeof words};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kDescriptors * sizeof(int))> control{};
  msghdr header{.msg_iov = &body, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
};

// Each of these is the whole life of a process, which must not return into its parent's calls.
template <typename Life>
pid_t fork_for(const Life& life) {
  const pid_t child = fork();
  if (child != 0) return child;
  try {
    life();
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
    _exit(EXIT_FAILURE);
  }
  _exit(EXIT_SUCCESS);
}

// What the zygote's process does.
class Spawner {
 public:
  explicit Spawner(int socket) : socket_(socket) {
    worker::prepare_for_workers();
    worker::SharedMemory::make_file(worker::SharedMemory::bytes_for(1, 0));
    const pid_t trial = fork_for([&] {
      try {
        sandbox_.enter();
      } catch (const Error&) {
        _exit(errno);
      }
      _exit(Descriptor(open("/", O_RDONLY | O_CLOEXEC)).valid() ? ENOTSUP : 0);
    });
    int status = 0;
    if (trial < 0 || waitpid(trial, &status, 0) < 0) throw Error("cannot fork: {}", system_reason());
    if (WIFSIGNALED(status)) throw Error("a confined process was ended by signal {}", WTERMSIG(status));
    if (status != 0)
      throw Error("the kernel refuses a seccomp filter: {}", system_reason(WEXITSTATUS(status)));
    const pid_t gated = fork_for([] { _exit(CloneGate::enter().valid() ? 0 : 1); });
    if (gated < 0 || waitpid(gated, &status, 0) < 0) throw Error("cannot fork: {}", system_reason());
    has_gates_ = status == 0;
    net::allow_many_descriptors();
  }

  [[nodiscard]] bool has_gates() const { return has_gates_; }

  // Until the node has gone.
  void serve() {
    sigset_t deaths;
    sigemptyset(&deaths);
    sigaddset(&deaths, SIGCHLD);
    const Descriptor signals(signalfd(-1, &deaths, SFD_NONBLOCK));
    for (bool has_node = true; has_node;) {
      std::array<pollfd, 2> watched{{{socket_, POLLIN}, {signals.get(), POLLIN}}};
      poll(watched.data(), watched.size(), -1);
      if (watched[0].revents != 0) has_node = obey();
      if (signalfd_siginfo info{}; read(signals.get(), &info, sizeof info) > 0) look_for_deaths();
    }
    for (const auto& [ticket, child] : children_) kill_group(child.pid);
  }

 private:
  struct Child {
    pid_t pid = 0;
    bool is_dead = false;
    bool is_wanted = true;
  };

  static void kill_group(pid_t leader) { kill(-leader, SIGKILL); }

  // A worker's orphans come to this process. Returns whether none of the group is left.
  static bool bury_group(pid_t leader) {
    pid_t buried = 1;
    while (buried > 0) buried = waitpid(-leader, nullptr, WNOHANG | __WALL);
    return buried < 0;
  }

  bool obey() {
    Parcel request;
    if (recvmsg(socket_, &request.header, 0) <= 0) return false;
    if (CMSG_FIRSTHDR(&request.header) == nullptr) {
      end(request.words.ticket);
      return true;
    }
    const auto [memory, bell, log, files, disk] = request.detach();
    start(request.words.ticket, memory, bell, log, files, disk);
    return true;
  }

  // In a new worker, before any of its job is there.
  void hand_over_gate(Ticket ticket) const {
    const Descriptor calls = CloneGate::enter();
    while (!tell({ticket, News::Kind::kGated, getpid()}, std::array{calls.get()})) {
      if (errno != ETOOMANYREFS) throw Error("cannot bound its processes: {}", system_reason());
      poll(nullptr, 0, 1);
    }
  }

  void start(Ticket ticket, const Descriptor& memory, const Descriptor& bell, const Descriptor& log,
             const Descriptor& files, const Descriptor& disk) {
    const pid_t zygote = getpid();
    const pid_t pid = fork_for([&] {
      setpgid(0, 0);
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (getppid() != zygote) return;
      prctl(PR_SET_NAME, "lazuli-worker");
      // For want of memory, the kernel then kills the largest worker, and not its node.
      constexpr std::string_view kFirstToGo = "1000";
      std::ignore = write(Descriptor(open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC)).get(),
                          kFirstToGo.data(), kFirstToGo.size());
      std::optional<worker::SharedMemory> shared;
      try {
        shared.emplace(memory);
        SharedPages::set_aside();
      } catch (const Error&) {
        tell({ticket, News::Kind::kRefused, ENOMEM});
        return;
      }
      if (has_gates_) hand_over_gate(ticket);
      const Descriptor own_bell(dup2(bell.get(), STDIN_FILENO));
      dup2(log.get(), STDOUT_FILENO);
      dup2(log.get(), STDERR_FILENO);
      Descriptor own_disk(dup2(disk.get(), STDERR_FILENO + 1));
      const Descriptor own_files(dup2(files.get(), std::max(own_disk.get(), STDERR_FILENO) + 1));
      closefrom(own_files.get() + 1);
      if (own_disk.valid()) {
        const rlim_t allowance_bytes = lseek(own_disk.get(), 0, SEEK_END);
        const rlimit longest{allowance_bytes, allowance_bytes};
        setrlimit(RLIMIT_FSIZE, &longest);
      }
      constexpr rlimit kFiles{kMostOpenFiles, kMostOpenFiles};
      setrlimit(RLIMIT_NOFILE, &kFiles);
      sandbox_.enter();
      MemoryReserve::forgo();
      worker::run_worker(*shared, own_bell, own_files, std::move(own_disk));
    });
    if (pid < 0) {
      tell({ticket, News::Kind::kRefused, errno});
      return;
    }
    setpgid(pid, pid);
    children_[ticket] = {pid};
    tell({ticket, News::Kind::kStarted, pid});
    if (!has_gates_) tell({ticket, News::Kind::kUngated});
  }

  void end(Ticket ticket) {
    const auto found = children_.find(ticket);
    if (found == children_.end()) return;
    kill_group(found->second.pid);
    found->second.is_wanted = false;
    if (found->second.is_dead) look_for_deaths();
  }

  void look_for_deaths() {
    for (auto entry = children_.begin(); entry != children_.end();) {
      auto& [ticket, child] = *entry;
      siginfo_t info{};
      waitid(P_PID, child.pid, &info, WEXITED | WNOHANG | WNOWAIT);
      if (info.si_pid != 0 && !std::exchange(child.is_dead, true) && child.is_wanted)
        tell({ticket, info.si_code == CLD_EXITED ? News::Kind::kExited : News::Kind::kSignalled,
              info.si_status});
      entry = child.is_dead && !child.is_wanted && bury_group(child.pid) ? children_.erase(entry)
                                                                         : std::next(entry);
    }
  }

  bool tell(const Parcel::Words& words, std::span<const int> descriptors = {}) const {
    Parcel news;
    news.words = words;
    news.attach(descriptors);
    return sendmsg(socket_, &news.header, MSG_NOSIGNAL) >= 0;
  }

  int socket_;
  Sandbox sandbox_;
  bool has_gates_ = false;
  std::map<Ticket, Child> children_;
};

// Its first message is why it cannot serve, after one byte, which may be kHasGates.
void be_zygote(const Descriptor& inherited_socket, spdlog::level::level_enum log_level) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  std::signal(SIGCHLD, SIG_DFL);
  std::signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_NAME, "lazuli-zygote");
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  // Whoever reads the node's output, or waits for one of its locks, must not wait for this process.
  const int socket = dup2(inherited_socket.get(), STDERR_FILENO + 1);
  const int nothing = open("/dev/null", O_RDWR | O_CLOEXEC);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(nothing, stream);
  closefrom(socket + 1);
  auto logger = std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_pattern("%l %v", spdlog::pattern_time_type::utc);
  logger->set_level(log_level);
  spdlog::set_default_logger(std::move(logger));
  static const pid_t kNode = getppid();
  MemoryReserve::keep(kReserveBytes, [] { return getppid() != kNode; });

  std::optional<Spawner> spawner;
  std::string greeting = " ";
  try {
    if (spawner.emplace(socket).has_gates()) greeting[0] = kHasGates;
  } catch (const Error& error) {
    greeting += error.what();
  }
  send(socket, greeting.data(), greeting.size(), MSG_NOSIGNAL);
  if (spawner) spawner->serve();
}

}  // namespace

Zygote::Zygote(spdlog::level::level_enum log_level) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw Error("cannot start workers: {}", system_reason());
  socket_ = Descriptor(ends[0]);
  const Descriptor other_end(ends[1]);
  pid_ = fork_for([&] { be_zygote(other_end, log_level); });
  if (pid_ < 0) throw Error("cannot start workers: {}", system_reason());
}

void Zygote::await_readiness() {
  std::string greeting(kMostReasonBytes, ' ');
  greeting.resize(std::max<ssize_t>(recv(socket_.get(), greeting.data(), greeting.size(), 0), 0));
  if (greeting.size() != 1)
    throw Error("cannot run jobs in confined processes:{}", greeting.empty() ? " a trial died" : greeting);
  if (greeting[0] != kHasGates)
    spdlog::info(
        "this system gives no seccomp notifications, so only its own limits bound a job's processes");
}

Zygote::~Zygote() {
  socket_.close();
  rouse();
  waitpid(pid_, nullptr, 0);
}

Ticket Zygote::start(const Descriptor& memory, const Descriptor& bell, const Descriptor& log,
                     const Descriptor& files, const Descriptor& disk) {
  const std::array numbers{memory.get(), bell.get(), log.get(), files.get(), disk.get()};
  ask(++last_ticket_, std::span(numbers).first(kDescriptors - (disk.valid() ? 0 : 1)));
  return last_ticket_;
}

void Zygote::end(Ticket ticket) { ask(ticket, {}); }

void Zygote::rouse() const { kill(pid_, SIGCONT); }

// If the zygote has died, take_news() says so.
void Zygote::ask(Ticket ticket, std::span<const int> descriptors) {
  Parcel request;
  request.words = {ticket};
  request.attach(descriptors);
  rouse();
  // The zygote may itself be waiting to send.
  while (sendmsg(socket_.get(), &request.header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0 &&
         (errno == EAGAIN || errno == ETOOMANYREFS)) {
    rouse();
    pollfd ready{socket_.get(), POLLIN, 0};
    if (poll(&ready, 1, 1) > 0 && !receive()) return;
  }
}

// Returns false if the zygote has died.
bool Zygote::receive() {
  Parcel news;
  const ssize_t bytes = recvmsg(socket_.get(), &news.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  const auto [ticket, kind, number] = news.words;
  if (bytes > 0) news_.push_back({ticket, kind, number, std::move(news.detach()[0])});
  return bytes > 0 || (bytes < 0 && errno == EAGAIN);
}

std::optional<News> Zygote::take_news() {
  if (news_.empty() && !receive())
    throw std::system_error(ECHILD, std::system_category(), "the process that starts workers has died");
  if (news_.empty()) return std::nullopt;
  News news = std::move(news_.front());
  news_.pop_front();
  return news;
}

}  // namespace lazuli::node
