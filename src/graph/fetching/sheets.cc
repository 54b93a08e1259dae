#include "graph/fetching/sheets.h"

#include <algorithm>
#include <ranges>

#include "graph/packets/packet.h"
#include "graph/repair/paths.h"
#include "graph/segments/segment.h"

namespace lazuli::graph {
namespace {

// A sheet's number is its code's and its generation's.
constexpr uint32_t kGenerations = 256;
constexpr size_t kWaitsInRow = 3;
// A cell of a stencil or a wavefront reads fewer.
constexpr size_t kRowsInColumn = 4;
constexpr size_t kSamplesToJudge = 8;
constexpr size_t kUsedParts = 4;
constexpr size_t kGrowth = 2;
// A reader is kept so many waits' worth ahead, at most.
constexpr size_t kWaitsAhead = 64;
// What is bought ahead takes many times its size, and must be a small part of the memory limit.
constexpr size_t kLimitPerPurchase = 256;
// A reply that leaves more has met thunks all over, which are better fetched as each other's extras.
constexpr size_t kMostLeft = 64;
constexpr size_t kMaxReaders = 1024;

uint32_t code_of(uint32_t sheet) { return sheet / kGenerations; }

bool is_idle(const Placeholder* record) {
  return record != nullptr && record->asked == kNoPeer && record->failures == 0 && !record->is_let_go &&
         record->role == Placeholder::Role::Value && record->part.sheet != 0;
}

// However the path is cut into runs.
uint32_t column_of(const Path& path) {
  Trail trail;
  for (const Run run : std::views::reverse(path)) {
    for (uint64_t step = 0; step < run.count; ++step) trail = trail.then(field_of(run.field));
  }
  return trail.column();
}

}  // namespace

size_t Sheets::most_bytes() const { return tables_.heap.limit_bytes() / kLimitPerPurchase; }

void Sheets::on_lent(std::span<const Id> sparks) {
  for (const Id id : sparks) {
    Placeholder* record = tables_.placeholders.find(id);
    if (record == nullptr) continue;
    Lending& lending = lendings_[record->code];
    const auto has_ended = [&](Id other) { return tables_.placeholders.find(other) == nullptr; };
    while (!lending.open.empty() && has_ended(lending.open.back())) lending.open.pop_back();
    if (lending.open.empty() && lending.has_overlapped) {
      ++lending.generation;
      lending.rows = 0;
    }
    lending.has_overlapped = !lending.open.empty();
    if (lending.open.size() == lending.open.capacity()) std::erase_if(lending.open, has_ended);
    lending.open.push_back(id);
    record->part = next_row(record->code);
  }
}

Part Sheets::next_row(uint32_t code) {
  Lending& lending = lendings_[code];
  return {.sheet = (code + 1) * kGenerations + lending.generation % kGenerations, .row = lending.rows++};
}

// A part that has come by way of another lender has its column already. A very large one is left to segments.
void Sheets::label_result(const Placeholder& spark, std::span<const Id> parts) {
  for (const Id id : parts) {
    Placeholder* record = tables_.placeholders.find(id);
    if (record == nullptr || record->was_dropped || record->length > 0) continue;
    Part& part = record->part;
    if (part.column == 0 && record->source == spark.source) {
      if (const std::optional<Anchor> anchor = tables_.routes.anchor(record->route(), 0))
        part.column = column_of(anchor->path);
    }
    if (part.column == 0 || part.bytes > kMaxPacketBytes) continue;
    lendings_[spark.code].has_parts = lendings_[spark.code].has_parts || part.bytes > 0;
    part.sheet = spark.part.sheet;
    part.row = spark.part.row;
    add(*record);
  }
}

Tripwire::Sample Sheets::on_reply(const Placeholder& asked, std::span<const Id> left, size_t bytes) {
  if (asked.role == Placeholder::Role::Spark) label_result(asked, left);
  if (asked.role != Placeholder::Role::Value || !sheets_.contains(asked.part.sheet)) return {};
  Sheet& sheet = sheets_[asked.part.sheet];
  // Or an endless list that gives a few bytes at a time would keep its maker evaluating on one credit.
  const size_t price_bytes = std::max(bytes, asked.is_lazy ? kFirstPacketBytes : 0);
  earn(asked.part.sheet, 0);
  sheet.credit_bytes += static_cast<int64_t>(asked.part.bytes) - static_cast<int64_t>(price_bytes);
  for (const Id id : left.size() <= kMostLeft ? left : std::span<const Id>()) {
    Placeholder* record = tables_.placeholders.find(id);
    if (record == nullptr || record->part.sheet != 0 || record->source != asked.source ||
        record->length > 0 || record->was_dropped || record->is_lazy)
      continue;
    record->part = asked.part;
    record->part.bytes = static_cast<uint32_t>(bytes / left.size());
    sheet.wanted.emplace(record->part.row, id);
  }
  if (asked.is_wanted()) return {};
  sheet.unsampled_bytes += bytes;
  if (2 * sheet.unsampled_bytes < std::min(wait_bytes(tables_, asked.source), most_bytes())) return {};
  ++habits_[code_of(asked.part.sheet)].samples;
  return {
      .family = asked.part.sheet, .lineage = asked.source, .bytes = std::exchange(sheet.unsampled_bytes, 0)};
}

void Sheets::take_arrivals() {
  for (const Id id : tables_.placeholders.take_parts()) {
    if (const Placeholder* record = tables_.placeholders.find(id); is_idle(record)) add(*record);
  }
  if (sheets_.size() < prune_at_) return;
  absl::erase_if(sheets_, [&](auto& entry) {
    prune(entry.second);
    return entry.second.listed == 0 && entry.second.wanted.empty() && !entry.second.is_read;
  });
  prune_at_ = 2 * sheets_.size() + 16;
}

void Sheets::add(const Placeholder& record) {
  const Part part = record.part;
  // Its number will come round again.
  if (!sheets_.contains(part.sheet)) sheets_.erase(part.sheet ^ kGenerations / 2);
  Sheet& sheet = sheets_[part.sheet];
  const auto is_read = [](const auto& lines, uint32_t number) {
    const auto line = lines.find(number);
    return line != lines.end() && line->second.is_read;
  };
  if (sheet.is_read || is_read(sheet.rows, part.row) || is_read(sheet.columns, part.column)) {
    sheet.wanted.emplace(part.row, Placeholders::id(record));
    changed_.insert(part.sheet);
  } else {
    sheet.rows[part.row].idle.push_back(Placeholders::id(record));
    sheet.columns[part.column].idle.push_back(Placeholders::id(record));
  }
  if (++sheet.listed > sheet.prune_at) prune(sheet);
}

void Sheets::prune(Sheet& sheet) {
  const auto has_ended = [&](Id id) { return !is_idle(tables_.placeholders.find(id)); };
  absl::erase_if(sheet.wanted, [&](const auto& wanted) { return has_ended(wanted.second); });
  sheet.listed = sheet.wanted.size();
  absl::erase_if(sheet.rows, [&](auto& row) {
    std::erase_if(row.second.idle, has_ended);
    sheet.listed += row.second.idle.size();
    return row.second.idle.empty();
  });
  absl::erase_if(sheet.columns, [&](auto& column) {
    std::erase_if(column.second.idle, has_ended);
    return column.second.idle.empty() && !column.second.is_read;
  });
  sheet.prune_at = 2 * sheet.listed + 1024;
}

Sheets::Pattern Sheets::observe(Sheet& sheet, Part part, uint64_t task) {
  if (sheet.is_read) return Pattern::All;
  if (sheet.readers.size() == kMaxReaders) sheet.readers.clear();
  Reader& reader = sheet.readers[task];
  const Part last = std::exchange(reader.last, part);
  if (reader.rows == 0 || last.row != part.row) {
    ++reader.rows;
    reader.in_row = 1;
  } else if (last.column != part.column) {
    ++reader.in_row;
  }
  reader.reads_rows = reader.reads_rows || reader.in_row >= kWaitsInRow;
  Habit& habit = habits_[code_of(part.sheet)];
  // Waits cannot show that a sheet which is bought whole is no longer read so.
  if (habit.samples >= kSamplesToJudge) {
    if (habit.pattern == Pattern::All && kUsedParts * habit.uses < habit.samples)
      habit.pattern = Pattern::Unknown;
    habit.samples = habit.uses = 0;
  }
  if (reader.rows >= kRowsInColumn) {
    habit.pattern = reader.reads_rows ? Pattern::All : Pattern::Columns;
  } else if (reader.reads_rows) {
    habit.pattern = Pattern::Rows;
  }
  return habit.pattern;
}

void Sheets::on_wait(Placeholder& record, uint64_t task) {
  const Part part = record.part;
  if (part.sheet == 0 || record.role != Placeholder::Role::Value || record.failures > 0) return;
  take_arrivals();
  Sheet& sheet = sheets_[part.sheet];
  sheet.cursor = part.row;
  earn(part.sheet, kGrowth * wait_bytes(tables_, record.source));
  if (record.asked == kNoPeer) set_wish(sheet, record);
  switch (observe(sheet, part, task)) {
    case Pattern::Unknown:
      return;
    case Pattern::Rows:
      return read(sheet, sheet.rows[part.row]);
    case Pattern::Columns:
      return read(sheet, sheet.columns[part.column]);
    case Pattern::All:
      sheet.is_read = true;
      for (auto& [number, row] : sheet.rows) read(sheet, row);
      sheet.readers.clear();
      sheet.rows.clear();
      sheet.columns.clear();
  }
}

void Sheets::read(Sheet& sheet, Line& line) {
  line.is_read = true;
  for (const Id id : std::exchange(line.idle, {})) {
    if (const Placeholder* record = tables_.placeholders.find(id); is_idle(record))
      sheet.wanted.emplace(record->part.row, id);
  }
}

void Sheets::on_use(const Tripwire::Sample& sample) {
  const auto found = sheets_.find(sample.family);
  if (sample.source != kNoPeer || found == sheets_.end()) return;
  ++habits_[code_of(sample.family)].uses;
  const bool grows =
      found->second.grown_bytes <
      std::min(kWaitsAhead * wait_bytes(tables_, static_cast<PeerId>(sample.lineage)), most_bytes());
  if (grows) found->second.grown_bytes += sample.bytes;
  earn(sample.family, (grows ? kGrowth : 1) * sample.bytes);
}

void Sheets::earn(uint32_t number, size_t bytes) {
  int64_t& credit_bytes = sheets_[number].credit_bytes;
  credit_bytes = std::min(credit_bytes + static_cast<int64_t>(bytes), static_cast<int64_t>(most_bytes()));
  changed_.insert(number);
}

// It pays for what it expects, and the reply settles the difference.
void Sheets::set_wish(Sheet& sheet, Placeholder& record) {
  if (record.part.bytes == 0) record.part.bytes = kFirstPacketBytes;
  sheet.credit_bytes -= record.part.bytes;
  // A lazy part may have no end. Its rest is no part, and comes only as it is read.
  const size_t budget_bytes = std::max<size_t>(4 * record.part.bytes, kLargePacketBytes);
  record.wish = {.budget_bytes = record.is_lazy ? kFirstPacketBytes : budget_bytes, .goes_on = true};
}

std::vector<Id> Sheets::take_purchases() {
  take_arrivals();
  std::vector<Id> purchases;
  for (const uint32_t number : std::exchange(changed_, {})) {
    const auto found = sheets_.find(number);
    if (found == sheets_.end()) continue;
    Sheet& sheet = found->second;
    for (auto next = sheet.wanted.lower_bound({sheet.cursor, 0});
         sheet.credit_bytes > 0 && !sheet.wanted.empty();) {
      if (next == sheet.wanted.end()) next = sheet.wanted.begin();
      Placeholder* record = tables_.placeholders.find(next->second);
      next = sheet.wanted.erase(next);
      if (!is_idle(record)) continue;
      set_wish(sheet, *record);
      purchases.push_back(Placeholders::id(*record));
    }
  }
  tables_.counters.parts_bought += purchases.size();
  return purchases;
}

}  // namespace lazuli::graph
