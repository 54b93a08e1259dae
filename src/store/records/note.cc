#include "store/records/note.h"

#include "store/encoding.h"

namespace lazuli::store {

std::optional<DiskNote> read_note(Table& table) {
  const std::string stored = table.note();
  if (stored.size() < sizeof(Hash)) return std::nullopt;
  const std::string_view body = std::string_view(stored).substr(sizeof(Hash));
  if (!stored.starts_with(Hash::of(body).view())) return std::nullopt;
  auto note = decode<DiskNote>(body);
  if (note.format() == 0) note.set_format(1);
  return note;
}

bool names_cluster(Table& table, const Hash& cluster) {
  const std::string named = read_note(table).value_or(DiskNote()).cluster();
  if (named.empty()) return false;
  if (named == cluster.view()) return true;
  throw DiskUnusable(
      "the data folder belongs to another cluster. Use this cluster's folder, or an empty one. Only if the "
      "configuration was written anew for this very data, give every copy of it the line id = \"{}\"",
      Hash::from_bytes(named).hex());
}

void name_cluster(Table& table, const Hash& cluster) {
  if (names_cluster(table, cluster)) return;
  DiskNote note;
  note.set_format(kStoreFormatVersion);
  note.set_cluster(bytes_of(cluster));
  const std::string body = note.SerializeAsString();
  table.set_note(bytes_of(Hash::of(body)) + body);
}

}  // namespace lazuli::store
