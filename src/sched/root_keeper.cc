#include "sched/root_keeper.h"

#include <algorithm>
#include <mutex>

#include "sched/flat_value.h"

namespace lazuli::sched {
namespace {

// Keeping stops one node. So it has a part in this many of the time if that is the only node, and more if
// there are others. Naming has a share of its own, since a name that is missed changes all that descend from
// it.
constexpr int kTimeParts = 100;
constexpr int kLeastTimeParts = 33;
constexpr int kNamingTimeParts = 100;
constexpr Duration kFirstNamingCredit = 2ms;
constexpr Duration kFirstKeepingCredit = 2ms;
constexpr Duration kMostCredit = 1s;
// Beyond this, the thread has had no processor.
constexpr Duration kMostTimePerEffort = 40ns;
// Where time is virtual, this is what counts.
constexpr Duration kLeastTimePerEffort = 3ns;
// What the clock does not see here: a record's way to two disks, which stops no other thread, and a fetch.
constexpr Duration kTimePerByteKept = 3ns;
constexpr Duration kTimePerFetch = 10us;
constexpr uint64_t kEffortPerLookAtClock = 2048;

// A loss costs about one step.
constexpr int kStepsPerAge = 64;
constexpr Duration kShortestStep = 8ms;
constexpr Duration kLongestStep = 2s;
constexpr Duration kRestoringStep = 500us;
// A younger job loses little by starting again.
constexpr Duration kLeastAge = 50ms;
constexpr Duration kLeastAgeToGather = 200ms;

// Sparks that are made this long after the last begin a new list.
constexpr Duration kGapBetweenLists = 500us;
constexpr size_t kFewPins = 512;
constexpr size_t kWordsPerRead = 4096;
constexpr int kStrictReads = 8;
constexpr size_t kMaxWatched = size_t{1} << 17;
// A shorter spark is not worth its record. This doubles as the records fill their room.
constexpr Duration kShortestKept = 40us;
constexpr size_t kDoublingsUntilFull = 8;
constexpr Duration kUnknownSparkTime = 4ms;
constexpr size_t kBytesPerShortest = 256;
constexpr size_t kMaxResultBytes = size_t{1} << 20;
constexpr uint32_t kMaxTries = 10;
constexpr Duration kFirstRetry = 2ms;  // It doubles.
constexpr int kTrialsPerAge = 8;
constexpr size_t kMaxFetches = 256;
// Results are held for their records only while the heap is under both of these.
constexpr size_t kRoomForResultsParts = 4;
constexpr size_t kRoomForResultsBytes = size_t{64} << 20;

constexpr uint64_t kConstant = ~uint64_t{0};

Duration shortest_kept(const KeptWork& kept) {
  return kShortestKept * (int64_t{1} << kDoublingsUntilFull * kept.records().size() / kept.capacity_bytes());
}

}  // namespace

RootKeeper::RootKeeper(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& global_heap,
                       const CodeNumbers& code, KeptWork& kept, const Clock& clock, Time job_start)
    : machine_(machine),
      scheduler_(scheduler),
      global_heap_(global_heap),
      code_(code),
      kept_(kept),
      clock_(clock),
      lineage_(machine, code),
      tables_(machine, scheduler, global_heap, code, lineage_, values_, kept),
      naming_(kFirstNamingCredit, kMostCredit, job_start),
      keeping_(kFirstKeepingCredit, kMostCredit, job_start),
      job_start_(job_start),
      next_keeping_(job_start + kShortestStep),
      bytes_charged_(kept.bytes_added()) {
  machine_.heap().add_roots(this);
}

RootKeeper::~RootKeeper() { machine_.heap().remove_roots(this); }

uint64_t RootKeeper::effort() const { return own_effort_ + lineage_.effort() + tables_.counts().effort; }

Duration RootKeeper::spent() const {
  const auto effort = static_cast<int64_t>(this->effort() - effort_charged_);
  return std::clamp(clock_.read(work_start_) - work_start_, kLeastTimePerEffort * effort,
                    kMostTimePerEffort * effort) +
         kTimePerByteKept *
             static_cast<int64_t>((kept_.bytes_added() - bytes_charged_) / machine_.evaluators());
}

void RootKeeper::begin_work(TimeShare& share, int parts, Time now) {
  work_start_ = clock_.read(now);
  share_ = &share;
  share.earn(parts, work_start_);
  next_look_at_clock_ = 0;
}

// What a recall has cost is less than it saves.
void RootKeeper::end_work(bool is_free) {
  const Duration time = spent();
  time_taken_ += time;
  if (!is_free) share_->charge(time);
  effort_charged_ = effort();
  bytes_charged_ = kept_.bytes_added();
}

bool RootKeeper::may_go_on() {
  if (effort() < next_look_at_clock_) return true;
  if (spent() >= share_->credit()) return false;
  next_look_at_clock_ = effort() + kEffortPerLookAtClock;
  return true;
}

bool RootKeeper::is_worth_a_name(const machine::Spark& spark, const Rank& root) const {
  const Grains::Key key{spark.code, root.depth_words + spark.depth_words};
  return scheduler_.grains().mean(key).value_or(Duration::max()) >= kShortestKept;
}

// Whether `par` makes a spark depends on whether its argument is known to be a value, and so on the
// collector. What a search does depends on the clock.
bool RootKeeper::are_the_only_pars(std::span<const machine::Spark> made) {
  uint64_t pars = 0;
  for (size_t evaluator = 0; evaluator < machine_.evaluators(); ++evaluator)
    pars += machine_.sparks(evaluator).pars();
  return pars == made.size() && !machine_.board().has_been_used();
}

bool RootKeeper::on_sparks(std::span<const machine::Spark> made, const Rank& root, Time now) {
  if (is_off_) return false;
  const bool is_new_list = now - std::exchange(last_sparks_, now) >= kGapBetweenLists;
  const bool was_resting = next_step_ == kNever;
  const uint64_t recalled_before = results_recalled_;
  const bool is_first_par = !std::exchange(has_sparked_, true) && are_the_only_pars(made);
  bool has_begun = false;
  bool is_wanted = false;
  bool may_have_record = false;
  for (size_t i = 0; i < made.size() && watched_.size() < kMaxWatched; ++i) {
    const machine::Spark& spark = made[i];
    if (i == 0 || spark.code != made[i - 1].code) {
      may_have_record = is_restart_ && kept_.has_any_of(code_.number_of(spark.code));
      is_wanted = may_have_record || (!is_full_ && is_worth_a_name(spark, root));
    }
    if (!is_wanted) continue;
    if (!std::exchange(has_begun, true)) {
      begin_work(naming_, kNamingTimeParts, now);
      if (!may_have_record && !may_go_on()) break;
      if (is_new_list || lineage_.unevaluated() <= kFewPins) lineage_.update_all();
    }
    if (results_recalled_ == recalled_before && !may_go_on() && (!may_have_record || i >= kFewPins)) break;
    const bool was_reading = lineage_.is_reading();
    const Lineage::PinPointer pin = lineage_.describe(spark.thunk, is_first_par && i == 0);
    if (!was_reading || is_restart_) read_inputs();
    for (Lineage::PinPointer& shared : lineage_.take_shared()) {
      // A name depends on whether its numbers have been evaluated.
      if (is_restart_) recall(shared, /*may_supply=*/false);
      shared_.push_back(std::move(shared));
    }
    if (!pin) continue;
    if (may_have_record && recall(pin, /*may_supply=*/false)) {
      ++results_recalled_;
    } else if (!is_full_) {
      watched_.add({spark.thunk, pin, spark.code});
    }
  }
  if (!has_begun) return false;
  const bool has_recalled = results_recalled_ > recalled_before;
  end_work(has_recalled);
  if (has_recalled) scheduler_.on_recalled();
  const bool is_pressing = is_restart_ && (was_resting || !shared_.empty());
  next_step_ = is_pressing ? now : std::min(next_step_, next_keeping_);
  return is_pressing || was_resting;
}

// What is lazy must be read before it changes, and what is small before it is garbage. The rest can wait,
// unless there may be records.
void RootKeeper::read_inputs() {
  const bool is_awaited = is_restart_ && kept_.size() > 0;
  for (int strict_reads = 0;
       lineage_.is_reading() && (is_awaited || (strict_reads < kStrictReads && may_go_on()));)
    strict_reads = lineage_.read(kWordsPerRead) ? 0 : strict_reads + 1;
}

bool RootKeeper::recall(const Lineage::PinPointer& pin, bool may_supply) {
  const std::optional<Name> name = lineage_.name_of(*pin);
  const std::optional<std::string> record = name ? kept_.copy(*name) : std::nullopt;
  if (!record || record->empty()) return false;
  const Value thunk = follow(pin->object.value_or(Value{}));
  if (thunk.is_evaluated()) return false;
  const Value value = values_.read(*record);
  if (machine_.try_claim(thunk)) {
    machine_.resolve(thunk, value);
  } else if (may_supply && thunk.kind() == Kind::Remote) {
    global_heap_.supply(thunk, value);
  } else {
    return false;
  }
  lineage_.update(pin);
  return true;
}

bool RootKeeper::on_constant(Value constant, uint32_t address) {
  if (is_off_) return false;
  const std::scoped_lock guard(constants_lock_);
  constants_.add({constant, name_of_part({}, code_.number_of(address), kConstant)});
  return is_restart_;
}

void RootKeeper::adopt_tables() {
  constants_.visit([] { return true; },
                   [&](const Constant& constant) {
                     tables_.add(constant.value, constant.name);
                     return true;
                   });
  std::erase_if(shared_, [&](const Lineage::PinPointer& pin) {
    if (pin->role != Lineage::Pin::Role::kShared || Lineage::has_failed(*pin)) return true;
    const std::optional<Name> name = lineage_.name_of(*pin);
    if (name && pin->object) tables_.add(*pin->object, *name);
    if (name && !pin->number.empty()) {
      if (const auto flat = values_.write(lineage_.number_of(*pin))) kept_.add(0, *name, *flat);
    }
    return name.has_value();
  });
}

void RootKeeper::step(size_t nodes, Time now) {
  if (is_off_) return;
  // Until the first spark, nothing may disturb the root: see Note [Lineage].
  if (!has_sparked_) return;
  const bool has_records = is_restart_ && kept_.bytes_merged() != records_seen_;
  if (now < next_step_ && constants_.empty() && !has_records) return;
  const int parts = std::clamp(2 * kTimeParts / static_cast<int>(nodes), kLeastTimeParts, kTimeParts);
  begin_work(keeping_, parts, now);
  const uint64_t recalled_before = results_recalled_ + entries().recalled;
  if (has_records) restore();
  adopt_tables();
  const bool is_restoring = tables_.restore();
  end_work(results_recalled_ + entries().recalled > recalled_before);

  if (now >= next_keeping_) {
    begin_work(keeping_, parts, now);
    next_keeping_ = now + std::clamp((now - job_start_) / kStepsPerAge, kShortestStep, kLongestStep);
    if (now - job_start_ >= kLeastAge && !kept_.is_full()) {
      while (lineage_.is_reading() && may_go_on()) lineage_.read(kWordsPerRead);
      watched_.visit([&] { return may_go_on(); }, [&](Watched& spark) { return look_at(spark, now); });
    }
    if (!kept_.is_full()) tables_.keep(now - job_start_, [&] { return may_go_on(); });
    end_work();
  }
  is_full_ = kept_.is_full();
  if (is_full_) watched_ = {};
  const bool is_idle = watched_.empty() && tables_.empty() && shared_.empty();
  next_step_ = is_restoring ? now + kRestoringStep : (is_idle || is_full_ ? kNever : next_keeping_);
}

// Records have come from another node.
void RootKeeper::restore() {
  records_seen_ = kept_.bytes_merged();
  tables_.look_up_again();
  watched_.rewind();
  watched_.visit([] { return true; },
                 [&](const Watched& spark) {
                   const bool is_recalled = recall(spark.pin, /*may_supply=*/true);
                   results_recalled_ += is_recalled ? 1 : 0;
                   return is_recalled;
                 });
}

size_t RootKeeper::worth_bytes(uint32_t address) const {
  const Duration each = scheduler_.grains().mean_at_any_depth(address).value_or(kUnknownSparkTime);
  return std::clamp<size_t>(each / shortest_kept(kept_) * kBytesPerShortest, kMaxFlatBytes, kMaxResultBytes);
}

bool RootKeeper::look_at(Watched& spark, Time now) {
  ++own_effort_;
  if (Lineage::has_failed(*spark.pin)) return true;
  const Value result = follow(spark.value);
  if (!result.is_evaluated()) return result.kind() == Kind::Failure;
  const std::optional<Name> name = lineage_.name_of(*spark.pin);
  if (!name) return false;
  if (kept_.find(*name)) return true;
  if (now < spark.next_try) return false;
  Results& results = results_[spark.address];
  const size_t most_bytes = now < results.large_until ? kMaxFlatBytes : worth_bytes(spark.address);
  ByteWriter out;
  const bool is_closed = write_closed(out, machine_, code_, result, most_bytes);
  own_effort_ += 16 + out.size() / 4;
  if (const std::optional<std::string> flat = is_closed ? out.take() : values_.write(result)) {
    results_kept_ += kept_.add(code_.number_of(spark.address), *name, *flat) ? 1 : 0;
    results.gathered += spark.tries > 0 ? 1 : 0;
    return true;
  }
  if (now < results.large_until || (out.size() > most_bytes && spark.tries == 0)) return true;
  // A tree may be meant to stay where it was made, so one result is fetched on trial.
  const Duration age = now - job_start_;
  if (age < kLeastAgeToGather || (spark.tries == 0 && results.gathered == 0 && now < results.next_trial))
    return false;
  results.next_trial = now + age / kTrialsPerAge;
  spark.next_try = now + kFirstRetry * (1 << spark.tries);
  if (out.size() <= most_bytes && ++spark.tries <= kMaxTries && gather(result, most_bytes)) return false;
  results.gathered /= 2;
  if (results.gathered == 0) results.large_until = now + age;
  return true;
}

bool RootKeeper::gather(Value result, size_t most_bytes) {
  std::vector<Value> absent;
  size_t words = 0;
  for (std::vector<Value> rest{result}; !rest.empty(); ++own_effort_) {
    const Value value = follow(rest.back());
    rest.pop_back();
    if (value.is_immediate()) continue;
    if (value.kind() == Kind::Remote) absent.push_back(value);
    if (!value.is_evaluated()) continue;
    if ((words += value.header().words()) > most_bytes / 2 || absent.size() > kMaxFetches) return false;
    rest.insert(rest.end(), value.pointers().begin(), value.pointers().end());
  }
  share_->charge(kTimePerFetch * std::ssize(absent));
  // The program may never need what is still lazy. One fetch may resolve another.
  for (const Value value : absent) {
    if (value.kind() == Kind::Remote) global_heap_.look_at(value);
  }
  return true;
}

bool RootKeeper::has_room() const {
  const heap::Heap& heap = machine_.heap();
  return heap.statistics().live_bytes <
         std::min(heap.limit_bytes() / kRoomForResultsParts, kRoomForResultsBytes);
}

// A result must outlive the collection even if its reader has finished with it.
void RootKeeper::trace(heap::Collector& collector) {
  if (collector.is_major() && !has_room()) return;
  watched_.visit_condemned(collector, [&](Watched& spark) {
    if (follow(spark.value).is_evaluated()) collector.trace(spark.value);
  });
}

void RootKeeper::sweep(heap::Collector& collector) {
  watched_.sweep(collector);
  constants_.sweep(collector);
}

}  // namespace lazuli::sched
