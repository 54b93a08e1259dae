// Seeded faults at every step of a snapshot and of a restore. None destroys a file, so none may cost the job
// anything that it had committed. LAZULI_SEEDS=FIRST,COUNT runs others.
#include <random>

#include "simulation/snapshot_site.h"

namespace lazuli::simulation {
namespace {

class Ordeal {
 public:
  Ordeal(uint64_t seed, const Program& program) : random_(seed), site_(program, choose_site(seed)) {}

  void run() {
    for (size_t left = 2 + below(4); left > 0 && site_.await_commits(1 + below(3), 2min); --left) suffer();
    SCOPED_TRACE(story_);
    EXPECT_TRUE(site_.await_commits(2, 1min) || site_.status().state() == store::SAVED);
    site_.finish();
    EXPECT_EQ(site_.lost_seconds(), 0) << site_.status().stats().log();
    site_.network().run_for(2min);
    EXPECT_EQ(site_.files().size(), 0);
  }

 private:
  size_t below(size_t bound) { return random_() % bound; }
  void pass(Duration most) { site_.run_for(Duration(below(most.count()))); }

  SiteOptions choose_site(uint64_t seed) {
    SiteOptions site{
        .nodes = below(4) == 0 ? 8 + below(3) : 4 + below(2), .is_shared = below(3) == 0, .seed = seed};
    const size_t diskless = below(2 * site.nodes);
    const size_t small_part_bytes = below(2) * 30'000;
    site.adjust = [=](size_t node, node::Settings& settings) {
      if (node == diskless) settings.snapshots.vault.folder.clear();
      settings.snapshots.small_part_bytes = small_part_bytes;
    };
    story_ = fmt::format("seed {}: {} nodes, shared {}, {} has no disk:", seed, site.nodes, site.is_shared,
                         diskless);
    return site;
  }

  // It comes back at once, with its disk.
  void restart(size_t node) {
    story_ += fmt::format(" {} restarts;", node);
    site_.start_node(node);
  }

  void await_step() {
    const size_t step = below(4);
    if (step == 0) return pass(1s);
    if (step == 1) restart(site_.beside_root());
    const auto has_begun = [&] {
      const node::RootJob* root = site_.root_job();
      return root != nullptr && (step == 1 ? root->director().is_restoring() : root->director().is_cutting());
    };
    site_.run_until(has_begun, 1min);
    pass(below(2) == 0 ? 2ms : 40ms);
  }

  // One node ails for a while, and the root may die meanwhile.
  void suffer() {
    await_step();
    const size_t victim = below(site_.size());
    const size_t other = (victim + 1 + below(site_.size() - 1)) % site_.size();
    story_ +=
        fmt::format(" at {:.3f} s, under {}, {} ({})", seconds(site_.network().now().time_since_epoch()),
                    site_.beside_root(), victim, other);
    story_ += fmt::format(" {};", harm(victim, other));
    const Duration length = below(2) == 0 ? 2s : 12s;
    pass(length);
    if (below(2) == 0 && site_.beside_root() != victim) restart(site_.beside_root());
    pass(length);
    site_.network().heal();
    site_.network().resume(site_.address(victim));
    site_.set_disk(victim, Disk::kSound);
  }

  std::string_view harm(size_t victim, size_t other) {
    net::SimNetwork& network = site_.network();
    const net::Address address = site_.address(victim);
    switch (below(10)) {
      case 0:
        return network.pause(address), "pauses";
      case 1:
        return network.isolate(address), "is cut off";
      case 2:
        return site_.cut_from_other_nodes(victim), "is cut from the nodes";
      case 3:
        return network.cut(address, site_.address(other)), "is cut from the other";
      case 4:
        return network.cut_one_way(address, site_.address(other)), "cannot send to the other";
      case 5:
        return network.suspect(address, site_.address(other)), "suspects the other";
      case 6:
        return site_.set_disk(victim, Disk::kFull), "is full";
      case 7:
        return site_.set_disk(victim, Disk::kNearlyFull), "is nearly full";
      case 8:
        return site_.set_disk(victim, Disk::kHung), "hangs";
      default:
        return site_.start_node(victim), "restarts";
    }
  }

  std::mt19937_64 random_;
  std::string story_;
  SnapshotSite site_;
};

TEST(Seeds, AJobEndsAndKeepsAllThatItHasCommitted) {
  uint64_t first = 1;
  uint64_t count = 30;
  if (const char* seeds = std::getenv("LAZULI_SEEDS")) (std::istringstream(seeds) >> first).ignore() >> count;
  const Program program = hoards(8, 10, 5000, 120'000);
  for (uint64_t seed = first; seed < first + count; ++seed) Ordeal(seed, program).run();
}

}  // namespace
}  // namespace lazuli::simulation
