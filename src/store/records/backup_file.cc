#include "store/records/backup_file.h"

#include <absl/cleanup/cleanup.h>

#include <random>

#include "store/records/catalog.h"
#include "store/records/folder.h"
#include "store/records/note.h"
#include "store/records/sqlite_table.h"

namespace lazuli::store {
namespace {

namespace fs = std::filesystem;

void remove_database(const fs::path& file) {
  for (const std::string_view suffix : kSuffixes) unlink(file.string().append(suffix).c_str());
}

void check_backup(const fs::path& copy, const Hash& cluster) {
  SqliteTable table(copy);
  const std::optional<DiskNote> note = read_note(table.note());
  if (!note || note->backup() == 0) throw Error("`lazuli backup` did not write it");
  if (note->cluster() != cluster.view()) throw Error("it is a backup of another cluster");
  table.check_structure();
  const Survey found = survey(table, true);
  const auto is_damaged = [&](const Record& summary) {
    const std::optional<Record> record = table.get(summary.key());
    return !record || !is_intact(*record);
  };
  if (!found.damaged.empty() || std::ranges::any_of(found.catalog.scan("", "", SIZE_MAX), is_damaged))
    throw Error("a record in it fails its checksum");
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

void make_restored_folder(const fs::path& backup, const fs::path& folder, const Hash& cluster) {
  const Descriptor claim = claim_folder(folder);
  const fs::path copy = folder / fmt::format("restoring-{}", kFileName);
  remove_database(copy);
  const absl::Cleanup tidy = [&] { remove_database(copy); };
  try {
    fs::copy_file(backup, copy);
    fs::permissions(copy, fs::perms::owner_read | fs::perms::owner_write);
    check_backup(copy, cluster);
    sync_path(copy);
    abandon_database(folder);
    fs::rename(copy, folder / kFileName);
    sync_path(folder);
  } catch (const fs::filesystem_error& error) {
    throw Error("cannot restore {}: {}", backup.string(), error.code().message());
  } catch (const Error& error) {
    throw Error("cannot restore {}: {}", backup.string(), error.what());
  }
}

}  // namespace lazuli::store
