// Keeps a worker's copy of a log of kept work alike with the node's, which reads none of the results in it.
// One thread.
#pragma once

#include <optional>
#include <utility>

#include "sched/kept_work.h"
#include "worker/seam.pb.h"

namespace lazuli::node {

class KeptBridge {
 public:
  KeptBridge(bool is_of_root, sched::KeptWork& work) : is_of_root_(is_of_root), work_(work) {}

  // What the worker lacks, if anything.
  std::optional<wire::Kept> take_news() {
    const std::string_view records = work_.records().substr(told_bytes_);
    if (std::exchange(was_full_, work_.is_full()) == work_.is_full() && records.empty()) return std::nullopt;
    told_bytes_ += records.size();
    wire::Kept kept;
    kept.set_is_of_root(is_of_root_);
    kept.set_records(records.data(), records.size());
    kept.set_is_full(was_full_);
    return kept;
  }

  // Throws Error on malformed records.
  void hear(const wire::Kept& kept) {
    if (kept.is_of_root() != is_of_root_) return;
    const bool has_told_all = told_bytes_ == work_.records().size();
    for (ByteReader in(kept.records()); !in.done();) {
      const auto code = static_cast<uint32_t>(in.varint());
      const sched::Name name{in.word(), in.word()};
      work_.add(code, name, in.sized());
    }
    if (has_told_all) told_bytes_ = work_.records().size();
  }

 private:
  bool is_of_root_;
  sched::KeptWork& work_;
  size_t told_bytes_ = 0;
  bool was_full_ = false;
};

}  // namespace lazuli::node
