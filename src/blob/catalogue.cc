#include "blob/catalogue.h"

#include <algorithm>

namespace lazuli::blob {

void Catalogue::write(ByteWriter& out) const {
  for (const uint64_t word : key.words) out.word(word);
  out.varint(blobs.size());
  for (const auto& [id, place] : blobs) {
    for (const uint64_t word : id) out.word(word);
    out.varint(place.file);
    out.varint(place.bytes);
  }
  out.varint(file_bytes.size());
  for (const auto& [file, bytes] : file_bytes) {
    out.varint(file);
    out.varint(bytes);
  }
}

Catalogue Catalogue::read(ByteReader& in) {
  Catalogue catalogue{.key = {{in.word(), in.word(), in.word(), in.word()}}};
  const auto small = [&] { return static_cast<uint32_t>(in.varint()); };
  for (size_t count = in.count(); count > 0; --count)
    catalogue.blobs.insert({Id{in.word(), in.word()}, Place{small(), small()}});
  for (size_t count = in.count(); count > 0; --count) catalogue.file_bytes.insert({small(), in.varint()});
  return catalogue;
}

void Catalogue::narrow_to(std::span<const Id> used, uint32_t newest_file) {
  constexpr size_t kMostBases = 7;
  constexpr uint64_t kLeastBaseBytes = 8 << 10;
  absl::flat_hash_map<Id, Place> kept;
  std::map<uint32_t, uint64_t> used_bytes;  // Of each base.
  for (const Id& id : used) {
    const Place place = blobs.at(id);
    if (kept.emplace(id, place).second && place.file != newest_file) used_bytes[place.file] += place.bytes;
  }
  std::erase_if(used_bytes, [&](const auto& base) {
    return base.second < std::max(file_bytes.at(base.first) / 2, kLeastBaseBytes);
  });
  while (used_bytes.size() > kMostBases)
    used_bytes.erase(std::ranges::min_element(used_bytes, {}, [](const auto& base) { return base.second; }));

  const auto is_given_up = [&](uint32_t file) { return file != newest_file && !used_bytes.contains(file); };
  absl::erase_if(kept, [&](const auto& blob) { return is_given_up(blob.second.file); });
  std::erase_if(file_bytes, [&](const auto& file) { return is_given_up(file.first); });
  blobs = std::move(kept);
}

}  // namespace lazuli::blob
