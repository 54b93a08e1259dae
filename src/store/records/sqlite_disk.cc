#include "store/records/sqlite_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "base/descriptor.h"
#include "store/limits.h"

namespace lazuli::store {
namespace {

constexpr std::string_view kFileName = "store.db";
constexpr std::string_view kBallastName = "ballast";
constexpr uint64_t kBallastBytes = kReserveBytes / 4;
constexpr Duration kIdle = 300ms;

}  // namespace

SqliteDisk::SqliteDisk(const std::filesystem::path& folder, std::function<void()> wake)
    : folder_(folder), wake_(std::move(wake)) {
  std::error_code absent;
  if (const uint64_t bytes = std::filesystem::file_size(folder_ / kBallastName, absent); !absent)
    ballast_bytes_ = bytes;
  if (available_bytes() < kLastReserveBytes) drop_ballast();
  try {
    open();
  } catch (const DiskBroken& error) {
    spdlog::error("the store's database is damaged, and will be copied from the peers: {}", error.what());
    SqliteDisk::wipe();
  }
}

SqliteDisk::~SqliteDisk() {
  close();
  take_ballast();
}

void SqliteDisk::open() {
  writer_ = std::make_unique<SqliteTable>(folder_ / kFileName);
  reader_ = std::make_unique<SqliteTable>(folder_ / kFileName);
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
  reader_.reset();
  writer_.reset();
}

void SqliteDisk::wipe() {
  close();
  for (Write& write : finished_) write.result = Result::kFailed;
  for (const std::string_view suffix : {"-shm", "-wal", ""}) {
    const std::string name = fmt::format("{}{}", kFileName, suffix);
    if (std::filesystem::exists(folder_ / name)) {
      std::filesystem::rename(folder_ / name, folder_ / ("damaged-" + name));
    }
  }
  open();
  wake_();
}

void SqliteDisk::write(Change change, std::function<void(Result)> done) {
  {
    const std::scoped_lock lock(mutex_);
    waiting_.push_back({std::move(change), std::move(done)});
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

void SqliteDisk::tidy(bool has_shrunk) {
  writer_->checkpoint(has_shrunk);
  take_ballast();
}

void SqliteDisk::write_until_closed() {
  std::unique_lock lock(mutex_);
  bool may_shrink = true;
  bool has_shrunk = false;
  while (true) {
    const auto has_work = [&] { return closing_ || may_shrink || !waiting_.empty(); };
    if (!changed_.wait_for(lock, kIdle, has_work)) {
      lock.unlock();
      tidy(std::exchange(has_shrunk, false));
      lock.lock();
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
