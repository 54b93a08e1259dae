// The nodes of one run of a job, and the shapes that every node derives from them alike: the job's tree, the
// lifelines, and a few neighbours to steal from. A plain value.
//
// The root has place 0. The members of the cluster at the run's start follow, in their order, from the root
// round to the one before it. Nodes that join later are appended, and those that leave are marked absent, so
// a place never changes. Only these changes are stored and sent, and only update() looks at every node.
//
// In the tree, a node's descendants are the places that follow it, so most edges stay inside a machine. Later
// nodes hang below the last member.
//
// A young run invites only the first places (see policy/waves.h). The others are like nodes that have yet to
// join.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "net/peer.h"
#include "sched/members/members.h"

namespace lazuli::sched {

class Roster {
 public:
  // A node sends each child one copy of the job's code, which leaves it two for strays.
  static constexpr size_t kFanOut = 6;

  // Above this many nodes, thieves must not all go to one victim.
  static constexpr size_t kLarge = 64;

  // The nodes that are to take no more of the run's work. They finish what they have, and serve their data.
  // See Note [The race].
  struct Closure {
    size_t copy_place = 0;  // Of the one that runs a copy of the job, or 0.
    bool is_home = false;   // All but the root.

    bool operator==(const Closure&) const = default;
  };

  // What the root has last said of a tree that the job keeps. See Note [Sowing].
  struct Sown {
    uint64_t count = 0;  // Of the times that it has.
    uint64_t tree_bytes = 0;

    bool operator==(const Sown&) const = default;
  };

  // `members` need not include the root.
  Roster(const net::Peer& root, Members members, size_t invited = SIZE_MAX);
  // The encoding leaves out the members. Throws Error.
  static Roster decode(std::string_view bytes, Members members);
  [[nodiscard]] std::string encode() const;

  // Follows the cluster's sorted membership. Returns whether anything changed.
  bool update(std::span<const net::Peer> members);
  void close(Closure closure);
  // The first so many places, unless more are. Returns whether any is new.
  bool invite(size_t places);
  // It invites all.
  void sow(uint64_t tree_bytes);

  // Grows with every change.
  [[nodiscard]] uint64_t version() const { return version_; }
  // At the run's start.
  [[nodiscard]] const Members& members() const { return members_; }
  // Absent nodes count, here and in peers() and children().
  [[nodiscard]] size_t size() const { return std::min(whole_size(), invited_); }
  // With those that are not invited yet.
  [[nodiscard]] size_t whole_size() const { return founders_ + joined_.size(); }
  [[nodiscard]] bool is_whole() const { return size() == whole_size(); }
  [[nodiscard]] const net::Peer& at(size_t place) const;
  [[nodiscard]] auto peers() const {
    return std::views::iota(size_t{0}, size()) |
           std::views::transform([this](size_t place) { return at(place); });
  }
  [[nodiscard]] const net::Peer& root() const { return root_; }
  [[nodiscard]] bool is_present(size_t place) const { return !absent_.contains(place); }
  [[nodiscard]] size_t present() const {
    return size() - static_cast<size_t>(std::distance(absent_.begin(), absent_.lower_bound(size())));
  }
  [[nodiscard]] const Closure& closure() const { return closure_; }
  [[nodiscard]] const Sown& sown() const { return sown_; }
  [[nodiscard]] bool takes_work(size_t place) const {
    return place == 0 || (!closure_.is_home && place != closure_.copy_place);
  }
  [[nodiscard]] std::optional<size_t> place_of(const net::Peer& peer) const;
  // Those that are present, in the same order in every job.
  [[nodiscard]] std::vector<net::Peer> on_machine_of(const net::Peer& peer) const;

  [[nodiscard]] size_t parent(size_t place) const;
  // The nearest ancestor that is present, or the root.
  [[nodiscard]] size_t present_parent(size_t place) const;
  [[nodiscard]] std::vector<size_t> children(size_t place) const;
  // Work can reach any node from any other along lifelines, in a logarithmic number of hops.
  [[nodiscard]] std::vector<net::Peer> lifelines(size_t place) const;
  // The same few in every job, and mostly mutual, so that their connections are few and stay open.
  [[nodiscard]] std::vector<net::Peer> neighbours(size_t place, bool same_machine, size_t count) const;

 private:
  // A founder's subtree is the places from its own up to `end`.
  struct Subtree {
    size_t parent = 0;
    size_t end = 0;
  };

  [[nodiscard]] Subtree subtree(size_t place) const;
  // whole_size() for a stranger.
  [[nodiscard]] size_t find(const net::Peer& peer) const;

  net::Peer root_;
  Members members_;
  size_t after_root_;  // The index among the members of place 1.
  size_t founders_;    // The members and the root.
  size_t invited_;
  uint64_t version_ = 1;
  std::vector<net::Peer> joined_;
  std::set<size_t> absent_;
  Closure closure_;
  Sown sown_;
};

}  // namespace lazuli::sched
