// A bundle's bytes are, for each thunk, its code's number, its raw words, and for each pointer either 0, if
// it is the same as in the thunk before, or 1 and a flat value. An answer's are, for each spark, 1 and a flat
// value, or 0.
#include "sched/remote/bundles.h"

#include <algorithm>
#include <utility>

#include "policy/stealing.h"
#include "sched/local/spark_queue.h"
#include "sched/remote/flat_value.h"

namespace lazuli::sched {
namespace {

// Of one free variable or result. Those that all the sparks share may take kMaxFlatBytes.
constexpr size_t kMaxItemBytes = 256;

bool has_ended(Value value) { return value.is_evaluated() || machine::is_failure(value); }

}  // namespace

bool Bundles::write_thunks(ByteWriter& out, std::span<const Value> thunks) const {
  std::span<const Value> before;
  for (const Value thunk : thunks) {
    if (!SparkQueue::is_waiting(thunk) || thunk.kind() != Kind::Thunk) return false;
    out.varint(code_.number_of(thunk.header().low()));
    for (size_t i = 0; i < thunk.header().raws(); ++i) out.signed_varint(static_cast<int64_t>(thunk.raw(i)));
    const std::span<const Value> variables = thunk.pointers();
    const size_t limit_bytes = variables.size() == before.size() ? kMaxItemBytes : kMaxFlatBytes;
    for (size_t i = 0; i < variables.size(); ++i) {
      const bool is_new = i >= before.size() || follow(before[i]) != follow(variables[i]);
      out.byte(is_new ? 1 : 0);
      if (is_new && !write_closed(out, machine_, code_, variables[i], limit_bytes)) return false;
    }
    before = variables;
  }
  return true;
}

std::vector<Value> Bundles::read_thunks(std::string_view bytes) {
  std::vector<Value> thunks;
  std::span<const Value> before;
  for (ByteReader in(bytes); !in.done();) {
    const Header header = code_.header(in.varint());
    if (header.kind() != Kind::Thunk) throw Error("malformed bundle: it holds something other than a thunk");
    const Value thunk = thunks.emplace_back(machine_.heap().allocate(header));
    std::ranges::fill(thunk.pointers(), Value{});
    for (size_t i = 0; i < header.raws(); ++i) thunk.raw(i) = in.signed_varint();
    for (size_t i = 0; i < header.pointers(); ++i) {
      const bool is_new = in.byte() != 0;
      if (!is_new && i >= before.size()) throw Error("malformed bundle: a variable repeats nothing");
      thunk.pointer(i) = is_new ? read_flat(in, machine_.heap(), code_) : before[i];
    }
    before = thunk.pointers();
  }
  return thunks;
}

heap::Handle Bundles::hold(std::span<const Value> values) {
  const Value array = machine_.heap().allocate(Header::make(Kind::Array, values.size()));
  std::ranges::copy(values, array.pointers().begin());
  return {machine_.heap(), array};
}

// One may have left with the first spark. Since this node need not run any, it might never come back.
void Bundles::fetch_common_variables(Value first, Value last) {
  for (const Value variable : first.pointers()) {
    const Value value = follow(variable);
    const bool is_common = std::ranges::count(last.pointers(), value, follow) > 0;
    if (is_common && !value.is_evaluated() && value.kind() == Kind::Remote)
      global_heap_.on_blocked(value, false);
  }
}

std::optional<wire::Bundle> Bundles::lend(std::span<const Value> thunks, const net::Peer& borrower) {
  ByteWriter out;
  if (!write_thunks(out, thunks)) {
    fetch_common_variables(thunks.front(), thunks.back());
    return std::nullopt;
  }
  std::vector<Value> shares;
  shares.reserve(thunks.size());
  for (const Value thunk : thunks) {
    const Value share = shares.emplace_back(machine_.make_remote(0, 1, machine::RemoteKind::Share));
    share.raw(0) = 0;  // No placeholder's id.
    if (SparkQueue::is_waiting(thunk)) machine_.resolve(thunk, share);
  }
  host_.watch(borrower);
  wire::Bundle bundle;
  bundle.set_number(++bundles_made_);
  bundle.set_thunks(out.take());
  lent_.emplace(bundle.number(), Lent{{borrower, hold(shares)}, bundle.thunks()});
  return bundle;
}

void Bundles::on_answer(const net::Peer& from, const wire::Answer& answer) {
  const auto found = lent_.find(answer.number());
  if (found == lent_.end() || found->second.peer != from) return claim(from, answer.ticket(), {});
  Lent& bundle = found->second;
  const std::vector<Value> recipes =
      answer.ticket() == 0 ? std::vector<Value>() : read_thunks(bundle.recipes);
  std::vector<Value> claimed;
  for (ByteReader in(answer.outcomes()); !in.done(); ++bundle.answered) {
    const bool is_flat = in.byte() != 0;
    if (bundle.open().empty() || (!is_flat && recipes.empty()))
      throw Error("malformed answer: it does not match its bundle");
    machine_.resolve(bundle.open().front(), is_flat ? read_flat(in, machine_.heap(), code_)
                                                    : claimed.emplace_back(recipes[bundle.answered]));
  }
  claim(from, answer.ticket(), claimed);
  if (!bundle.open().empty()) return;
  lent_.erase(found);
  host_.unwatch(from);
}

void Bundles::claim(const net::Peer& borrower, uint64_t ticket, std::span<const Value> thunks) {
  if (ticket == 0) return;
  wire::Steal message;
  message.mutable_claim()->set_ticket(ticket);
  if (!thunks.empty()) message.mutable_claim()->set_loans(global_heap_.lend(thunks, borrower));
  host_.send_steal(borrower, message.SerializeAsString());
}

std::vector<std::pair<Value, Value>> Bundles::open_shares() {
  std::vector<std::pair<Value, Value>> shares;
  for (const auto& [number, bundle] : lent_) {
    const std::vector<Value> recipes = read_thunks(bundle.recipes);
    for (size_t index = bundle.answered; const Value share : bundle.open())
      shares.emplace_back(share, recipes[index++]);
  }
  return shares;
}

void Bundles::on_peer_lost(const net::Peer& peer) {
  std::erase_if(lent_, [&](const auto& entry) {
    const Lent& bundle = entry.second;
    if (bundle.peer != peer) return false;
    const std::vector<Value> recipes = read_thunks(bundle.recipes);
    for (size_t index = bundle.answered; const Value share : bundle.open()) {
      machine_.resolve(share, recipes[index]);
      host_.respark(recipes[index++]);
    }
    repairs_ += bundle.open().size();
    host_.unwatch(peer);
    return true;
  });
  std::erase_if(unclaimed_, [&](const auto& entry) {
    if (entry.second.peer == peer) host_.unwatch(peer);
    return entry.second.peer == peer;
  });
}

void Bundles::on_claim(const net::Peer& from, const wire::Claim& claim) {
  const std::vector<Value> thunks =
      claim.loans().empty() ? std::vector<Value>() : global_heap_.borrow(from, claim.loans());
  const auto found = unclaimed_.find(claim.ticket());
  const bool is_known = found != unclaimed_.end() && found->second.peer == from;
  const std::span<const Value> values = is_known ? found->second.open() : std::span<Value>();
  for (size_t index = 0; index < thunks.size(); ++index) {
    if (!SparkQueue::is_waiting(thunks[index])) continue;
    values.size() == thunks.size() ? machine_.resolve(thunks[index], machine_.inspect(values[index]))
                                   : host_.respark(thunks[index]);
  }
  if (!is_known) return;
  unclaimed_.erase(found);
  host_.unwatch(from);
}

std::vector<Value> Bundles::borrow(const net::Peer& lender, const wire::Bundle& bundle, Time now) {
  std::vector<Value> thunks = read_thunks(bundle.thunks());
  if (thunks.empty()) throw Error("malformed bundle: it is empty");
  if (borrowed_.empty()) next_answer_ = now + policy::kBundleAnswerInterval;
  borrowed_.push_back({{lender, hold(thunks)}, bundle.number(), now + policy::kBundlePatience});
  return thunks;
}

void Bundles::on_result(Value result) {
  if (are_welcome() && (result.is_immediate() || !borrowed_.empty())) return;
  ByteWriter out;
  flat_results_ = write_closed(out, machine_, code_, result, kMaxItemBytes) ? flat_results_ + 1 : 0;
}

bool Bundles::has_results() const {
  return std::ranges::any_of(
      borrowed_, [&](const Borrowed& bundle) { return has_ended(machine_.inspect(bundle.open().front())); });
}

void Bundles::answer(Time now) {
  next_answer_ = now + policy::kBundleAnswerInterval;
  for (Borrowed& bundle : borrowed_) answer_for(bundle, now);
  std::erase_if(borrowed_, [](const Borrowed& bundle) { return bundle.open().empty(); });
}

void Bundles::answer_for(Borrowed& bundle, Time now) {
  const bool is_overdue = now >= bundle.overdue_at && !has_ended(machine_.inspect(bundle.open().front()));
  ByteWriter out;
  std::vector<Value> others;
  for (; !bundle.open().empty(); ++bundle.answered) {
    const Value value = machine_.inspect(bundle.open().front());
    if (!is_overdue && !has_ended(value)) break;
    ByteWriter flat;
    const bool is_flat = write_closed(flat, machine_, code_, value, kMaxItemBytes);
    out.byte(is_flat ? 1 : 0);
    is_flat ? out.raw(flat.view()) : others.push_back(value);
  }
  if (out.size() == 0) return;
  bundle.overdue_at = now + policy::kBundlePatience;
  wire::Steal message;
  wire::Answer& answer = *message.mutable_answer();
  answer.set_number(bundle.number);
  answer.set_outcomes(out.take());
  if (!others.empty()) {
    flat_results_ = 0;
    answer.set_ticket(++tickets_made_);
    unclaimed_.emplace(answer.ticket(), Bundle{bundle.peer, hold(others)});
    host_.watch(bundle.peer);
  }
  host_.send_steal(bundle.peer, message.SerializeAsString());
}

}  // namespace lazuli::sched
