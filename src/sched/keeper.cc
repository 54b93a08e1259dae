#include "sched/keeper.h"

#include <algorithm>
#include <cmath>

#include "sched/flat_value.h"
#include "sched/roster.h"
#include "sched/thunks.h"

namespace lazuli::sched {
namespace {

// There are this many steps while the job's age grows e-fold. A loss costs each node some ten steps.
constexpr int kStepsPerAge = 256;
constexpr Duration kShortestStep = 2ms;
constexpr Duration kLongestStep = 10s;
constexpr size_t kMaxWatched = 8192;
// A shorter spark is not worth its record. This doubles as the records fill their room.
constexpr Duration kShortestKept = 100us;
constexpr size_t kDoublingsUntilFull = 32;

// Naming and flattening stop every evaluator, and are held to a hundredth of the time, or a tenth after a
// loss. A look-up that succeeds is free. A word takes from 4 ns to 100 ns, if another core wrote it, so it is
// timed.
constexpr int kTimeParts = 100;
constexpr int kTimePartsAfterLoss = 10;
// That tenth lasts for so long after a loss, or a look-up that has succeeded.
constexpr Duration kLeastHope = 500ms;
constexpr int kHopesPerAge = 8;
constexpr Duration kLeastWordTime = 4ns;
constexpr Duration kFirstWordTime = 40ns;
constexpr size_t kWordsWorthTiming = 1024;
constexpr Duration kPricePerByte = 200ns;
constexpr size_t kWordsPerName = 80;
constexpr size_t kWordsOnTrust = 2560;
constexpr Duration kCredit = 1s;

// A free variable is often under evaluation just after a spark is made. The spark's input is held meanwhile.
constexpr Duration kFirstDelay = 250us;
constexpr Duration kLongestWait = 10s;
constexpr size_t kMaxUnnamed = 256;
// A name earns one unit of trust, and a copy that was held in vain costs many.
constexpr int kMaxTrust = 32;
constexpr int kTrustLost = 8;
// In a larger heap no copy outlasts the start of its spark.
constexpr size_t kRoomForCopiesBytes = size_t{8} << 20;

// A spark must take this many times the shortest that is kept for each kMaxFlatBytes of a larger result.
constexpr int64_t kLargeResultPrice = 4;
constexpr size_t kMaxResultBytes = size_t{1} << 20;

constexpr int kMaxTooLarge = 2;
// A younger job is not worth the fetches.
constexpr Duration kAgeBeforeFetching = 50ms;
constexpr size_t kMaxFetches = 8;  // At once.
// Between attempts to fetch what stands in the way. It grows, in case that never ends.
constexpr Duration kLeastPause = 500us;

// An idle thief takes a spark before it can be named. Its lender then calls the loan off.
bool can_resolve(Value thunk) {
  return SparkQueue::is_waiting(thunk) || (!thunk.is_evaluated() && thunk.kind() == Kind::Remote);
}

}  // namespace

Keeper::Keeper(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& global_heap,
               const CodeNumbers& code, KeptWork& kept, const Clock& clock, Time job_start)
    : machine_(machine),
      scheduler_(scheduler),
      global_heap_(global_heap),
      code_(code),
      kept_(kept),
      clock_(clock),
      namer_(machine, code),
      obstacles_(machine.heap()),
      job_start_(job_start),
      next_step_(job_start + kShortestStep),
      busy_until_(job_start),
      word_time_(kFirstWordTime) {
  machine_.heap().add_roots(this);
}

Keeper::~Keeper() { machine_.heap().remove_roots(this); }

void Keeper::Troubles::distrust() { trust = std::max(trust - kTrustLost, -kMaxTrust); }

void Keeper::on_loss() {
  if (is_off_) return;
  has_fresh_loss_ = true;
  if (kept_.size() > 0) scheduler_.set_recovering();
  if (!std::exchange(is_recovering_, true)) busy_until_ -= kCredit;
}

int Keeper::time_parts() const { return is_hopeful_ ? kTimePartsAfterLoss : kTimeParts; }

void Keeper::charge(Time start, Duration least) {
  busy_until_ += std::max(least, (clock_.read(start) - start) * time_parts());
}

Duration Keeper::price_of_word() const { return word_time_ * time_parts(); }

Namer::Result Keeper::hash(Value value, size_t most_words, Time now) {
  const Time start = clock_.read(now);
  Namer::Result result = namer_.name(value, most_words);
  const auto words = static_cast<int64_t>(kWordsPerName + result.cost());
  if (result.cost() >= kWordsWorthTiming)
    word_time_ = std::max(kLeastWordTime, (clock_.read(start) - start) / words);
  charge(start, kLeastWordTime * time_parts() * words);
  return result;
}

Namer::Result Keeper::name(Value thunk, Time now) {
  using Result = Namer::Result;
  Troubles& troubles = troubles_[thunk.header().low()];
  if (troubles.too_large >= kMaxTooLarge) return {Result::Kind::kTooLarge};
  const auto is_under_way = [&](Value variable) {
    const Value value = machine_.peek(variable);
    return !value.is_evaluated() && value.header().is_blackhole();
  };
  busy_until_ = std::max(busy_until_, now - kCredit);
  if (busy_until_ > now || std::ranges::any_of(thunk.pointers(), is_under_way)) return {Result::Kind::kOpen};
  const size_t most_words = std::min(kWordsOnTrust + (now - busy_until_) / price_of_word(), Namer::kMaxWords);
  if (most_words < troubles.words_needed) return {Result::Kind::kOpen};

  Result result = hash(thunk, most_words, now);
  troubles.words_needed = 0;
  if (result.kind == Result::Kind::kNamed) {
    troubles.pause = {};
    troubles.trust = std::min(troubles.trust + 1, kMaxTrust);
  }
  // Where sparks go to their data, an absent input is best left where it is.
  const bool stays_open =
      scheduler_.ballast().has_placed() && !is_recovering_ &&
      std::ranges::any_of(result.open, [](Value value) { return value.kind() == Kind::Remote; });
  if (stays_open) return result;
  if (result.kind == Result::Kind::kOpen) fetch_input(thunk, result.open, now);
  if (result.kind != Result::Kind::kTooLarge) return result;
  if (most_words == Namer::kMaxWords) ++troubles.too_large;
  troubles.words_needed = std::min(4 * most_words, Namer::kMaxWords);
  return {Result::Kind::kOpen};
}

// Naming evaluates nothing: the program may never need what stands in the way.
void Keeper::fetch_input(Value thunk, std::vector<Value> open, Time now) {
  const uint32_t address = thunk.header().low();
  // Its input is best left where it is.
  if (scheduler_.ballast().follows_data(address)) return;
  Troubles& troubles = troubles_[address];
  // There is work to be saved.
  const bool is_awaited = is_recovering_ && kept_.has_any_of(code_.number_of(address));
  if ((!is_awaited && now - job_start_ < kAgeBeforeFetching) || now < troubles.next_fetch) return;
  std::erase_if(open, [&](Value value) {
    return value.kind() != Kind::Remote || (!is_awaited && !obstacles_.is_shared(value));
  });
  if (open.empty()) return;
  troubles.pause = troubles.pause / 8 * 9 + kLeastPause;
  troubles.next_fetch = now + troubles.pause;
  open.resize(std::min(open.size(), kMaxFetches));
  for (const Value value : open) {
    if (value.kind() == Kind::Remote) global_heap_.look_at(value);
  }
}

bool Keeper::recall(Value thunk, Time now) {
  return is_recovering_ && kept_.has_any_of(code_.number_of(thunk.header().low())) &&
         consider(thunk, thunk, Size::kUnstarted, now) == Outcome::kRecalled;
}

void Keeper::on_started(Value thunk, Value copy, Time now) { consider(thunk, copy, Size::kNew, now); }

Keeper::Outcome Keeper::consider(Value thunk, Value unentered, Size size, Time now) {
  if (is_off_) return Outcome::kRefused;
  const Time busy_before = busy_until_;
  const Namer::Result named = name(unentered, now);
  obstacles_.count(named.open, ++considered_);
  const Watched spark{thunk, size, code_.number_of(unentered.header().low()), named.name};
  if (named.kind == Namer::Result::Kind::kNamed) {
    if (!watch(spark)) return Outcome::kTaken;
    busy_until_ = std::min(busy_until_, busy_before);
    return Outcome::kRecalled;
  }
  if (named.kind == Namer::Result::Kind::kTooLarge || unnamed_.size() >= kMaxUnnamed)
    return Outcome::kRefused;
  const Value copy = machine_.heap().allocate(unentered.header());
  std::copy_n(unentered.object(), unentered.header().words(), copy.object());
  unnamed_.push_back({spark, copy, unentered.header().low(), considered_, now, now + kFirstDelay});
  next_try_ = std::min(next_try_, now + kFirstDelay);
  return Outcome::kTaken;
}

bool Keeper::watch(const Watched& spark) {
  if (resolve(spark)) return true;
  if (spark.size != Size::kUnstarted && watched_.size() < kMaxWatched) watched_.push_back(spark);
  return false;
}

bool Keeper::resolve(const Watched& spark) {
  const Value thunk = follow(spark.thunk);
  if (!is_recovering_ || thunk.is_evaluated()) return false;
  const std::optional<std::string_view> result = kept_.find(spark.name);
  if (!result || !can_resolve(thunk)) return false;
  const Value value = values_.read(*result);
  thunk.kind() == Kind::Remote ? global_heap_.supply(thunk, value) : machine_.resolve(thunk, value);
  ++results_recalled_;
  scheduler_.on_recalled();
  return true;
}

Time Keeper::due() const { return std::min(next_try_, watched_.empty() || !has_news_ ? kNever : next_step_); }

Duration Keeper::shortest_kept() const {
  return kShortestKept *
         (int64_t{1} << kDoublingsUntilFull * kept_.records().size() / kept_.capacity_bytes());
}

void Keeper::step(size_t nodes, Time now) {
  if (is_off_) return;
  if (std::exchange(has_fresh_loss_, false) ||
      std::exchange(recalled_at_last_step_, results_recalled_) != results_recalled_)
    hopeful_until_ = now + std::max(kLeastHope, (now - job_start_) / kHopesPerAge);
  if (is_recovering_ && kept_.size() > 0) scheduler_.set_recovering();
  is_hopeful_ = now < hopeful_until_ && kept_.size() > 0;
  std::erase_if(unnamed_, [&](const Unnamed& unnamed) { return !may_keep(unnamed); });
  if (now >= next_try_) retry_unnamed(now);
  has_news_ = true;
  if (now < next_step_) return;
  // After a loss every node gets every record, so a large roster keeps fewer from each node.
  const int64_t coarseness = std::max<int64_t>(std::llround(std::sqrt(nodes / Roster::kLarge)), 1);
  const Duration interval =
      std::clamp((now - job_start_) / kStepsPerAge, kShortestStep, kLongestStep) * coarseness;
  next_step_ = now + interval;
  has_news_ = false;

  size_t kept = 0;
  for (Watched& spark : watched_) {
    if (!look_at(spark, now)) watched_[kept++] = spark;
  }
  watched_.resize(kept);
  old_watched_ = 0;
  for (Unnamed& unnamed : unnamed_) {
    Watched& spark = unnamed.spark;
    if (spark.size == Size::kNew && !follow(spark.thunk).is_evaluated()) spark.size = Size::kLarge;
  }
  if (!kept_.is_full()) name_waiting_sparks(interval, now);
}

bool Keeper::look_at(Watched& spark, Time now) {
  const Value value = follow(spark.thunk);
  if (!value.is_evaluated()) {
    spark.size = Size::kLarge;
    return resolve(spark);
  }
  if (spark.size == Size::kLarge && !kept_.find(spark.name)) keep(spark, value, now);
  return true;
}

int64_t Keeper::worth_bytes(uint32_t address) const {
  const Duration each = scheduler_.grains().mean_at_any_depth(address).value_or(Duration{});
  return std::min(each / (kLargeResultPrice * shortest_kept()) * int64_t{kMaxFlatBytes},
                  int64_t{kMaxResultBytes});
}

// A large result must be fully evaluated, and worth its room.
void Keeper::keep(const Watched& spark, Value result, Time now) {
  std::optional<std::string> flat = values_.write(result);
  if (!flat) {
    const uint32_t address = code_.header(spark.code).low();
    busy_until_ = std::max(busy_until_, now - kCredit);
    const int64_t most_bytes = std::min(worth_bytes(address), (now - busy_until_) / kPricePerByte / 2);
    if (most_bytes <= int64_t{kMaxFlatBytes}) return;
    ByteWriter out;
    const Time start = clock_.read(now);
    const bool has_fitted = write_closed(out, machine_, code_, result, most_bytes);
    charge(start, kPricePerByte * static_cast<int64_t>(out.size()));
    if (!has_fitted) return;
    flat = out.take();
  }
  if (kept_.add(spark.code, spark.name, *flat)) ++results_kept_;
}

bool Keeper::may_keep(const Unnamed& unnamed) {
  const Value thunk = follow(unnamed.spark.thunk);
  if (unnamed.spark.size == Size::kUnstarted) return can_resolve(thunk);
  if (SparkQueue::is_waiting(thunk)) return true;
  if (unnamed.spark.size == Size::kNew && thunk.is_evaluated()) return false;
  Troubles& troubles = troubles_[unnamed.address];
  if (troubles.trust < 0) return false;
  const heap::Heap& heap = machine_.heap();
  if (heap.statistics().live_bytes < std::min(kRoomForCopiesBytes, heap.limit_bytes() / 4)) return true;
  troubles.distrust();
  return false;
}

bool Keeper::retry(Unnamed& unnamed, Time now) {
  using Naming = Namer::Result::Kind;
  if (!SparkQueue::is_waiting(unnamed.copy)) return true;
  if (now < unnamed.next_try) return false;
  const Namer::Result named = name(unnamed.copy, now);
  obstacles_.count(named.open, unnamed.serial);
  if (named.kind == Naming::kNamed) {
    unnamed.spark.name = named.name;
    watch(unnamed.spark);
    return true;
  }
  // A try that stops at a variable under evaluation costs nothing.
  unnamed.next_try = now + kFirstDelay + (now - unnamed.since) / (named.words_read == 0 ? 8 : 2);
  Troubles& troubles = troubles_[unnamed.address];
  const bool is_growing = troubles.words_needed > 0 && !can_resolve(follow(unnamed.spark.thunk));
  if (is_growing) troubles.distrust();
  return is_growing || named.kind == Naming::kTooLarge || now - unnamed.since > kLongestWait;
}

void Keeper::retry_unnamed(Time now) {
  next_try_ = kNever;
  for (Unnamed& unnamed : std::exchange(unnamed_, {})) {
    if (retry(unnamed, now)) continue;
    next_try_ = std::min(next_try_, unnamed.next_try);
    unnamed_.push_back(unnamed);
  }
}

void Keeper::name_waiting_sparks(Duration interval, Time now) {
  const Duration shortest = shortest_kept();
  scheduler_.sparks().visit_new([&](const SparkQueue::Group& group, Value thunk) {
    if (now - group.made_at() < interval / 2 || watched_.size() >= kMaxWatched || busy_until_ > now)
      return false;
    const std::optional<Duration> each = scheduler_.expected_time(group);
    if (each && *each < std::max(shortest, interval / 1024)) return false;
    return consider(thunk, thunk, Size::kLarge, now) != Outcome::kRefused;
  });
}

// A result must outlive the collection even if its reader has finished with it.
void Keeper::trace(heap::Collector& collector) {
  const auto keep_result = [&](Watched& spark) {
    if (spark.size == Size::kLarge && follow(spark.thunk).is_evaluated()) collector.trace(spark.thunk);
  };
  for (size_t i = collector.is_major() ? 0 : old_watched_; i < watched_.size(); ++i) keep_result(watched_[i]);
  for (Unnamed& unnamed : unnamed_) {
    keep_result(unnamed.spark);
    collector.trace(unnamed.copy);
  }
}

void Keeper::sweep(heap::Collector& collector) {
  std::vector<Unnamed> unnamed = std::exchange(unnamed_, {});
  for (Unnamed& one : unnamed) {
    if (collector.survives(one.spark.thunk)) unnamed_.push_back(one);
  }
  size_t kept = collector.is_major() ? 0 : old_watched_;
  old_watched_ = kept;
  for (size_t i = kept; i < watched_.size(); ++i) {
    if (!collector.survives(watched_[i].thunk)) continue;
    if (old_watched_ == kept && !collector.is_young(watched_[i].thunk)) ++old_watched_;
    watched_[kept++] = watched_[i];
  }
  watched_.resize(kept);
}

}  // namespace lazuli::sched
