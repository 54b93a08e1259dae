// One node's parts of one run's snapshots: it stores each that its worker writes. On the loop's thread.
//
//     holding --> seeking a keeper --> sending --> spreading --> stored
//        |               '--> homeless, if none takes it ----------^
//        '-- a small part goes to the replicas, as may that one ---'
//
// Note [Where parts go]
// - Up to 256 KiB; less with over 32 nodes: the replicas.
// - Larger, with `--snapshots DIR`: a file there, in two copies.
// - Larger, without: the replicas, up to 8 MiB for the root's and an equal share of 8 MiB for each other.
//   Beyond that, a file in the node's `--data` folder and in those of its *partners*. `status` then says that
//   the job would not outlive all of the disks.
//
// No node needs a disk of its own. A `--data` folder that is in memory, or a node with `--node-disk 0`, takes
// no file.
//
// - A partner's disk: another node stands in. If none is left, the snapshot counts with fewer copies, and
//   `status` says if that is one.
// - The writer's disk: it sends its part to another node. If none takes it, a part of up to 8 MiB goes to the
//   replicas.
// - `DIR`: parts go to the nodes' own disks, and `status` says why. Such snapshots replace only each other,
//   so the last one in `DIR` stays.
//
// A disk hangs if one step takes 5 s, or twice as long as its slowest so far, up to 2 minutes.
//
// - A part's file has only what is new, and names up to seven earlier files for the rest. One that is less
//   than half in use is given up, and its data is written again.
// - Each snapshot checks an eighth of every file that it names, and the first 4 MiB, in every copy, unless
//   that would come to over 8 MB a second. One that is missing or damaged is written again.
// - A job keeps two snapshots, and the files of the last that it tried to commit. They go when it is saved,
//   fails by its own error or is deleted, and otherwise a week after it has stopped, or was undone by a
//   restore of the replicas.
// - Snapshots get at most a quarter of a replica's free room, and never its last 128 MiB. A `resume` whose
//   copy would pass that exits with 69. As files, they leave an eighth of the disk free, or 2 GiB if that is
//   less.
// - Each file is encrypted and authenticated with AES-256-GCM, under a key that comes from the cluster's key,
//   the job and the file's name. Others who can use `DIR` see only sizes and times, and can only cost a job
//   its snapshots. So does a new cluster key. Clusters may share a `DIR`.
// - A worker never sees `DIR` or a key. It hands bytes to its node.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "node/context.h"
#include "node/node.pb.h"
#include "node/snapshots/part_feeder.h"

namespace lazuli::node {

inline constexpr uint32_t kLoadingEpoch = 1;
// Of the parts that go to the replicas: the root's, and all others together.
inline constexpr size_t kMostInlineBytes = size_t{8} << 20;

class PartShelf {
 public:
  // `cut` is always the latest that the node has heard of.
  PartShelf(const Context& context, RunId run, const wire::Spec& spec, const wire::Cut& cut)
      : context_(context), run_(run), spec_(spec), cut_(cut) {}
  PartShelf(const PartShelf&) = delete;
  PartShelf& operator=(const PartShelf&) = delete;
  ~PartShelf() { begin(0); }

  // They count as the part of kLoadingEpoch. Returns whether there are any.
  bool inherit(const std::vector<RestoredFile>& files);
  // A part of up to `inline_bytes` stays in memory. Both throw Error if no honest worker would say it.
  void on_piece(snapshot::wire::Piece& piece, size_t inline_bytes);
  void on_summary(snapshot::wire::Summary summary, bool sweeps_shared);
  // How many pieces it has dealt with since the last call.
  size_t take_credit() { return std::exchange(*credit_, 0); }
  // Once that epoch's part is stored, or has failed. It gives each once.
  std::optional<wire::Gathered> take_part(uint32_t epoch);
  // Whether that epoch's part is in files that are all still sound.
  [[nodiscard]] bool can_build_on(uint32_t epoch) const {
    return epoch > last_unfit_ && (epoch == kLoadingEpoch ? !restored_.empty() : files_.contains(epoch));
  }
  void build_on_none_up_to(uint32_t epoch) { last_unfit_ = std::max(last_unfit_, epoch); }
  // Of the last part.
  [[nodiscard]] const snapshot::wire::Summary& summary() const { return summary_; }

 private:
  enum class State : uint8_t { kHolding, kSeeking, kHomeless, kSending, kSpreading, kStored };

  struct File {
    std::string name;
    net::Peer keeper;
    std::optional<net::Peer> source;   // That has it, while the keeper may not.
    std::vector<std::string> keepers;  // As its record last had them.
    uint64_t mark = 0;
    bool is_shared = false;
    Hash hash;
    size_t bytes = 0;
    std::vector<uint32_t> bases;
  };

  struct Place {
    net::Peer node;
    bool must_be_shared = false;
    bool may_have_failed = false;
  };

  // Answers about it count only while it is the latest.
  struct Part {
    uint32_t epoch = 0;
    State state = State::kHolding;
    File file;
    std::string held;
    size_t uncredited_pieces = 0;
    std::deque<Place> places;  // That have yet to refuse it.
    std::string refusal;       // The first of those that have.
    std::string failure;       // Of the one that took it.
    bool sweeps_shared = false;
    size_t check_bytes = 0;  // None if it is too soon after the last check.
    size_t unspread_files = 0;
    std::optional<wire::Gathered> own;  // Once the summary has come.
  };

  // Of a folder that has failed halfway through a file. It doubles each time.
  struct Rest {
    uint32_t epochs = 2;
    uint32_t until_epoch = 0;
    std::string reason;
  };

  // Gives up any earlier part.
  void begin(uint32_t epoch);
  void call(const net::Peer& node, wire::PartRequest request, Partners::OnReply done);
  void seek();
  void ask_next_place();
  void on_opened(const wire::PartReply& reply);
  void send(std::string bytes, size_t credit);
  [[nodiscard]] wire::Gathered describe_part() const;
  // Once it has the summary, and is not seeking.
  void conclude();
  void on_finished(const wire::PartReply& reply);
  void spread();
  void on_spread(uint32_t number, store::SnapshotPart* file, const wire::PartReply& reply);
  void fail(std::string obstacle);
  // Those of this node that the root's snapshots name. It forgets the others.
  std::vector<wire::KeptFiles> own_kept_files();
  [[nodiscard]] std::string file_suffix() const;
  [[nodiscard]] Vault::File file_of(uint32_t epoch) const;

  const Context& context_;
  RunId run_;
  const wire::Spec& spec_;
  const wire::Cut& cut_;
  std::shared_ptr<size_t> credit_ = std::make_shared<size_t>();  // It may grow after the run has ended.
  std::shared_ptr<Part> part_ = std::make_shared<Part>();
  snapshot::wire::Summary summary_;
  std::map<uint32_t, File> files_;  // By number, as in blob::Catalogue.
  std::vector<uint32_t> restored_;  // Their numbers, while a snapshot of an earlier run is kept.
  std::set<std::string> restored_suffixes_;
  std::vector<std::string> last_keepers_;  // Of the newest file.
  uint32_t last_unfit_ = 0;
  double unchecked_seconds_ = 0;
  uint32_t turn_ = 0;                                     // See check_portion().
  std::map<std::pair<net::Peer, uint64_t>, Rest> rests_;  // By keeper and mark.
  std::string detour_;  // Why the last file that missed this node's shared folder did so.
};

}  // namespace lazuli::node
