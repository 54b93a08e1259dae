#include "store/sim/sim_disk.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "store/limits.h"
#include "store/records/record.h"

namespace lazuli::store {
namespace {

class SimSalvage : public Salvage {
 public:
  SimSalvage(std::vector<std::string> notes, std::vector<Record> records)
      : notes_(std::move(notes)), records_(std::move(records)) {}

  std::vector<std::string> notes() override { return notes_; }
  std::optional<std::vector<Record>> next() override {
    if (records_.empty()) return std::nullopt;
    // Half of what is left, so that a kill can come between.
    const auto middle = records_.begin() + std::ssize(records_) / 2;
    std::vector<Record> half(std::make_move_iterator(middle), std::make_move_iterator(records_.end()));
    records_.erase(middle, records_.end());
    return half;
  }
  [[nodiscard]] bool has_skipped() const override { return false; }

 private:
  std::vector<std::string> notes_;
  std::vector<Record> records_;
};

}  // namespace

Record MemoryTable::summary_at(uint64_t position) const {
  const Record& record = *log_.at(position);
  Record summary;
  summary.set_key(record.key());
  summary.set_rank(record.rank());
  summary.set_checksum(record.checksum());
  summary.set_position(position);
  summary.set_value_bytes(record.value().size());
  return summary;
}

std::optional<Record> MemoryTable::get(std::string_view key) {
  ++reads;
  if (failing_reads > 0) {
    --failing_reads;
    throw DiskUnreadable("a read failed");
  }
  const auto found = positions_.find(key);
  if (found == positions_.end()) return std::nullopt;
  return *log_.at(found->second);
}

std::optional<Record> MemoryTable::summary(std::string_view key) {
  const auto found = positions_.find(key);
  if (found == positions_.end()) return std::nullopt;
  return summary_at(found->second);
}

std::vector<Record> MemoryTable::scan(std::string_view prefix, std::string_view after_key, size_t limit) {
  ++reads;
  std::vector<Record> found;
  auto next = after_key < prefix ? positions_.lower_bound(prefix) : positions_.upper_bound(after_key);
  for (; next != positions_.end() && next->first.starts_with(prefix) && found.size() < limit; ++next) {
    found.push_back(summary_at(next->second));
  }
  return found;
}

std::vector<Record> MemoryTable::log(uint64_t after, uint64_t through, size_t limit) {
  std::vector<Record> found;
  auto next = log_.upper_bound(after);
  for (; next != log_.end() && next->first <= through && next->first != log_end_ && found.size() < limit;
       ++next) {
    found.push_back(summary_at(next->first));
    if (found.back().value_bytes() <= kSmallValueBytes) found.back().set_value(next->second->value());
  }
  return found;
}

void MemoryTable::put(const Record& record) {
  if (record.key() == unwritable_key) throw Error("the disk is full");
  const uint64_t position = last_position() + 1;
  log_.erase(std::exchange(positions_[record.key()], position));
  log_[position] = std::make_shared<const Record>(record);
}

void MemoryTable::erase(std::string_view prefix) {
  auto next = positions_.lower_bound(prefix);
  while (next != positions_.end() && next->first.starts_with(prefix)) {
    log_.erase(next->second);
    next = positions_.erase(next);
  }
}

bool MemoryTable::flip_bit(std::mt19937_64& random) {
  if (log_.empty()) return false;
  auto& stored = std::next(log_.begin(), static_cast<std::ptrdiff_t>(random() % log_.size()))->second;
  Record damaged = *stored;
  std::string& bytes = damaged.value().empty() ? *damaged.mutable_checksum() : *damaged.mutable_value();
  char& byte = bytes[random() % bytes.size()];
  byte = static_cast<char>(byte ^ (1 << random() % 8));
  stored = std::make_shared<const Record>(std::move(damaged));
  return true;
}

void MemoryTable::change_rank(const std::string& key, uint64_t rank) {
  auto& stored = log_.at(positions_.at(key));
  Record damaged = *stored;
  damaged.set_rank(rank);
  stored = std::make_shared<const Record>(std::move(damaged));
}

std::vector<Record> MemoryTable::intact_rows() const {
  std::vector<Record> rows;
  for (const auto& [position, record] : log_) {
    if (is_intact(*record)) rows.push_back(*record);
  }
  return rows;
}

void SimDisk::write(Change change, std::function<void(Result)> done) {
  waiting_.push_back({std::move(change), std::move(done)});
}

// A change that meets damage half-way keeps what it has done, as if it had been several.
Disk::Result SimDisk::apply(const Write& write) {
  if (!write.change || room == Room::kFull) return Result::kFailed;
  try {
    // One that lacks room must leave nothing behind, so it is tried on a copy first.
    if (!table_.unwritable_key.empty()) {
      MemoryTable copy = table_;
      write.change(copy);
    }
    write.change(table_);
    return Result::kSynced;
  } catch (const DiskBroken&) {
    return Result::kBroken;
  } catch (const Error&) {
    return Result::kFailed;
  }
}

void SimDisk::poll(Time now) {
  now_ = now;
  if (!syncing_.empty() && results_.empty() && now >= synced_at_) {
    for (const Write& write : syncing_) results_.push_back(apply(write));
    synced_at_ = now + news_delay;
  }
  if (!results_.empty() && now >= synced_at_) {
    const std::vector<Write> group = std::exchange(syncing_, {});
    const std::vector<Result> results = std::exchange(results_, {});
    for (size_t i = 0; i < group.size(); ++i) group[i].done(results[i]);
  }
  if (syncing_.empty() && !waiting_.empty()) {
    syncing_ = std::exchange(waiting_, {});
    synced_at_ = now + Duration(random_() % max_sync_time.count());
  }
}

Time SimDisk::next_poll() const {
  if (!syncing_.empty()) return synced_at_;
  return waiting_.empty() ? kNever : now_;
}

uint64_t SimDisk::free_bytes() {
  if (room == Room::kPlenty) return plenty_bytes;
  return room == Room::kNearlyFull ? kReserveBytes / 2 : 0;
}

void SimDisk::set_aside() {
  aside_.push_back(std::exchange(table_, {}));
  table_.set_companion(aside_.back().companion());
}

void SimDisk::abandon() {
  abandoned.push_back(std::exchange(table_, {}));
  aside_.clear();
}

std::unique_ptr<Salvage> SimDisk::salvage() {
  if (aside_.empty()) return nullptr;
  std::vector<std::string> notes;
  std::vector<Record> records;
  for (MemoryTable& table : aside_) {
    notes.push_back(table.note());
    std::ranges::move(table.intact_rows(), std::back_inserter(records));
  }
  return std::make_unique<SimSalvage>(std::move(notes), std::move(records));
}

void SimDisk::wipe() {
  table_ = {};
  aside_.clear();
  reopen();
}

void SimDisk::reopen() {
  for (Write& write : waiting_) write.change = nullptr;
  for (Write& write : syncing_) write.change = nullptr;
}

void SimDisk::crash() {
  if (room != Room::kFull && random_() % 2 == 0) {
    for (const Write& write : syncing_) apply(write);
  }
  syncing_.clear();
  results_.clear();
  waiting_.clear();
}

}  // namespace lazuli::store
