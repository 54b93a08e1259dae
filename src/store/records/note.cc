#include "store/records/note.h"

#include <algorithm>
#include <climits>

#include "store/encoding.h"

namespace lazuli::store {
namespace {

constexpr size_t kMaxMendedBytes = 1024;

bool passes_checksum(std::string_view stored) {
  return stored.starts_with(Hash::of(stored.substr(sizeof(Hash))).view());
}

// No peer has a copy, and a folder that has lost its name must wait for its peers to know it.
bool mend_one_bit(std::string& stored) {
  if (stored.size() > kMaxMendedBytes) return false;
  for (char& byte : stored) {
    const char found = byte;
    for (int bit = 0; bit < CHAR_BIT; ++bit) {
      byte = static_cast<char>(found ^ (1 << bit));
      if (passes_checksum(stored)) return true;
    }
    byte = found;
  }
  return false;
}

uint64_t epoch_of(const DiskNote& note) { return note.pedigree().epoch().id(); }

// The term in it is only for a folder that loses its note, so a full disk may leave that behind.
void keep_companion(Table& table, const Hash& cluster, const DiskNote& note) {
  DiskNote companion;
  *companion.mutable_pedigree()->mutable_epoch() = note.pedigree().epoch();
  companion.mutable_pedigree()->set_term(note.pedigree().term());
  const std::string stored = table.companion();
  const std::string wanted = note_naming(cluster, companion);
  try {
    if (stored != wanted && table.is_in_place()) table.set_companion(wanted);
  } catch (const Error&) {
    if (epoch_of(read_note(stored).value_or(DiskNote())) != epoch_of(note)) throw;
  }
}

}  // namespace

std::optional<DiskNote> read_note(std::string stored) {
  if (stored.size() < sizeof(Hash) || !(passes_checksum(stored) || mend_one_bit(stored))) return std::nullopt;
  auto note = decode<DiskNote>(std::string_view(stored).substr(sizeof(Hash)));
  if (note.format() == 0) note.set_format(1);
  return note;
}

bool names_cluster(const std::string& stored, const Hash& cluster) {
  const std::optional<DiskNote> note = read_note(stored);
  if (!note) return false;
  if (note->format() > kStoreFormatVersion) {
    throw DiskUnusable("the data has format version {}, and this program reads version {}", note->format(),
                       kStoreFormatVersion);
  }
  const std::string& named = note->cluster();
  if (named.empty()) return false;
  if (named == cluster.view()) return true;
  throw DiskUnusable(
      "the data folder belongs to another cluster. Use this cluster's folder, or an empty one. Only if the "
      "configuration was written anew for this very data, give every copy of it the line id = \"{}\"",
      Hash::from_bytes(named).hex());
}

std::string note_naming(const Hash& cluster, DiskNote note) {
  note.set_format(kStoreFormatVersion);
  note.set_cluster(bytes_of(cluster));
  const std::string body = note.SerializeAsString();
  return bytes_of(Hash::of(body)) + body;
}

DiskNote note_on_opening(const std::string& stored, Opened opened, const DiskNote& held,
                         std::mt19937_64& random) {
  const DiskNote found = read_note(stored).value_or(DiskNote());
  DiskNote note;
  note.set_loss_alarm(std::max(found.loss_alarm(), held.loss_alarm()));
  note.set_past(DiskNote::REFILLING);
  if (opened == Opened::kAfterDamage) return note;
  if (opened == Opened::kEmpty && found.past() != DiskNote::MERGED && found.birth() == 0) {
    note.set_birth(random() | 1);
    return note;
  }
  if (held.past() != DiskNote::REFILLING) note.set_past(found.past());
  note.set_birth(found.birth());
  note.set_era(found.era());
  if (found.has_usual()) *note.mutable_usual() = found.usual();
  note.set_usual_ms_ago(found.usual_ms_ago());
  *note.mutable_founders() = found.founders();
  return note;
}

bool trace_pedigree(Table& table, Opened opened, const std::vector<std::string>& salvaged_notes,
                    const Hash& cluster, DiskNote& note) {
  DiskNote companion = read_note(table.companion()).value_or(DiskNote());
  if (companion.cluster() != cluster.view()) companion.Clear();
  std::optional<DiskNote> source = read_note(table.note());
  if (!source && opened != Opened::kEmpty) {
    source = companion;
    for (const std::string& salvaged : salvaged_notes) {
      const DiskNote found = read_note(salvaged).value_or(DiskNote());
      const bool is_later = !source->has_pedigree() || found.pedigree().term() > source->pedigree().term();
      if (is_later && !companion.has_pedigree()) source = found;
    }
  }
  if (!source || !source->has_pedigree()) {
    note.set_is_fresh(opened == Opened::kEmpty || (source && source->is_fresh()));
    return false;
  }
  *note.mutable_pedigree() = source->pedigree();
  note.set_backup(source->backup());
  return note.backup() == 0 && epoch_of(note) == epoch_of(companion);
}

void name_cluster(Table& table, const Hash& cluster, const DiskNote& note, bool is_live) {
  const std::string stored = table.note();
  const std::string wanted = note_naming(cluster, note);
  if (names_cluster(stored, cluster) && stored == wanted) return;
  if (is_live) keep_companion(table, cluster, note);
  table.set_note(wanted);
}

}  // namespace lazuli::store
