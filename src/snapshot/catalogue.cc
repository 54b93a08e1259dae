#include "snapshot/catalogue.h"

#include <algorithm>

#include "base/bytes.h"

namespace lazuli::snapshot {

std::string Catalogue::save() const {
  ByteWriter out;
  out.varint(frames.size());
  for (const auto& [id, place] : frames) {
    for (const uint64_t word : id) out.word(word);
    out.varint(place.epoch);
    out.varint(place.bytes);
  }
  out.varint(file_bytes.size());
  for (const auto& [epoch, bytes] : file_bytes) {
    out.varint(epoch);
    out.varint(bytes);
  }
  for (const uint64_t tract : tracts) out.varint(tract);
  return out.take();
}

Catalogue Catalogue::parse(std::string_view bytes) {
  Catalogue catalogue;
  ByteReader in(bytes);
  const auto small = [&] { return static_cast<uint32_t>(in.varint()); };
  for (size_t count = in.count(); count > 0; --count)
    catalogue.frames.insert({FrameId{in.word(), in.word()}, Place{small(), small()}});
  for (size_t count = in.count(); count > 0; --count) catalogue.file_bytes.insert({small(), in.varint()});
  while (!in.done()) catalogue.tracts.push_back(in.varint());
  return catalogue;
}

void Catalogue::narrow_to(const std::vector<FrameId>& used, uint32_t newest_epoch) {
  constexpr size_t kMostBases = 7;
  constexpr uint64_t kLeastBaseBytes = 8 << 10;
  absl::flat_hash_map<FrameId, Place> kept;
  std::map<uint32_t, uint64_t> used_bytes;  // Of each base.
  for (const FrameId& id : used) {
    const Place place = frames.at(id);
    if (kept.emplace(id, place).second && place.epoch != newest_epoch) used_bytes[place.epoch] += place.bytes;
  }
  std::erase_if(used_bytes, [&](const auto& base) {
    return base.second < std::max(file_bytes.at(base.first) / 2, kLeastBaseBytes);
  });
  while (used_bytes.size() > kMostBases)
    used_bytes.erase(std::ranges::min_element(used_bytes, {}, [](const auto& base) { return base.second; }));

  const auto is_given_up = [&](uint32_t epoch) {
    return epoch != newest_epoch && !used_bytes.contains(epoch);
  };
  absl::erase_if(kept, [&](const auto& frame) { return is_given_up(frame.second.epoch); });
  std::erase_if(file_bytes, [&](const auto& file) { return is_given_up(file.first); });
  frames = std::move(kept);
}

}  // namespace lazuli::snapshot
