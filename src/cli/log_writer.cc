#include "cli/log_writer.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <string>
#include <system_error>
#include <thread>

#include "base/error.h"
#include "base/time.h"

namespace lazuli::cli {
namespace {

constexpr size_t kMaxBacklogBytes = size_t{1} << 20;
constexpr Duration kLinePatience = 100ms;
constexpr Duration kLastPatience = 1s;

// What the system refuses is lost.
void write_line(std::string_view rest) {
  while (!rest.empty()) {
    const ssize_t written = write(STDERR_FILENO, rest.data(), rest.size());
    if (written >= 0) {
      rest.remove_prefix(written);
    } else if (pollfd room{STDERR_FILENO, POLLOUT, 0}; errno != EAGAIN || poll(&room, 1, -1) < 0) {
      return;
    }
  }
}

}  // namespace

class LogWriter::Backlog {
 public:
  // Returns false if there is no room.
  bool add(std::string lines) {
    std::unique_lock lock(mutex_);
    if (bytes_ > kMaxBacklogBytes) return false;
    const bool is_behind = !lines_.empty();
    bytes_ += lines_.emplace_back(std::move(lines)).size();
    changed_.notify_all();
    if (!is_behind) await_empty(lock, kLinePatience);
    return true;
  }

  void close() {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    changed_.notify_all();
    await_empty(lock, kLastPatience);
  }

  void write_until_closed() {
    pthread_setname_np(pthread_self(), "lazuli-log");
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return is_closed_ || !lines_.empty(); });
      if (lines_.empty()) return;
      const std::string_view line = lines_.front();
      lock.unlock();
      write_line(line);
      lock.lock();
      bytes_ -= line.size();
      lines_.pop_front();
      changed_.notify_all();
    }
  }

 private:
  void await_empty(std::unique_lock<std::mutex>& lock, Duration patience) {
    changed_.wait_for(lock, patience, [this] { return lines_.empty(); });
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> lines_;  // The first may be being written.
  size_t bytes_ = 0;
  bool is_closed_ = false;
};

LogWriter::LogWriter() : backlog_(std::make_shared<Backlog>()) {
  // The thread inherits the mask, so signals go to the program's own threads.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  try {
    std::thread(&Backlog::write_until_closed, backlog_).detach();
  } catch (const std::system_error& error) {
    throw Error("cannot start a thread for the log: {}", error.what());
  }
}

LogWriter::~LogWriter() { backlog_->close(); }

std::string LogWriter::line_of(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  return {line.data(), line.size()};
}

void LogWriter::sink_it_(const spdlog::details::log_msg& message) {
  std::string lines;
  if (dropped_ > 0) {
    lines = line_of({message.logger_name, spdlog::level::warn,
                     fmt::format("{} lines were dropped, since the log was not being read", dropped_)});
  }
  dropped_ = backlog_->add(lines + line_of(message)) ? 0 : dropped_ + 1;
}

}  // namespace lazuli::cli
