#include "store/records/sqlite_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "base/descriptor.h"
#include "store/limits.h"
#include "store/records/folder.h"
#include "store/records/sqlite_files.h"
#include "store/records/sqlite_salvage.h"

namespace lazuli::store {
namespace {

constexpr uint64_t kOpeningBytes = uint64_t{1} << 20;
constexpr Duration kIdle = 300ms;

namespace fs = std::filesystem;
using Shrinking = SqliteTable::Shrinking;

std::string aside_name(size_t number) {
  return number == 1 ? fmt::format("damaged-{}", kFileName) : fmt::format("damaged-{}-{}", number, kFileName);
}

// The databases that have been set aside. A kill may have left only the write-ahead log of one.
std::vector<fs::path> files_set_aside(const fs::path& folder) {
  constexpr size_t kMaxGap = 16;  // The operator may have deleted some.
  std::vector<fs::path> files;
  for (size_t number = 1, last = 0; number <= last + kMaxGap; ++number) {
    const fs::path file = folder / aside_name(number);
    if (!is_there(file) && !is_there(file.string() + "-wal")) continue;
    files.push_back(file);
    last = number;
  }
  return files;
}

Disk::Result result_of(const std::function<void()>& change, std::string& reason) {
  try {
    change();
    return Disk::Result::kSynced;
  } catch (const DiskBroken& error) {
    reason = error.what();
    return Disk::Result::kBroken;
  } catch (const Error& error) {
    reason = error.what();
    return Disk::Result::kFailed;
  }
}

}  // namespace

SqliteDisk::SqliteDisk(const std::filesystem::path& folder, std::function<void()> wake)
    : folder_(folder), wake_(std::move(wake)), room_(folder / kFileName) {
  try {
    try {
      SqliteDisk::reopen();
    } catch (const DiskBroken& error) {
      spdlog::error("the store's database is damaged, and will be set aside: {}", error.what());
      SqliteDisk::set_aside();
      SqliteDisk::reopen();
    }
  } catch (const DiskUnusable&) {
    throw;
  } catch (const Error& error) {
    spdlog::warn("cannot open the database yet: {}", error.what());
  }
}

SqliteDisk::~SqliteDisk() {
  close();
  room_.take();
}

Table& SqliteDisk::synced() {
  if (!reader_) throw Error("the database is not open");
  return *reader_;
}

void SqliteDisk::reopen() {
  close();
  try {
    open_with_room();
  } catch (const DiskUnusable&) {
    throw;
  } catch (const Error&) {
    room_.take();
    throw;
  }
  room_.take();
  closing_ = false;
  thread_ = std::thread([this] { write_until_closed(); });
}

// Files that were opened before need no room. Whatever is given, another program may get first.
void SqliteDisk::open_with_room() {
  try {
    return open_table();
  } catch (const DiskUnusable&) {
    throw;
  } catch (const Error&) {
    room_.try_quota();
    if (room_.available_bytes() >= kOpeningBytes || !room_.give(kOpeningBytes)) throw;
  }
  open_table();
}

void SqliteDisk::open_table() {
  room_.use_spares();
  disown_copied_database(folder_);
  // A backup that has just been copied here is not on the disk yet, and a commit syncs only the log.
  for (const std::string_view suffix : kSuffixes) sync_path((folder_ / kFileName).string().append(suffix));
  sync_path(folder_);
  make_log_index(folder_ / kFileName);
  auto writer = std::make_unique<SqliteTable>(folder_ / kFileName);
  writer->make_shrinkable();
  trapped_bytes_ = writer->trapped_bytes();
  copied_note_ = is_out_of_place(folder_ / kFileName) ? std::optional(writer->note()) : std::nullopt;
  if (!copied_note_) note_place(folder_ / kFileName);
  auto check = std::make_unique<StructureCheck>(folder_ / kFileName);
  reader_ = std::make_unique<SqliteTable>(folder_ / kFileName);
  writer_ = std::move(writer);
  check_ = std::move(check);
  check_->begin();
}

void SqliteDisk::close() {
  {
    const std::scoped_lock lock(mutex_);
    closing_ = true;
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
  std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(finished_));
  if (!finished_.empty()) wake_();
  check_.reset();
  reader_.reset();
  writer_.reset();
}

void SqliteDisk::set_aside() {
  close();
  const fs::path marker = folder_ / kSalvagingName;
  if (!is_there(marker)) {
    for (const fs::path& file : files_set_aside(folder_)) {
      for (const std::string_view suffix : kSuffixes) unlink(file.string().append(suffix).c_str());
    }
    if (!Descriptor(open(marker.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)).valid())
      throw Error("cannot make {}: {}", marker.string(), system_reason());
  }
  sync_path(folder_);
  const std::vector<fs::path> taken = files_set_aside(folder_);
  size_t number = 1;
  while (std::ranges::count(taken, folder_ / aside_name(number)) != 0) ++number;
  rename_database(folder_, aside_name(number));
}

void SqliteDisk::abandon() {
  close();
  abandon_database(folder_);
}

std::unique_ptr<Salvage> SqliteDisk::salvage() {
  if (!is_there(folder_ / kSalvagingName)) return nullptr;
  return std::make_unique<SqliteSalvage>(files_set_aside(folder_));
}

void SqliteDisk::end_salvage() { unlink((folder_ / kSalvagingName).c_str()); }

void SqliteDisk::write(Change change, std::function<void(Result)> done) {
  {
    const std::scoped_lock lock(mutex_);
    (closing_ ? finished_ : waiting_).push_back({std::move(change), std::move(done)});
    if (closing_) wake_();
  }
  changed_.notify_one();
}

void SqliteDisk::poll(Time /*now*/) {
  std::unique_lock lock(mutex_);
  const std::vector<Write> finished = std::exchange(finished_, {});
  lock.unlock();
  for (const Write& write : finished) write.done(write.result);
}

// Writes go through the log, which cannot use the database's free pages.
uint64_t SqliteDisk::free_bytes() {
  const uint64_t bytes = room_.free_bytes();
  return bytes < HeldRoom::kBallastBytes + kLastReserveBytes ? bytes : bytes + trapped_bytes_;
}

uint64_t SqliteDisk::set_aside_bytes() {
  uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator file(folder_, error), end; file != end; file.increment(error)) {
    const std::string name = file->path().filename();
    if (name.starts_with(kFileName) || name.find(kFileName) == std::string::npos) continue;
    if (const uint64_t size = file->file_size(error); !error) bytes += size;
  }
  return bytes;
}

Disk::Structure SqliteDisk::structure() { return check_ ? check_->verdict() : Structure::kUnchecked; }

void SqliteDisk::check_structure() {
  if (!check_) return;
  check_->begin();
  reader_->drop_cache();
}

bool SqliteDisk::tidy(bool has_shrunk) {
  // A reader may have made the log long. SQLite cuts it only at a write, which a disk that seems full never
  // gets.
  const bool wants_room = has_shrunk || room_.free_bytes() < kReserveBytes || !room_.is_whole();
  const bool cuts = room_.log_bytes() > (wants_room ? HeldRoom::kLogBytes : kReserveBytes);
  const bool is_done = writer_->checkpoint(cuts);
  room_.take();
  return is_done;
}

void SqliteDisk::write_until_closed() {
  std::unique_lock lock(mutex_);
  bool may_shrink = true;
  bool has_shrunk = false;
  bool is_put_off = false;
  while (true) {
    const auto has_work = [&] { return closing_ || may_shrink || !waiting_.empty(); };
    if (!changed_.wait_for(lock, kIdle, has_work)) {
      lock.unlock();
      const bool is_tidy = tidy(has_shrunk);
      lock.lock();
      if (!is_tidy) continue;
      has_shrunk = false;
      may_shrink = is_put_off;
      // Only tidying notices that there is room under a quota again.
      if (room_.is_near_quota()) continue;
      changed_.wait(lock, has_work);
    }
    if (closing_) return;
    if (waiting_.empty()) {
      lock.unlock();
      const Shrinking step = shrink();
      may_shrink = step == Shrinking::kShrunk;
      is_put_off = step == Shrinking::kPutOff;
      has_shrunk = has_shrunk || may_shrink;
      lock.lock();
      continue;
    }
    may_shrink = true;
    has_failed_to_shrink_ = false;
    std::vector<Write> group = std::exchange(waiting_, {});
    lock.unlock();
    commit(group);
    lock.lock();
    for (Write& write : group) finished_.push_back({nullptr, std::move(write.done), write.result});
    wake_();
  }
}

bool SqliteDisk::may_lack_room(Result result) {
  if (result != Result::kFailed) return false;
  room_.try_quota();
  return room_.available_bytes() < kReserveBytes;
}

// For an attempt that has failed. The log can be used again once the database has had room for what it holds.
Disk::Result SqliteDisk::insist(const std::function<Result()>& attempt) {
  check_->interrupt();
  Result result = Result::kFailed;
  do {
    writer_->checkpoint(false);
    result = attempt();
  } while (may_lack_room(result) && room_.give());
  tidy(false);
  return result;
}

Shrinking SqliteDisk::shrink() {
  Shrinking step = Shrinking::kNothingLeft;
  std::string reason;
  const auto attempt = [&] { return result_of([&] { step = writer_->shrink(); }, reason); };
  Result result = attempt();
  // A store that seems full gets no write, so a failure is tried again by itself. Only the first insists,
  // since that interrupts the check of the structure.
  if (!has_failed_to_shrink_) {
    if (may_lack_room(result)) result = insist(attempt);
    if (result != Result::kSynced) spdlog::warn("cannot shrink the database: {}", reason);
  }
  has_failed_to_shrink_ = result == Result::kFailed;
  if (step == Shrinking::kShrunk && !room_.is_whole()) room_.take();
  return has_failed_to_shrink_ ? Shrinking::kPutOff : step;
}

void SqliteDisk::commit(std::span<Write> group) {
  uint64_t trapped_bytes = 0;
  bool has_own_note = false;
  const Disk::Change change = [&](Table& table) {
    for (const Write& write : group) write.change(table);
    trapped_bytes = writer_->trapped_bytes();
    has_own_note = copied_note_ && table.note() != *copied_note_;
  };
  std::string reason;
  const auto attempt = [&] { return result_of([&] { writer_->transact(change); }, reason); };
  Result result = attempt();
  if (may_lack_room(result) && group.size() > 1) {
    for (const std::span<Write> half : {group.first(group.size() / 2), group.subspan(group.size() / 2)}) {
      writer_->checkpoint(false);
      commit(half);
    }
    return;
  }
  if (may_lack_room(result)) result = insist(attempt);
  if (result == Result::kSynced) trapped_bytes_ = trapped_bytes;
  if (result == Result::kSynced && has_own_note) {
    note_place(folder_ / kFileName);
    copied_note_.reset();
  }
  if (result == Result::kBroken) spdlog::error("{}", reason);
  if (result == Result::kFailed) spdlog::warn("cannot write: {}", reason);
  for (Write& write : group) write.result = result;
}

}  // namespace lazuli::store
