#include "table/bin.h"

#include <algorithm>
#include <utility>

#include "table/letter.h"
#include "table/packed.h"

namespace lazuli::table {
namespace {

constexpr size_t kLeastLooseBytes = 256;
// The allocator maps larger ones afresh.
constexpr size_t kMostSheetBytes = size_t{120} << 10;

// Returns whether all could be read.
bool sort_loose(std::span<const Sheet> sheets, Allocate allocate) {
  std::vector<std::shared_ptr<const std::string>> held;
  std::vector<Entries> pieces;
  for (const Sheet& sheet : sheets) {
    if (!held.emplace_back(sheet.read())) return false;
    pieces.push_back(Entries::without_tails(words_of(*held.back())));
  }
  unite(pieces, Repeats::kDrop, allocate);
  return true;
}

}  // namespace

// A piece may have only a few entries. So it is a block with its rank in place of its repeats, and without
// its last word.
void Bin::add(Word rank, const Entries& entries, Stock& stock, size_t most_bytes) {
  const size_t bytes = entries.copy_words() * sizeof(Word);
  const std::scoped_lock lock(mutex_);
  if (!is_filling()) return;
  added_bytes_ += bytes;
  if (sheets_.empty() || sheets_.back().room_bytes() < bytes) {
    if (!sheets_.empty() && stock.is_tight()) sheets_.back().move_to_disk();
    sheets_.emplace_back(stock, std::max(bytes, std::min({added_bytes_ / 2, most_bytes, kMostSheetBytes})));
  }
  std::string& sheet = sheets_.back().bytes();
  entries.append_to(sheet, rank);
  sheet.resize(sheet.size() - sizeof(Word));
}

// Other threads go on adding while one packs.
void Bin::add_loose(std::span<const Word> hashes, Stock& stock, size_t most_hashes) {
  std::unique_lock lock(mutex_);
  while (!hashes.empty() && is_filling()) {
    const size_t wanted = std::min(hashes.size(), most_hashes - loose_.count);
    if (loose_.sheets.empty() || loose_.sheets.back().room_bytes() < sizeof(Word)) {
      const size_t room =
          std::max(wanted, std::min(added_bytes_ / 2 / sizeof(Word), most_hashes - loose_.count));
      loose_.sheets.emplace_back(stock, std::clamp(room * sizeof(Word), kLeastLooseBytes, kMostSheetBytes));
    }
    const size_t count = std::min(wanted, loose_.sheets.back().room_bytes() / sizeof(Word));
    append_words(loose_.sheets.back().bytes(), hashes.first(count));
    hashes = hashes.subspan(count);
    added_bytes_ += count * sizeof(Word);
    if ((loose_.count += count) < most_hashes) continue;
    const Loose full = std::exchange(loose_, {});
    lock.unlock();
    pack(full, stock);
    lock.lock();
  }
}

void Bin::pack(const Loose& loose, Stock& stock) {
  thread_local std::vector<Word> sorted;
  thread_local std::vector<Word> packed;
  const auto into = [](std::vector<Word>& block) {
    return [&block](size_t words) { return block.resize(words), block.data(); };
  };
  if (!sort_loose(loose.sheets, into(sorted))) {
    const std::scoped_lock lock(mutex_);
    return discard();
  }
  const std::span<const Word> hashes = Entries(sorted).hashes();
  const size_t runs = hashes.size() / max_block_weight() + 1;
  for (size_t run = 0; run < runs; ++run) {
    const size_t from = hashes.size() * run / runs;
    Packed::write(hashes.subspan(from, hashes.size() * (run + 1) / runs - from), into(packed));
    add_run(packed, stock);
  }
}

void Bin::add_run(Run run, Stock& stock) {
  Sheet sheet(stock, run.size_bytes());
  append_words(sheet.bytes(), run);
  if (stock.is_tight()) sheet.move_to_disk();
  const std::scoped_lock lock(mutex_);
  if (is_filling()) runs_.push_back(std::move(sheet));
}

std::shared_ptr<const Bin::Contents> Bin::open() {
  const std::scoped_lock lock(mutex_);
  if (!is_filling()) return contents_;
  Contents contents;
  const auto read = [&](const Sheet& sheet) { return contents.sheets.emplace_back(sheet.read()) != nullptr; };
  const auto room = [&](size_t words) {
    contents.sorted = std::make_unique_for_overwrite<Word[]>(words);
    contents.runs.emplace_back(contents.sorted.get(), words);
    return contents.sorted.get();
  };
  if (!std::ranges::all_of(sheets_, read) || !std::ranges::all_of(runs_, read) ||
      (loose_.count > 0 && !sort_loose(loose_.sheets, room))) {
    discard();
    return nullptr;
  }
  loose_ = {};
  for (const auto& run : std::span(contents.sheets).last(runs_.size()))
    contents.runs.push_back(words_of(*run));
  std::vector<std::pair<Word, std::span<const Word>>> ranked;
  for (const auto& sheet : std::span(contents.sheets).first(sheets_.size())) {
    for (std::span<const Word> rest = words_of(*sheet); !rest.empty();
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
  runs_.clear();
  loose_ = {};
  contents_.reset();
}

bool Bin::move_to_disk() {
  const std::scoped_lock lock(mutex_);
  const auto moves = [](std::vector<Sheet>& sheets) {
    return std::ranges::all_of(sheets, &Sheet::move_to_disk);
  };
  return moves(sheets_) && moves(runs_) && moves(loose_.sheets);
}

}  // namespace lazuli::table
