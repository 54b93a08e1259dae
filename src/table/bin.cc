#include "table/bin.h"

#include <algorithm>
#include <utility>

#include "table/letter.h"

namespace lazuli::table {

// A piece may have only a few entries. So it is a block with its rank in place of its repeats, and without
// its last word.
void Bin::add(Word rank, const Entries& entries, Stock& stock, size_t most_bytes) {
  const size_t bytes = entries.copy_words() * sizeof(Word);
  const std::scoped_lock lock(mutex_);
  if (contents_ || unfinished_share_ <= 0) return;
  added_bytes_ += bytes;
  if (sheets_.empty() || sheets_.back().room_bytes() < bytes) {
    if (!sheets_.empty() && stock.is_tight()) sheets_.back().move_to_disk();
    sheets_.emplace_back(stock, std::max(bytes, std::min(added_bytes_ / 2, most_bytes)));
  }
  std::string& sheet = sheets_.back().bytes();
  entries.append_to(sheet, rank);
  sheet.resize(sheet.size() - sizeof(Word));
}

std::shared_ptr<const Bin::Contents> Bin::open() {
  const std::scoped_lock lock(mutex_);
  if (contents_ || unfinished_share_ <= 0) return contents_;
  Contents contents;
  std::vector<std::pair<Word, std::span<const Word>>> ranked;
  for (const Sheet& sheet : sheets_) {
    if (!contents.sheets.emplace_back(sheet.read())) {
      discard();
      return nullptr;
    }
    for (std::span<const Word> rest = words_of(*contents.sheets.back()); !rest.empty();
         rest = rest.subspan(Entries(rest).copy_words() - 1))
      ranked.emplace_back(rest[kRepeatsWord], rest);
  }
  std::ranges::sort(ranked, {}, [](const auto& piece) { return piece.first; });
  contents.pieces.reserve(ranked.size());
  for (const auto& [rank, block] : ranked) contents.pieces.emplace_back(block);
  return contents_ = std::make_shared<const Contents>(std::move(contents));
}

void Bin::finish(int levels) {
  const std::scoped_lock lock(mutex_);
  unfinished_share_ -= 1 / static_cast<double>(Word{1} << levels);
  if (unfinished_share_ <= 0) discard();
}

void Bin::discard() {
  unfinished_share_ = 0;
  sheets_.clear();
  contents_.reset();
}

bool Bin::move_to_disk() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(sheets_, &Sheet::move_to_disk);
}

}  // namespace lazuli::table
