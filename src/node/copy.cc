#include "node/copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "node/tally.h"
#include "store/encoding.h"
#include "store/finds.h"
#include "worker/ending.h"
#include "worker/seam.h"

namespace lazuli::node {

Copy::Copy(const Context& context, RunId run, wire::Start start, size_t most_resident_bytes, Time now)
    : context_(context),
      run_(run),
      key_(~run),
      root_(net::Peer::from_bytes(start.root())),
      spec_(start.spec()),
      start_(now),
      room_bytes_(context.room_for_copy(0)) {
  start.set_root(start.self());
  start.set_key_range(0);
  start.set_start_ns(now.time_since_epoch().count());
  start.set_nodes(1);
  start.set_has_peers(false);
  start.set_room_bytes(room_bytes_);
  context.cores.add(key_, spec_.user(), spec_.limits().priority());
  worker_ =
      context.workshop.hire(relay_, Hash::from_bytes(spec_.job()).hex() + "'s copy", most_resident_bytes,
                            /*disk_bytes=*/0);
  context.cores.set_worker(key_, worker_.get());
  wire::Order first;
  *first.mutable_start() = std::move(start);
  order(first, now);
  *first.mutable_start_root() = spec_.entry();
  order(first, now);
}

Copy::~Copy() { dismiss(); }

void Copy::dismiss() {
  if (worker_) context_.cores.remove(key_);
  worker_.reset();
}

void Copy::give_up() {
  if (!worker_) return;
  dismiss();
  wire::CopyNews news;
  news.set_has_given_up(true);
  tell_root(std::move(news));
}

void Copy::order(const wire::Order& order, Time now) {
  if (!worker_ || outcome_) return;
  has_new_orders_ = true;
  worker_->order(order, now);
}

void Copy::count(Time now) {
  follow_room(now);
  if (std::exchange(is_counting_, true)) return;
  wire::Order count;
  count.mutable_count();
  order(count, now);
}

void Copy::on_taken(uint64_t bytes, Time now) {
  if (bytes <= taken_bytes_ || bytes > printed_bytes_) return;
  wire::Order taken;
  taken.set_output_taken_bytes(bytes - std::exchange(taken_bytes_, bytes));
  order(taken, now);
}

// Past three quarters of its room a worker starts no sparks.
void Copy::follow_room(Time now) {
  const size_t room_bytes = context_.room_for_copy(used_bytes());
  if (used_bytes_ >= room_bytes / 4 * 3) return give_up();
  if (std::exchange(room_bytes_, room_bytes) == room_bytes) return;
  wire::Order room;
  room.set_room_bytes(room_bytes);
  order(room, now);
}

Time Copy::serve(Time& now) {
  for (const wire::Order& input : input_.take_orders()) order(input, now);
  if (worker_) files_.serve(*worker_, now);
  while (worker_) {
    has_new_orders_ = false;
    const Time next = worker_->serve(now);
    const std::optional<Death> death = worker_->death();
    try {
      while (std::optional<wire::Notice> notice = worker_ ? worker_->take_notice() : std::nullopt)
        on_notice(*notice, now);
      if (death && worker_) throw Error("it {}", death->cause);
    } catch (const Error& error) {
      spdlog::info("the copy of job {} ends: {}", Hash::from_bytes(spec_.job()).hex(), error.what());
      give_up();
    }
    if (worker_ && !has_new_orders_) return next;
  }
  return kNever;
}

void Copy::on_notice(wire::Notice& notice, Time now) {
  using Kind = worker::Ending::Kind;
  switch (notice.body_case()) {
    case wire::Notice::kOutput: {
      printed_bytes_ += notice.output().size();
      if (printed_bytes_ - taken_bytes_ > worker::most_untaken_bytes(context_.settings.memory_limit_bytes))
        break;
      wire::CopyNews news;
      news.set_output(std::move(*notice.mutable_output()));
      return tell_root(std::move(news));
    }
    case wire::Notice::kWantsInput:
      return input_.fetch(notice.wants_input());
    case wire::Notice::kWantsFile:
      return files_.fetch(notice.wants_file(), now);
    case wire::Notice::kMemory:
      used_bytes_ = notice.memory().used_bytes();
      return notice.memory().shortages() > 0 ? give_up() : follow_room(now);
    case wire::Notice::kCounted:
      return on_counted(*notice.mutable_counted(), now);
    case wire::Notice::kEnding: {
      const bool is_error = notice.ending().kind() == static_cast<uint32_t>(Kind::kProgramError);
      if (!is_error && notice.ending().kind() != static_cast<uint32_t>(Kind::kFinished)) return give_up();
      outcome_.emplace();
      if (is_error) outcome_->set_error(notice.ending().message());
      return;
    }
    case wire::Notice::kCannotStart:
      return give_up();
    case wire::Notice::kBoardNews:
      return;
    default:
      break;
  }
  throw Error("it gave a senseless notice");
}

void Copy::on_counted(wire::Notice::Counted& counted, Time now) {
  is_counting_ = false;
  wire::Tally tally = take_from_worker(std::move(*counted.mutable_tally()));
  wire::CopyNews news;
  news.mutable_pace()->set_age_seconds(seconds(now - start_));
  news.mutable_pace()->set_allocated_bytes(store::counter(tally.stats(), "allocated_bytes"));
  news.mutable_pace()->set_work_seconds(store::counter(tally.stats(), "work_seconds"));
  news.mutable_pace()->set_cpu_seconds(store::cpu_seconds_of_run(tally.stats()));
  *news.mutable_finds() = store::finds_of(tally.stats());
  if (!counted.is_last()) return tell_root(std::move(news));
  if (!outcome_) throw Error("it stopped without a reason");
  tally.clear_timelines();
  *outcome_->mutable_tally() = std::move(tally);
  *news.mutable_outcome() = *outcome_;
  tell_root(std::move(news));
  dismiss();
}

// All go at one priority, and so keep their order.
void Copy::tell_root(wire::CopyNews news) {
  wire::Control control;
  news.set_printed_bytes(printed_bytes_);
  *control.mutable_copy_news() = std::move(news);
  send_in_run(context_.transport, root_, net::Channel::kJobs, run_, control.SerializeAsString(),
              net::Priority::kBulk);
}

}  // namespace lazuli::node
