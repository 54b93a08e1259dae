// The few chunks of a job's input that one node is reading, fetched from the store ahead of the reader. It
// also asks the node for its copies of whole files.
//
// Thread safety: any evaluator may call chunk(), one at a time. The loop calls exchange() while none does,
// and the rest at any time.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/descriptor.h"
#include "worker/seam.h"

namespace lazuli::machine {
class StoredData;
}

namespace lazuli::worker {

class InputCache {
 public:
  InputCache(Seam& node, const wire::Spec& spec);

  // A machine::InputPiece: the part of one chunk that is in its file. Empty from the end on. If the chunk is
  // not here, it or another is on its way: call this again when any has come.
  std::optional<std::string_view> chunk(uint64_t number);
  // Whether chunk() has missed a chunk, or will soon. Call exchange() then.
  [[nodiscard]] bool has_wishes() const { return !wishes_.empty() || !file_wishes_.empty(); }
  [[nodiscard]] bool has_arrivals() const { return !arrivals_.empty() || !copies_.empty() || is_gone_; }
  void on_arrival(const wire::Order::Input& input);
  // `data` is a place in the spec. The descriptor is not valid if the node has no copy.
  void on_file(uint32_t data, Descriptor copy) { copies_[data] = std::move(copy); }
  // For a restore, while no evaluator runs. `file` is as in machine::InputPiece. Returns false if that is not
  // stored data.
  bool demand_file(uint64_t file);
  // Asks for what is wanted, and takes in what has come. Returns whether anything has.
  bool exchange(machine::StoredData& stored_data);
  // The store no longer has the job.
  [[nodiscard]] bool is_gone() const { return is_gone_; }

 private:
  // A range of bytes, in the chunks as Notice.wants_input numbers them.
  struct File {
    uint64_t begin = 0;
    uint64_t size_bytes = 0;
  };

  const std::string* find_or_ask(uint64_t index, size_t most_wanted);
  void ask_for_file(uint32_t data, bool is_vital);

  Seam& node_;
  std::vector<File> files_;  // Standard input, the attached files, and then the stored data.
  std::deque<std::pair<uint64_t, std::string>> chunks_;
  std::set<uint64_t> wanted_;
  std::vector<uint64_t> wishes_;  // Those that have not been asked for.
  std::vector<std::pair<uint64_t, std::string>> arrivals_;
  size_t first_stored_file_;
  std::set<uint32_t> wanted_files_;  // These three go by places in the spec.
  std::vector<uint32_t> file_wishes_;
  std::map<uint32_t, Descriptor> copies_;
  bool is_gone_ = false;
};

}  // namespace lazuli::worker
