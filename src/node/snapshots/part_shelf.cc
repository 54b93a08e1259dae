#include "node/snapshots/part_shelf.h"

#include <spdlog/spdlog.h>

#include <set>

#include "blob/catalogue.h"
#include "node/snapshots/files_in_use.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

constexpr size_t kMaxPieceBytes = size_t{1} << 20;
// A part holds a heap, its stacks and its tables.
constexpr size_t kMostPartBytesPerLimit = 4;
// Of a processor: to pass it on, encrypt it, write it and have a partner do so.
constexpr Duration kStoringPerByte = 2ns;
constexpr Duration kCheckingPerByte = 1ns;
// So that checks take about 1% of a processor, however often snapshots come.
constexpr double kCheckedBytesPerSecond = 8 << 20;
constexpr size_t kSuffixDigits = 24;
constexpr uint32_t kLongestRestEpochs = 64;
constexpr const char* kLostFile = "one of its files has gone, or is damaged";

void give_up(Partners& partners, const net::Peer& keeper, const Vault::File& file) {
  wire::PartRequest request = request_about(file);
  request.set_give_up(true);
  partners.call(keeper, std::move(request), [](const wire::PartReply& /*reply*/) {});
}

}  // namespace

std::string PartShelf::file_suffix() const {
  return Hash::of(fmt::format("{} {}", run_id_bytes(run_), context_.transport.self().bytes()))
      .hex()
      .substr(0, kSuffixDigits);
}

Vault::File PartShelf::file_of(uint32_t epoch) const {
  return {Hash::from_bytes(spec_.job()), part_file_prefix(spec_.attempt(), epoch) + file_suffix()};
}

bool PartShelf::inherit(const std::vector<RestoredFile>& files) {
  const net::Peer self = context_.transport.self();
  for (uint32_t number = blob::kFirstRestoredFile; const RestoredFile& file : files) {
    const std::string& name = file.record.file();
    files_[number] = {.name = name,
                      .keeper = self,
                      .source = file.source == self ? std::nullopt : std::optional(file.source),
                      .keepers = {file.record.keepers().begin(), file.record.keepers().end()},
                      .is_shared = file.record.keepers().empty(),
                      .hash = Hash::from_bytes(file.record.hash()),
                      .bytes = file.bytes};
    last_keepers_ = files_[number].keepers;
    restored_.push_back(number++);
    restored_suffixes_.insert(name.substr(name.size() - std::min(name.size(), kSuffixDigits)));
  }
  return !files.empty();
}

void PartShelf::begin(uint32_t epoch) {
  if (part_->state == State::kSending) give_up(context_.partners, part_->file.keeper, file_of(part_->epoch));
  *credit_ += part_->uncredited_pieces;
  part_ = std::make_shared<Part>(epoch);
}

void PartShelf::call(const net::Peer& node, wire::PartRequest request, Partners::OnReply done) {
  context_.partners.call(node, std::move(request),
                         [part = std::weak_ptr(part_), done = std::move(done)](wire::PartReply reply) {
                           if (!part.expired()) done(std::move(reply));
                         });
}

void PartShelf::on_piece(snapshot::wire::Piece& piece, size_t inline_bytes) {
  if (piece.number() < part_->epoch || piece.number() <= summary_.epoch() ||
      piece.bytes().size() > kMaxPieceBytes)
    throw Error("its worker gave a senseless piece of a snapshot");
  if (piece.number() > part_->epoch) begin(piece.number());
  Part& part = *part_;
  part.file.bytes += piece.bytes().size();
  if (part.file.bytes / kMostPartBytesPerLimit >
      context_.settings.memory_limit_bytes + context_.settings.disk_bytes)
    throw Error("its worker gave a part of a snapshot that has no end");
  if (part.state == State::kSending) return send(std::move(*piece.mutable_bytes()), 1);
  part.held += piece.bytes();
  if (part.state == State::kHomeless && part.file.bytes > kMostInlineBytes) part.held = std::string();
  ++(part.state == State::kSeeking ? part.uncredited_pieces : *credit_);
  if (part.state == State::kHolding && part.file.bytes > inline_bytes) seek();
}

void PartShelf::seek() {
  // If a second node cannot write there either, it is the folder that fails.
  constexpr size_t kTriesOfSharedFolder = 2;
  std::deque<net::Peer> nodes = context_.partners.choose().candidates;
  nodes.push_front(context_.transport.self());
  const size_t shared_tries = context_.vault.is_shared() ? std::min(kTriesOfSharedFolder, nodes.size()) : 0;
  for (size_t node = 0; node < shared_tries; ++node)
    part_->places.push_back({.node = nodes[node], .must_be_shared = true});
  for (const net::Peer& node : nodes) part_->places.push_back({node});
  for (const net::Peer& node : nodes) {
    if (!rests_.empty()) part_->places.push_back({.node = node, .may_have_failed = true});
  }
  part_->state = State::kSeeking;
  ask_next_place();
}

void PartShelf::ask_next_place() {
  const Place place = part_->places.front();
  const Vault::File file = file_of(part_->epoch);
  wire::PartRequest request = request_about(file);
  request.mutable_open()->set_must_be_shared(place.must_be_shared);
  for (const auto& [folder, rest] : rests_) {
    if (folder.first != place.node || place.may_have_failed || part_->epoch > rest.until_epoch) continue;
    request.mutable_open()->add_shunned_marks(folder.second);
    if (part_->refusal.empty()) part_->refusal = rest.reason;
  }
  context_.partners.call(
      place.node, std::move(request),
      [=, this, part = std::weak_ptr(part_), &partners = context_.partners](const wire::PartReply& reply) {
        if (!part.expired()) return on_opened(reply);
        if (reply.obstacle().empty()) give_up(partners, place.node, file);
      });
}

void PartShelf::on_opened(const wire::PartReply& reply) {
  Part& part = *part_;
  part.file.keeper = part.places.front().node;
  part.places.pop_front();
  if (part.refusal.empty()) part.refusal = reply.obstacle();
  if (!reply.obstacle().empty() && !part.places.empty()) return ask_next_place();

  *credit_ += std::exchange(part.uncredited_pieces, 0);
  part.state = reply.obstacle().empty() ? State::kSending : State::kHomeless;
  part.file.is_shared = part.state == State::kSending && reply.is_shared();
  if (!reply.marks().empty()) part.file.mark = reply.marks(0);
  if (context_.vault.is_shared() && !part.file.is_shared &&
      std::exchange(detour_, part.refusal) != part.refusal)
    spdlog::warn("job {} cannot use the --snapshots folder: {}", Hash::from_bytes(spec_.job()).hex(),
                 detour_);
  if (part.state == State::kSending) {
    const std::string held = std::exchange(part.held, {});
    for (size_t at = 0; at < held.size(); at += kMaxPieceBytes) send(held.substr(at, kMaxPieceBytes), 0);
  }
  if (part.own) conclude();
}

void PartShelf::send(std::string bytes, size_t credit) {
  if (!part_->failure.empty()) {
    *credit_ += credit;
    return;
  }
  wire::PartRequest request = request_about(file_of(part_->epoch));
  request.set_append(std::move(bytes));
  context_.partners.call(
      part_->file.keeper, std::move(request),
      [credit, total = credit_, weak = std::weak_ptr(part_)](const wire::PartReply& reply) {
        *total += credit;
        if (const auto part = weak.lock(); part && part->failure.empty()) part->failure = reply.obstacle();
      });
}

void PartShelf::on_summary(snapshot::wire::Summary summary, bool sweeps_shared) {
  if (summary.epoch() < part_->epoch || summary.epoch() <= summary_.epoch())
    throw Error("its worker gave a senseless part of a snapshot");
  if (summary.epoch() > part_->epoch) begin(summary.epoch());
  summary_ = std::move(summary);
  spdlog::debug("a part of a snapshot: heap_bytes={} written_bytes={} paused_s={:.4f} aside_s={:.3f}",
                summary_.heap_bytes(), part_->file.bytes, summary_.paused_seconds(),
                summary_.aside_seconds());
  part_->sweeps_shared = sweeps_shared;
  size_t check_bytes = bytes_to_check(part_->file.bytes);
  for (const uint32_t number : summary_.bases()) {
    if (const auto base = files_.find(number); base != files_.end())
      check_bytes += bytes_to_check(base->second.bytes);
  }
  unchecked_seconds_ += summary_.interval_seconds();
  if (unchecked_seconds_ * kCheckedBytesPerSecond >= static_cast<double>(check_bytes))
    part_->check_bytes = check_bytes;
  part_->own = describe_part();
  if (part_->state != State::kSeeking) conclude();
}

wire::Gathered PartShelf::describe_part() const {
  wire::Gathered own;
  own.set_epoch(part_->epoch);
  own.set_obstacle(summary_.obstacle());
  // A full node is over its limit now and then. What it wrote at such a time would fit nowhere.
  const uint64_t job_bytes = spec_.limits().memory_bytes() == 0 ? UINT64_MAX : spec_.limits().memory_bytes();
  const uint64_t room_bytes = std::min<uint64_t>(context_.settings.memory_limit_bytes, job_bytes);
  if (summary_.heap_bytes() >= room_bytes)
    own.set_obstacle(fmt::format("{} was past its limit of memory", context_.settings.name));
  const Duration storing = kStoringPerByte * static_cast<int64_t>(part_->file.bytes) +
                           kCheckingPerByte * static_cast<int64_t>(part_->check_bytes);
  own.set_cost_seconds(summary_.paused_seconds() + (summary_.aside_seconds() + seconds(storing)) /
                                                       static_cast<double>(context_.settings.evaluators));
  store::SnapshotPart& record = *own.add_parts();
  record.set_writer(context_.transport.self().bytes());
  record.set_room_bytes(room_bytes);
  record.set_heap_bytes(summary_.heap_bytes());
  record.set_spilled_bytes(summary_.spilled_bytes());
  return own;
}

void PartShelf::conclude() {
  Part& part = *part_;
  wire::Gathered& own = part.own.value();
  if (!own.obstacle().empty()) return fail(own.obstacle());
  if (!std::ranges::all_of(summary_.bases(), [&](uint32_t epoch) { return files_.contains(epoch); })) {
    build_on_none_up_to(part.epoch);
    return fail(kLostFile);
  }
  if (part.state == State::kHolding && !summary_.bases().empty()) return seek();
  if (part.state == State::kSending) {
    part.state = State::kSpreading;
    wire::PartRequest request = request_about(file_of(part.epoch));
    part.failure.empty() ? request.set_finish(true) : request.set_give_up(true);
    return call(part.file.keeper, std::move(request), std::bind_front(&PartShelf::on_finished, this));
  }
  if (part.held.size() < part.file.bytes || !summary_.bases().empty()) {
    build_on_none_up_to(part.epoch);
    return fail(fmt::format("no disk can take the part of {}: {}", context_.settings.name, part.refusal));
  }
  own.mutable_parts(0)->set_hash(store::bytes_of(Hash::of(part.held)));
  own.mutable_parts(0)->set_bytes(std::exchange(part.held, {}));
  part.state = State::kStored;
}

void PartShelf::fail(std::string obstacle) {
  if (part_->state == State::kSending) give_up(context_.partners, part_->file.keeper, file_of(part_->epoch));
  part_->own.value().set_obstacle(std::move(obstacle));
  part_->held = std::string();
  part_->state = State::kStored;
}

void PartShelf::on_finished(const wire::PartReply& reply) {
  Part& part = *part_;
  if (part.failure.empty()) part.failure = reply.obstacle();
  if (part.failure.empty() && reply.hash().size() != sizeof(Hash)) part.failure = "its keeper gave no hash";
  if (!part.failure.empty()) {
    Rest& rest = rests_[{part.file.keeper, part.file.mark}];
    rest.epochs = std::min(2 * rest.epochs, kLongestRestEpochs);
    rest.until_epoch = part.epoch + rest.epochs;
    rest.reason = part.failure;
    part.own.value().set_is_worth_repeating(true);
    return fail(part.failure);
  }
  part.file.name = file_of(part.epoch).name;
  part.file.keepers = last_keepers_;
  part.file.hash = Hash::from_bytes(reply.hash());
  part.file.bases.assign(summary_.bases().begin(), summary_.bases().end());
  files_[part.epoch] = part.file;
  spread();
}

// So are the bases again, in case one has been damaged or a partner has gone.
void PartShelf::spread() {
  Part& part = *part_;
  const std::vector<wire::KeptFiles> own_kept = own_kept_files();
  wire::Gathered& own = part.own.value();
  std::vector<std::pair<uint32_t, store::SnapshotPart*>> records{{part.epoch, own.mutable_parts(0)}};
  for (const uint32_t epoch : part.file.bases) records.emplace_back(epoch, own.mutable_parts(0)->add_bases());
  part.unspread_files = records.size();
  const uint32_t turn = part.check_bytes > 0 ? ++turn_ : kNoTurn;
  if (turn != kNoTurn) unchecked_seconds_ = 0;
  for (std::set<net::Peer> keepers; const auto& [number, record] : records) {
    const File& file = files_.at(number);
    record->set_file(file.name);
    record->set_hash(store::bytes_of(file.hash));
    if (context_.vault.is_shared() && !file.is_shared) {
      own.set_detour(detour_);
      if (part.file.is_shared) build_on_none_up_to(part.epoch);
    }
    wire::PartRequest request = request_about({Hash::from_bytes(spec_.job()), file.name}, file.hash);
    request.mutable_former_keepers()->Add(file.keepers.begin(), file.keepers.end());
    if (file.source) request.set_source(file.source->bytes());
    request.set_spread(turn);
    if (keepers.insert(file.keeper).second) {
      *request.add_kept() = cut_.kept();
      request.mutable_kept()->Add(own_kept.begin(), own_kept.end());
      request.set_sweeps_shared(part.sweeps_shared);
    }
    call(file.keeper, std::move(request), std::bind_front(&PartShelf::on_spread, this, number, record));
  }
}

void PartShelf::on_spread(uint32_t number, store::SnapshotPart* file, const wire::PartReply& reply) {
  File& kept = files_.at(number);
  kept.source.reset();
  kept.keepers.assign(reply.keepers().begin(), reply.keepers().end());
  if (number == part_->epoch) last_keepers_ = kept.keepers;
  wire::Gathered& own = part_->own.value();
  *file->mutable_keepers() = reply.keepers();
  *file->mutable_marks() = reply.marks();
  if (!reply.obstacle().empty()) {
    build_on_none_up_to(part_->epoch);
    own.set_obstacle(reply.is_lacking() ? kLostFile : reply.obstacle());
    own.set_is_worth_repeating(true);
    if (reply.is_lacking() && file != &own.parts(0)) own.set_has_lost_base(true);
  }
  if (--part_->unspread_files == 0) part_->state = State::kStored;
}

std::vector<wire::KeptFiles> PartShelf::own_kept_files() {
  const auto& kept_epochs = cut_.kept_epochs();
  if (kept_epochs.size() >= 2 && kept_epochs[0] > 0 && kept_epochs[1] > 0) restored_.clear();
  std::set<uint32_t> numbers(restored_.begin(), restored_.end());
  for (const auto& [number, file] : files_) {
    const bool is_old =
        number < std::min(cut_.epoch(), part_->epoch) && std::ranges::count(kept_epochs, number) == 0;
    if (is_old || number >= blob::kFirstRestoredFile) continue;
    numbers.insert(number);
    numbers.insert(file.bases.begin(), file.bases.end());
  }
  std::erase_if(files_, [&](const auto& file) { return !numbers.contains(file.first); });
  wire::KeptFiles kept;
  for (const auto& [number, file] : files_) kept.add_prefixes(file.name);
  kept.set_first_new(cut_.kept().first_new());
  kept.set_suffix(file_suffix());
  std::vector<wire::KeptFiles> lists{kept};
  // No other node builds on the files of the writers that this one has taken over from.
  for (const std::string& suffix : restored_suffixes_) {
    if (restored_.empty()) lists.emplace_back(kept).set_suffix(suffix);
  }
  return lists;
}

std::optional<wire::Gathered> PartShelf::take_part(uint32_t epoch) {
  if (part_->epoch != epoch || part_->state != State::kStored) return std::nullopt;
  return std::exchange(part_->own, std::nullopt);
}

}  // namespace lazuli::node
