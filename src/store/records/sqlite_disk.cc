#include "store/records/sqlite_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <iterator>

#include "base/descriptor.h"
#include "store/limits.h"
#include "store/records/sqlite_salvage.h"

namespace lazuli::store {
namespace {

constexpr std::string_view kFileName = "store.db";
constexpr std::string_view kBallastName = "ballast";
constexpr uint64_t kBallastBytes = kReserveBytes / 4;
constexpr Duration kIdle = 300ms;
constexpr std::string_view kSalvagingName = "salvaging";
constexpr std::array<std::string_view, 3> kSuffixes = {"-shm", "-wal", ""};

namespace fs = std::filesystem;

std::string aside_name(size_t number) {
  return number == 1 ? fmt::format("damaged-{}", kFileName) : fmt::format("damaged-{}-{}", number, kFileName);
}

bool is_there(const fs::path& file) {
  if (access(file.c_str(), F_OK) == 0) return true;
  if (errno != ENOENT) throw Error("cannot look for {}: {}", file.string(), system_reason());
  return false;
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

void sync_folder(const fs::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (fsync(opened.get()) != 0) throw Error("cannot sync {}: {}", folder.string(), system_reason());
}

}  // namespace

SqliteDisk::SqliteDisk(const std::filesystem::path& folder, std::function<void()> wake)
    : folder_(folder), wake_(std::move(wake)) {
  std::error_code absent;
  if (const uint64_t bytes = std::filesystem::file_size(folder_ / kBallastName, absent); !absent)
    ballast_bytes_ = bytes;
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
  take_ballast();
}

Table& SqliteDisk::synced() {
  if (!reader_) throw Error("the database is not open");
  return *reader_;
}

void SqliteDisk::reopen() {
  close();
  if (available_bytes() < kLastReserveBytes) drop_ballast();
  auto writer = std::make_unique<SqliteTable>(folder_ / kFileName);
  writer->make_shrinkable();
  reader_ = std::make_unique<SqliteTable>(folder_ / kFileName);
  writer_ = std::move(writer);
  closing_ = false;
  thread_ = std::thread([this] { write_until_closed(); });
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
  sync_folder(folder_);
  const std::vector<fs::path> taken = files_set_aside(folder_);
  size_t number = 1;
  while (std::ranges::count(taken, folder_ / aside_name(number)) != 0) ++number;
  for (const std::string_view suffix : kSuffixes) {
    const std::string from = (folder_ / kFileName).string().append(suffix);
    const std::string to = (folder_ / aside_name(number)).string().append(suffix);
    if (rename(from.c_str(), to.c_str()) != 0 && errno != ENOENT)
      throw Error("cannot rename {}: {}", from, system_reason());
  }
  sync_folder(folder_);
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

uint64_t SqliteDisk::free_bytes() { return available_bytes() + ballast_bytes_; }

uint64_t SqliteDisk::available_bytes() const {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(folder_, error);
  return error ? 0 : space.available;
}

void SqliteDisk::take_ballast() {
  if (ballast_bytes_ == kBallastBytes || available_bytes() < kReserveBytes) return;
  const Descriptor file(::open((folder_ / kBallastName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (posix_fallocate(file.get(), 0, kBallastBytes) == 0) ballast_bytes_ = kBallastBytes;
}

void SqliteDisk::drop_ballast() {
  std::error_code ignored;
  std::filesystem::remove(folder_ / kBallastName, ignored);
  ballast_bytes_ = 0;
}

bool SqliteDisk::tidy(bool has_shrunk) {
  const bool is_done = writer_->checkpoint(has_shrunk);
  take_ballast();
  return is_done;
}

void SqliteDisk::write_until_closed() {
  std::unique_lock lock(mutex_);
  bool may_shrink = true;
  bool has_shrunk = false;
  while (true) {
    const auto has_work = [&] { return closing_ || may_shrink || !waiting_.empty(); };
    if (!changed_.wait_for(lock, kIdle, has_work)) {
      lock.unlock();
      const bool is_tidy = tidy(has_shrunk);
      lock.lock();
      if (!is_tidy) continue;
      has_shrunk = false;
      changed_.wait(lock, has_work);
    }
    if (closing_) return;
    if (waiting_.empty()) {
      lock.unlock();
      may_shrink = shrink();
      has_shrunk = has_shrunk || may_shrink;
      lock.lock();
      continue;
    }
    may_shrink = true;
    std::vector<Write> group = std::exchange(waiting_, {});
    lock.unlock();
    Result result = commit(group);
    if (result == Result::kFailed && available_bytes() < kReserveBytes) {
      drop_ballast();
      writer_->checkpoint(false);
      result = commit(group);
    }
    lock.lock();
    for (Write& write : group) finished_.push_back({nullptr, std::move(write.done), result});
    wake_();
  }
}

bool SqliteDisk::shrink() {
  try {
    return writer_->shrink();
  } catch (const Error& error) {
    spdlog::warn("cannot shrink the database: {}", error.what());
    return false;
  }
}

Disk::Result SqliteDisk::commit(const std::vector<Write>& group) {
  try {
    writer_->transact([&](Table& table) {
      for (const Write& write : group) write.change(table);
    });
    return Result::kSynced;
  } catch (const DiskBroken& error) {
    spdlog::error("{}", error.what());
    return Result::kBroken;
  } catch (const Error& error) {
    spdlog::warn("cannot write: {}", error.what());
    return Result::kFailed;
  }
}

}  // namespace lazuli::store
