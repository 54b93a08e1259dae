#include "sched/remote/stealing.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include "policy/stealing.h"

namespace lazuli::sched {
namespace {

using Wish = Appetite::Kind;

bool is_hungry(Wish kind) { return kind == Wish::kIdle || kind == Wish::kSoon; }

void write_rank(wire::Rank& out, const Rank& rank) {
  out.mutable_steps()->Add(rank.steps.begin(), rank.steps.end());
  out.set_depth_words(rank.depth_words);
  out.set_weight(rank.weight.value());
  out.set_plot_weight(rank.plot.weight);
  out.set_plot_number(rank.plot.number);
}

Rank read_rank(const wire::Rank& rank) {
  if (static_cast<size_t>(rank.steps_size()) > Rank::kMaxSteps) throw Error("malformed rank: it is too long");
  constexpr float kMostPlots = 1e15F;
  const bool has_plot = rank.plot_weight() > 1 / kMostPlots && rank.plot_weight() <= 1 &&
                        rank.plot_number() >= 0 && rank.plot_number() < kMostPlots;
  return {{rank.steps().begin(), rank.steps().end()},
          rank.depth_words(),
          Weight::checked(rank.weight()),
          has_plot ? Plot{rank.plot_weight(), rank.plot_number()} : Plot{}};
}

}  // namespace

Stealing::Stealing(Scheduler& scheduler, graph::GlobalHeap& heap, Bundles& bundles, Host& host,
                   const net::Peer& self, const CodeNumbers& code, Time now)
    : scheduler_(scheduler),
      heap_(heap),
      bundles_(bundles),
      host_(host),
      self_(self),
      code_(code),
      random_(self.incarnation.low + now.time_since_epoch().count()),
      spreading_(scheduler, heap, now) {}

void Stealing::set_roster(const Roster& roster, const std::optional<net::Peer>& first_victim) {
  const size_t place = roster.place_of(self_).value_or(0);
  root_ = roster.root();
  near_ = roster.neighbours(place, true, policy::kNearNeighbours);
  far_ = roster.neighbours(place, false, policy::kFarNeighbours);
  lifelines_ = roster.lifelines(place);
  nodes_ = roster.peers().size();
  sparing_.set_nodes(nodes_);
  if (nodes_ > 1) scheduler_.on_peers(/*are_at_work=*/true);
  if (first_victim) hint_ = first_victim;
  const Roster::Closure before = roster_ ? roster_->closure() : Roster::Closure{};
  roster_ = roster;
  if (roster.closure() != before) follow_closure();
  std::vector<net::Peer> takers;
  for (size_t other = 0; other < nodes_; ++other) {
    if (roster.is_present(other) && roster.takes_work(other)) takers.push_back(roster.at(other));
  }
  // In a large roster, no node may deal with all the others.
  scheduler_.shares().set_nodes(nodes_ <= Roster::kLarge ? takers : std::vector<net::Peer>(), self_,
                                scheduler_.evaluators());
  scheduler_.sowing().set_roster(roster, std::move(takers), self_);
}

void Stealing::set_width(const net::Peer& node, size_t width) {
  scheduler_.shares().set_width(node, width);
  scheduler_.sowing().set_declines(node, width == 0);
}

bool Stealing::takes_work(const net::Peer& peer) const {
  return !roster_ || roster_->closure() == Roster::Closure{} ||
         roster_->takes_work(roster_->place_of(peer).value_or(SIZE_MAX));
}

// Nodes forget what a closed one has asked for, so it asks afresh when it is opened.
void Stealing::follow_closure() {
  std::erase_if(waiters_, [&](const Waiter& waiter) { return !takes_work(waiter.thief); });
  std::erase_if(sleepers_, [&](const auto& sleeper) { return !takes_work(sleeper.first); });
  if (const bool was_closed = std::exchange(is_closed_, !takes_work(self_)); was_closed == is_closed_) return;
  held_lifelines_.clear();
  refusals_ = 0;
  hint_ = root_;
}

void Stealing::send(const net::Peer& to, const wire::Steal& message) {
  host_.send_steal(to, message.SerializeAsString());
}

void Stealing::on_message(const net::Peer& from, std::string_view bytes, Time now) {
  has_heard_ = true;
  scheduler_.on_peers(/*are_at_work=*/true);
  wire::Steal message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Error("malformed message about stealing");
  }
  const auto follow_hint = [&](const wire::Hint& hint) {
    if (hint.victim().empty()) return;
    if (const net::Peer victim = net::Peer::from_bytes(hint.victim()); victim != self_) hint_ = victim;
  };
  switch (message.body_case()) {
    case wire::Steal::kRequest:
      return on_request(from, message.request(), now);
    case wire::Steal::kGrant:
      return on_grant(from, message.grant(), now);
    case wire::Steal::kRefusal:
      if (!question_ || question_->victim != from) return;
      follow_hint(message.refusal());
      return on_no_work();
    case wire::Steal::kLifeline:
      sleepers_[from] = {.kind = Wish::kIdle,
                         .held = read_kinds(message.lifeline().held()),
                         .is_new = message.lifeline().is_new(),
                         .vacancy = read_vacancy(from, message.lifeline().vacancy(), now)};
      return;
    case wire::Steal::kWake:
      std::erase(held_lifelines_, from);
      refusals_ = std::min(refusals_, policy::kStealAttempts - 1);
      return follow_hint(message.wake());
    case wire::Steal::kAnswer:
      return bundles_.on_answer(from, message.answer());
    case wire::Steal::kClaim:
      return bundles_.on_claim(from, message.claim());
    case wire::Steal::kWithdrawal:
      return forget_waiter(from);
    case wire::Steal::kDecline:
      return set_width(from, 0);
    case wire::Steal::kStraggling:
      return on_straggling(from, message.straggling().share(), now);
    case wire::Steal::kRelief:
      relieved_until_ = now + policy::kReliefTime;
      return;
    case wire::Steal::BODY_NOT_SET:
      throw Error("empty message about stealing");
  }
}

void Stealing::on_peer_lost(const net::Peer& peer) {
  if (question_ && question_->victim == peer) question_->deadline = {};
  forget_waiter(peer);
  set_width(peer, 0);
  bundles_.on_peer_lost(peer);
  lenders_.erase(peer);
  for (std::optional<net::Peer>* victim : {&hint_, &last_victim_, &stands_at_}) {
    if (*victim == peer) victim->reset();
  }
}

void Stealing::on_data_received(size_t bytes, Time now) {
  quiet_from_ = now + policy::kQuietTime;
  scheduler_.sowing().on_data_received(bytes);
  delay_reordering(policy::kReorderDelayPerByte * static_cast<int64_t>(bytes));
}

Time Stealing::step(Time now) {
  spreading_.step(now);
  if (nodes_ == 1 && !has_heard_) return kNever;
  if (host_.has_dealings()) quiet_from_ = now + policy::kQuietTime;
  const bool has_all_work = root_ == self_ && now >= quiet_from_;
  scheduler_.on_peers(!has_all_work);
  wake_for_spare(now);
  scheduler_.set_has_sleepers(!sleepers_.empty() || has_waiters());
  return has_all_work ? kNever : steal(now);
}

// A sleeper's holds are few, and mostly the same as the last one's.
void Stealing::wake_for_spare(Time now) {
  if (sleepers_.empty()) return;
  const bool has_spare = sparing_.has_spare(now);
  std::erase_if(sleepers_, [&](const auto& sleeper) {
    if (!(has_spare && sparing_.has_spare(sleeper.second, now)) && !spreading_.has_gift(sleeper.second, now))
      return false;
    wake(sleeper.first, self_);
    sparing_.on_sleepers_woken(now);
    return true;
  });
}

Time Stealing::steal(Time now) {
  const Time rests_until = std::max(rests_until_, relieved_until_);
  if (question_ && now >= question_->deadline) on_no_work();
  if (question_) return question_->deadline;
  const bool asks = !is_stopped_ && !is_closed_;
  if (!asks || now < rests_until) withdraw();
  if (now < rests_until) return rests_until;
  return !asks || (near_.empty() && far_.empty()) ? kNever : seek(now);
}

Time Stealing::seek(Time now) {
  const Appetite appetite = sparing_.appetite(now);
  if (is_hungry(appetite.kind)) hungry_at_ = now;
  if (now >= hungry_at_ + policy::kWithdrawalDelay) withdraw();
  if (appetite.kind == Wish::kNone)
    return scheduler_.admission_time() > now ? scheduler_.admission_time() : kNever;
  const bool is_stalled = appetite.kind == Wish::kIdle && !appetite.held.empty();
  helps_from_ = is_stalled ? std::min(helps_from_, now + 2 * sparing_.delay()) : kNever;
  if (appetite.kind != Wish::kIdle) return seek_while_busy(appetite, now);
  // Most waits are for a fetch, and are over before other work could come.
  if (is_stalled && now < helps_from_) return helps_from_;
  if (appetite.held != told_held_) {
    told_held_ = appetite.held;
    held_lifelines_.clear();
    refusals_ = 0;
    if (stands_at_) last_victim_ = std::exchange(stands_at_, std::nullopt);
  }
  const Time next = seek_while_idle(appetite, now);
  return appetite.held.empty() ? next : std::min(next, scheduler_.tasks().stalls().first_release(now));
}

Time Stealing::seek_while_busy(const Appetite& appetite, Time now) {
  refusals_ = 0;
  if (appetite.kind == Wish::kSoon) {
    if (policy::kAskingAhead && last_victim_ && !stands_at_ && !std::exchange(has_asked_ahead_, true))
      ask(*last_victim_, appetite, now);
  } else if (scheduler_.worked() >= next_reorder_) {
    delay_reordering(scheduler_.reorder_time(now) / policy::kQuestionParts);
    const std::optional<net::Peer> known = appetite.kind == Wish::kEarlier ? std::nullopt : last_victim_;
    // The earliest work is as likely to be on any node.
    const bool is_near = random_() % (near_.size() + far_.size()) < near_.size();
    ask(known ? *known : random_victim(is_near), appetite, now);
  }
  return question_ ? question_->deadline : kNever;
}

Time Stealing::seek_while_idle(const Appetite& appetite, Time now) {
  if (refusals_ >= policy::kStealAttempts && now >= last_attempt_ + policy::kStealRetryInterval) {
    held_lifelines_.clear();
    stands_at_.reset();
    last_attempt_ = now;
  }
  if (refusals_ < policy::kStealAttempts) {
    ask(choose_victim(), appetite, now);
    last_attempt_ = now;
    return question_->deadline;
  }
  // Several lifelines can answer at once.
  if (sparing_.is_presumed_slow()) {
    refusals_ = 0;
    return relieved_until_ = now + policy::kSlowPatience;
  }
  wire::Steal message;
  write_kinds(*message.mutable_lifeline()->mutable_held(), appetite.held);
  message.mutable_lifeline()->set_is_new(is_new());
  write_vacancy(*message.mutable_lifeline()->mutable_vacancy());
  for (const net::Peer& peer : lifelines_) {
    if (std::ranges::find(held_lifelines_, peer) != held_lifelines_.end()) continue;
    held_lifelines_.push_back(peer);
    send(peer, message);
  }
  return last_attempt_ + policy::kStealRetryInterval;
}

net::Peer Stealing::choose_victim() {
  for (const std::optional<net::Peer>& known : {std::exchange(hint_, {}), last_victim_}) {
    if (known && known != stands_at_) return *known;
  }
  return random_victim(refusals_ < policy::kNearAttempts);
}

void Stealing::withdraw() {
  if (!stands_at_) return;
  wire::Steal message;
  message.mutable_withdrawal();
  send(*stands_at_, message);
  stands_at_.reset();
}

void Stealing::delay_reordering(Duration delay) {
  const Duration now = scheduler_.worked();
  next_reorder_ =
      std::min(std::max(next_reorder_, now - policy::kReorderCredit) + delay, now + policy::kMaxReorderDelay);
}

net::Peer Stealing::random_victim(bool is_near) {
  const std::vector<net::Peer>& peers = (is_near && !near_.empty()) || far_.empty() ? near_ : far_;
  return peers[random_() % peers.size()];
}

void Stealing::ask(const net::Peer& victim, const Appetite& appetite, Time now) {
  wire::Steal message;
  wire::Request& request = *message.mutable_request();
  request.set_appetite(static_cast<uint32_t>(appetite.kind));
  request.set_evaluators(appetite.evaluators);
  request.set_is_new(is_new());
  write_kinds(*request.mutable_held(), appetite.held);
  request.set_idle(appetite.idle);
  write_vacancy(*request.mutable_vacancy());
  if (now < paced_at_ + slow_paces_ * policy::kSlowPerPace) {
    request.set_slow_share(slow_share_);
    request.set_slow_tasks(scheduler_.tasks().ready() + scheduler_.tasks().stalled());
  }
  request.set_longest_ns(appetite.longest.count());
  if (appetite.kind == Wish::kEarlier) write_rank(*request.mutable_before(), appetite.before);
  if (const Grains::Timing timing = scheduler_.grains().take_news(); timing.count > 0) {
    write_timing(*request.mutable_timing(), timing.key, timing.total / static_cast<int64_t>(timing.count),
                 timing.count);
  }
  request.set_takes_bundles(policy::kBundles.applies(bundles_.are_welcome()));
  if (policy::kStandingRequests && is_hungry(appetite.kind) && !stands_at_ && victim == last_victim_ &&
      !sparing_.is_presumed_slow()) {
    request.set_stands(true);
    stands_at_ = victim;
    told_held_ = appetite.held;
  }
  send(victim, message);
  sparing_.set_round_trip(host_.estimate(victim).round_trip);
  question_ = {victim, appetite.kind,
               now + (appetite.kind == Wish::kSoon ? policy::kStealNotice : policy::kStealPatience) +
                   2 * sparing_.round_trip()};
  if (sparing_.is_presumed_slow()) question_->deadline += policy::kSlowPatience;
  ++counters_.requests;
}

void Stealing::on_no_work() {
  const Question question = *std::exchange(question_, std::nullopt);
  if (question.kind == Wish::kEarlier) return;
  if (last_victim_ == question.victim) last_victim_.reset();
  if (question.kind != Wish::kSoon && question.kind != Wish::kShort) ++refusals_;
}

void Stealing::on_grant(const net::Peer& from, const wire::Grant& grant, Time now) {
  Batch batch{
      {},
      grant.has_bundle() ? bundles_.borrow(from, grant.bundle(), now) : heap_.borrow(from, grant.loans())};
  size_t count = 0;
  for (const wire::Run& run : grant.runs()) {
    batch.runs.push_back({read_rank(run.rank()), run.count()});
    if (batch.runs.back().rank.steps.empty()) throw Error("malformed grant: a spark has no rank");
    count += run.count();
  }
  if (count != batch.thunks.size()) throw Error("malformed grant: its ranks do not match its sparks");
  read_timing(grant.timing());
  batch.hops = grant.hops();
  batch.is_sown = grant.is_sown() && std::ranges::all_of(batch.runs, [](const Batch::Run& run) {
                    return run.rank.plot.weight > 0 && run.rank.weight.guess > 0;
                  });
  if ((batch.hops > 0 && !batch.is_sown) || grant.has_input()) {
    for (const Value thunk : batch.thunks) scheduler_.ballast().on_placed(thunk, /*is_arrival=*/true);
  }
  if (scheduler_.tasks().size() + scheduler_.sparks().size() == 0) lenders_.clear();
  lenders_.insert(from);
  scheduler_.add_borrowed(batch, from, now);
  counters_.sparks_stolen += count;
  ++counters_.grants;
  refusals_ = 0;
  if (batch.hops > 0 && (is_stopped_ || now < std::max(rests_until_, relieved_until_) ||
                         sparing_.is_presumed_slow() || (batch.is_sown && scheduler_.is_full()))) {
    wire::Steal message;
    message.mutable_decline();
    send(from, message);
  }
  if (batch.hops > 0) return;

  has_asked_ahead_ = false;
  if (stands_at_ == from) stands_at_.reset();
  if (question_ && question_->victim == from) {
    const Wish kind = std::exchange(question_, std::nullopt)->kind;
    if (kind == Wish::kEarlier || kind == Wish::kShort) {
      delay_reordering(scheduler_.reorder_time(now) / policy::kGrantParts);
      ++counters_.earlier_grants;
    }
  }
  on_data_received(grant.loans().size(), now);
  // In a large roster, borrowers must pass a list on. In a small one they would only add a hop.
  const bool is_large = nodes_ > Roster::kLarge;
  const bool has_source = last_victim_ || stands_at_;
  if (is_large ? grant.has_more() : grant.is_own() || (grant.has_more() && !has_source)) last_victim_ = from;
  if (!grant.has_more() || is_large) return;
  for (const auto& [sleeper, appetite] : std::exchange(sleepers_, {})) wake(sleeper, from);
}

void Stealing::on_request(const net::Peer& from, const wire::Request& request, Time now) {
  if (request.appetite() > static_cast<uint32_t>(Wish::kEarlier)) throw Error("malformed request for sparks");
  read_timing(request.timing());
  const size_t evaluators = std::clamp<size_t>(request.evaluators(), 1, heap::kMaxEvaluators);
  const double turns = 1 + request.slow_tasks() / static_cast<double>(evaluators);
  const bool is_slow = request.slow_share() > 0 && request.slow_share() < policy::kSlowShare * share_;
  const Appetite appetite{static_cast<Wish>(request.appetite()),
                          Duration(request.longest_ns()),
                          read_rank(request.before()),
                          evaluators,
                          std::clamp<size_t>(request.idle(), 1, evaluators),
                          read_kinds(request.held()),
                          request.is_new(),
                          is_slow ? turns * share_ / request.slow_share() : 1,
                          read_vacancy(from, request.vacancy(), now)};
  set_width(from, is_slow ? 0 : evaluators);
  sparing_.set_round_trip(host_.estimate(from).round_trip);
  const Batch batch = spare(from, appetite, 1, now);
  const Occasion occasion = request.takes_bundles() ? Occasion::kRequestForBundles : Occasion::kRequest;
  if (!batch.thunks.empty()) return grant(from, batch, occasion, now);
  if (request.stands()) {
    forget_waiter(from);
    const bool is_idle = appetite.kind == Wish::kIdle;
    waiters_.push_back({from, occasion, appetite, is_idle ? now : now + policy::kStealNotice});
    if (!is_idle) return;
  }

  wire::Steal message;
  wire::Hint& hint = *message.mutable_refusal();
  if (last_victim_ && nodes_ <= Roster::kLarge) hint.set_victim(last_victim_->bytes());
  send(from, message);
}

void Stealing::serve_waiters(Time now) {
  for (size_t next = 0; next < waiters_.size();) {
    Waiter waiter = waiters_[next];
    waiter.appetite.kind = now < waiter.idle_at ? Wish::kSoon : Wish::kIdle;
    waiter.appetite.idle = waiter.appetite.evaluators;
    const Batch batch = spare(waiter.thief, waiter.appetite, waiters_.size(), now);
    if (!batch.thunks.empty()) {
      grant(waiter.thief, batch, waiter.occasion, now);
    } else if (++next == 1 && !sparing_.has_spare(now)) {
      return;
    }
  }
}

Batch Stealing::spare(const net::Peer& thief, const Appetite& appetite, size_t thieves, Time now) {
  Batch batch = spreading_.give(thief, host_.estimate(thief), appetite, now);
  return batch.thunks.empty() ? sparing_.spare(appetite, thieves, now) : batch;
}

void Stealing::on_pace(const Pace& pace, Time now) {
  share_ = pace.share();
  paced_at_ = now;
  slow_paces_ = share_ < policy::kSlowShare ? std::min(slow_paces_ + 1, policy::kMostSlowPaces)
                                            : std::max(slow_paces_ - 1, 0);
  if (share_ < policy::kSlowShare) slow_share_ = share_;
  if (slow_paces_ == 0) sparing_.set_presumed_slow(false);
  if (pace.lag() < policy::kLeastStragglerLag ||
      2 * pace.lag() < now - scheduler_.tasks().first_start().value_or(now))
    return;
  wire::Steal message;
  message.mutable_straggling()->set_share(share_);
  for (const net::Peer& lender : lenders_) send(lender, message);
}

void Stealing::on_straggling(const net::Peer& from, double share, Time now) {
  if (!(share < policy::kStragglerShare * share_) || sparing_.appetite(now).kind != Wish::kIdle) return;
  if (!heap_.take_back(from)) return;
  wire::Steal message;
  message.mutable_relief();
  send(from, message);
}

void Stealing::forget_waiter(const net::Peer& thief) {
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.thief == thief; });
}

void Stealing::grant(const net::Peer& to, const Batch& batch, Occasion occasion, Time now) {
  const bool is_unasked = occasion == Occasion::kPlacement;
  scheduler_.pass_on_codes();
  wire::Steal message;
  wire::Grant& grant = *message.mutable_grant();
  for (size_t next = 0; const Batch::Run& run : batch.runs) {
    for (const size_t end = next + run.count; next < end; ++next)
      scheduler_.scales().remember(batch.thunks[next], run.rank.weight);
    wire::Run& out = *grant.add_runs();
    write_rank(*out.mutable_rank(), run.rank);
    out.set_count(run.count);
  }
  const Grains::Key key{batch.thunks.front().header().low(), batch.runs.front().rank.depth_words};
  const std::optional<Duration> mean = scheduler_.grains().mean(key);
  if (mean) write_timing(*grant.mutable_timing(), key, *mean, 1);
  if (!is_unasked) forget_waiter(to);
  grant.set_is_own(batch.is_own);
  grant.set_hops(batch.hops);
  grant.set_has_input(batch.has_input);
  grant.set_is_sown(batch.is_sown);
  grant.set_has_more(sparing_.has_spare(now));
  const bool is_fine = occasion == Occasion::kRequestForBundles &&
                       policy::kBundles.applies(batch.thunks.size() >= policy::kLeastBundle && mean &&
                                                *mean < policy::kLongestBundledSpark);
  if (std::optional<wire::Bundle> bundle = is_fine ? bundles_.lend(batch.thunks, to) : std::nullopt) {
    *grant.mutable_bundle() = std::move(*bundle);
  } else {
    // A restored spark's rank does not say that it was sown.
    const bool is_sown = batch.runs.front().rank.plot.weight > 0 || scheduler_.ballast().has_sown();
    grant.set_loans(heap_.lend(batch.thunks, to, is_sown));
  }
  spdlog::trace(
      "grant at {:.6f} from {} to {}: {} sparks of code {} at depth {}, {} us each{}, {} bytes, {} left",
      seconds(now.time_since_epoch()), self_.address.str(), to.address.str(), batch.thunks.size(),
      code_.number_of(key.code), key.depth_words, grant.timing().mean_ns() / 1000,
      is_unasked ? ", unasked" : (grant.has_bundle() ? ", bundled" : ""), grant.loans().size(),
      scheduler_.sparks().size());
  send(to, message);
}

void Stealing::wake(const net::Peer& sleeper, const net::Peer& victim) {
  wire::Steal message;
  message.mutable_wake()->set_victim(victim.bytes());
  send(sleeper, message);
}

void Stealing::write_vacancy(wire::Vacancy& out) {
  out.set_slack_ns(spreading_.slack().count());
  out.set_room_bytes(sparing_.is_presumed_slow() || slow_paces_ > 0 ? 0 : heap_.room_for_gift());
}

Vacancy Stealing::read_vacancy(const net::Peer& from, const wire::Vacancy& vacancy, Time now) const {
  constexpr uint64_t kMostSlackNs = uint64_t{1} << 42;
  return {now - Duration(std::min(vacancy.slack_ns(), kMostSlackNs)), vacancy.room_bytes(),
          from.address.same_machine(self_.address)};
}

void Stealing::write_kinds(Kinds& out, const std::vector<Grains::Key>& kinds) const {
  for (const Grains::Key& key : kinds) {
    wire::Kind& kind = *out.Add();
    kind.set_code(code_.number_of(key.code));
    kind.set_depth_words(key.depth_words);
  }
}

std::vector<Grains::Key> Stealing::read_kinds(const Kinds& kinds) const {
  std::vector<Grains::Key> keys;
  for (const wire::Kind& kind : kinds) keys.push_back({code_.header(kind.code()).low(), kind.depth_words()});
  return keys;
}

void Stealing::write_timing(wire::Timing& out, Grains::Key key, Duration mean, uint64_t count) const {
  out.set_code(code_.number_of(key.code));
  out.set_depth_words(key.depth_words);
  out.set_mean_ns(mean.count());
  out.set_count(count);
}

void Stealing::read_timing(const wire::Timing& timing) {
  if (timing.count() == 0) return;
  constexpr uint64_t kLongestNs = uint64_t{1} << 42;  // So that it can be multiplied by any count of sparks.

  scheduler_.grains().record({code_.header(timing.code()).low(), timing.depth_words()},
                             Duration(std::min(timing.mean_ns(), kLongestNs)), timing.count());
}

}  // namespace lazuli::sched
