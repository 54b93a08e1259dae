#include "worker/run_worker.h"

#include <absl/container/flat_hash_map.h>
#include <sys/eventfd.h>
#include <sys/time.h>

#include <algorithm>
#include <atomic>
#include <new>
#include <utility>

#include "base/descriptor_passing.h"
#include "base/memory.h"
#include "code/loader.h"
#include "machine/machine.h"
#include "net/reply_spin.h"
#include "worker/threads.h"
#include "worker/wire.h"
#include "worker/worker.h"

namespace lazuli::worker {
namespace {

// As long as the other evaluators search for work.
constexpr Duration kSpinTime = 1ms;
constexpr size_t kSignalStackBytes = size_t{256} << 10;

// On a crowded machine, a loop that is stuck but wakes for each tick would seem to be waiting for a core. So
// the ticks slow down once a round has had this many.
constexpr int kMostQuickTicks = 500;
constexpr Duration kSlowTick = 500ms;
std::atomic<int> ticks_in_round = 0;

void tick_every(Duration time) {
  const timeval interval{0, time / 1us};
  const itimerval setting{interval, interval};
  setitimer(ITIMER_REAL, &setting, nullptr);
}

// The handler has a stack of its own, because generated code runs on small ones.
void let_signals_interrupt() {
  static std::array<char, kSignalStackBytes> bytes;
  const stack_t stack{bytes.data(), 0, bytes.size()};
  LAZULI_CHECK(sigaltstack(&stack, nullptr) == 0);
  struct sigaction setting{};
  setting.sa_handler = [](int number) {
    machine::Machine::interrupt();
    if (number == SIGALRM && ++ticks_in_round == kMostQuickTicks) tick_every(kSlowTick);
  };
  setting.sa_flags = SA_ONSTACK | SA_RESTART;
  for (const int number : {LoopBell::kSignal, SIGALRM})
    LAZULI_CHECK(sigaction(number, &setting, nullptr) == 0);
  // Some schedulers send these to every process. The node ends the run, after its last snapshot.
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) std::signal(number, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
}

// That may pass, so it must cost the job only this worker. A size that no machine has counts as a crash.
[[noreturn]] void exit_for_want_of_memory() {
  RefusedAddresses::exit_if_so();
  constexpr std::string_view kLine = "error the system gives its worker no more memory\n";
  std::ignore = write(STDERR_FILENO, kLine.data(), kLine.size());
  _exit(EXIT_FAILURE);
}

class Loop : private Seam, private Cores::Host {
 public:
  Loop(SharedMemory& shared, const Descriptor& bell, const Descriptor& files, Descriptor disk)
      : shared_(shared.head()),
        bell_(bell),
        files_(files),
        disk_(std::move(disk)),
        reader_(shared.to_worker(), SIZE_MAX),
        writer_(shared.to_node()) {}

  [[noreturn]] void run() {
    for (;;) {
      shared_.loop_bell.begin_round();
      Time next = kNever;
      try {
        next = step();
      } catch (const std::bad_alloc&) {
        exit_for_want_of_memory();
      } catch (const std::exception& error) {
        RefusedAddresses::exit_if_so();
        if (!worker_) throw;
        worker_->break_off(error);
      }
      flush();
      wait_until(next);
    }
  }

 private:
  [[nodiscard]] net::Peer self() const override { return self_; }
  void send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority) override {
    Letter letter = Letter::about(Letter::Kind::kMessage, to);
    letter.label.channel = channel;
    letter.label.priority = priority;
    letter.body = std::move(bytes);
    writer_.post(std::move(letter));
    spin_.on_activity(now());
  }
  void watch(const net::Peer& peer) override { writer_.post(Letter::about(Letter::Kind::kWatch, peer)); }
  void unwatch(const net::Peer& peer) override { writer_.post(Letter::about(Letter::Kind::kUnwatch, peer)); }
  [[nodiscard]] net::LinkEstimate estimate(const net::Peer& peer) const override {
    const auto found = estimates_.find(peer);
    return found == estimates_.end() ? first_estimate_ : found->second;
  }
  void wake() override {
    if (shared_.loop_bell.ring()) machine::Machine::interrupt();
  }
  void tell(wire::Notice notice) override { writer_.post({.body = notice.SerializeAsString()}); }

  // The loop is about to begin `main` itself, and a job without sparks then needs no other thread.
  bool summon_one() override { return has_served_ && threads_->summon_one(); }
  void summon_all() override { threads_->summon_all(); }
  void summon_waiting() override { threads_->summon_waiting(); }
  void wake_loop() override { wake(); }
  void wake_node() override {
    if (shared_.has_rung_node.exchange(1) == 0) eventfd_write(bell_.get(), 1);
  }

  Time step() {
    reader_.look();
    while (std::optional<Letter> letter = reader_.take()) receive(std::move(*letter));
    if (reader_.release()) wake_node();
    if (!worker_) return kNever;
    // Serving may evaluate ahead, and only a tick stops code that allocates nothing.
    set_ticking(true);
    Time time = now();
    const Time next = worker_->serve(time);
    flush();
    const Time next_tick = cores_->tick(time);
    if (!has_served_) has_served_ = true;
    if (cores_->next_work(time) <= time && run_slice(time)) return time;
    return std::min({next, next_tick, cores_->rest_loop(time)});
  }

  void receive(Letter letter) {
    if (letter.label.kind == Letter::Kind::kControl) return obey(wire::parse<wire::Order>(letter.body));
    if (letter.peer() == net::Peer{}) first_estimate_ = letter.label.estimate;
    estimates_[letter.peer()] = letter.label.estimate;
    if (letter.label.kind == Letter::Kind::kMessage)
      worker_->on_message({letter.peer(), {}, letter.label.channel, std::move(letter.body)}, now());
  }

  void obey(const wire::Order& order) {
    if (order.has_file())
      return worker_->on_file(order.file().data(),
                              order.file().has_copy() ? receive_descriptor(files_) : Descriptor());
    if (!order.has_start()) return worker_->on_order(order, now());
    // It may be the next row of a sweep.
    threads_.reset();
    worker_.reset();
    shared_.grant.wanted = 0;
    has_served_ = false;
    const wire::Start& start = order.start();
    self_ = net::Peer::from_bytes(start.self());
    cores_ = std::make_unique<Cores>(start.evaluators(), shared_.grant, static_cast<Cores::Host&>(*this));
    threads_ = std::make_unique<Threads>(*cores_, start.evaluators());
    worker_ = std::make_unique<Worker>(static_cast<Seam&>(*this), clock_, *cores_, disk_, start, now());
  }

  bool run_slice(Time& time) {
    if (!shared_.loop_bell.begin_slice()) machine::Machine::interrupt();
    const bool has_run = cores_->run(time);
    shared_.loop_bell.end_slice();
    return has_run;
  }

  void flush() {
    const int processor = sched_getcpu();
    shared_.loop_processor.store(processor, std::memory_order_relaxed);
    if (!writer_.flush()) return;
    wake_node();
    // If the node has just had this processor, the kernel would make it wait for a tick.
    if (shared_.has_rung_node != 0 && shared_.node_processor == processor) sched_yield();
  }

  void wait_until(Time deadline) {
    if (deadline <= now() || spin_.spin(deadline, [&] { return shared_.loop_bell.is_rung(); })) return;
    // The ticks stop when one finds the loop asleep.
    while (!shared_.loop_bell.sleep(deadline)) set_ticking(false);
  }

  void set_ticking(bool is_ticking) {
    const bool has_slowed = ticks_in_round.exchange(0) >= kMostQuickTicks;
    if (std::exchange(is_ticking_, is_ticking) != is_ticking || has_slowed)
      tick_every(is_ticking ? Cores::kTick : Duration{});
  }

  SharedMemory::Head& shared_;
  const Descriptor& bell_;
  const Descriptor& files_;
  Disk disk_;
  LetterReader reader_;
  LetterWriter writer_;
  net::Peer self_;
  net::LinkEstimate first_estimate_;  // Of a link that has not been used.
  absl::flat_hash_map<net::Peer, net::LinkEstimate> estimates_;
  net::ReplySpin spin_{kSpinTime};
  bool is_ticking_ = false;
  std::atomic<bool> has_served_ = false;
  sched::RealClock clock_;
  std::unique_ptr<Cores> cores_;
  std::unique_ptr<Threads> threads_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace

void prepare_for_workers() {
  code::Loader::instance();
  std::ignore = Hash::of({});
}

void run_worker(SharedMemory& shared, const Descriptor& bell, const Descriptor& files, Descriptor disk) {
  RefusedAddresses::watch();
  std::set_new_handler(exit_for_want_of_memory);
  let_signals_interrupt();
  Loop(shared, bell, files, std::move(disk)).run();
}

}  // namespace lazuli::worker
