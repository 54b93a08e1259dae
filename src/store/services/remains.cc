#include "store/services/remains.h"

#include <cstring>

namespace lazuli::store {
namespace {

// Most jobs have printed less than a chunk.
constexpr int kFirstPlaces = 8;

std::string place_key(const Hash& job, uint64_t index) {
  return key_of(Kind::kPreview, job, Hash::of(std::to_string(index)).view());
}

Task<Manifest> read_places(Quorum& quorum, Hash job) {
  Manifest output;
  output.set_folder(bytes_of(job));
  while (true) {
    std::vector<std::string> keys;
    for (int index = output.chunks_size(); index < 2 * output.chunks_size() + kFirstPlaces; ++index)
      keys.push_back(place_key(job, index));
    const View view = co_await quorum.read(keys);
    for (const std::string& key : keys) {
      const auto found = view.records.find(key);
      if (found == view.records.end()) co_return output;
      output.add_chunks(found->second.value());
      output.set_size_bytes(output.size_bytes() + found->second.rank());
    }
  }
}

}  // namespace

std::string slot_key(const Hash& job, uint64_t round, uint32_t number) {
  Hash suffix;
  suffix.bytes[0] = number;
  std::memcpy(&suffix.bytes[1], &round, sizeof round);
  return key_of(Kind::kSnapshot, job, suffix.view());
}

Task<uint64_t> read_round(Quorum& quorum, Hash job) {
  const View view = co_await quorum.read({key_of(Kind::kOutcome, job)});
  const Record* outcome = view.find(Kind::kOutcome, job);
  co_return outcome == nullptr ? 0 : round_of(*outcome);
}

Record place_record(const Record& chunk, uint64_t index, uint64_t plain_bytes) {
  const std::string& key = chunk.key();
  return make_record(place_key(folder_of(key), index), plain_bytes, key.substr(key.size() - sizeof(Hash)));
}

std::string gathered_key(const Hash& job) { return key_of(Kind::kPreview, job, Hash().view()); }

std::vector<Record> preview_records(std::string key, const Manifest& output) {
  const Hash job = folder_of(key);
  return {make_record(std::move(key), output.size_bytes(), output.SerializeAsString()),
          make_record(key_of(Kind::kPrinted, job), output.size_bytes(), {})};
}

Task<Manifest> gather_output(Quorum& quorum, Hash job) {
  Manifest output = co_await read_places(quorum, job);
  const uint64_t round = co_await read_round(quorum, job);
  for (uint32_t number = 0; number < kSnapshotSlots; ++number) {
    const View view = co_await quorum.read({slot_key(job, round, number)});
    for (const auto& [key, record] : view.records) {
      Snapshot snapshot;
      if (snapshot.ParseFromString(record.value()) && snapshot.output().size_bytes() > output.size_bytes())
        output = snapshot.output();
    }
  }
  output.clear_written();
  if (output.size_bytes() > 0) {
    co_await succeeds(quorum.write(preview_records(gathered_key(job), output)));
  }
  co_return output;
}

}  // namespace lazuli::store
