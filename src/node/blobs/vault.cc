// The folder has one for each cluster, or two if it is shared, and those have one for each job. A mark is the
// name of an empty folder beside the clusters'.
#include "node/blobs/vault.h"

#include <spdlog/spdlog.h>
#include <sys/random.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/error.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkPrefix = ".lazuli-";
constexpr const char* kNoFolder = "there is no --snapshots folder, and the node may use no disk";

std::string short_name(const Hash& secret) {
  constexpr size_t kDigits = 16;
  return Hash::of(secret.view()).hex().substr(0, kDigits);
}

uint64_t random_number() {
  uint64_t number = 0;
  if (getrandom(&number, sizeof number, 0) != sizeof number) throw Error("{}", system_reason());
  return number;
}

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

std::vector<Hash> jobs_in(const fs::path& folder) {
  std::vector<Hash> jobs;
  for (const fs::path& path : entries_of(folder)) {
    try {
      jobs.push_back(Hash::from_hex(path.filename().string()));
    } catch (const Error&) {
      spdlog::debug("{} is no job's folder", path.string());
    }
  }
  return jobs;
}

// Nodes that began at once may each have made one.
std::vector<uint64_t> marks_of(const Vault::Options& options) {
  std::vector<uint64_t> marks;
  for (const fs::path& path : entries_of(options.folder)) {
    const std::string name = path.filename();
    if (uint64_t mark = 0;
        name.starts_with(kMarkPrefix) &&
        std::from_chars(&name[kMarkPrefix.size()], std::to_address(name.end()), mark).ec == std::errc{})
      marks.push_back(mark ^ options.machine);
  }
  return marks;
}

uint64_t make_mark(const Vault::Options& options) {
  if (const std::vector<uint64_t> marks = marks_of(options); !marks.empty()) return marks.front();
  const uint64_t mark = random_number();
  std::error_code error;
  fs::create_directories(options.folder / fmt::format("{}{}", kMarkPrefix, mark), error);
  if (error) throw Error("{}: {}", options.folder.string(), error.message());
  return mark ^ options.machine;
}

}  // namespace

struct Vault::Draft {
  void remove() {
    for (PartFileWriter& writer : std::exchange(writers, {})) writer.remove();
  }

  // These three are the thread's.
  FileSealer sealer;
  std::vector<PartFileWriter> writers;
  Written written;
  // These two are the loop's. No step may follow one that the queue has refused.
  bool has_begun = false;
  std::string refusal;
};

Vault::Vault(Options options, std::function<void()> wake)
    : options_(std::move(options)), queue_(exists() && options_.has_thread, std::move(wake)) {
  if (!exists()) return;
  const std::string name = short_name(options_.cluster);
  folders_in_use_.push_back(options_.folder / name);
  if (is_shared()) folders_in_use_.push_back(options_.folder / (name + "-twins"));
  cluster_folders_ = folders_in_use_;
  if (!options_.former_folder.empty()) cluster_folders_.push_back(options_.former_folder / key_name());
}

std::string Vault::key_name() const { return short_name(options_.key); }

Hash Vault::key_of(const File& file) const {
  return Hash::of(
      std::string(file.job.view()).append(Hash::of(file.name).view()).append(options_.key.view()));
}

Twins Vault::paths_of(const File& file) const {
  Twins paths;
  for (const fs::path& folder : folders_in_use_) paths.push_back(folder / file.job.hex() / file.name);
  return paths;
}

void Vault::write(const std::shared_ptr<Draft>& draft, std::function<void(Draft&)> work, OnWritten done) {
  if (!done) done = [](const Written& /*written*/) {};
  const std::string silence = options_.folder.string() + " does not answer";
  if (queue_.is_stalled()) draft->refusal = silence;
  if (!draft->refusal.empty()) return queue_.defer([draft, done] { done({.obstacle = draft->refusal}); });
  draft->has_begun = true;
  queue_.run(
      [draft, work = std::move(work), done, most_bytes = longest_file_bytes_] {
        try {
          if (draft->written.obstacle.empty()) work(*draft);
          if (!draft->writers.empty() && draft->writers.front().bytes() >= most_bytes)
            throw Error("{}", system_reason(ENOSPC));
        } catch (const std::exception& error) {
          draft->written.obstacle = error.what();
          draft->remove();
        }
        return std::bind_front(done, draft->written);
      },
      [draft, done, silence] { done({.obstacle = draft->refusal = silence}); });
}

std::shared_ptr<Vault::Draft> Vault::begin(const File& file, bool is_copy, OnWritten done) {
  const auto draft = std::make_shared<Draft>(FileSealer(key_of(file)));
  if (!exists() || !options_.takes_files) draft->refusal = kNoFolder;
  write(
      draft,
      [options = options_, paths = paths_of(file), is_copy](Draft& open) {
        open.written.mark = make_mark(options);
        for (const fs::path& path : paths)
          open.writers.emplace_back(path, is_copy ? fmt::format(".{}", random_number()) : "");
      },
      std::move(done));
  return draft;
}

void Vault::append(const std::shared_ptr<Draft>& draft, std::string piece, OnWritten done) {
  write(
      draft,
      [piece = std::move(piece)](Draft& open) mutable {
        const SealedPiece sealed = open.sealer.seal(std::move(piece));
        for (PartFileWriter& writer : open.writers) writer.append(sealed);
      },
      std::move(done));
}

void Vault::finish(const std::shared_ptr<Draft>& draft, OnWritten done) {
  write(
      draft,
      [](Draft& open) {
        for (PartFileWriter& writer : open.writers) writer.finish();
        open.written.hash = open.sealer.hash();
      },
      std::move(done));
}

// Even closing a file may wait for the disk, so that is never left to the loop.
void Vault::give_up(std::shared_ptr<Draft> draft) {
  if (!draft->has_begun) return;
  queue_.insist([draft = std::move(draft)] { draft->remove(); });
}

void Vault::read(const File& file, std::function<Portion(const Twins&, const Hash&)> work,
                 const OnRead& done) {
  if (!exists()) return queue_.defer([done] { done({.obstacle = kNoFolder, .is_lacking = true}); });
  queue_.run(
      [options = options_, paths = paths_of(file), key = key_of(file), work = std::move(work), done] {
        const auto attempt = [&](std::vector<uint64_t> marks) {
          Read read{.marks = std::move(marks)};
          try {
            read.portion = work(paths, key);
          } catch (const std::exception& error) {
            read.obstacle = fmt::format("{}: {}", paths.front().string(), error.what());
            read.is_lacking = dynamic_cast<const LackingFile*>(&error) != nullptr;
          }
          return read;
        };
        Read read = attempt({});
        if (!read.portion.next) read.marks = marks_of(options);
        // The folder may have been mounted just before its marks were read.
        if (read.is_lacking) read = attempt(read.marks);
        return [done, read = std::move(read)]() mutable { done(std::move(read)); };
      },
      [done, folder = options_.folder] { done({.obstacle = folder.string() + " does not answer"}); });
}

void Vault::read(const File& file, const Hash& hash, const Bookmark& from, const OnRead& done,
                 uint64_t portion_bytes) {
  read(
      file,
      [=](const Twins& paths, const Hash& key) {
        return read_portion(paths, key, hash, from, portion_bytes);
      },
      done);
}

void Vault::check(const File& file, const Hash& hash, uint32_t turn, OnRead done) {
  check_from(file, hash, turn, {}, std::move(done));
}

void Vault::check_from(const File& file, const Hash& hash, uint32_t turn, const Bookmark& from, OnRead done) {
  read(
      file, [=](const Twins& paths, const Hash& key) { return check_portion(paths, key, hash, from, turn); },
      [=, this, done = std::move(done)](Read read) {
        read.portion.next ? check_from(file, hash, turn, *read.portion.next, done) : done(std::move(read));
      });
}

void Vault::identify(const File& file, const std::function<void(std::optional<Hash>)>& done) {
  const auto refuse = [done] { done(std::nullopt); };
  if (!exists()) return queue_.defer(refuse);
  queue_.run(
      [path = paths_of(file).front(), done, refuse]() -> DiskQueue::Next {
        try {
          return [done, hash = hash_of_file(path)] { done(hash); };
        } catch (const Error&) {
          return refuse;
        }
      },
      refuse);
}

void Vault::remove_if(const Hash& job, std::function<bool(const std::string&)> is_old) {
  if (!exists()) return;
  queue_.run([folders = cluster_folders_, job, is_old = std::move(is_old)] {
    for (const fs::path& folder : folders) {
      const Descriptor opened = open_job_folder(folder / job.hex());
      if (!opened.valid()) continue;
      for (const fs::path& file : entries_of(folder / job.hex())) {
        if (is_old(file.filename())) unlinkat(opened.get(), file.filename().c_str(), 0);
      }
    }
    return nullptr;
  });
}

void Vault::remove_all(const Hash& job) {
  remove_if(job, [](const std::string& /*name*/) { return true; });
  queue_.run([folders = cluster_folders_, job] {
    for (const fs::path& folder : folders) remove_job_folder(folder / job.hex());
    return nullptr;
  });
}

void Vault::list_jobs(const std::function<void(std::vector<Hash>)>& done) {
  queue_.run(
      [folders = cluster_folders_, done] {
        std::vector<Hash> jobs;
        for (const fs::path& folder : folders) std::ranges::copy(jobs_in(folder), std::back_inserter(jobs));
        return [done, jobs] { done(jobs); };
      },
      [done] { done({}); });
}

void Vault::list_files(const std::function<void(std::vector<File>)>& done) {
  queue_.run(
      [folder = folders_in_use_.at(0), done] {
        std::vector<File> files;
        for (const Hash& job : jobs_in(folder)) {
          for (const fs::path& path : entries_of(folder / job.hex())) {
            if (is_file_name(path.filename().string())) files.push_back({job, path.filename()});
          }
        }
        std::ranges::sort(files);
        return [done, files] { done(files); };
      },
      [done] { done({}); });
}

}  // namespace lazuli::node
