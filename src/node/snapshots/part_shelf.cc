#include "node/snapshots/part_shelf.h"

#include <spdlog/spdlog.h>

#include "store/encoding.h"

namespace lazuli::node {
namespace {

constexpr size_t kMaxPieceBytes = size_t{1} << 20;
// A part holds a heap, its stacks and its tables.
constexpr size_t kMostPartBytesPerLimit = 4;
// Of a processor: to pass it on, hash it, encrypt it and write it.
constexpr Duration kStoringPerByte = 3ns;

}  // namespace

std::string part_file_prefix(uint64_t attempt, uint32_t epoch) {
  return fmt::format("{:010}-{:010}-", attempt, epoch);
}

std::string PartShelf::file_name() const {
  constexpr size_t kDigits = 24;
  return part_file_prefix(spec_.attempt(), epoch_) +
         Hash::of(fmt::format("{} {}", run_, context_.transport.self().bytes())).hex().substr(0, kDigits);
}

void PartShelf::begin(uint32_t epoch) {
  if (draft_) context_.vault.give_up(std::exchange(draft_, nullptr));
  epoch_ = epoch;
  size_bytes_ = 0;
  bytes_ = std::string();
}

void PartShelf::on_piece(snapshot::wire::Piece& piece, size_t inline_bytes) {
  if (piece.number() < epoch_ || piece.number() <= summary_.epoch() || piece.bytes().size() > kMaxPieceBytes)
    throw Error("its worker gave a senseless piece of a snapshot");
  if (piece.number() > epoch_) begin(piece.number());
  size_bytes_ += piece.bytes().size();
  if (size_bytes_ / kMostPartBytesPerLimit > context_.settings.memory_limit_bytes)
    throw Error("its worker gave a part of a snapshot that has no end");
  if (!draft_ && (size_bytes_ <= inline_bytes || !context_.vault.exists())) {
    size_bytes_ <= inline_bytes ? bytes_ += piece.bytes() : bytes_ = std::string();
    ++shared_->credit;
    return;
  }
  if (!draft_) draft_ = context_.vault.begin(Hash::from_bytes(spec_.job()), file_name());
  if (!bytes_.empty()) context_.vault.append(draft_, std::exchange(bytes_, {}), {});
  context_.vault.append(draft_, std::move(*piece.mutable_bytes()), [shared = shared_] { ++shared->credit; });
}

void PartShelf::on_summary(snapshot::wire::Summary summary, const wire::KeptFiles& kept) {
  if (summary.epoch() < epoch_ || summary.epoch() <= summary_.epoch())
    throw Error("its worker gave a senseless part of a snapshot");
  if (summary.epoch() > epoch_) begin(summary.epoch());
  summary_ = std::move(summary);

  wire::Gathered own;
  own.set_epoch(epoch_);
  own.set_obstacle(summary_.obstacle());
  // A full node is over its limit now and then. What it wrote at such a time would fit nowhere.
  const uint64_t job_bytes = spec_.limits().memory_bytes() == 0 ? UINT64_MAX : spec_.limits().memory_bytes();
  if (summary_.heap_bytes() >= std::min<uint64_t>(context_.settings.memory_limit_bytes, job_bytes))
    own.set_obstacle(fmt::format("{} was past its limit of memory", context_.settings.name));
  spdlog::debug("a part of a snapshot: heap_bytes={} written_bytes={} paused_s={:.4f} aside_s={:.3f}",
                summary_.heap_bytes(), size_bytes_, summary_.paused_seconds(), summary_.aside_seconds());
  const double aside_seconds =
      summary_.aside_seconds() + seconds(kStoringPerByte * static_cast<int64_t>(size_bytes_));
  own.set_cost_seconds(summary_.paused_seconds() +
                       aside_seconds / static_cast<double>(context_.settings.evaluators));
  store::SnapshotPart& part = *own.add_parts();
  part.set_writer(context_.transport.self().bytes());
  part.set_heap_bytes(summary_.heap_bytes());
  if (draft_ && own.obstacle().empty()) return finish_file(std::move(own), kept);
  if (own.obstacle().empty() && bytes_.size() < size_bytes_)
    own.set_obstacle(fmt::format("it is too large for the replicas, and {} has no --snapshots folder",
                                 context_.settings.name));
  part.set_hash(store::bytes_of(Hash::of(bytes_)));
  part.set_bytes(std::move(bytes_));
  shared_->stored = std::move(own);
  begin(epoch_);
}

void PartShelf::finish_file(wire::Gathered own, const wire::KeptFiles& kept) {
  own.mutable_parts(0)->set_file(file_name());
  const auto shelve = [shared = shared_](wire::Gathered stored, const std::vector<net::Peer>& keepers) {
    for (const net::Peer& keeper : keepers) stored.mutable_parts(0)->add_keepers(keeper.bytes());
    if (!shared->stored || shared->stored->epoch() <= stored.epoch()) shared->stored = std::move(stored);
  };
  context_.vault.finish(
      std::exchange(draft_, nullptr), [=, &context = context_, job = Hash::from_bytes(spec_.job())](
                                          const Hash& hash, const std::string& obstacle) mutable {
        own.set_obstacle(obstacle);
        own.mutable_parts(0)->set_hash(store::bytes_of(hash));
        if (!obstacle.empty() || context.vault.is_shared()) return shelve(own, {});
        context.partners.spread(job, own.parts(0).file(), kept, std::bind_front(shelve, own));
      });
}

std::optional<wire::Gathered> PartShelf::take_part(uint32_t epoch) {
  return shared_->stored && shared_->stored->epoch() == epoch ? std::exchange(shared_->stored, std::nullopt)
                                                              : std::nullopt;
}

void PartShelf::fetch(const Hash& folder, const std::vector<store::SnapshotPart>& parts) {
  shared_->fetched.resize(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) {
    const store::SnapshotPart& part = parts[index];
    if (!part.has_file()) {
      if (Hash::of(part.bytes()).view() != part.hash()) {
        shared_->fetch_obstacle = "one of its parts is damaged";
        shared_->is_damaged = true;
      }
      for (size_t at = 0; at < part.bytes().size(); at += kMaxPieceBytes)
        shared_->fetched[index].push_back(part.bytes().substr(at, kMaxPieceBytes));
    } else if (!(part.keepers().empty() ? context_.vault.is_shared() : context_.vault.exists())) {
      shared_->fetch_obstacle = fmt::format("{} has no --snapshots folder", context_.settings.name);
    } else {
      ++shared_->reading;
      context_.partners.read(folder, part,
                             [shared = shared_, index](std::vector<std::string> pieces,
                                                       const std::string& obstacle, bool is_damaged) {
                               shared->is_damaged = shared->is_damaged || is_damaged;
                               --shared->reading;
                               shared->fetched[index] = std::move(pieces);
                               if (!obstacle.empty()) shared->fetch_obstacle = obstacle;
                             });
    }
  }
}

}  // namespace lazuli::node
