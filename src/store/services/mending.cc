#include "store/services/mending.h"

#include "store/services/job_records.h"

namespace lazuli::store {
namespace {

constexpr Duration kSlice = 5s;

std::vector<std::string> keys_of(const Manifest& manifest, const Hash& folder) {
  std::set<std::string> keys;
  for (const std::string& hash : manifest.chunks()) keys.insert(key_of(Kind::kChunk, folder, hash));
  return {keys.begin(), keys.end()};
}

}  // namespace

Task<bool> has_lost_chunks(Quorum& quorum, const Manifest& manifest) {
  if (manifest.chunks().empty()) co_return false;
  const std::vector<std::string> keys = keys_of(manifest, Hash::from_bytes(manifest.folder()));
  const View view = co_await quorum.read_summaries(keys);
  if (view.records.size() == keys.size()) co_return false;
  view.require_certain();
  co_return true;
}

Task<Mended> mend_chunks(Quorum& quorum, const Manifest& manifest, Hash folder, Hash spare) {
  const std::string prefix = key_of(Kind::kChunk, folder);
  std::vector<std::string> keys = keys_of(manifest, folder);
  if (keys.empty()) co_return Mended::kWhole;
  const View view = co_await quorum.read_summaries(keys);
  std::map<std::string, size_t> copies;
  for (const std::vector<Record>& held : view.held) {
    for (const Record& summary : held) ++copies[summary.key()];
  }
  std::erase_if(keys, [&](const std::string& key) { return copies[key] >= kMajority; });
  if (keys.empty()) co_return Mended::kWhole;
  const Time end = quorum.now() + kSlice;
  for (; !keys.empty() && quorum.now() < end; keys.pop_back()) {
    std::optional<Record> chunk = co_await quorum.fetch(keys.back());
    if (!chunk) chunk = co_await quorum.fetch(key_of(Kind::kChunk, spare, keys.back().substr(prefix.size())));
    if (!chunk) co_return Mended::kLost;
    co_await quorum.write(chunk_record(folder, std::move(*chunk->mutable_value())));
  }
  // A write into a deleted folder succeeds, and stores nothing.
  if (co_await has_tombstone(quorum, folder)) co_return Mended::kLost;
  co_return keys.empty() ? Mended::kWhole : Mended::kPartly;
}

}  // namespace lazuli::store
