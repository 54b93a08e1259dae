// One node's parts of one run's snapshots: it stores each that its worker writes, and finds those that the
// worker is to restore. On the loop's thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "node/context.h"
#include "node/node.pb.h"

namespace lazuli::node {

// They sort in the order in which they were written.
std::string part_file_prefix(uint64_t attempt, uint32_t epoch);

class PartShelf {
 public:
  PartShelf(const Context& context, RunId run, const wire::Spec& spec)
      : context_(context), run_(run), spec_(spec) {}
  PartShelf(const PartShelf&) = delete;
  PartShelf& operator=(const PartShelf&) = delete;
  ~PartShelf() { begin(0); }

  // A part of up to `inline_bytes` stays in memory. Both throw Error if no honest worker would say it.
  void on_piece(snapshot::wire::Piece& piece, size_t inline_bytes);
  void on_summary(snapshot::wire::Summary summary, const wire::KeptFiles& kept);
  // How many pieces it has dealt with since the last call.
  size_t take_credit() { return std::exchange(shared_->credit, 0); }
  // Once that epoch's part is stored, or has failed. It gives each once.
  std::optional<wire::Gathered> take_part(uint32_t epoch);
  // Of the last part.
  [[nodiscard]] const snapshot::wire::Summary& summary() const { return summary_; }

  // Each part that is not in a file must have its bytes.
  void fetch(const Hash& folder, const std::vector<store::SnapshotPart>& parts);
  [[nodiscard]] bool is_fetching() const { return shared_->reading > 0; }
  [[nodiscard]] const std::string& fetch_obstacle() const { return shared_->fetch_obstacle; }
  [[nodiscard]] bool has_fetched_damage() const { return shared_->is_damaged; }
  // The pieces of each.
  std::vector<std::vector<std::string>> take_fetched() { return std::exchange(shared_->fetched, {}); }

 private:
  // The vault may answer after the run has ended.
  struct Shared {
    size_t credit = 0;
    std::optional<wire::Gathered> stored;
    size_t reading = 0;
    std::vector<std::vector<std::string>> fetched;
    std::string fetch_obstacle;
    bool is_damaged = false;
  };

  // Gives up any earlier part.
  void begin(uint32_t epoch);
  void finish_file(wire::Gathered own, const wire::KeptFiles& kept);
  [[nodiscard]] std::string file_name() const;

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
