#include "store/services/code_service.h"

#include <algorithm>

#include "base/bytes.h"
#include "store/services/job_records.h"

namespace lazuli::store {
namespace {

constexpr size_t kMaxCachedBytes = size_t{256} << 20;
constexpr size_t kMaxCompilations = 256;
constexpr Duration kShareTimeout = 10s;

size_t footprint_bytes(const Compiled& code) { return sizeof code + code.bundle.ByteSizeLong(); }

}  // namespace

Hash CodeService::key_for(const Hash& program, Compiler::Goal goal) const {
  ByteWriter out;
  out.hash(compiler_.version());
  out.byte(static_cast<uint8_t>(goal));
  out.hash(program);
  return Hash::of(out.view());
}

bool CodeService::is_cached(const Program& program) const {
  return cache_.contains(key_for(program_hash(program), Compiler::Goal::kExecutable));
}

CodeService::Code CodeService::find(const Hash& key) {
  const auto found = cache_.find(key);
  if (found == cache_.end()) return nullptr;
  uses_.splice(uses_.end(), uses_, found->second.use);
  return found->second.code;
}

CodeService::Code CodeService::remember(const Hash& key, Compiler::Result result) {
  if (Code known = find(key)) return known;
  const auto code = std::make_shared<Compiled>(Compiled{std::move(result.bundle), {}, result.seconds});
  if (!code->bundle.error().empty()) return code;
  for (int i = 0; i < code->bundle.blocks_size(); ++i)
    code->block_index[Hash::of(code->bundle.blocks(i))] = i;

  cached_bytes_ += footprint_bytes(*code);
  while (cached_bytes_ > kMaxCachedBytes && !uses_.empty()) {
    cached_bytes_ -= footprint_bytes(*cache_.extract(uses_.front()).mapped().code);
    uses_.pop_front();
  }
  cache_.emplace(key, Entry{code, uses_.insert(uses_.end(), key)});
  return code;
}

void CodeService::accept(SharedBundle shared) {
  const Hash key = Hash::from_bytes(shared.key());
  if (cache_.contains(key)) return;
  compiler_.keep(key, shared.bundle());
  remember(key, {std::move(*shared.mutable_bundle())});
}

void CodeService::finish(const Hash& key, Compiler::Result result) {
  if (result.seconds > 0) ++compilations_;
  if (result.seconds > 0 && !result.bundle.executable().empty()) {
    Request request;
    request.mutable_share()->set_key(bytes_of(key));
    *request.mutable_share()->mutable_bundle() = result.bundle;
    for (const size_t peer : peers_.others()) rpc_.call(peers_.peer(peer), request, kShareTimeout);
  }
  const Code code = remember(key, std::move(result));
  compiling_.extract(key).mapped()->leave();
  for (const Wait& wait : waits_) {
    if (wait.key == key) wait.code.set(code);
  }
}

void CodeService::on_peer_lost(const net::Peer& peer) {
  for (const Wait& wait : waits_) {
    if (wait.peer != peer) continue;
    wait.code.set(nullptr);
    const auto still_waits = [&](const Wait& other) { return other.key == wait.key && !other.code.ready(); };
    if (compiling_.contains(wait.key) && std::ranges::none_of(waits_, still_waits))
      compiler_.cancel(wait.key);
  }
}

Task<CodeService::Code> CodeService::compile(const Program& program, Compiler::Goal goal,
                                             const Asker& asker) {
  const std::string& user = asker.user;
  const Hash key = key_for(program_hash(program), goal);
  if (Code known = find(key)) co_return known;
  Turnstile& turns =
      turns_.try_emplace(user, rpc_.executor(), user.empty() ? kMaxCompilations : kCompilationsForEachUser)
          .first->second;
  const bool needs_turn = !compiling_.contains(key);
  if (needs_turn && turns.waiting() >= kMaxCompilations)
    unavailable("too many programs are waiting to be compiled");
  const auto wait =
      waits_.insert(waits_.end(), Wait{key, asker.peer,
                                       asker.peer ? net::Watch(rpc_.transport(), *asker.peer) : net::Watch(),
                                       Future<Code>(rpc_.executor())});
  if (needs_turn) co_await turns.enter();
  if (Code known = find(key)) wait->code.set(known);
  if (!wait->code.ready() && compiling_.emplace(key, &turns).second) {
    compiler_.compile(key, program, goal,
                      [this, key](Compiler::Result result) { finish(key, std::move(result)); });
  } else if (needs_turn) {
    turns.leave();
  }
  Code code = co_await wait->code;
  waits_.erase(wait);
  if (!code) unavailable("contact was lost while compiling");
  if (code->bundle.transient()) unavailable("{}", code->bundle.error());
  if (!code->bundle.error().empty()) reject("{}", code->bundle.error());
  co_return code;
}

Task<CodeService::Code> CodeService::code_of(const JobRecord& record) {
  if (Code known = find(key_for(Hash::from_bytes(record.program_hash()), Compiler::Goal::kExecutable))) {
    co_return known;
  }
  const std::string program = co_await read_program(quorum_, record);
  co_return co_await compile(decode<Program>(program), Compiler::Goal::kExecutable);
}

Task<Reply> CodeService::answer_blocks(const GetBlocks& request) {
  const Hash job = Hash::from_bytes(request.job());
  const std::optional<JobRecord> record = co_await fetch_record(quorum_, job);
  if (!record) reject("there is no job {}", job.hex());
  const Code code = co_await code_of(*record);
  Reply reply;
  if (request.hashes().empty()) *reply.mutable_data() = code->bundle.blocks();
  for (const std::string& hash : request.hashes()) {
    const auto found = code->block_index.find(Hash::from_bytes(hash));
    if (found == code->block_index.end()) reject("the job has no such block");
    reply.add_data(code->bundle.blocks(found->second));
  }
  co_return reply;
}

}  // namespace lazuli::store
