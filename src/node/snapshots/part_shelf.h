// One node's parts of one run's snapshots: it stores each that its worker writes. On the loop's thread.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "node/context.h"
#include "node/node.pb.h"

namespace lazuli::node {

class PartShelf {
 public:
  PartShelf(const Context& context, RunId run, const wire::Spec& spec)
      : context_(context), run_(run), spec_(spec) {}
  PartShelf(const PartShelf&) = delete;
  PartShelf& operator=(const PartShelf&) = delete;
  ~PartShelf() { begin(0); }

  // A part of up to `inline_bytes` stays in memory. Both throw Error if no honest worker would say it.
  void on_piece(snapshot::wire::Piece& piece, size_t inline_bytes);
  void on_summary(snapshot::wire::Summary summary, const wire::Cut& cut);
  // How many pieces it has dealt with since the last call.
  size_t take_credit() { return std::exchange(shared_->credit, 0); }
  // Once that epoch's part is stored, or has failed. It gives each once.
  std::optional<wire::Gathered> take_part(uint32_t epoch);
  // Whether that epoch's part is in files that are all still there.
  [[nodiscard]] bool can_build_on(uint32_t epoch) const {
    return epoch > shared_->broken_epoch && shared_->files.contains(epoch);
  }
  // Of the last part.
  [[nodiscard]] const snapshot::wire::Summary& summary() const { return summary_; }

 private:
  struct Storing;
  struct File {
    Hash hash;
    std::vector<uint32_t> bases;
  };

  // The vault may answer after the run has ended.
  struct Shared {
    size_t credit = 0;
    std::optional<wire::Gathered> stored;
    std::map<uint32_t, File> files;  // By epoch.
    uint32_t broken_epoch = 0;       // The last that has missed one of its files.
  };

  // Gives up any earlier part.
  void begin(uint32_t epoch);
  void open_file();
  void finish_file(wire::Gathered own, const wire::Cut& cut);
  // Those of this node that the root's snapshots name. It forgets the others.
  wire::KeptFiles own_kept_files(const wire::Cut& cut);
  [[nodiscard]] std::string file_suffix() const;
  [[nodiscard]] std::string file_name(uint32_t epoch) const;

  const Context& context_;
  RunId run_;
  const wire::Spec& spec_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();

  uint32_t epoch_ = 0;
  size_t size_bytes_ = 0;
  std::string bytes_;
  std::shared_ptr<Vault::Draft> draft_;
  snapshot::wire::Summary summary_;
};

}  // namespace lazuli::node
