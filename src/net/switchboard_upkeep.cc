// The switchboard's timers: heartbeats, redialling and the size of the pool. An idle process sets none.
#include <spdlog/spdlog.h>

#include "net/switchboard.h"

namespace lazuli::net {
namespace {

constexpr Duration kRetryInterval = 500ms;
// A dialler gives up on a slow handshake by itself. This only clears away strangers.
constexpr Duration kStrangerPatience = 10s;
// Longer than the gap between heartbeats, so a connection that the other side watches is never closed.
constexpr Duration kIdleTime = 2s;
// An exchange between all nodes pauses between its rounds, and it takes long to dial them all again.
constexpr Duration kIdleTimePerLine = 100ms;

// Whether silence on the line would mean anything.
bool expects_answer(const Line& line) {
  return !line.open() || line.polling_output || !line.link->watches.empty() || !line.link->doubts.empty();
}

}  // namespace

Time Switchboard::next_timer() const {
  return releases_.empty() ? next_upkeep_ : std::min(next_upkeep_, releases_.top().first);
}

void Switchboard::run_timers(Time now) {
  now_ = now;
  while (!releases_.empty() && releases_.top().first <= now) {
    const Link* link = find(releases_.top().second);
    releases_.pop();
    if (link != nullptr && link->writer != nullptr) serve(*link->writer, /*readable=*/false);
  }
  if (now < next_upkeep_) return;

  const Duration late = now - std::exchange(next_upkeep_, kNever);
  lateness_.record(late, now);
  if (!std::exchange(accepting_, true)) poller_.change(listener_, EPOLLIN, nullptr);
  std::erase_if(lines_, [](const std::unique_ptr<Line>& line) { return line->dead; });
  // By index: a line that finishes here may be dialled again.
  for (size_t i = 0, count = lines_.size(); i < count; ++i) {
    if (!lines_[i]->dead) check_liveness(*lines_[i], late);
  }
  trim_pool();
  give_turns_to_dial();
  tend_links();
}

void Switchboard::monitor(Line& line) {
  if (line.monitored || !expects_answer(line)) return;
  line.monitored = true;
  line.silence().restart(now_);
  upkeep_by(now_ + kQuietInterval);
}

void Switchboard::check_liveness(Line& line, Duration late) {
  if (throttled()) {
    // Nothing is being read, so silence means nothing, and the peer's pings go unseen.
    line.silence().restart(now_);
    line.show_life();
    serve(line, /*readable=*/false);
    return upkeep_by(now_ + kQuietInterval / 2);
  }
  line.monitored = expects_answer(line);
  if (!line.monitored) return;
  const Duration patience = line.link == nullptr ? kStrangerPatience : lateness_.patience(now_);
  line.silence().excuse(late, now_);
  // The answer may be waiting behind other sockets' events.
  if (line.silence().suspects(now_, patience)) serve(line, /*readable=*/true);
  if (line.dead) return;
  if (line.silence().suspects(now_, patience)) {
    ++counters_.suspicions;
    if (line.open())
      spdlog::info("{} has not answered for {:.1f} s", line.link->key.address.str(),
                   seconds(kQuietInterval + patience));
    return fail(line, "it did not answer");
  }
  if (line.silence().should_ask(now_)) {
    line.ping();
    serve(line, /*readable=*/false);
  }
  // An answer would bring the deadline forward, to one quiet interval after it.
  upkeep_by(std::clamp(line.silence().deadline(patience), now_ + kUpkeepInterval,
                       now_ + kQuietInterval + kUpkeepInterval / 4));
}

void Switchboard::trim_pool() {
  if (lines_.size() <= options_.pool_connections) return;
  upkeep_by(now_ + kQuietInterval);
  std::vector<Line*> idle;
  for (const std::unique_ptr<Line>& line : lines_) {
    if (!line->dead && line->open() && !line->link->key.is_client() && !line->link->wanted()) {
      idle.push_back(line.get());
    }
  }
  std::ranges::sort(idle, {}, &Line::last_used);
  const Duration idle_time = std::max(kIdleTime, kIdleTimePerLine * std::ssize(idle));
  for (size_t i = 0; i + options_.pool_connections < idle.size(); ++i) {
    if (now_ - idle[i]->last_used() < idle_time) break;
    if (idle[i]->dead) continue;
    idle[i]->say_goodbye();
    serve(*idle[i], /*readable=*/false);
  }
}

void Switchboard::tend_links() {
  for (auto& [key, link] : links_) {
    const bool unsettled = link.lines.empty() ? link.wanted() : !link.stale_watches().empty();
    if (unsettled && link.retry_at == kNever) link.retry_at = now_ + kRetryInterval;
    if (link.retry_at > now_) {
      upkeep_by(link.retry_at);
      continue;
    }
    link.retry_at = kNever;
    upkeep_by(now_ + kUpkeepInterval);
    report_stale(link);
    pursue(link);
  }
  absl::erase_if(links_, [](const auto& entry) {
    const Link& link = entry.second;
    return link.lines.empty() && !link.wanted() && link.unreported_breaks == 0;
  });
}

}  // namespace lazuli::net
