#include "store/records/backup_file.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <fstream>
#include <random>

#include "store/records/folder.h"
#include "store/records/note.h"

namespace lazuli::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLastLine = "\nLazuli backup, version 1\n";
constexpr uint64_t kSealBytes = sizeof(Hash) + kLastLine.size();
constexpr uint64_t kBlockBytes = uint64_t{1} << 20;
constexpr fs::perms kPrivate = fs::perms::owner_read | fs::perms::owner_write;

std::string read_bytes(std::ifstream& in, uint64_t count) {
  std::string bytes(count, '\0');
  if (!in.read(bytes.data(), std::ssize(bytes))) throw Error("it cannot be read: {}", system_reason());
  return bytes;
}

// The seal that those first bytes of the file should have.
std::string seal_for(const fs::path& file, uint64_t bytes) {
  std::ifstream in(file, std::ios::binary);
  std::string hash;
  for (uint64_t done = 0; done < bytes; done += kBlockBytes)
    hash = Hash::of(read_bytes(in, std::min(kBlockBytes, bytes - done)).append(hash)).view();
  return hash.append(kLastLine);
}

std::optional<std::string> seal_in(const fs::path& file) {
  if (!is_regular_file(file) || file_size(file) <= kSealBytes) return std::nullopt;
  std::ifstream in(file, std::ios::binary);
  in.seekg(-static_cast<std::streamoff>(kSealBytes), std::ios::end);
  std::string seal = read_bytes(in, kSealBytes);
  if (!seal.ends_with(kLastLine)) return std::nullopt;
  return seal;
}

void remove_database(const fs::path& file) {
  for (const std::string_view suffix : kSuffixes) unlink(file.string().append(suffix).c_str());
}

// The copy loses its seal.
void check_copy(const fs::path& copy, const std::optional<Hash>& cluster) {
  const uint64_t bytes = file_size(copy) - kSealBytes;
  if (seal_in(copy) != seal_for(copy, bytes)) throw Error("it is damaged");
  resize_file(copy, bytes);
  const std::optional<DiskNote> note = read_note(SqliteTable(copy).note());
  if (cluster && note.value_or(DiskNote()).cluster() != cluster->view())
    throw Error("it is a backup of another cluster");
}

// Root may restore for a replica that runs as another user.
void give_to_owner_of(const fs::path& folder, const fs::path& file) {
  struct stat status{};
  if (geteuid() == 0 &&
      (stat(folder.c_str(), &status) != 0 || chown(file.c_str(), status.st_uid, status.st_gid) != 0))
    throw Error("it cannot be given to the folder's owner: {}", system_reason());
}

template <typename Action>
void attempt(std::string_view verb, const fs::path& file, const Action& action) {
  try {
    action();
  } catch (const fs::filesystem_error& error) {
    throw Error("cannot {} {}: {}{}", verb, file.string(),
                error.path1() == file ? "" : error.path1().string() + ": ", error.code().message());
  } catch (const Error& error) {
    throw Error("cannot {} {}: {}", verb, file.string(), error.what());
  }
}

}  // namespace

void write_backup_note(Table& table, const Hash& cluster, const Epoch& epoch) {
  std::random_device random;
  DiskNote note;
  note.set_past(DiskNote::MERGED);
  *note.mutable_pedigree()->mutable_epoch() = epoch;
  note.set_backup(std::uniform_int_distribution<uint64_t>(1)(random));
  table.set_note(note_naming(cluster, note));
}

BackupDraft::BackupDraft(fs::path file) : file_(std::move(file)) {
  attempt("write", file_, [&] {
    if (exists(file_) && !(is_regular_file(file_) && is_empty(file_)) && !seal_in(file_))
      throw Error("it exists, and is not a backup");
    if (is_symlink(file_)) file_ = weakly_canonical(file_);
    if (folder_.emplace(file_.string() + ".draft-").has_rival()) throw Error("another backup is writing it");
    table_.emplace(folder_->path() / kFileName);
  });
}

void BackupDraft::finish(const Hash& cluster, const Epoch& epoch) {
  attempt("write", file_, [&] {
    const fs::path draft = folder_->path() / kFileName;
    table().transact([&](Table& table) { write_backup_note(table, cluster, epoch); });
    table().checkpoint(/*cut=*/true);
    if (file_size(fs::path(draft.string() + "-wal")) != 0) throw Error("the disk may be full");
    table_.reset();
    if (!append_to_file(draft, seal_for(draft, file_size(draft)))) throw Error("{}", system_reason());
    permissions(draft, kPrivate);
    sync_path(draft);
    fs::rename(draft, file_);
    sync_path(absolute(file_).parent_path());
  });
}

void make_restored_folder(const fs::path& backup, const fs::path& folder,
                          const std::optional<Hash>& cluster) {
  attempt("restore", backup, [&] {
    if (!exists(backup)) throw Error("there is no such file");
    if (!seal_in(backup)) throw Error("it is cut short, or `lazuli backup` did not write it");
    if (create_directories(folder)) permissions(folder, fs::perms::owner_all);
    const Descriptor claim = claim_folder(folder);
    const fs::path copy = folder / fmt::format("restoring-{}", kFileName);
    remove_database(copy);
    const absl::Cleanup tidy = [&] { remove_database(copy); };
    copy_file(backup, copy);
    permissions(copy, kPrivate);
    check_copy(copy, cluster);
    give_to_owner_of(folder, copy);
    sync_path(copy);
    abandon_database(folder);
    fs::rename(copy, folder / kFileName);
    sync_path(folder);
  });
}

}  // namespace lazuli::store
