#include "node/worker_process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <tuple>
#include <utility>

#include "base/descriptor_passing.h"
#include "base/disk.h"
#include "base/memory.h"
#include "base/memory_reserve.h"

namespace lazuli::node {
namespace {

using worker::Letter;

constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP, SIGSYS};
constexpr Duration kCongestionInterval = 1ms;
constexpr Duration kLeastTimeToGrow = 5ms;
constexpr Duration kLongestSearchInterval = 2s;
// A worker that has used so much without giving its counters is counted by its node.
constexpr Duration kMostUntoldTime = 2s;
// Whatever a run leaves behind in the process cannot then add up to much.
constexpr size_t kMostRuns = 1000;
constexpr size_t kLogLineBytes = 4096;
// Unless the node's log is for debugging.
constexpr size_t kMostLoggedBytes = size_t{1} << 20;

size_t peak_resident_kibibytes(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  size_t kibibytes = 0;
  for (std::string word; status >> word && word != "VmHWM:";) continue;
  status >> kibibytes;
  return kibibytes;
}

Death death_by_refusal() { return {Death::Kind::kRefusedMemory, "was refused address space by the system"}; }

}  // namespace

WorkerProcess::WorkerProcess(WorkerProcesses& shop, Relay& relay, std::string name, size_t most_bytes,
                             size_t disk_bytes)
    : shop_(shop),
      relay_(&relay),
      name_(std::move(name)),
      most_bytes_(most_bytes),
      memory_(worker::SharedMemory::make_file(shop.ring_bytes_)),
      disk_(Disk::make_file(shop.disk_folder_, disk_bytes)),
      bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      next_look_(now() + net::Watchdog::kLookInterval) {
  std::array<int, 2> ends{};
  if (!bell_.valid() || pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) throw Error("{}", system_reason());
  log_ = Descriptor(ends[0]);
  log_end_ = Descriptor(ends[1]);
  std::tie(files_, files_end_) = make_descriptor_pipe();
  // The bell is never read: each ring is an edge.
  shop.poller_.add(bell_, EPOLLIN | EPOLLET, nullptr);
  shop.poller_.add(log_, EPOLLIN, this);
  post(Letter::Kind::kEstimate, {});
}

WorkerProcess::~WorkerProcess() {
  read_log();
  if (spdlog::should_log(spdlog::level::debug))
    spdlog::debug("the worker of job {} has held {} kB at most", name_, peak_resident_kibibytes(pid_));
  // The worker's copy would keep it in the poller.
  shop_.poller_.remove(bell_);
  close_gate();
  shop_.workers_.erase(ticket_);
  shop_.zygote_.end(ticket_);
}

bool WorkerProcess::turn_to(Relay& relay, const std::string& name) {
  // One that has forked may have children.
  if (death_ || last_news_ || !group_ || forked_at_ || is_suspended_ || !notices_.empty() ||
      ++runs_ > kMostRuns)
    return false;
  relay_ = &relay;
  name_ = name;
  earlier_time_ = group_->processor_time();
  last_count_.Clear();
  own_count_.reset();
  count_asked_at_ = kNever;
  told_time_ = measured_at_ = {};
  return true;
}

void WorkerProcess::on_news(Zygote::News news) {
  using Kind = Zygote::News::Kind;
  if (last_news_) return;
  switch (news.kind) {
    case Kind::kStarted:
      pid_ = news.number;
      group_.emplace(pid_);
      watchdog_.emplace(shop_.patience_, pid_, shop_.least_allowance_);
      kill(pid_, worker::LoopBell::kSignal);
      return;
    case Kind::kGated:
      return open_gate(std::move(news.gate), news.number);
    case Kind::kUngated:
      forked_at_ = next_search_ = now();
      return;
    case Kind::kRefused:
      last_news_ = {news.number == ENOMEM ? Death::Kind::kRefusedMemory : Death::Kind::kUnborn,
                    "could not start: " + system_reason(news.number)};
      return;
    case Kind::kExited:
      last_news_ = news.number == RefusedAddresses::kExitCode
                       ? death_by_refusal()
                       : Death{Death::Kind::kCrashed, fmt::format("exited with code {}", news.number)};
      return;
    case Kind::kSignalled:
      last_news_ = death_by(news.number);
      return;
  }
}

void WorkerProcess::open_gate(Descriptor calls, pid_t worker) {
  try {
    if (!calls.valid()) throw Error("{}", system_reason(EMFILE));
    shop_.gates_.add(calls, EPOLLIN, this);
    gate_.emplace(std::move(calls), worker, evaluators_);
  } catch (const Error& error) {
    last_news_ = {Death::Kind::kUnborn, fmt::format("could not start: {}", error.what())};
  }
}

void WorkerProcess::on_gate(uint32_t events) {
  if ((events & EPOLLIN) != 0 && gate_ && gate_->answer()) forked_at_ = next_search_ = now();
  if ((events & EPOLLHUP) != 0) close_gate();
}

void WorkerProcess::close_gate() {
  if (gate_) shop_.gates_.remove(gate_->descriptor());
  gate_.reset();
}

Death WorkerProcess::death_by(int signal) const {
  if (std::ranges::find(kFatalSignals, signal) != kFatalSignals.end())
    return RefusedAddresses::is_limited(pid_)
               ? death_by_refusal()
               : Death{Death::Kind::kCrashed, fmt::format("crashed with signal {}", signal)};
  if (signal == SIGKILL && kills_for_memory_ && store::have_grown(*kills_for_memory_, read_memory_kills()))
    return {Death::Kind::kStarved, "was killed by the kernel for want of memory"};
  return {Death::Kind::kKilled, fmt::format("was ended by signal {}", signal)};
}

void WorkerProcess::condemn(std::string cause) {
  if (!death_) death_ = {Death::Kind::kCrashed, std::move(cause)};
}

void WorkerProcess::end_for_want_of_memory() {
  if (!death_)
    death_ = {Death::Kind::kRefusedMemory, "was ended because the system gives its node no more memory"};
}

void WorkerProcess::order(const wire::Order& order, Time now) {
  if (order.has_start() && !has_code()) {
    ticket_ = shop_.zygote_.start(std::exchange(memory_, {}), bell_, std::exchange(log_end_, {}),
                                  std::exchange(files_end_, {}), std::exchange(disk_, {}));
    evaluators_ = order.start().evaluators();
    shop_.workers_[ticket_] = this;
  }
  // A late count would leave the time limit running at the rate from before the suspension.
  if (order.has_count() && is_suspended_ && !order.count().wants_timelines())
    return give_own_count(/*is_held_up=*/false);
  if (order.has_count()) count_asked_at_ = std::min(count_asked_at_, now);
  writer_.post({.body = order.SerializeAsString()});
}

void WorkerProcess::deliver(net::Message message, Time /*now*/) {
  shop_.escort_.on_message(shared_.head().loop_processor, message.bytes.size());
  post(Letter::Kind::kMessage, message.from, message.channel, std::move(message.bytes));
}

void WorkerProcess::give_file(uint32_t data, const Descriptor* copy, Time now) {
  wire::Order answer;
  answer.mutable_file()->set_data(data);
  answer.mutable_file()->set_has_copy(copy != nullptr && send_descriptor(files_, *copy));
  order(answer, now);
}

void WorkerProcess::post(Letter::Kind kind, const net::Peer& peer, net::Channel channel, std::string bytes) {
  Letter letter = Letter::about(kind, peer);
  letter.label.channel = channel;
  letter.label.estimate = relay_->estimate(peer);
  letter.body = std::move(bytes);
  writer_.post(std::move(letter));
}

Time WorkerProcess::serve(Time& now) {
  if (death_) return kNever;
  try {
    exchange();
  } catch (const NoMemory&) {
    end_for_want_of_memory();
  } catch (const Error& error) {
    condemn(fmt::format("broke the rules of its node: {}", error.what()));
  }
  shop_.escort_.step(now);
  if (now >= next_look_) look(now);
  if (resident_bytes_ + letter_bytes() > most_bytes_)
    condemn(fmt::format("took more than {} MB of memory", most_bytes_ / 1'000'000));
  if (!death_) death_ = last_news_;
  return relay_->is_congested() ? now + kCongestionInterval : next_look_;
}

void WorkerProcess::exchange() {
  if (writer_.flush()) ring();
  shared_.head().node_processor.store(sched_getcpu(), std::memory_order_relaxed);
  if (shared_.head().has_rung_node != 0) shared_.head().has_rung_node = 0;
  reader_.look();
  while (!relay_->is_congested()) {
    std::optional<Letter> letter = reader_.take();
    if (!letter) break;
    receive(std::move(*letter));
  }
  const bool has_made_room = reader_.release();
  if (writer_.flush() || has_made_room) ring();
}

void WorkerProcess::receive(Letter letter) {
  switch (letter.label.kind) {
    case Letter::Kind::kControl:
      return notices_.push_back(std::move(letter.body));
    case Letter::Kind::kMessage:
      shop_.escort_.on_message(shared_.head().loop_processor, letter.body.size());
      return relay_->send(letter.peer(), letter.label.channel, std::move(letter.body), letter.label.priority);
    case Letter::Kind::kWatch:
      return relay_->watch(letter.peer());
    case Letter::Kind::kUnwatch:
      return relay_->unwatch(letter.peer());
    case Letter::Kind::kEstimate:
      throw Error("it sent an estimate");
  }
}

std::optional<wire::Notice> WorkerProcess::take_notice() {
  if (own_count_ || notices_.empty()) return std::exchange(own_count_, std::nullopt);
  const std::string bytes = std::move(notices_.front());
  notices_.pop_front();
  auto notice = parse<wire::Notice>(bytes);
  if (!notice.has_counted()) return notice;
  if (notice.counted().is_last() && group_ && forked_at_) group_->find_children();
  count_asked_at_ = kNever;
  notice.mutable_counted()->clear_is_held_up();
  vouch_for(*notice.mutable_counted());
  last_count_ = notice.counted();
  return notice;
}

void WorkerProcess::vouch_for(wire::Notice::Counted& counted) {
  told_time_ = processor_time();
  (*counted.mutable_tally()->mutable_stats()->mutable_more())["processor_seconds"] = seconds(told_time_);
}

// The job's limits must follow the truth, even while the worker cannot or will not answer.
void WorkerProcess::count_in_its_place(Time now) {
  if (count_asked_at_ > now - net::Watchdog::kLookInterval) return;
  const bool is_out = pid_ == 0 || (!is_suspended_ && is_stopped(pid_));
  const bool is_silent =
      now >= count_asked_at_ + kMostUntoldTime && processor_time() >= told_time_ + kMostUntoldTime;
  if (is_out || last_count_.is_held_up() || is_silent || is_suspended_) give_own_count(is_out);
}

void WorkerProcess::give_own_count(bool is_held_up) {
  last_count_.set_is_held_up(is_held_up);
  vouch_for(last_count_);
  *own_count_.emplace().mutable_counted() = last_count_;
}

void WorkerProcess::ring() {
  if (shared_.head().loop_bell.ring() && pid_ != 0) kill(pid_, worker::LoopBell::kSignal);
}

// The node asks for counters several times a second, so a worker always has letters to read.
void WorkerProcess::look(Time now) {
  next_look_ = now + net::Watchdog::kLookInterval;
  if (last_news_) return;
  count_in_its_place(now);
  if (!group_ || !watchdog_) return await_birth(now);
  look_at_children(*group_, now);
  // It cannot have grown much without computing, and a node may have thousands that hardly do.
  if (const Duration time = processor_time(); time >= measured_at_ + kLeastTimeToGrow) {
    measured_at_ = time;
    resident_bytes_ = resident_bytes() + page_table_bytes(pid_);
  }
  // The kernel counts a kill some time before the process has gone.
  if (resident_bytes_ >= kLeastBlamedBytes && resident_bytes() > 0) {
    const store::MemoryKills kills = read_memory_kills();
    kills_for_memory_ = std::exchange(latest_kills_, kills).value_or(kills);
  }
  const uint64_t read = writer_.read();
  if (std::exchange(read_at_last_look_, read) != read || read == writer_.written())
    return watchdog_->on_round();
  if (is_suspended_) return;
  watchdog_->look(now);
  if (watchdog_->is_spinning()) shop_.least_allowance_ = std::min<Duration>(2 * shop_.least_allowance_, 24h);
  if (!watchdog_->is_stuck()) return;
  if (is_held_up(pid_)) death_ = {Death::Kind::kKilled, "was stopped, or held up by the system"};
  condemn(watchdog_->is_spinning() ? "was stuck, though it computed" : "was stuck");
}

// A child appears some time after its fork has been allowed, so the search is repeated, ever less often.
void WorkerProcess::look_at_children(ProcessGroup& group, Time now) {
  if (!forked_at_) return;
  if (now >= next_search_) {
    next_search_ = now + std::min(now - *forked_at_, kLongestSearchInterval);
    group.find_children();
  }
  group.forget_ended_children();
  if (!is_suspended_) group.rouse_children();
  childrens_bytes_ = group.childrens_resident_bytes();
  if (childrens_bytes_ > most_bytes_ && group.childrens_proportional_bytes() > most_bytes_)
    condemn(fmt::format("took more than {} MB of memory in its children", most_bytes_ / 1'000'000));
}

// A node that cannot start workers must get no jobs. It ends, as it does when its zygote dies.
void WorkerProcess::await_birth(Time now) {
  const pid_t zygote = shop_.zygote_.pid();
  shop_.zygote_.rouse();
  if (!watchdog_) watchdog_.emplace(shop_.patience_, zygote, shop_.least_allowance_);
  watchdog_->look(now);
  if (!watchdog_->is_stuck() || watchdog_->is_spinning()) return;
  spdlog::error("the process that starts workers is stopped or stuck");
  kill(zygote, SIGKILL);
}

void WorkerProcess::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  if (pid_ != 0) kill(-pid_, is_suspended ? SIGSTOP : SIGCONT);
}

size_t WorkerProcess::resident_bytes() const { return pid_ == 0 ? 0 : lazuli::resident_bytes(pid_); }

Duration WorkerProcess::processor_time() const {
  return group_ ? group_->processor_time() - earlier_time_ : Duration{};
}

void WorkerProcess::read_log() {
  std::array<char, 16 * kLogLineBytes> buffer;
  const ssize_t bytes = log_.valid() ? read(log_.get(), buffer.data(), buffer.size()) : -1;
  for (const char letter : std::string_view(buffer.data(), std::max<ssize_t>(bytes, 0))) {
    if (letter != '\n') log_line_ += letter >= 0 && letter < ' ' ? ' ' : letter;
    if (letter != '\n' && log_line_.size() < kLogLineBytes) continue;
    const std::string line = std::exchange(log_line_, {});
    const size_t space = line.find(' ');
    const spdlog::level::level_enum level = spdlog::level::from_str(line.substr(0, space));
    if (level == spdlog::level::off) {
      spdlog::error("job {}: {}", name_, line);
    } else {
      spdlog::log(level, "job {}: {}", name_, line.substr(space + 1));
    }
  }
  logged_bytes_ += bytes > 0 && !spdlog::should_log(spdlog::level::debug) ? bytes : 0;
  if (bytes == 0 || logged_bytes_ > kMostLoggedBytes) log_.close();
}

}  // namespace lazuli::node
