#include "store/records/loss_alarm.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace lazuli::store {
namespace {

constexpr Duration kCallTimeout = 2s;
// Sound folders differ by one era. A note may be heard one late, and a crash may undo one that was told.
constexpr uint64_t kMostLag = 3;
constexpr uint64_t kErasForAChange = kMostLag + 3;

constexpr Duration kRetryDelay = 1s;

bool is_refilling(const DiskNote& note) { return note.past() == DiskNote::REFILLING; }

bool is_new(const DiskNote& note) {
  return is_refilling(note) && note.birth() != 0 && note.founders().empty();
}

bool lists_as_founder(const DiskNote& note, const DiskNote& folder) {
  return std::ranges::count(note.founders(), folder.birth()) != 0;
}

}  // namespace

LossAlarm::LossAlarm(Rpc& rpc, const Peers& peers, Ledger& ledger)
    : rpc_(rpc), peers_(peers), ledger_(ledger) {
  log_change();
}

void LossAlarm::hear(size_t replica, const DiskNote& note) {
  heard_.at(replica) = {ledger_.life(), note};
  advance_to(note.loss_alarm());
  const auto is_heard = [this](size_t peer) { return heard_.at(peer).life == ledger_.life(); };
  if (!std::ranges::all_of(peers_.others(), is_heard)) return;
  if (is_refilling(ledger_.note()) || ledger_.note().era() + kMostLag < highest_era()) judge();
}

uint64_t LossAlarm::highest_era() const {
  const auto [first, second] = peers_.others();
  return std::max({ledger_.note().era(), heard_.at(first).note.era(), heard_.at(second).note.era()});
}

void LossAlarm::on_merged() {
  if (is_entering_) return;
  DiskNote own = ledger_.note();
  const DiskNote& first = heard_.at(peers_.others()[0]).note;
  const DiskNote& second = heard_.at(peers_.others()[1]).note;
  uint64_t wanted = std::max({own.wanted_era(), first.wanted_era(), second.wanted_era()});
  if (dated_digest_ != ledger_.digest()) wanted = std::max(wanted, own.era() + kErasForAChange);
  // Deleting needs the last room.
  if (ledger_.room() == Room::kLast) wanted = 0;
  const uint64_t era = std::max(std::min({first.era() + 1, second.era() + 1, wanted}),
                                std::max<uint64_t>(highest_era(), 1) - 1);
  if (era <= own.era()) return;
  dated_digest_ = ledger_.digest();
  own.set_era(era);
  own.set_wanted_era(wanted);
  is_entering_ = true;
  rpc_.executor().spawn(enter(ledger_.set_note(std::move(own))));
}

Task<> LossAlarm::enter(Future<Disk::Result> written) {
  for (Disk::Result result = co_await written; result != Disk::Result::kSynced;) {
    co_await rpc_.executor().sleep(kRetryDelay);
    result = co_await ledger_.write_note();
  }
  is_entering_ = false;
}

void LossAlarm::judge() {
  DiskNote own = ledger_.note();
  const auto [first, second] = peers_.others();
  const std::array notes = {own, heard_.at(first).note, heard_.at(second).note};
  const auto founding = [&](const DiskNote& folder) {
    return std::ranges::find_if(notes, [&](const DiskNote& note) { return lists_as_founder(note, folder); });
  };
  const auto has_lost_data = [&](const DiskNote& folder) {
    return (is_refilling(folder) && founding(folder) == notes.end()) ||
           folder.era() + kMostLag < highest_era();
  };

  if (std::ranges::all_of(notes, is_new)) {
    for (const DiskNote& note : notes) own.add_founders(note.birth());
    ledger_.set_note(std::move(own));
  } else if (!has_lost_data(own)) {
    if (!own.founders().empty()) return;
    *own.mutable_founders() = founding(own)->founders();
    ledger_.set_note(std::move(own));
  } else if (std::ranges::count_if(notes, has_lost_data) > 1 && raised_life_ != ledger_.life()) {
    raised_life_ = ledger_.life();
    raise();
  }
}

void LossAlarm::raise() {
  advance_to(next_alarm(ledger_.note().loss_alarm()));
  for (const size_t peer : peers_.others()) rpc_.notify(peers_.peer(peer), news());
}

void LossAlarm::advance_to(uint64_t number) {
  if (number > ledger_.note().loss_alarm() && ledger_.state() >= Ledger::State::kPatchy) {
    DiskNote note = ledger_.note();
    note.set_loss_alarm(number);
    ledger_.set_note(std::move(note));
  }
  log_change();
}

Task<> LossAlarm::exchange() {
  std::vector<Future<Reply>> calls;
  for (const size_t peer : peers_.others()) {
    if (peers_.up(peer)) calls.push_back(rpc_.call(peers_.peer(peer), news(), kCallTimeout));
  }
  for (const Future<Reply>& call : calls) advance_to((co_await call).note().loss_alarm());
}

Task<> LossAlarm::accept() {
  // This replica may not have heard the alarm yet.
  co_await exchange();
  if (is_raised()) advance_to(ledger_.note().loss_alarm() + 1);
  const Disk::Result result = co_await ledger_.write_note();
  if (result != Disk::Result::kSynced) unavailable("a replica cannot write to its disk");
  co_await exchange();
}

Request LossAlarm::news() const {
  Request request;
  request.set_loss_alarm(ledger_.note().loss_alarm());
  return request;
}

void LossAlarm::log_change() {
  if (std::exchange(is_logged_, is_raised()) == is_raised()) return;
  if (is_raised()) {
    spdlog::error("{}", kLossMessage);
  } else {
    spdlog::info("the operator has accepted the loss");
  }
}

}  // namespace lazuli::store
