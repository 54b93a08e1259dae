#include "graph/protocol/waits.h"

#include <spdlog/spdlog.h>

#include "code/code_place.h"
#include "graph/codec/regions/reference.h"
#include "graph/codec/regions/region.h"

namespace lazuli::graph {
namespace {

// The machine itself reports a cycle among its own tasks, but perhaps not yet.
constexpr size_t kMaxLocalWaits = size_t{1} << 20;
constexpr Duration kReportAfter = 10s;
// Longer than the longest interval between probes.
constexpr Duration kForgetAfter = 5s;

}  // namespace

WaitsEnd follow_waits(const Tables& tables, Value value) {
  value = tables.machine.inspect(value);
  const bool is_blackhole = !value.is_evaluated() && value.header().is_blackhole();
  return is_blackhole ? follow_waits(tables, value.header().task()) : WaitsEnd{value};
}

WaitsEnd follow_waits(const Tables& tables, machine::TaskId task) {
  const machine::Machine& machine = tables.machine;
  std::optional<machine::TaskId> last_attempt;
  for (size_t waits = 0; waits < kMaxLocalWaits; ++waits) {
    if (const std::optional<machine::TaskId> attempt = tables.host.attempt_of(task)) {
      last_attempt = task = *attempt;
      continue;
    }
    if (machine.task(task).state != machine::Task::State::Blocked) break;
    const Value value = machine.inspect(machine.task(task).value);
    if (value.is_evaluated() || !value.header().is_blackhole())
      return {.value = value, .task = task, .attempt = last_attempt};
    task = value.header().task();
  }
  return {.task = task, .is_blocked = false};
}

bool Standstill::is_over() const {
  return tables_.machine.runs() != runs_ || tables_.host.now() > seen_at_ + kForgetAfter;
}

void Standstill::on_end(PeerId asker, Id request, const std::optional<WaitsEnd>& end) {
  const Time now = tables_.host.now();
  if (is_over()) {
    wait_ = {asker, request};
    runs_ = tables_.machine.runs();
    began_at_ = now;
    report_.clear();
  }
  if (wait_ != std::pair(asker, request)) return;
  seen_at_ = now;
  if (now < began_at_ + kReportAfter || !report_.empty()) return;
  report_ = fmt::format("the job stands still: on {}, {} waits for {}", name(kSelf),
                        asker == kSelf ? "main" : "a request from " + name(asker),
                        end ? describe(*end) : "an answer that was sent, or that was never asked for");
  ++tables_.counters.standstills;
  spdlog::warn("{}", report_);
}

std::string Standstill::name(PeerId peer) const {
  return peer == kNoPeer ? "no node" : tables_.links.peer(peer).address.str();
}

std::string Standstill::describe(const WaitsEnd& end) const {
  std::string task;
  if (end.task) {
    const machine::Task& state = tables_.machine.task(*end.task);
    task = fmt::format("a task in {} that ", code::place_marker(state.stack.code_address()));
    if (state.state == machine::Task::State::NeedsInput) return task + "needs input from the store";
    if (!end.is_blocked) return task + "could run, but is set aside";
    task += "is blocked on ";
  }
  if (end.value.is_evaluated() || machine::is_failure(end.value)) return task + "a value that is there";
  if (end.value.header().is_thunk()) return task + "a thunk that no task has entered";
  const Placeholder* record = tables_.placeholders.of(end.value);
  if (Reference::is(end.value))
    return task + "a piece of a region from " + name(Reference::of(end.value).region().home());
  if (record == nullptr) return task + "a bundled spark";
  return fmt::format("{}a value that has not been asked of {}", task, name(record->source));
}

}  // namespace lazuli::graph
