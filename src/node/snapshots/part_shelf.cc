#include "node/snapshots/part_shelf.h"

#include <spdlog/spdlog.h>

#include <set>

#include "node/snapshots/files_in_use.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

constexpr size_t kMaxPieceBytes = size_t{1} << 20;
// A part holds a heap, its stacks and its tables.
constexpr size_t kMostPartBytesPerLimit = 4;
// Of a processor: to pass it on, encrypt it, write it and have a partner do so.
constexpr Duration kStoringPerByte = 3ns;
constexpr const char* kLostFile = "one of its files has gone";

}  // namespace

struct PartShelf::Storing {
  void on_spread(store::SnapshotPart* file, const std::optional<std::vector<net::Peer>>& keepers) {
    if (!keepers) {
      shared->broken_epoch = std::max(shared->broken_epoch, own.epoch());
      if (own.obstacle().empty()) own.set_obstacle(kLostFile);
    }
    for (const net::Peer& keeper : keepers.value_or(std::vector<net::Peer>()))
      file->add_keepers(keeper.bytes());
    if (--open_files == 0 && (!shared->stored || shared->stored->epoch() <= own.epoch()))
      shared->stored = own;
  }

  std::shared_ptr<Shared> shared;
  wire::Gathered own;
  int open_files = 0;
};

std::string PartShelf::file_suffix() const {
  constexpr size_t kDigits = 24;
  return Hash::of(fmt::format("{} {}", run_, context_.transport.self().bytes())).hex().substr(0, kDigits);
}

std::string PartShelf::file_name(uint32_t epoch) const {
  return part_file_prefix(spec_.attempt(), epoch) + file_suffix();
}

void PartShelf::open_file() {
  if (!draft_) draft_ = context_.vault.begin(Hash::from_bytes(spec_.job()), file_name(epoch_));
  const std::string bytes = std::exchange(bytes_, {});
  for (size_t at = 0; at < bytes.size(); at += kMaxPieceBytes)
    context_.vault.append(draft_, bytes.substr(at, kMaxPieceBytes), {});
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
  if (size_bytes_ / kMostPartBytesPerLimit >
      context_.settings.memory_limit_bytes + context_.settings.disk_bytes)
    throw Error("its worker gave a part of a snapshot that has no end");
  if (!draft_ && (size_bytes_ <= inline_bytes || !context_.vault.exists())) {
    size_bytes_ <= inline_bytes ? bytes_ += piece.bytes() : bytes_ = std::string();
    ++shared_->credit;
    return;
  }
  open_file();
  context_.vault.append(draft_, std::move(*piece.mutable_bytes()), [shared = shared_] { ++shared->credit; });
}

void PartShelf::on_summary(snapshot::wire::Summary summary, const wire::Cut& cut) {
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
  if (!std::ranges::all_of(summary_.bases(), [&](uint32_t epoch) { return shared_->files.contains(epoch); }))
    own.set_obstacle(kLostFile);
  if (own.obstacle().empty() && (draft_ || !summary_.bases().empty())) {
    open_file();
    return finish_file(std::move(own), cut);
  }
  if (own.obstacle().empty() && bytes_.size() < size_bytes_)
    own.set_obstacle(fmt::format("it is too large for the replicas, and {} has no --snapshots folder",
                                 context_.settings.name));
  part.set_hash(store::bytes_of(Hash::of(bytes_)));
  part.set_bytes(std::move(bytes_));
  shared_->stored = std::move(own);
  begin(epoch_);
}

wire::KeptFiles PartShelf::own_kept_files(const wire::Cut& cut) {
  std::set<uint32_t> epochs(summary_.bases().begin(), summary_.bases().end());
  for (const auto& [epoch, file] : shared_->files) {
    if (epoch < cut.epoch() && std::ranges::count(cut.kept_epochs(), epoch) == 0) continue;
    epochs.insert(epoch);
    epochs.insert(file.bases.begin(), file.bases.end());
  }
  std::erase_if(shared_->files, [&](const auto& file) { return !epochs.contains(file.first); });
  wire::KeptFiles kept;
  for (const uint32_t epoch : epochs) kept.add_prefixes(file_name(epoch));
  kept.set_first_new(cut.kept().first_new());
  kept.set_suffix(file_suffix());
  return kept;
}

// The bases are spread again, in case a partner has gone.
void PartShelf::finish_file(wire::Gathered own, const wire::Cut& cut) {
  const Hash job = Hash::from_bytes(spec_.job());
  const std::vector kept{cut.kept(), own_kept_files(cut)};
  if (!context_.vault.is_shared()) remove_unkept(context_.vault, job, kept.back());
  store::SnapshotPart& part = *own.mutable_parts(0);
  part.set_file(file_name(epoch_));
  for (const uint32_t epoch : summary_.bases()) {
    store::SnapshotPart& base = *part.add_bases();
    base.set_file(file_name(epoch));
    base.set_hash(store::bytes_of(shared_->files.at(epoch).hash));
  }

  const auto storing = std::make_shared<Storing>(shared_, std::move(own), 1 + summary_.bases().size());
  const std::vector bases(summary_.bases().begin(), summary_.bases().end());
  context_.vault.finish(std::exchange(draft_, nullptr), [=, &partners = context_.partners](
                                                            const Hash& hash, const std::string& obstacle) {
    storing->shared->files[storing->own.epoch()] = {hash, bases};
    storing->own.set_obstacle(obstacle);
    store::SnapshotPart& newest = *storing->own.mutable_parts(0);
    newest.set_hash(store::bytes_of(hash));
    const auto spread = [&](store::SnapshotPart& file) {
      partners.spread(job, file.file(), kept, std::bind_front(&Storing::on_spread, storing, &file));
    };
    spread(newest);
    std::ranges::for_each(*newest.mutable_bases(), spread);
  });
}

std::optional<wire::Gathered> PartShelf::take_part(uint32_t epoch) {
  return shared_->stored && shared_->stored->epoch() == epoch ? std::exchange(shared_->stored, std::nullopt)
                                                              : std::nullopt;
}

}  // namespace lazuli::node
