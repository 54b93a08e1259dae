#include "code/compile.h"

#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <utility>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/error.h"
#include "base/file.h"
#include "base/memory.h"
#include "base/processor_time.h"
#include "code/block.h"

namespace lazuli::code {

namespace {

using Status = CompileResult::Status;

constexpr uint64_t kProtocolVersion = 5;
constexpr int kCheckIntervalMilliseconds = 20;
// After a longer one between checks, this process was paused.
constexpr Duration kLongestGap = 1s;
constexpr Duration kLongestStall = 60s;

void write_version(ByteWriter& out) {
  out.varint(kProtocolVersion);
  out.varint(kBlockVersion);
  out.sized(LAZULI_VERSION);
}

void check_version(ByteReader& in) {
  if (in.varint() != kProtocolVersion || in.varint() != kBlockVersion || in.sized() != LAZULI_VERSION)
    throw Error("lazuli-compile is from another version of Lazuli");
}

void write_source(ByteWriter& out, const SourceFile& source) {
  out.sized(source.file_name);
  out.sized(source.text);
}

SourceFile read_source(ByteReader& in) { return {std::string(in.sized()), std::string(in.sized())}; }

// The compiler, with one socket as its standard input and output. It reads the whole request before it
// writes.
class Child {
 public:
  explicit Child(std::string program) {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
      throw Error("cannot run {}: {}", program, system_reason(errno));
    }
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, ends[1], STDIN_FILENO);
    posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    std::string option = "--child";
    const std::array<char*, 3> arguments{program.data(), option.data(), nullptr};
    const int error = posix_spawn(&pid_, program.c_str(), &actions, nullptr, arguments.data(), environ);
    posix_spawn_file_actions_destroy(&actions);
    close(ends[1]);
    socket_ = Descriptor(ends[0]);
    if (error != 0) throw Error("cannot run {}: {}", program, system_reason(error));
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() {
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    wait();
  }

  // Waits briefly, sends some of `request` or appends to `reply`, and says whether there is more to do.
  bool exchange(std::string_view& request, std::string& reply) const {
    pollfd ready{socket_.get(), static_cast<int16_t>(request.empty() ? POLLIN : POLLOUT), 0};
    if (poll(&ready, 1, kCheckIntervalMilliseconds) <= 0) return true;
    if (!request.empty()) {
      const ssize_t sent = send(socket_.get(), request.data(), request.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      if (sent < 0) return errno == EAGAIN;
      request.remove_prefix(sent);
      if (request.empty()) shutdown(socket_.get(), SHUT_WR);
      return true;
    }
    std::array<char, size_t{1} << 16> buffer;
    const ssize_t received = recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (received > 0) reply.append(buffer.data(), received);
    return received > 0 || (received < 0 && errno == EAGAIN);
  }

  [[nodiscard]] size_t resident_bytes() const { return lazuli::resident_bytes(pid_); }

  [[nodiscard]] Duration processor_time() const {
    clockid_t clock{};
    return clock_getcpuclockid(pid_, &clock) == 0 ? read_clock(clock) : Duration{};
  }

  // Returns the signal that ended it, or 0.
  int wait() {
    int status = 0;
    while (waitpid(pid_, &status, 0) < 0 && errno == EINTR) {
    }
    pid_ = 0;
    return WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  }

 private:
  pid_t pid_ = 0;
  Descriptor socket_;
};

CompileResult ended_by(int signal) {
  if (signal == SIGSEGV || signal == SIGABRT || signal == SIGILL || signal == SIGBUS || signal == SIGFPE) {
    return {Status::Crashed, fmt::format("the compiler crashed (SIG{}); the program may be too deeply nested",
                                         sigabbrev_np(signal))};
  }
  return {Status::Unavailable, fmt::format("the compiler was stopped by signal {}", signal)};
}

CompileResult run_child(std::string_view request, const CompileLimits& limits) {
  Child child(compiler_path());
  std::string reply;
  // Passing a limit is final, so it must be the program's doing: time counts only while the child computes.
  Duration spent{};
  Duration stalled{};
  Duration processor_time{};
  Time checked = now();
  while (child.exchange(request, reply)) {
    if (limits.cancel != nullptr && *limits.cancel) return {Status::Unavailable, "compiling was cancelled"};
    const Time before = std::exchange(checked, now());
    const Duration gap = std::min(checked - before, kLongestGap);
    const Duration computed = std::max(child.processor_time() - processor_time, Duration{});
    processor_time += computed;
    spent += std::min(gap, computed);
    stalled = computed > Duration{} ? Duration{} : stalled + gap;
    if (spent >= limits.time) {
      return {Status::OverLimit, fmt::format("compiling took more than {:g} seconds", seconds(limits.time))};
    }
    if (stalled >= kLongestStall) return {Status::Unavailable, "the compiler has stopped working"};
    if (child.resident_bytes() + reply.size() > limits.memory_bytes) {
      return {Status::OverLimit, fmt::format("compiling needed more than {} MiB", limits.memory_bytes >> 20)};
    }
  }
  if (const int signal = child.wait(); signal != 0) return ended_by(signal);
  if (reply.empty()) return {Status::Unavailable, "the compiler ended without an answer"};
  return CompileResult::parse(reply);
}

bool compiles_anything(const std::atomic<bool>* cancel) {
  return run_child(CompileRequest{{"Main.hs", "main = print 1"}}.serialise(), {.cancel = cancel}).ok();
}

}  // namespace

std::string CompileRequest::serialise() const {
  ByteWriter out;
  write_version(out);
  write_source(out, main);
  out.varint(modules.size());
  for (const auto& [name, source] : modules) {
    out.sized(name);
    write_source(out, source);
  }
  out.byte(check_only ? 1 : 0);
  out.byte(optimise ? 1 : 0);
  out.byte(is_trusted ? 1 : 0);
  out.sized(cache_folder.native());
  out.varint(kernels.size());
  for (const auto& [name, module] : kernels) {
    out.sized(name);
    out.sized(module);
  }
  out.word(static_cast<uint64_t>(seed));
  return out.take();
}

CompileRequest CompileRequest::parse(std::string_view bytes) {
  ByteReader in(bytes);
  check_version(in);
  CompileRequest request{read_source(in)};
  for (size_t left = in.count(); left > 0; --left) {
    const std::string name(in.sized());
    request.modules[name] = read_source(in);
  }
  request.check_only = in.byte() != 0;
  request.optimise = in.byte() != 0;
  request.is_trusted = in.byte() != 0;
  request.cache_folder = in.sized();
  for (size_t left = in.count(); left > 0; --left) {
    const std::string name(in.sized());
    request.kernels[name] = in.sized();
  }
  request.seed = static_cast<int64_t>(in.word());
  return request;
}

std::string CompileResult::serialise() const {
  ByteWriter out;
  write_version(out);
  out.byte(static_cast<uint8_t>(status));
  out.sized(error);
  out.sized(executable.serialise());
  return out.take();
}

CompileResult CompileResult::parse(std::string_view bytes) {
  ByteReader in(bytes);
  check_version(in);
  const auto status = static_cast<Status>(in.byte());
  if (status > Status::Unavailable) throw Error("the compiler's answer is malformed");
  return {status, std::string(in.sized()), Executable::parse(in.sized())};
}

std::filesystem::path compiler_path() {
  if (const char* path = std::getenv("LAZULI_COMPILER")) return path;
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / "lazuli-compile";
}

// The linker puts a hash of the whole program in its first page. Hashing it all again would take most of a
// replica's start.
Hash version_of(const std::filesystem::path& compiler) {
  constexpr size_t kPageBytes = 4096;
  return Hash::of(read_file(compiler, kPageBytes));
}

CompileResult compile(const CompileRequest& request, const CompileLimits& limits) {
  try {
    CompileResult result = run_child(request.serialise(), limits);
    if (result.status == Status::Crashed && !compiles_anything(limits.cancel))
      return {Status::Unavailable, "lazuli-compile cannot compile any program: install it again"};
    return result;
  } catch (const std::runtime_error& error) {
    return {Status::Unavailable, error.what()};
  }
}

}  // namespace lazuli::code
