// A disk for the simulator, in memory and in virtual time. It outlives its replica's crashes, and can be made
// to go back, be emptied, fill up and flip bits. One thread.
#pragma once

#include <map>
#include <memory>
#include <random>
#include <vector>

#include "store/records/disk.h"

namespace lazuli::store {

// A copy is a whole folder, and without its companion a bare file. Copies share their records.
class MemoryTable : public Table {
 public:
  std::optional<Record> get(std::string_view key) override;
  std::optional<Record> summary(std::string_view key) override;
  std::vector<Record> scan(std::string_view prefix, std::string_view after_key, size_t limit) override;
  std::vector<Record> log(uint64_t after, uint64_t through, size_t limit) override;
  uint64_t last_position() override { return log_.empty() ? 0 : log_.rbegin()->first; }
  std::string note() override { return note_; }
  std::string companion() override { return companion_; }
  void put(const Record& record) override;
  void erase(std::string_view prefix) override;
  void set_note(std::string_view note) override { note_ = note; }
  void set_companion(std::string_view bytes) override { companion_ = bytes; }

  // Flips a bit of some record's value or checksum. Returns whether there was one.
  bool flip_bit(std::mt19937_64& random);
  // These damage the row with the key, or its entry in the index.
  void change_rank(const std::string& key, uint64_t rank);
  void hide_from_index(const std::string& key) { positions_.erase(key); }
  // Reading the log ends there, without an error.
  void end_log_at(const std::string& key) { log_end_ = positions_.at(key); }
  [[nodiscard]] std::vector<Record> intact_rows() const;

  uint64_t reads = 0;          // Calls of get() and scan().
  int failing_reads = 0;       // This many of the next calls of get() throw DiskUnreadable.
  std::string unwritable_key;  // To put it throws, as for want of room.

 private:
  [[nodiscard]] Record summary_at(uint64_t position) const;

  std::map<uint64_t, std::shared_ptr<const Record>> log_;
  std::map<std::string, uint64_t, std::less<>> positions_;
  std::string note_;
  std::string companion_;
  uint64_t log_end_ = UINT64_MAX;
};

class SimDisk : public Disk {
 public:
  enum class Room : uint8_t { kPlenty, kNearlyFull, kLast, kFull };

  explicit SimDisk(uint64_t seed) : random_(seed) {}

  Table& synced() override { return table_; }
  void write(Change change, std::function<void(Result)> done) override;
  void poll(Time now) override;
  [[nodiscard]] Time next_poll() const override;
  uint64_t free_bytes() override;
  uint64_t set_aside_bytes() override { return aside_bytes; }
  void reopen() override;
  void set_aside() override;
  void abandon() override;
  std::unique_ptr<Salvage> salvage() override;
  void end_salvage() override { aside_.clear(); }

  // An empty disk takes its place.
  void wipe();
  // Call this when its replica dies. Of the writes that were not yet synced, it may keep the first few.
  void crash();
  // Copy it to take a backup, and assign to it to make the disk go back.
  MemoryTable& table() { return table_; }

  std::vector<MemoryTable> abandoned;
  Room room = Room::kPlenty;
  uint64_t plenty_bytes = uint64_t{1} << 40;
  uint64_t aside_bytes = 0;
  Duration max_sync_time = 1ms;
  // How long a commit can be read before its `done` is called.
  Duration news_delay{};

 private:
  struct Write {
    Change change;
    std::function<void(Result)> done;
  };

  Result apply(const Write& write);

  std::mt19937_64 random_;
  MemoryTable table_;
  std::vector<MemoryTable> aside_;
  std::vector<Write> waiting_;
  std::vector<Write> syncing_;
  std::vector<Result> results_;  // Of `syncing_`, once it is applied.
  Time now_;
  Time synced_at_;
};

}  // namespace lazuli::store
