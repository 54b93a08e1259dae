#include "codegen/generate.h"

#include <absl/container/flat_hash_map.h>
#include <llvm/Support/Threading.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>

#include "base/bytes.h"
#include "base/error.h"
#include "codegen/backend.h"
#include "codegen/cache.h"
#include "codegen/link.h"
#include "codegen/lower.h"
#include "codegen/passes.h"
#include "codegen/shapes.h"

namespace lazuli::codegen {

namespace {

constexpr size_t kMaxThreads = 16;
// Setting LLVM up for a module costs about as much as compiling this much, measured in bytes of fingerprint.
constexpr size_t kMinBatchWeight = 1500;
constexpr size_t kBatchesPerThread = 3;

// Procedures with the same fingerprint are compiled once.
struct Job {
  const Procedure* procedure = nullptr;
  Hash key;
  size_t weight = 0;
  MachineCode code;
};

struct Plan {
  FlatProgram flat;
  std::deque<Job> jobs;
  std::vector<CompiledProcedure> compiled;  // Each points into a job.
};

FlatProgram flatten(core::Program& program) {
  FlatProgram flat = lower(program);
  run_passes(flat);
  return flat;
}

Plan make_plan(core::Program& program) {
  Plan plan{flatten(program)};
  absl::flat_hash_map<Hash, const Job*> by_key;
  for (Procedure& procedure : plan.flat.procedures) {
    std::vector<Symbol> symbols = extract_symbols(procedure);
    const std::string text = fingerprint(procedure);
    const Hash key = Hash::of(text);
    const Job*& job = by_key[key];
    if (job == nullptr) job = &plan.jobs.emplace_back(Job{&procedure, key, text.size()});
    plan.compiled.push_back({&job->code, std::move(symbols)});
  }
  return plan;
}

// Heaviest first, so that the threads finish together.
std::vector<std::vector<Job*>> make_batches(std::vector<Job*> jobs, size_t threads) {
  std::ranges::sort(jobs, std::greater{}, &Job::weight);
  size_t total = 0;
  for (const Job* job : jobs) total += job->weight;
  const size_t target = std::max(kMinBatchWeight, total / (threads * kBatchesPerThread));
  std::vector<std::vector<Job*>> batches;
  size_t weight = target;
  for (Job* job : jobs) {
    if (weight >= target) {
      batches.emplace_back();
      weight = 0;
    }
    batches.back().push_back(job);
    weight += job->weight;
  }
  return batches;
}

void compile_batch(Backend& backend, const std::vector<Job*>& batch, const Cache& cache) {
  std::vector<const Procedure*> procedures;
  for (const Job* job : batch) procedures.push_back(job->procedure);
  std::vector<MachineCode> codes = backend.compile(procedures);
  for (size_t i = 0; i < batch.size(); ++i) {
    cache.store(batch[i]->key, codes[i].serialise());
    batch[i]->code = std::move(codes[i]);
  }
}

// Returns the jobs whose code is not known yet.
std::vector<Job*> recall(std::deque<Job>& jobs, std::string_view precompiled, const Cache& cache) {
  absl::flat_hash_map<Hash, std::string_view> known;
  for (ByteReader in(precompiled); !in.done();) {
    const Hash key = in.hash();
    known[key] = in.sized();
  }
  std::vector<Job*> misses;
  for (Job& job : jobs) {
    if (known.contains(job.key)) {
      job.code = MachineCode::parse(known[job.key]);
    } else if (const std::optional<std::string> cached = cache.find(job.key)) {
      job.code = MachineCode::parse(*cached);
    } else {
      misses.push_back(&job);
    }
  }
  return misses;
}

void compile_jobs(std::deque<Job>& jobs, const Options& options) {
  const Cache cache(options.cache_folder, options.cache_version);
  std::vector<Job*> misses = recall(jobs, options.precompiled, cache);
  const size_t cores = llvm::hardware_concurrency().compute_thread_count();
  const size_t threads = options.threads != 0 ? options.threads : std::min(cores, kMaxThreads);
  const std::vector<std::vector<Job*>> batches = make_batches(std::move(misses), threads);
  std::atomic<size_t> next = 0;
  std::vector<std::future<void>> workers;
  while (workers.size() < std::min(threads, batches.size())) {
    workers.push_back(std::async(std::launch::async, [&] {
      Backend backend;
      for (size_t i = next++; i < batches.size(); i = next++) compile_batch(backend, batches[i], cache);
    }));
  }
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace

code::Executable generate(core::Program& program, const Options& options) {
  const auto finished = [&](std::string_view step) {
    if (options.after_step) options.after_step(step);
  };
  Plan plan = make_plan(program);
  finished("lower");
  compile_jobs(plan.jobs, options);
  finished("llvm");
  code::Executable executable = link(plan.flat, plan.compiled);
  executable.shapes = shapes_made_by(program);
  finished("link");
  return executable;
}

std::string precompile(core::Program& program) {
  Plan plan = make_plan(program);
  compile_jobs(plan.jobs, {});
  ByteWriter out;
  for (const Job& job : plan.jobs) {
    out.hash(job.key);
    out.sized(job.code.serialise());
  }
  return out.take();
}

std::string list(core::Program& program, Listing listing, std::string_view filter) {
  FlatProgram flat = flatten(program);
  Backend backend;
  std::string text;
  for (size_t id = 0; id < flat.procedures.size(); ++id) {
    Procedure* procedure = &flat.procedures[id];
    if (procedure->name.find(filter) == std::string::npos) continue;
    if (listing == Listing::Flat) {
      text += fmt::format("code.{}: {}\n", id, to_text(*procedure));
      continue;
    }
    extract_symbols(*procedure);
    const Batch batch(&procedure, 1);
    text += listing == Listing::Llvm ? fmt::format("; {}\n{}\n", procedure->name, backend.optimised_ir(batch))
                                     : fmt::format("# {}\n{}\n", procedure->name, backend.assembly(batch));
  }
  return text;
}

}  // namespace lazuli::codegen
