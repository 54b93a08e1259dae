// Gives a worker the parts that it is to restore, as fast as it takes them, so that the node never holds much
// of them. On the loop's thread.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "node/context.h"

namespace lazuli::node {

class PartFeeder {
 public:
  explicit PartFeeder(const Context& context) : context_(context) {}

  // Each part that is not in a file must have its bytes.
  void start(const Hash& folder, std::vector<store::SnapshotPart> parts);
  // Those that the worker should have now.
  std::vector<snapshot::wire::Piece> take_pieces();
  void on_piece_taken() { --untaken_; }

  [[nodiscard]] bool is_done() const { return files_.empty() && pieces_.empty(); }
  [[nodiscard]] const std::string& obstacle() const { return obstacle_; }
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }

 private:
  struct File {
    size_t part = 0;
    store::SnapshotPart record;
    std::deque<net::Peer> keepers;  // That have yet to be tried.
    Vault::Bookmark bookmark;
  };

  void read_next();
  void on_read(Vault::Portion portion);
  void try_next_keeper();
  void fail(std::string obstacle, bool is_damaged);

  const Context& context_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Answers may come after the run has ended.
  Hash folder_;
  std::deque<File> files_;
  bool is_reading_ = false;
  std::vector<snapshot::wire::Piece> pieces_;
  ptrdiff_t untaken_ = 0;
  std::string obstacle_;
  bool is_damaged_ = false;
};

}  // namespace lazuli::node
