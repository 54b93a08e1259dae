#include "table/mailbox.h"

#include <algorithm>

#include "base/freed_pages.h"

namespace lazuli::table {
namespace {

constexpr size_t kClosedRemembered = 64;
// A shard with less mail has it sorted only once.
constexpr size_t kLooseBlocks = 3;
// For the sheets of one tray that are still being filled.
constexpr size_t kLimitPerOpenSheets = 4;

constexpr auto kLastUse = [](const auto& box) { return box.second.last_use; };

}  // namespace

Mailbox::Tray::Tray(Stretch stretch, int depth)
    : first(Zone::of_hash(depth, stretch.first)),
      bins(Zone::of_hash(depth, stretch.last).number - first.number + 1) {}

void Mailbox::add_part(Tray& tray, size_t bin, const Piece& piece, const Entries& part) {
  if (part.empty()) return;
  const size_t open_bytes = stock_.limit_bytes / kLimitPerOpenSheets / tray.bins.size();
  if (!piece.is_of_set) return tray.bins[bin].add(piece.origin.rank(), part, stock_, open_bytes);
  const size_t run_hashes =
      std::clamp(open_bytes / sizeof(Word), max_block_weight() / 64 + 1, kLooseBlocks * max_block_weight());
  // Bins fill alike, and should not all be packed at once.
  tray.bins[bin].add_loose(part.hashes(), stock_, run_hashes - run_hashes / 256 * (bin % 32));
}

void Mailbox::add(const Piece& piece) {
  std::shared_ptr<Tray> tray = admit(piece);
  if (!tray) return;
  Entries rest = piece.entries;
  for (size_t bin = 0; bin < tray->bins.size() && !rest.empty(); ++bin)
    add_part(*tray, bin, piece, rest.take_up_to(tray->zone_of(bin).stretch().last));
  ++std::exchange(tray, nullptr)->filed;
  drop_excess();
}

// Of a large set, a piece has only a few hashes for each bin, whose lock passes from core to core. So
// neighbouring pieces are dealt again together.
void Mailbox::add(std::string_view letter, absl::FunctionRef<void(uint64_t, size_t)> note) {
  constexpr int kLeastGatheredDepth = 9;
  thread_local std::vector<std::vector<Word>> parts;
  std::shared_ptr<Tray> tray;
  size_t pieces = 0;
  const auto finish = [&] {
    if (!tray) return;
    for (size_t bin = 0; bin < tray->bins.size(); ++bin)
      add_part(*tray, bin, {.is_of_set = true}, Entries::without_tails(parts[bin]));
    std::exchange(tray, nullptr)->filed += std::exchange(pieces, 0);
    drop_excess();
  };
  read_pieces(letter, [&](const Piece& piece) {
    note(piece.origin.exchange, piece.entries.size());
    if (!piece.is_of_set || Zone{piece.origin.source}.depth() < kLeastGatheredDepth) return add(piece);
    const std::shared_ptr<Tray> own = admit(piece);
    if (!own) return;
    if (own != tray) {
      finish();
      tray = own;
      parts.resize(tray->bins.size());
      for (std::vector<Word>& part : parts) part.clear();
    }
    const int depth = tray->first.depth();
    for (const Word hash : piece.entries.hashes())
      parts.at(Zone::of_hash(depth, hash).number - tray->first.number).push_back(hash);
    ++pieces;
  });
  finish();
}

void Mailbox::hold(const Piece& piece) {
  Sheet sheet(stock_, piece.bytes());
  add_piece(sheet.bytes(), piece);
  if (stock_.is_tight()) sheet.move_to_disk();
  if (const std::scoped_lock lock(mutex_); std::ranges::count(closed_, piece.origin.exchange) == 0) {
    Box& box = boxes_[piece.origin.exchange];
    box.last_use = ++uses_;
    box.held_depth = Zone{piece.origin.source}.depth();
    box.held.push_back(std::move(sheet));
  }
  drop_excess();
}

std::optional<int> Mailbox::held_depth(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  const auto box = boxes_.find(exchange);
  return box == boxes_.end() || box->second.held.empty() ? std::nullopt
                                                         : std::optional(box->second.held_depth);
}

void Mailbox::release(uint64_t exchange, absl::FunctionRef<void(const Piece&)> post) {
  const std::scoped_lock releasing(releasing_);
  std::vector<Sheet> held;
  if (const std::scoped_lock lock(mutex_); boxes_.contains(exchange)) held.swap(boxes_.at(exchange).held);
  while (!held.empty()) {
    const std::shared_ptr<const Letter> letter = held.back().read();
    held.pop_back();
    if (letter) read_pieces(*letter, post);
  }
}

void Mailbox::drop_excess() {
  if (!stock_.is_over()) return;
  const std::scoped_lock lock(mutex_);
  while (stock_.is_over() && !boxes_.empty()) drop(std::ranges::min_element(boxes_, {}, kLastUse)->first);
}

std::shared_ptr<Mailbox::Tray> Mailbox::admit(const Piece& piece) {
  const std::scoped_lock lock(mutex_);
  keep_pages();
  if (std::ranges::count(closed_, piece.origin.exchange) > 0) return nullptr;
  Box& box = boxes_[piece.origin.exchange];
  box.last_use = ++uses_;
  box.added_bytes += piece.bytes();
  std::shared_ptr<Tray>& tray = box.trays[piece.stretch];
  if (!tray) tray = std::make_shared<Tray>(piece.stretch, Zone{piece.origin.source}.depth());
  return tray->ranks.insert(piece.origin.rank()).second ? tray : nullptr;
}

void Mailbox::add_spare(uint64_t exchange, Zone zone, std::string_view spare) {
  const Runs runs = runs_of(spare);
  std::shared_ptr<Tray> tray = admit({{exchange, static_cast<uint32_t>(zone.number)}, zone.stretch()});
  if (!tray) return;
  for (const Run run : runs) tray->bins.front().add_run(run, stock_);
  ++std::exchange(tray, nullptr)->filed;
  drop_excess();
}

std::shared_ptr<Mailbox::Tray> Mailbox::fullest_tray(const Claim& claim) {
  const auto box = boxes_.find(claim.exchange);
  if (box == boxes_.end()) return nullptr;
  box->second.last_use = ++uses_;
  std::shared_ptr<Tray> fullest;
  for (const auto& [stretch, tray] : box->second.trays)
    if (stretch.covers(claim.zone.stretch()) && (!fullest || tray->filed > fullest->filed)) fullest = tray;
  return fullest;
}

std::pair<std::shared_ptr<Bin>, int> Mailbox::complete_bin(const Claim& claim) {
  const std::scoped_lock lock(mutex_);
  const std::shared_ptr<Tray> tray = fullest_tray(claim);
  if (!tray) return {};
  const int levels = claim.zone.depth() - tray->first.depth();
  if (tray->filed != claim.blocks || levels < 0) return {};
  return {{tray, &tray->bins.at((claim.zone.number >> levels) - tray->first.number)}, levels};
}

std::shared_ptr<const Bin::Contents> Mailbox::find(const Claim& claim) {
  const std::shared_ptr<Bin> bin = complete_bin(claim).first;
  return bin ? bin->open() : nullptr;
}

void Mailbox::finish(const Claim& claim) {
  if (const auto [bin, levels] = complete_bin(claim); bin) bin->finish(levels);
}

std::optional<size_t> Mailbox::count(const Claim& claim) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(closed_, claim.exchange) > 0) return std::nullopt;
  const std::shared_ptr<const Tray> tray = fullest_tray(claim);
  return tray ? tray->filed.load() : 0;
}

size_t Mailbox::last_exchange_bytes() {
  const std::scoped_lock lock(mutex_);
  return boxes_.empty() ? 0 : std::ranges::max_element(boxes_, {}, kLastUse)->second.added_bytes;
}

void Mailbox::close(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  drop(exchange);
}

// The next exchange will have about as much mail.
void Mailbox::keep_pages() {
  constexpr size_t kLeastMailBytes = size_t{1} << 20;
  constexpr size_t kKeptPerMail = 4;  // Letters also leave, and are copied on the way.
  constexpr size_t kLimitPerKept = 4;
  if (bytes() >= kLeastMailBytes)
    keep_freed_pages(std::min(kKeptPerMail * std::bit_floor(bytes()), stock_.limit_bytes / kLimitPerKept));
}

void Mailbox::shed() {
  const auto moves = [](const auto& tray) {
    return std::ranges::all_of(tray.second->bins, &Bin::move_to_disk);
  };
  const std::scoped_lock lock(mutex_);
  for (auto next = boxes_.begin(); next != boxes_.end();) {
    const auto& [exchange, box] = *next++;
    if (!std::ranges::all_of(box.trays, moves)) drop(exchange);
  }
}

void Mailbox::drop(uint64_t exchange) {
  boxes_.erase(exchange);
  closed_.push_back(exchange);
  if (closed_.size() > kClosedRemembered) closed_.pop_front();
}

}  // namespace lazuli::table
