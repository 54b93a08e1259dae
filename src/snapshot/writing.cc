#include "snapshot/writing.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <deque>
#include <map>
#include <thread>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/processor_time.h"
#include "base/shared_pages.h"
#include "blob/pile.h"
#include "heap/region.h"

namespace lazuli::snapshot {
namespace {

wire::Summary failure(std::string obstacle) {
  wire::Summary summary;
  summary.set_obstacle(std::move(obstacle));
  return summary;
}

wire::Summary try_to(const Writing::Write& write, const blob::Sink& sink) {
  try {
    return write(sink);
  } catch (const Error& error) {
    return failure(error.what());
  }
}

struct TooLarge : std::exception {};

class Written : public Writing {
 public:
  Written(const Write& write, size_t most_bytes)
      : most_bytes_(most_bytes), summary_(try_to(write, [this](std::string_view frame) { add(frame); })) {}

  std::string take(size_t bytes) override {
    std::string piece;
    piece.reserve(std::min(bytes, left_bytes_));
    while (!frames_.empty() && piece.size() < bytes) {
      std::string_view& rest = frames_.front().rest;
      const std::string_view more = rest.substr(0, bytes - piece.size());
      piece += more;
      rest.remove_prefix(more.size());
      if (rest.empty()) frames_.pop_front();
    }
    left_bytes_ -= piece.size();
    return piece;
  }
  std::optional<wire::Summary> summary() override {
    return frames_.empty() ? std::optional(summary_) : std::nullopt;
  }

 private:
  struct Frame {
    std::shared_ptr<char> room;
    std::string_view rest;
  };

  void add(std::string_view frame) {
    std::unique_lock lock(mutex_);
    if ((left_bytes_ += frame.size()) > most_bytes_) throw TooLarge();
    const std::shared_ptr<char> room = pile_.take(frame.size());
    frames_.push_back({room, {room.get(), frame.size()}});
    lock.unlock();
    blob::copy_to_pile(frame, room.get());
  }

  std::mutex mutex_;
  size_t most_bytes_;
  size_t left_bytes_ = 0;
  blob::Pile pile_;
  std::deque<Frame> frames_;
  wire::Summary summary_;
};

// The part's bytes pass through it, and then those of the summary.
struct Ring {
  static constexpr size_t kBytes = size_t{4} << 20;

  void put(std::string_view rest) {
    while (!rest.empty()) {
      if (is_given_up) _exit(0);
      const size_t count = std::min({rest.size(), kBytes - (written - taken), kBytes - written % kBytes});
      if (count == 0) std::this_thread::sleep_for(1ms);
      rest.copy(&bytes[written % kBytes], count);
      rest.remove_prefix(count);
      written += count;
    }
  }

  std::string get(size_t count) {
    std::string piece(&bytes[taken % kBytes], std::min(count, kBytes - taken % kBytes));
    piece.append(bytes.data(), count - piece.size());
    taken += count;
    return piece;
  }

  std::atomic<size_t> written = 0;
  std::atomic<size_t> taken = 0;
  std::atomic<size_t> part_bytes = SIZE_MAX;
  std::atomic<bool> is_whole = false;
  std::atomic<bool> is_given_up = false;
  std::array<char, kBytes> bytes;
};

[[noreturn]] void serve(const Writing::Write& write, Ring& ring, pid_t parent) noexcept {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);

  std::mutex mutex;
  wire::Summary summary = try_to(write, [&](std::string_view bytes) {
    const std::scoped_lock lock(mutex);
    ring.put(bytes);
  });
  summary.set_aside_seconds(seconds(process_processor_time()));
  ring.part_bytes = ring.written.load();
  ring.put(summary.SerializeAsString());
  ring.is_whole = true;
  _exit(0);
}

Duration kernel_time() {
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  return used.ru_stime.tv_sec * 1s + used.ru_stime.tv_usec * 1us;
}

bool has_exited(pid_t child) { return waitpid(child, nullptr, WNOHANG) != 0; }

class Child : public Writing {
 public:
  // Throws Error.
  explicit Child(const Write& write) {
    std::erase_if(unreaped(), [](const auto& child) { return has_exited(child.first); });
    ring_ = SharedPages::make<Ring>();
    if (!ring_) throw Error("there is no memory for a writer");
    const pid_t parent = getpid();
    pid_ = heap::fork_with_regions();
    if (pid_ < 0) throw Error("a writer cannot be started: {}", system_reason());
    if (pid_ == 0) serve(write, *ring_, parent);
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() override {
    ring_->is_given_up = true;
    if (!has_exited_) unreaped().emplace(pid_, std::move(ring_));
  }

  std::string take(size_t bytes) override {
    // In this order, so that no byte of the summary is taken for the part's.
    const size_t written = ring_->written;
    const size_t end = ring_->part_bytes;
    if (ring_->taken >= end) return {};
    const size_t count = std::min(bytes, std::min(written, end) - ring_->taken);
    return count == bytes || ring_->taken + count == end ? ring_->get(count) : std::string();
  }

  std::optional<wire::Summary> summary() override {
    has_exited_ = has_exited_ || has_exited(pid_);
    if (ring_->taken >= ring_->part_bytes) summary_ += ring_->get(ring_->written - ring_->taken);
    if (!has_exited_) return std::nullopt;
    if (!ring_->is_whole) return failure("its writer has died");
    if (ring_->taken < ring_->part_bytes) return std::nullopt;
    wire::Summary summary;
    LAZULI_CHECK_JOB(summary.ParseFromString(summary_));
    // Most of that went into copying the pages that the two shared.
    summary.set_aside_seconds(summary.aside_seconds() + seconds(kernel_time() - kernel_time_before_));
    return summary;
  }

 private:
  // Children that were given up. Each ends at its next byte.
  static std::map<pid_t, SharedPages::Pointer<Ring>>& unreaped() {
    static std::map<pid_t, SharedPages::Pointer<Ring>> children;
    return children;
  }

  SharedPages::Pointer<Ring> ring_;
  Duration kernel_time_before_ = kernel_time();
  std::string summary_;
  pid_t pid_ = 0;
  bool has_exited_ = false;
};

}  // namespace

std::unique_ptr<Writing> Writing::at_once(const Write& write, size_t most_bytes) {
  try {
    return std::make_unique<Written>(write, most_bytes);
  } catch (const TooLarge&) {
    return nullptr;
  }
}

std::unique_ptr<Writing> Writing::in_child(const Write& write) {
  try {
    return std::make_unique<Child>(write);
  } catch (const Error& error) {
    return at_once([&](const blob::Sink& /*sink*/) { return failure(error.what()); });
  }
}

}  // namespace lazuli::snapshot
