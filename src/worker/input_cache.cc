#include "worker/input_cache.h"

#include <algorithm>

#include "machine/input.h"
#include "machine/stored_data.h"
#include "store/limits.h"

namespace lazuli::worker {
namespace {

// All that can come at once.
constexpr size_t kChunksKept = kInputWindowChunks;
constexpr uint64_t kChunksAhead = 2;

}  // namespace

InputCache::InputCache(Seam& node, const wire::Spec& spec)
    : node_(node), files_(1), first_stored_file_(1 + spec.files_size()) {
  uint64_t begin = 0;
  for (const store::AttachedFile& file : spec.files()) {
    files_.push_back({begin, file.size_bytes()});
    begin += file.size_bytes();
  }
  files_[0] = {begin, spec.input_bytes() - begin};
  for (uint64_t number = 1; const store::DataVersion& data : spec.data())
    files_.push_back({(number++ << 32) * store::kChunkBytes, data.size_bytes()});
}

std::optional<std::string_view> InputCache::chunk(uint64_t number) {
  using store::kChunkBytes;
  const machine::InputPiece piece(number);
  const auto& [begin, size_bytes] = files_.at(piece.file);
  if (piece.is_size()) return machine::InputPiece::of_size(size_bytes);
  if (piece.is_whole()) {
    const auto data = static_cast<uint32_t>(piece.file - first_stored_file_);
    if (wanted_files_.insert(data).second) file_wishes_.push_back(data);
    return std::nullopt;
  }
  const uint64_t end = begin + size_bytes;
  const uint64_t index = begin / kChunkBytes + piece.index;
  const uint64_t from = std::max(begin, index * kChunkBytes);
  if (from >= end) return "";
  const std::string* bytes = find_or_ask(index, kInputWindowChunks);
  for (uint64_t next = index + 1; next <= index + kChunksAhead && next * kChunkBytes < end; ++next)
    find_or_ask(next, kInputWindowChunks / 2);
  if (bytes == nullptr) return std::nullopt;
  return std::string_view(*bytes).substr(from % kChunkBytes, end - from);
}

const std::string* InputCache::find_or_ask(uint64_t index, size_t most_wanted) {
  const auto found = std::ranges::find(chunks_, index, &std::pair<uint64_t, std::string>::first);
  if (found != chunks_.end()) return &found->second;
  if (wanted_.size() < most_wanted && wanted_.insert(index).second) wishes_.push_back(index);
  return nullptr;
}

void InputCache::ask_for_file(uint32_t data, bool is_vital) {
  wire::Notice notice;
  notice.mutable_wants_file()->set_data(data);
  notice.mutable_wants_file()->set_is_vital(is_vital);
  node_.tell(std::move(notice));
}

bool InputCache::demand_file(uint64_t file) {
  if (file < first_stored_file_ || file >= files_.size()) return false;
  const auto data = static_cast<uint32_t>(file - first_stored_file_);
  if (wanted_files_.insert(data).second) ask_for_file(data, /*is_vital=*/true);
  return true;
}

void InputCache::on_arrival(const wire::Order::Input& input) {
  is_gone_ = is_gone_ || !input.has_chunk();
  if (input.has_chunk()) arrivals_.emplace_back(input.index(), input.chunk());
}

bool InputCache::exchange(machine::StoredData& stored_data) {
  for (const uint64_t index : std::exchange(wishes_, {})) {
    wire::Notice notice;
    notice.set_wants_input(index);
    node_.tell(std::move(notice));
  }
  for (const uint32_t data : std::exchange(file_wishes_, {})) ask_for_file(data, /*is_vital=*/false);
  if (arrivals_.empty() && copies_.empty()) return false;
  for (auto& [data, copy] : std::exchange(copies_, {})) {
    wanted_files_.erase(data);
    const uint64_t file = first_stored_file_ + data;
    stored_data.give(file, files_.at(file).size_bytes, std::move(copy));
  }
  for (auto& arrival : std::exchange(arrivals_, {})) {
    wanted_.erase(arrival.first);
    chunks_.push_back(std::move(arrival));
    if (chunks_.size() > kChunksKept) chunks_.pop_front();
  }
  return true;
}

}  // namespace lazuli::worker
