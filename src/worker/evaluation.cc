#include "worker/evaluation.h"

#include <algorithm>

#include "code/loader.h"
#include "store/limits.h"
#include "worker/wire.h"

namespace lazuli::worker {
namespace {

std::vector<Header> code_of(const wire::Spec& spec) {
  const code::Loader& loader = code::Loader::instance();
  std::vector<Header> headers;
  for (const Hash& block : wire::split_hashes(spec.blocks())) {
    if (!loader.is_mapped(block)) throw Error("block {} needs one that the job does not list", block.hex());
    for (uint32_t index = 0; const code::MappedEntry* entry = loader.find({block, index}); ++index) {
      headers.push_back(entry->header);
    }
  }
  return headers;
}

std::vector<std::string> file_names(const wire::Spec& spec) {
  std::vector<std::string> names;
  for (const store::AttachedFile& file : spec.files()) names.push_back(file.name());
  for (const store::DataVersion& data : spec.data()) names.push_back(data.name());
  return names;
}

// The guard measures in parts of a limit, down to a 256th. If one were 0, it would make room for ever.
constexpr size_t kLeastLimitBytes = 256;

size_t limit_of(const wire::Spec& spec, const Settings& settings) {
  const uint64_t asked_bytes = spec.limits().memory_bytes();
  return std::max(store::uncrowded_bytes(settings.memory_limit_bytes, asked_bytes), kLeastLimitBytes);
}

}  // namespace

Evaluation::Evaluation(const Context& context, uint64_t key_range, const wire::Spec& spec,
                       const net::Peer& root, Timeline& timeline, Time now)
    : context_(context),
      timeline_(timeline),
      limit_bytes_(limit_of(spec, context.settings)),
      is_limit_own_(spec.limits().memory_bytes() > 0 && spec.limits().memory_bytes() <= limit_bytes_),
      room_bytes_(limit_bytes_),
      now_(now),
      code_(code_of(spec)),
      input_(context.node, spec),
      machine_({{.nursery_bytes = context.settings.nursery_bytes,
                 .limit_bytes = limit_bytes_,
                 .evaluators = context.settings.evaluators,
                 .is_timed = context.settings.safe_points_per_run == 0},
                {spec.arguments().begin(), spec.arguments().end()},
                context.settings.safe_points_per_run,
                file_names(spec),
                {.key_range = key_range,
                 .clock = [this] { return context_.clock.read({}); },
                 .on_news = [this] { context_.node.wake(); },
                 .is_in_order = spec.is_in_order()},
                &context.disk,
                wire::split_hashes(spec.blocks()),
                1 + static_cast<uint64_t>(spec.files_size())},
               *this),
      scheduler_(machine_, context.clock, *this, now),
      global_heap_({.self = context.node.self(),
                    .root = root,
                    .code = code_.headers(),
                    .packet_bytes = context.settings.packet_bytes,
                    .has_peers = context.settings.has_peers},
                   machine_, *this),
      stealing_(scheduler_, global_heap_, bundles_, *this, context.node.self(), code_, now),
      guard_(machine_, scheduler_, global_heap_, now),
      top_sparks_(machine_.heap()),
      is_root_(root == context.node.self()) {
  if (spec.restore().slow_node() == context.node.self().bytes()) stealing_.presume_slow();
  // A job that sets its own limit wants a leak to end there, and most leaks are of thunks.
  if (is_limit_own_) {
    guard_.spiller().leave_thunks();
  } else if (is_root_ && context.settings.has_peers) {
    guard_.spiller().let_recruit();
  }
  if (spec.may_crawl()) guard_.let_crawl();
  if (spec.is_frugal()) {
    scheduler_.drop_sparks();
    guard_.put_off_spilling();
    if (is_root_) {
      log_.append(
          fmt::format("lazuli: the job ran out of memory, and has started again without its sparks{}\n",
                      spec.is_in_order() ? ", to search in order" : ""));
    }
  }
  machine_.heap().set_recruiter([this] { context_.crew.summon_all(); });
}

void Evaluation::set_roster(const sched::Roster& roster, const std::optional<net::Peer>& first_victim) {
  const heap::Heap::Exclusive stop(machine_.heap());
  next_timer_ = {};
  if (guard_.is_waiting()) next_graph_step_ = {};
  nodes_ = roster.peers().size();
  guard_.set_roster(roster, context_.node.self(), context_.settings.machine_cores);
  stealing_.set_roster(roster, first_victim);
  courier_.set_roster(roster);
  crowding_.set_roster(roster, context_.node.self(), context_.settings.machine_cores);
  const size_t above = roster.place_of(context_.node.self()).value_or(0);
  if (above == 0 || roster.whole_size() <= context_.settings.large_job_nodes) return;
  global_heap_.set_parent(roster.at(roster.present_parent(above)));
}

// A run that allocates nothing must give way too.
void Evaluation::set_room(size_t bytes) {
  room_bytes_ = std::clamp(bytes, kLeastLimitBytes, limit_bytes_);
  if (used_bytes() > room_bytes_) next_graph_step_ = {};
}

void Evaluation::measure_for_another(Time now) {
  const heap::Heap::Exclusive stop(machine_.heap());
  if (guard_.measure_for_another(now)) next_graph_step_ = {};
}

void Evaluation::measure_if_stale(Time now) {
  const heap::Heap::Exclusive stop(machine_.heap());
  if (guard_.measure_if_stale(now)) next_graph_step_ = {};
}

void Evaluation::on_room_measured() {
  guard_.on_room_measured();
  next_graph_step_ = {};
}

void Evaluation::set_looks_for_spare(bool looks) {
  looks_for_spare_ = looks;
  if (looks && !is_limit_own_) guard_.spiller().let_recruit();
}

void Evaluation::start_root(Header entry) {
  const heap::Heap::Exclusive stop(machine_.heap());
  scheduler_.tasks().start_root(machine_.heap().allocate(entry));
}

void Evaluation::hold_root(bool is_held) {
  const heap::Heap::Exclusive stop(machine_.heap());
  sched::Tasks& tasks = scheduler_.tasks();
  if (tasks.root() != nullptr)
    tasks.set_aside(*tasks.root(), is_held ? sched::Aside::kHeld : sched::Aside::kNo);
  if (!is_held) on_work();
}

std::string Evaluation::take_output() {
  if ((news_ & kOutput) != 0) news_ &= ~kOutput;
  if (!machine_.has_output()) return {};
  const heap::Heap::Access access(machine_.heap());
  return machine_.take_output();
}

void Evaluation::drain() {
  stealing_.stop_asking();
  next_timer_ = {};
}

bool Evaluation::is_idle() {
  const heap::Heap::Exclusive stop(machine_.heap());
  return scheduler_.tasks().size() == 0 && scheduler_.next_work({}) == kNever;
}

void Evaluation::close() {
  may_run_ = false;
  context_.crew.close();
  pauses_.end(now_);
}

void Evaluation::end(Ending ending) {
  ending_ = std::move(ending);
  may_run_ = false;
}

void Evaluation::on_root_ended(const machine::Outcome& outcome) {
  end({});
  if (outcome.kind == machine::Outcome::Kind::Finished) return;
  ending_->message = machine::message_of(outcome.value);
  switch (machine::reason_of(outcome.value)) {
    case machine::Reason::Error:
    case machine::Reason::Loop:
      ending_->kind = Ending::Kind::kProgramError;
      break;
    case machine::Reason::Lost:
      ending_->kind = Ending::Kind::kLost;
      break;
    case machine::Reason::Exit:
      break;
    case machine::Reason::Memory:
      ending_->kind = Ending::Kind::kOutOfMemory;
      break;
  }
}

}  // namespace lazuli::worker
