// The folder has one for each cluster, and that has one for each job. A file is a series of encrypted pieces,
// each after its size in eight bytes.
#include "node/snapshots/vault.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "node/snapshots/cipher.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

// The file may be sound all the same.
class Unreadable : public Error {
 public:
  using Error::Error;
};

constexpr size_t kMaxPieceBytes = size_t{4} << 20;
constexpr int64_t kPortionBytes = 4 << 20;
constexpr off_t kFlushBytes = 8 << 20;
// What snapshots leave free of the disk, which may be a replica's too: a part of it, up to a bound.
constexpr uint64_t kSpareParts = 8;
constexpr uint64_t kMostSpareBytes = uint64_t{2} << 30;

[[noreturn]] void fail(const fs::path& path) { throw Error("{}: {}", path.string(), system_reason()); }

// Returns false if the file has ended before the first byte.
bool read_fully(const Descriptor& file, std::string& bytes) {
  for (size_t filled = 0; filled < bytes.size();) {
    const ssize_t count = ::read(file.get(), &bytes[filled], bytes.size() - filled);
    if (count == 0 && filled == 0) return false;
    if (count == 0) throw Error("it ends early");
    if (count < 0) throw Unreadable("{}", system_reason());
    filled += count;
  }
  return true;
}

// A piece's tag stands for all of it, since nobody can forge one without the key.
Hash extend_hash(const Hash& so_far, std::string_view sealed) {
  return Hash::of(std::string(so_far.view()).append(sealed.substr(sealed.size() - kTagBytes)));
}

Vault::Portion read_portion(const fs::path& path, const Hash& key, const Hash& expected, Vault::Bookmark at) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.valid()) {
    const bool is_missing = errno == ENOENT;
    const std::string reason = system_reason();
    if (std::error_code ignored; is_missing && fs::is_directory(path.parent_path(), ignored))
      throw Error("{}", reason);
    throw Unreadable("{}", reason);
  }
  lseek(file.get(), at.offset, SEEK_SET);
  const int64_t end = at.offset + kPortionBytes;
  std::vector<std::string> pieces;
  for (std::string size(sizeof(uint64_t), 0); read_fully(file, size);) {
    std::string sealed(std::min<uint64_t>(ByteReader(size).word(), kMaxPieceBytes), 0);
    read_fully(file, sealed);
    pieces.push_back(decrypt_piece(key, at.pieces++, sealed));
    at.hash = extend_hash(at.hash, sealed);
    at.offset += std::ssize(size) + std::ssize(sealed);
    if (at.offset >= end) return {std::move(pieces), at};
  }
  if (at.hash != expected) throw Error("it is not the part that the job's record names");
  return {std::move(pieces)};
}

// Whoever may write in the vault's folder could put a link in place of a cluster's or a job's. What is made
// or removed through this descriptor is inside it all the same.
Descriptor open_job_folder(const fs::path& folder) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  Descriptor outer(open(folder.parent_path().c_str(), kFlags));
  if (!outer.valid()) return outer;
  return Descriptor(openat(outer.get(), folder.filename().c_str(), kFlags));
}

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

}  // namespace

class Vault::Draft {
 public:
  Draft(fs::path path, const Hash& key) : path_(std::move(path)), key_(key) {}
  // A copy, whose pieces are encrypted already.
  Draft(fs::path path, fs::path final_path) : path_(std::move(path)), final_path_(std::move(final_path)) {}

  void append(std::string_view piece) {
    attempt([&] {
      if (!file_.valid()) create();
      std::error_code error;
      const fs::space_info space = fs::space(path_, error);
      if (!error && space.available < std::min(space.capacity / kSpareParts, kMostSpareBytes))
        throw Error("{} is nearly full", path_.parent_path().parent_path().parent_path().string());
      if (!final_path_.empty()) return write(piece);
      const std::string sealed = encrypt_piece(key_, pieces_++, piece);
      ByteWriter size;
      size.word(sealed.size());
      write(size.view());
      write(sealed);
      hash_ = extend_hash(hash_, sealed);
    });
    // Or else gigabytes would wait for finish(), which would then hold up whatever else uses the disk.
    if (written_bytes_ >= flushed_bytes_ + kFlushBytes) {
      sync_file_range(file_.get(), flushed_bytes_, kFlushBytes, SYNC_FILE_RANGE_WRITE);
      flushed_bytes_ += kFlushBytes;
    }
  }

  void finish() {
    attempt([&] {
      if (fdatasync(file_.get()) != 0) fail(path_);
      file_.close();
      if (!final_path_.empty() && renameat(folder_.get(), path_.filename().c_str(), folder_.get(),
                                           final_path_.filename().c_str()) != 0)
        fail(path_);
      for (const fs::path& folder : {path_.parent_path(), path_.parent_path().parent_path()})
        fsync(Descriptor(open(folder.c_str(), O_RDONLY | O_CLOEXEC)).get());
    });
  }

  void remove() {
    file_.close();
    if (std::exchange(is_made_, false)) unlinkat(folder_.get(), path_.filename().c_str(), 0);
  }

  [[nodiscard]] const Hash& hash() const { return hash_; }
  [[nodiscard]] const std::string& obstacle() const { return obstacle_; }

 private:
  void create() {
    std::error_code error;
    fs::create_directories(path_.parent_path(), error);
    folder_ = open_job_folder(path_.parent_path());
    if (!folder_.valid()) fail(path_.parent_path());
    const fs::path name = path_.filename();
    // An earlier life of this node may have left it.
    if (!final_path_.empty()) unlinkat(folder_.get(), name.c_str(), 0);
    file_ = Descriptor(openat(folder_.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                              S_IRUSR | S_IWUSR | S_IRGRP));
    if (!file_.valid()) fail(path_);
    is_made_ = true;
  }

  void write(std::string_view rest) {
    while (!rest.empty()) {
      const ssize_t count = ::write(file_.get(), rest.data(), rest.size());
      if (count < 0) fail(path_);
      rest.remove_prefix(count);
      written_bytes_ += count;
    }
  }

  template <typename Work>
  void attempt(const Work& work) {
    try {
      if (obstacle_.empty()) work();
    } catch (const Error& error) {
      obstacle_ = error.what();
      remove();
    }
  }

  fs::path path_;
  fs::path final_path_;
  Hash key_;
  Descriptor folder_;
  Descriptor file_;
  bool is_made_ = false;
  uint64_t pieces_ = 0;
  off_t written_bytes_ = 0;
  off_t flushed_bytes_ = 0;
  Hash hash_;
  std::string obstacle_;
};

// The thread is never joined, since it may be stuck on the disk.
struct Vault::Queue {
  void perform(const Step& step) {
    std::function<void()> next = step();
    const std::scoped_lock lock(mutex);
    if (!next || !wake) return;
    results.push_back(std::move(next));
    wake();
  }

  void serve() {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [&] { return !steps.empty() || !wake; });
      if (!wake) return;
      const Step step = std::move(steps.front());
      steps.pop_front();
      lock.unlock();
      perform(step);
      lock.lock();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::function<void()> wake;  // Empty once the vault has gone.
  bool is_served = false;
  std::deque<Step> steps;
  std::vector<std::function<void()>> results;
};

Vault::Vault(const Options& options, std::function<void()> wake)
    : key_(options.key),
      is_shared_(options.is_shared),
      has_thread_(options.has_thread),
      queue_(std::make_shared<Queue>()) {
  queue_->wake = std::move(wake);
  if (!options.folder.empty()) folder_ = options.folder / key_name();
}

Vault::~Vault() {
  const std::scoped_lock lock(queue_->mutex);
  queue_->wake = nullptr;
  queue_->changed.notify_one();
}

std::string Vault::key_name() const {
  constexpr size_t kDigits = 16;
  return Hash::of(key_.view()).hex().substr(0, kDigits);
}

void Vault::run(Step step) {
  if (!has_thread_) return queue_->perform(step);
  const std::scoped_lock lock(queue_->mutex);
  if (!std::exchange(queue_->is_served, true)) std::thread([queue = queue_] { queue->serve(); }).detach();
  queue_->steps.push_back(std::move(step));
  queue_->changed.notify_one();
}

void Vault::poll() {
  if (!exists()) return;
  std::unique_lock lock(queue_->mutex);
  const std::vector<std::function<void()>> results = std::exchange(queue_->results, {});
  lock.unlock();
  for (const std::function<void()>& next : results) next();
}

Hash Vault::key_of(const Hash& job, const std::string& name) const {
  return Hash::of(std::string(job.view()).append(Hash::of(name).view()).append(key_.view()));
}

std::shared_ptr<Vault::Draft> Vault::begin(const Hash& job, const std::string& name) {
  return std::make_shared<Draft>(folder_ / job.hex() / name, key_of(job, name));
}

void Vault::append(const std::shared_ptr<Draft>& draft, std::string piece, std::function<void()> done) {
  run([draft, piece = std::move(piece), done = std::move(done)] {
    draft->append(piece);
    return done;
  });
}

void Vault::finish(const std::shared_ptr<Draft>& draft, Finished done) {
  run([draft, done = std::move(done)] {
    draft->finish();
    return [draft, done] { done(draft->hash(), draft->obstacle()); };
  });
}

void Vault::give_up(std::shared_ptr<Draft> draft) {
  run([draft = std::move(draft)] {
    draft->remove();
    return nullptr;
  });
}

void Vault::read(const Hash& job, const std::string& name, const Hash& hash, const Bookmark& from,
                 std::function<void(Portion)> done) {
  run([path = folder_ / job.hex() / name, key = key_of(job, name), hash, from, done = std::move(done)] {
    Portion portion;
    try {
      portion = read_portion(path, key, hash, from);
    } catch (const Error& error) {
      portion.obstacle = fmt::format("{}: {}", path.string(), error.what());
      portion.is_damaged = dynamic_cast<const Unreadable*>(&error) == nullptr;
    }
    return [done, portion = std::move(portion)]() mutable { done(std::move(portion)); };
  });
}

std::shared_ptr<Vault::Draft> Vault::begin_copy(const Hash& job, const std::string& name) {
  return std::make_shared<Draft>(folder_ / job.hex() / fmt::format("{}.{}", name, ++copies_),
                                 folder_ / job.hex() / name);
}

void Vault::read_range(const Hash& job, const std::string& name, uint64_t offset, size_t most_bytes,
                       Range done) {
  run([=, path = folder_ / job.hex() / name, done = std::move(done)]() -> std::function<void()> {
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    std::string bytes(most_bytes, 0);
    const ssize_t count = pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    const off_t size = lseek(file.get(), 0, SEEK_END);
    if (count < 0 || size < 0) return [done] { done({}, 0); };
    bytes.resize(count);
    return [done, size, bytes = std::move(bytes)]() mutable { done(std::move(bytes), size); };
  });
}

void Vault::remove_if(const Hash& job, std::function<bool(const std::string&)> is_old) {
  if (!exists()) return;
  run([folder = folder_ / job.hex(), is_old = std::move(is_old)] {
    const Descriptor opened = open_job_folder(folder);
    for (const fs::path& file : entries_of(folder)) {
      if (opened.valid() && is_old(file.filename())) unlinkat(opened.get(), file.filename().c_str(), 0);
    }
    return nullptr;
  });
}

void Vault::remove_all(const Hash& job) {
  if (!exists()) return;
  run([folder = folder_ / job.hex()] {
    std::error_code ignored;
    fs::remove_all(folder, ignored);
    return nullptr;
  });
}

void Vault::list_jobs(std::function<void(std::vector<Hash>)> done) {
  run([folder = folder_, done = std::move(done)] {
    std::vector<Hash> jobs;
    for (const fs::path& path : entries_of(folder)) {
      try {
        jobs.push_back(Hash::from_hex(path.filename().string()));
      } catch (const Error&) {
        spdlog::debug("{} is no job's folder", path.string());
      }
    }
    return [done, jobs] { done(jobs); };
  });
}

}  // namespace lazuli::node
