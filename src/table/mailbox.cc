#include "table/mailbox.h"

#include <malloc.h>

#include <algorithm>
#include <climits>

#include "base/error.h"

namespace lazuli::table {
namespace {

constexpr size_t kLabelWords = 5;
constexpr size_t kClosedRemembered = 64;

}  // namespace

void add_piece(Letter& letter, Origin origin, Stretch stretch, const Entries& entries) {
  const size_t words = entries.copy_words();
  letter.insert(letter.end(), {origin.exchange, Word{origin.source} << 32 | origin.block, stretch.first,
                               stretch.last, words});
  letter.resize(letter.size() + words);
  entries.copy_to(&letter[letter.size() - words]);
}

void Mailbox::receive(Letter letter, std::optional<uint64_t> exchange) {
  const auto shared = std::make_shared<const Letter>(std::move(letter));
  const std::scoped_lock lock(mutex_);
  for (std::span<const Word> rest = *shared; !rest.empty();) {
    if (rest.size() < kLabelWords || rest[4] > rest.size() - kLabelWords)
      throw Error("malformed data: a letter ends early");
    const std::span<const Word> piece = rest.first(kLabelWords + rest[4]);
    rest = rest.subspan(piece.size());
    const Entries entries = Entries::checked(piece.subspan(kLabelWords));
    if (std::ranges::count(closed_, exchange.value_or(piece[0])) > 0) continue;
    Box& box = boxes_[exchange.value_or(piece[0])];
    Tray& tray = box.trays[{piece[2], piece[3]}];
    if (tray.complete || !tray.arrived.try_emplace(piece[1], Piece{piece[1], shared, entries}).second)
      continue;
    box.last_use = ++uses_;
    box.bytes += piece.size_bytes() + sizeof(Piece);
    bytes_ += piece.size_bytes() + sizeof(Piece);
  }
  while (bytes_ > limit_bytes_)
    drop(std::ranges::min_element(boxes_, {}, [](const auto& box) { return box.second.last_use; })->first);
}

Mailbox::Tray* Mailbox::fullest_tray(const Claim& claim) {
  const auto box = boxes_.find(claim.exchange);
  if (box == boxes_.end()) return nullptr;
  box->second.last_use = ++uses_;
  Tray* fullest = nullptr;
  for (auto& [stretch, tray] : box->second.trays)
    if (stretch.covers(claim.zone.stretch()) && (fullest == nullptr || tray.size() > fullest->size()))
      fullest = &tray;
  return fullest;
}

Mailbox::Pieces Mailbox::find(const Claim& claim) {
  const std::scoped_lock lock(mutex_);
  Tray* tray = fullest_tray(claim);
  if (tray == nullptr || (claim.blocks != 0 && tray->size() != claim.blocks)) return nullptr;
  if (!tray->complete) {
    std::vector<Piece> pieces;
    for (auto& [origin, piece] : std::exchange(tray->arrived, {})) pieces.push_back(std::move(piece));
    std::ranges::sort(pieces, {}, &Piece::origin);
    tray->complete = std::make_shared<const std::vector<Piece>>(std::move(pieces));
  }
  return tray->complete;
}

std::optional<size_t> Mailbox::count(const Claim& claim) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(closed_, claim.exchange) > 0) return std::nullopt;
  const Tray* tray = fullest_tray(claim);
  return tray == nullptr ? 0 : tray->size();
}

void Mailbox::close(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  keep_pages();
  drop(exchange);
}

// The next exchange will have about as much mail. So glibc should not give its pages back, only to take a
// fault on each. Nothing counts those that it keeps, until a full node trims them.
void Mailbox::keep_pages() {
  constexpr size_t kLeastMailBytes = size_t{1} << 20;
  constexpr size_t kKeptPerMail = 4;  // Letters also leave, and are copied on the way.
  constexpr size_t kLimitPerKept = 4;
  constexpr int kLeastMappedBytes = 4 << 20;
  const size_t wanted_bytes =
      std::min({kKeptPerMail * bytes_, limit_bytes_ / kLimitPerKept, size_t{INT_MAX}});
  if (bytes_ < kLeastMailBytes || wanted_bytes <= kept_bytes_) return;
  kept_bytes_ = wanted_bytes;
  mallopt(M_MMAP_THRESHOLD, kLeastMappedBytes);  // Setting the other stops this one from adapting.
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(kept_bytes_));
}

void Mailbox::clear() {
  const std::scoped_lock lock(mutex_);
  while (!boxes_.empty()) drop(boxes_.begin()->first);
}

void Mailbox::drop(uint64_t exchange) {
  if (const auto box = boxes_.extract(exchange)) bytes_ -= box.mapped().bytes;
  closed_.push_back(exchange);
  if (closed_.size() > kClosedRemembered) closed_.pop_front();
}

}  // namespace lazuli::table
