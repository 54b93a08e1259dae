// Gives a worker the parts that it is to restore, as fast as it takes them, so that the node never holds much
// of them. Where one copy of a file fails, it goes on in another node's. On the loop's thread.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "node/context.h"

namespace lazuli::node {

// A file that a host has read to its end.
struct RestoredFile {
  size_t part = 0;
  store::SnapshotPart record;
  net::Peer source;
  size_t bytes = 0;
};

class PartFeeder {
 public:
  explicit PartFeeder(const Context& context) : context_(context) {}

  // Each part that is not in a file must have its bytes. `splits` are for those that have annexes. Throws
  // Error on a malformed one.
  void start(const Hash& folder, const std::vector<store::SnapshotPart>& parts,
             const std::vector<snapshot::wire::Split>& splits);
  // Those that the worker should have now.
  std::vector<snapshot::wire::Order> take_orders();
  void on_piece_taken() { --untaken_; }
  void on_surveyed() { is_surveying_ = false; }

  [[nodiscard]] bool awaits_worker() const { return untaken_ > 0 && !is_surveying_; }
  [[nodiscard]] bool is_done() const { return files_.empty() && orders_.empty(); }
  [[nodiscard]] const std::optional<wire::Obstacle>& obstacle() const { return obstacle_; }
  // In the order in which the worker has had them. None is of a part that has annexes.
  [[nodiscard]] const std::vector<RestoredFile>& restored() const { return restored_; }

 private:
  struct File {
    size_t part = 0;
    store::SnapshotPart record;
    bool is_split = false;
    bool is_read_again = false;
    std::optional<snapshot::wire::Split> split;  // That must go before it.
    std::vector<net::Peer> last_known;           // Its keepers and its writer.
    std::deque<net::Peer> nodes;                 // That have yet to fail it. Empty until one has been asked.
    wire::Bookmark bookmark;
    size_t bytes = 0;
    std::set<uint64_t> unrefuted_marks;
    std::optional<wire::Obstacle> obstacle;  // The most telling so far.
  };

  void read_next();
  void on_read(wire::PartReply reply);
  void on_refused(const wire::PartReply& reply);

  const Context& context_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Answers may come after the run has ended.
  Hash folder_;
  std::deque<File> files_;
  std::vector<RestoredFile> restored_;
  std::set<net::Peer> unreachable_;
  bool is_reading_ = false;
  bool is_surveying_ = false;  // The worker is, which takes time.
  std::vector<snapshot::wire::Order> orders_;
  ptrdiff_t untaken_ = 0;
  std::optional<wire::Obstacle> obstacle_;
};

wire::Obstacle make_obstacle(wire::Obstacle::Kind kind, std::string reason);

}  // namespace lazuli::node
