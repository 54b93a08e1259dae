// Note [Two threads, one switchboard]
// Waking a thread costs more than all else in a round trip, so a small message involves only the process's
// own. It writes what it sends, and while it waits, it sleeps on the sockets itself.
//
// The I/O thread has the timers. It takes the sockets over only while there is a backlog to write, when a
// tick finds that the process has not come round since the last, and between runs. It must not vouch for a
// process that will never answer, so it does nothing while that is stuck.
#include "net/socket_transport.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/processor_time.h"
#include "net/dial_back.h"
#include "net/reply_spin.h"
#include "net/switchboard.h"
#include "net/watchdog.h"

namespace lazuli::net {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kReplySpin = 200us;
constexpr Duration kLockSpin = 30us;

timespec to_timespec(Duration duration) {
  const int64_t nanoseconds = std::max(duration, 1ns).count();
  return {nanoseconds / std::nano::den, nanoseconds % std::nano::den};
}

// Since Linux 6.12, a thread that asks for a short time slice preempts a busy core when it wakes. That needs
// no privilege and gains it no extra share. Older kernels ignore the field, and favour sleepers anyway.
void ask_for_short_slices() {
  struct {
    uint32_t size = sizeof *this;
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = ::nice(0);
    uint32_t priority = 0;
    uint64_t slice_ns = 100'000;
    uint64_t deadline_ns = 0;
    uint64_t period_ns = 0;
  } attributes;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// A mutex that a thread cannot take again while another waits for it. With a plain one, the I/O thread would
// shut the evaluator out for the whole of a long transfer.
class FairMutex {
 public:
  void lock() {
    const std::lock_guard turn(turnstile_);
    if (mutex_.try_lock()) return;
    // Being woken takes longer than the holder usually does.
    for (const Time end = now() + kLockSpin; now() < end; __builtin_ia32_pause()) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex turnstile_;
  std::mutex mutex_;
};

// How long a thread went without a core during a piece of work, if that is long enough to matter. The
// thread's clock costs a system call, so it is read seldom.
class CoreWait {
 public:
  void begin(Time now) {
    began_ = now;
    if (now - read_at_ < kPrecision) return;
    read_at_ = now;
    processor_time_ = thread_processor_time();
  }
  [[nodiscard]] Duration end(Time now) const {
    return now - began_ < kLeast ? 0ns : now - began_ - (thread_processor_time() - processor_time_);
  }

 private:
  static constexpr Duration kPrecision = 2ms;
  static constexpr Duration kLeast = 20ms;

  Time began_;
  Time read_at_;
  Duration processor_time_{};
};

class Sockets final : public SocketTransport, public DialsBack {
 public:
  explicit Sockets(const SocketOptions& options) : board_(options), is_relay_(options.is_relay) {
    if (is_relay_) ask_for_short_slices();
    if (options.stuck_after > 0ns) watchdog_.emplace(options.stuck_after);
    if (!timer_.valid() || !bell_.valid()) throw Error("cannot start the transport: {}", system_reason());
    io_poller_.add(board_.descriptor(), EPOLLIN, nullptr);
    io_poller_.add(timer_, EPOLLIN, &timer_);
    // The new thread inherits the mask, so signals go to the program's own threads.
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    io_thread_ = std::thread([this] { run_io_thread(); });
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  ~Sockets() override {
    {
      const Access access(*this);
      closing_ = true;
    }
    io_thread_.join();
  }

  [[nodiscard]] Peer self() const override { return board_.self(); }

  void send(const Peer& to, Channel channel, std::string bytes, Priority priority) override {
    const Access access(*this);
    const Time time = now();
    spin_.on_activity(time);
    board_.send(to, channel, std::move(bytes), priority, time);
  }
  void watch(const Peer& peer) override {
    const Access access(*this);
    board_.watch(peer, now());
  }
  void unwatch(const Peer& peer) override {
    const Access access(*this);
    board_.unwatch(peer);
  }
  void dial_back(const Peer& peer) override {
    const Access access(*this);
    board_.dial_back(peer, now());
  }

  [[nodiscard]] size_t queued_bytes(const Peer& peer) const override {
    return ask(&Switchboard::queued_bytes, peer);
  }
  [[nodiscard]] LinkEstimate estimate(const Peer& peer) const override {
    return ask(&Switchboard::estimate, peer);
  }
  [[nodiscard]] Time last_transfer(const Peer& peer) const override {
    return ask(&Switchboard::last_transfer, peer);
  }
  [[nodiscard]] bool has_dialled(const Peer& peer) const override {
    return ask(&Switchboard::has_dialled, peer);
  }
  [[nodiscard]] bool is_refused_at(const Address& address) const override {
    return ask(&Switchboard::is_refused_at, address);
  }
  [[nodiscard]] std::string last_failure(const Address& address) const override {
    return ask(&Switchboard::last_failure, address);
  }
  [[nodiscard]] TransportCounters counters() const override { return ask(&Switchboard::counters); }

  void wake() override {
    woken_ = true;
    alert();
  }
  void stop() override {
    stopping_ = true;
    wake();
  }

  void wake_on(const Descriptor& descriptor) override { waker_ = descriptor.get(); }

  bool run_until(Process& process, const std::function<bool()>& done, Time deadline) override {
    const absl::Cleanup leave = [this] {
      const Access access(*this);
      running_ = false;
    };
    while (!stopping_.exchange(false)) {
      const Time next = step(process);
      if (done()) return true;
      if (now() >= deadline) return false;
      wait_until(std::min(next, deadline));
      dispatch(process);
    }
    return false;
  }

  void flush(Duration limit) override {
    const Time deadline = now() + limit;
    while (!ask(&Switchboard::all_sent) && now() < deadline) std::this_thread::sleep_for(200us);
  }

 private:
  // Holds the lock for a change, and then acts on what the change asks of the two threads.
  class Access {
   public:
    explicit Access(Sockets& sockets) : sockets_(sockets) { sockets.mutex_.lock(); }
    ~Access() {
      const bool events = sockets_.reconcile();
      sockets_.mutex_.unlock();
      // Only now, or the process would run straight into the lock.
      if (events) sockets_.alert();
    }
    Access(const Access&) = delete;
    Access& operator=(const Access&) = delete;

   private:
    Sockets& sockets_;
  };

  template <typename Result, typename... Args>
  Result ask(Result (Switchboard::*question)(const Args&...) const, const Args&... args) const {
    const std::lock_guard lock(mutex_);
    return (board_.*question)(args...);
  }

  // Returns whether the process has something to attend to.
  bool reconcile() {
    const Time due = closing_ ? Time{} : std::min(board_.next_timer(), next_tick_);
    if (due < timer_due_) {
      const itimerspec setting{{}, to_timespec(due.time_since_epoch())};
      LAZULI_CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
      timer_due_ = due;
    }
    const bool io_thread_reads = !board_.throttled() && (!running_ || overdue_ || board_.writing());
    const bool handed_over = io_thread_reads_.exchange(io_thread_reads) != io_thread_reads;
    if (handed_over) io_poller_.change(board_.descriptor(), io_thread_reads ? uint32_t{EPOLLIN} : 0, nullptr);
    return board_.waiting_events() > 0 || (!io_thread_reads && handed_over);
  }

  void alert() {
    if (waiting_) eventfd_write(bell_.get(), 1);
  }

  void run_io_thread() {
    pthread_setname_np(pthread_self(), "lazuli-io");
    ask_for_short_slices();
    std::array<epoll_event, 2> buffer{};
    for (;;) {
      if (watchdog_ && watchdog_->is_stuck()) stay_silent(*watchdog_);
      const std::span<epoll_event> events = io_poller_.wait(buffer, -1);
      const Access access(*this);
      if (closing_) return;
      for (const epoll_event& event : events) {
        if (event.data.ptr == nullptr) {
          board_.poll(now());
        } else {
          on_timer();
        }
      }
    }
  }

  void stay_silent(Watchdog& watchdog) {
    spdlog::warn("this process is stuck, {}, so the others will take it for paused",
                 watchdog.is_spinning() ? "though it computes" : "perhaps on its disk");
    while (watchdog.is_stuck()) {
      std::this_thread::sleep_for(Watchdog::kLookInterval);
      watchdog.look(now());
      const std::lock_guard lock(mutex_);
      if (came_round_ || closing_) watchdog.on_round();
    }
    spdlog::info("this process is no longer stuck");
  }

  void on_timer() {
    uint64_t expirations = 0;
    if (read(timer_.get(), &expirations, sizeof expirations) < 0) return;
    timer_due_ = kNever;
    const Time time = now();
    if (time >= next_tick_) {
      // Ticks stop when one finds the process asleep.
      overdue_ = !waiting_ && !std::exchange(came_round_, false);
      const Duration interval = overdue_ ? Watchdog::kLookInterval : kTick;
      next_tick_ = waiting_ || (!running_ && !watchdog_) ? kNever : time + interval;
      if (watchdog_) overdue_ ? watchdog_->look(time) : watchdog_->on_round();
    }
    board_.run_timers(time);
  }

  void keep_ticking() { next_tick_ = std::min(next_tick_, now() + kTick); }

  Time step(Process& process) {
    woken_ = false;
    {
      const Access access(*this);
      running_ = true;
      if (is_relay_) board_.hold_sends();
      keep_ticking();
    }
    const Time start = now();
    core_wait_.begin(start);
    const Time next = process.step(start);
    if (!is_relay_) return next;
    // Only a relay keeps its steps short. Any other process may have waited for its disk.
    const Duration waited = core_wait_.end(now());
    const Access access(*this);
    board_.release_sends(now());
    if (waited > 0ns) board_.record_lateness(waited, now());
    return next;
  }

  void sleep_on(std::span<pollfd> watched, Time deadline) {
    const auto is_ready = [&] { return ::poll(watched.data(), watched.size(), 0) != 0; };
    if (!is_relay_ && spin_.spin(deadline, is_ready)) return;
    const timespec timeout = to_timespec(deadline - now());
    ppoll(watched.data(), watched.size(), deadline == kNever ? nullptr : &timeout, nullptr);
  }

  // Reads the sockets, unless the I/O thread has them. Returns whether there are events for the process.
  bool come_round() {
    const Access access(*this);
    waiting_ = overdue_ = false;
    came_round_ = true;
    if (!board_.writing() && board_.poll(now())) spin_.on_activity(now());
    if (board_.waiting_events() == 0) return false;
    keep_ticking();
    return true;
  }

  void wait_until(Time deadline) {
    while (!come_round() && !woken_ && !stopping_ && now() < deadline) {
      waiting_ = true;
      // From here on, the I/O thread rings for anything new, and so do wake() and stop().
      if (woken_ || ask(&Switchboard::waiting_events) > 0) continue;
      const int sockets = io_thread_reads_ ? -1 : board_.descriptor().get();
      std::array<pollfd, 3> watched{{{sockets, POLLIN}, {bell_.get(), POLLIN}, {waker_, POLLIN}}};
      sleep_on(watched, deadline);
      eventfd_t rings = 0;
      if (watched[1].revents != 0) eventfd_read(bell_.get(), &rings);
      if (watched[2].revents != 0) woken_ = true;
    }
  }

  // Only the events that are there already, so that a flood cannot starve step.
  void dispatch(Process& process) {
    for (size_t count = ask(&Switchboard::waiting_events); count > 0; --count) {
      Event event;
      std::vector<Peer> lost;
      {
        const Access access(*this);
        event = board_.take_event();
        if (event.is_loss()) lost = board_.settle_loss(event, now());
      }
      if (event.kind == Event::Kind::kMessage) deliver(process, std::move(event.message));
      if (event.kind == Event::Kind::kDrained) process.on_drained(event.message.from, now());
      for (const Peer& peer : lost) {
        if (ask(&Switchboard::is_watched, peer)) process.on_peer_lost(peer, now());
      }
    }
  }

  void deliver(Process& process, Message message) {
    const Peer sender = message.from;
    try {
      process.on_message(std::move(message), now());
    } catch (const Error& error) {
      spdlog::warn("dropped the link to {}: {}", sender.str(), error.what());
      const Access access(*this);
      board_.reject(sender, error.what(), now());
    }
  }

  mutable FairMutex mutex_;
  Switchboard board_;
  Poller io_poller_;
  Descriptor timer_{timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)};
  Descriptor bell_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  const bool is_relay_;
  int waker_ = -1;
  ReplySpin spin_{kReplySpin};
  CoreWait core_wait_;
  std::optional<Watchdog> watchdog_;  // The I/O thread's.
  Time next_tick_ = kNever;
  Time timer_due_ = kNever;
  bool running_ = false;
  bool overdue_ = false;
  bool came_round_ = false;
  std::atomic<bool> io_thread_reads_ = true;
  bool closing_ = false;
  std::atomic<bool> waiting_ = false;
  std::atomic<bool> woken_ = false;
  std::atomic<bool> stopping_ = false;
  std::thread io_thread_;
};

}  // namespace

std::unique_ptr<SocketTransport> SocketTransport::open(const SocketOptions& options) {
  return std::make_unique<Sockets>(options);
}

}  // namespace lazuli::net
