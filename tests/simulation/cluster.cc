#include "simulation/cluster.h"

#include "store/chunks.h"

#include <algorithm>

#include "code/code_place.h"
#include "node/root_job.h"

namespace lazuli::simulation {
namespace {

store::Bundle bundle_of(code::Executable executable) {
  store::Bundle bundle;
  for (code::NamedBlock& block : executable.blocks) bundle.add_blocks(std::exchange(block.bytes, {}));
  bundle.set_executable(executable.serialise());
  bundle.set_uses_input(executable.uses_input);
  return bundle;
}

}  // namespace

Cluster::Cluster(uint64_t seed, ClusterOptions options, const Program& program)
    : seed_(seed),
      options_(std::move(options)),
      program_(program),
      network_(seed, options_.network),
      store_(network_, [&](const store::Program& /*source*/) { return bundle_of(program.executable); }) {
  for (size_t node = 0; node < options_.nodes; ++node) start_node(node);
  network_.run_for(1s);
}

net::Address Cluster::address(size_t node) const {
  return {static_cast<uint32_t>(0x0a000001 + node / options_.nodes_per_machine),
          static_cast<uint16_t>(9000 + node % options_.nodes_per_machine)};
}

void Cluster::start_node(size_t node, size_t memory_limit_bytes) {
  node::Settings settings = options_.settings;
  if (memory_limit_bytes > 0) settings.memory_limit_bytes = memory_limit_bytes;
  settings.name = fmt::format("node{}", node);
  if (node < options_.evaluators.size()) settings.evaluators = options_.evaluators[node];
  if (!settings.snapshots.vault.is_shared) settings.snapshots.vault.folder /= settings.name;
  if (options_.adjust) options_.adjust(node, settings);
  settings.replicas = store_.addresses();
  nodes_[node] = &network_.emplace<SimNode>(address(node), std::move(settings), options_.slice, seed_ + node);
}

SimNode* Cluster::node(size_t node) { return network_.alive(address(node)) ? nodes_.at(node) : nullptr; }

std::vector<graph::GlobalHeap*> Cluster::heaps(size_t index) {
  std::vector<graph::GlobalHeap*> found;
  if (node(index) == nullptr) return found;
  for (const auto& [run, job] : node(index)->node().jobs()) {
    if (job->evaluation() != nullptr) found.push_back(&job->evaluation()->global_heap());
  }
  return found;
}

std::optional<size_t> Cluster::root() {
  for (size_t index = 0; index < size(); ++index) {
    const auto is_root = [](const auto& entry) { return entry.second->is_root(); };
    if (node(index) != nullptr && std::ranges::any_of(node(index)->node().jobs(), is_root)) return index;
  }
  return std::nullopt;
}

uint64_t Cluster::snapshots() {
  const std::optional<size_t> index = root();
  if (!index) return 0;
  for (const auto& [run, job] : node(*index)->node().jobs()) {
    if (job->is_root() && job->is_running()) return static_cast<node::RootJob&>(*job).director().commits();
  }
  return 0;
}

std::string Cluster::standstills() {
  std::string text;
  for (size_t index = 0; index < size(); ++index) {
    for (graph::GlobalHeap* heap : heaps(index)) text += heap->standstill(std::nullopt);
  }
  return code::name_places(text, program_.executable);
}

void Cluster::submit(const store::JobLimits& limits) {
  store::Session& session = store_.connect();
  session.executor().spawn(follow_job(session, limits));
  network_.transport(store_.last_client()).wake();
  if (!network_.run_until([&] { return is_submitted_; }, network_.now() + 1min))
    throw Error("the job was refused");
}

store::Task<> Cluster::follow_job(store::Session& session, store::JobLimits limits) {
  store::Submission submission{
      .program = program_.source, .arguments = program_.arguments, .key = "key", .limits = limits};
  const auto reader_of = [](std::string_view rest) {
    return [rest](std::span<char> buffer) mutable {
      const size_t count = rest.copy(buffer.data(), buffer.size());
      rest.remove_prefix(count);
      return count;
    };
  };
  submission.read_input = reader_of(program_.input);
  for (const auto& [name, bytes] : program_.data) {
    store::NewData data{.name = name, .read = reader_of(bytes)};
    submission.data[name] = (co_await session.put(std::move(data))).version();
  }
  const Hash job = co_await session.submit(std::move(submission), "");
  job_ = job;
  is_submitted_ = true;
  status_ = co_await session.wait(job, [this](const store::JobStatus& so_far) { status_ = so_far; });
  answer_.error = status_.error();
  if (status_.state() == store::SAVED) {
    using Stream = store::ChunkWriter::Stream;
    const store::Manifest saved = co_await session.saved(job);
    co_await session.download(job, Stream::kResult, saved,
                              [&](std::string_view piece) { answer_.output += piece; });
    std::vector<std::string> pages;
    co_await session.download(job, Stream::kPages, store::pages_of(saved.written()),
                              [&](std::string_view page) { pages.emplace_back(page); });
    answer_.files = contents_of(saved.written(), pages);
  }
  is_answered_ = true;
}

void Cluster::cancel() {
  store::Session& session = store_.connect();
  session.executor().spawn(
      [](store::Session* asker, Hash job) -> store::Task<> { co_await asker->cancel(job); }(&session, job_));
  network_.transport(store_.last_client()).wake();
}

std::string Cluster::trace() {
  network_.run_for(1s);
  std::optional<std::string> trace;
  store::Session& session = store_.connect();
  session.executor().spawn(read_trace(session, trace));
  network_.transport(store_.last_client()).wake();
  network_.run_until([&] { return trace.has_value(); }, kNever);
  return trace.value_or("");
}

store::Task<> Cluster::read_trace(store::Session& session, std::optional<std::string>& trace) const {
  trace = co_await session.trace(Hash::from_bytes(status_.id()));
}

bool Cluster::run_until_answered(Time deadline, const std::function<bool()>& must_stop) {
  return network_.run_until([&] { return is_answered_ || (must_stop && must_stop()); }, deadline);
}

}  // namespace lazuli::simulation
