// Checks the output of bench/workloads/bigheap at sizes that have no recorded answer. It shares nothing with
// the runtime, and keeps no tree.
//
//     lazuli run bench/workloads/bigheap/Main.hs -- ARGS | bigheap_check ARGS
//     lazuli run bench/workloads/bigheap/Uneven.hs -- ARGS | bigheap_check uneven ARGS
//
// Each round's mask and threshold follow from the figures before it. Taking those from the claimed output
// lets one walk compute every round. The first wrong figure is computed from right ones, so it is always
// noticed.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <iostream>
#include <iterator>
#include <regex>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

namespace {

constexpr int kSigns = 64;
constexpr int kSplitDepth = 12;

uint64_t mix(uint64_t x) {
  const auto fold = [](int k, uint64_t z) { return z ^ (z >> k); };
  return fold(31, 0x94d049bb133111eb * fold(27, 0xbf58476d1ce4e5b9 * fold(30, x + 0x9e3779b97f4a7c15)));
}

// For each shift, the pairs of signs that differ. Those of `a ^ b` are those of `a`, xor those of `b`.
using Differences = std::array<uint64_t, kSigns>;

Differences differences_of(uint64_t sequence) {
  Differences differences{};
  for (int k = 0; k < kSigns; ++k) differences[k] = (sequence ^ (sequence >> k)) << k;
  return differences;
}

[[gnu::always_inline]] inline int64_t sum_of_squares(const Differences& a, const Differences& b) {
  int64_t sum = -int64_t{kSigns} * kSigns;  // Shift 0 does not count.
  for (int k = 0; k < kSigns; ++k) {
    const int32_t correlation = kSigns - k - 2 * std::popcount(a[k] ^ b[k]);
    sum += int64_t{correlation} * correlation;
  }
  return sum;
}

[[gnu::target("avx512vpopcntdq")]] int64_t energy(const Differences& a, const Differences& b) {
  return sum_of_squares(a, b);
}

[[gnu::target("default")]] int64_t energy(const Differences& a, const Differences& b) {
  return sum_of_squares(a, b);
}

uint64_t mutate(uint64_t seed, uint64_t parent) {
  const uint64_t flipped = parent ^ (uint64_t{1} << (seed % kSigns));
  return energy(differences_of(flipped), {}) <= energy(differences_of(parent), {}) + 64 ? flipped : parent;
}

struct Round {
  int64_t lowest = INT64_MAX;
  uint64_t winner = 0;
  uint64_t rivals = 0;
  uint64_t distance = 0;

  void add(const Round& other) {
    std::tie(lowest, winner) = std::min(std::pair(lowest, winner), std::pair(other.lowest, other.winner));
    rivals += other.rivals;
    distance += other.distance;
  }
};

struct Figures {
  uint64_t nodes = 0;
  int height = 0;
  std::vector<Round> rounds;
};

enum class Mode : uint8_t { kGrown, kFrontier, kUneven };

// In Uneven.hs, the subtrees of level 6 have the keys from this one on.
constexpr uint64_t kFirstKey = 64;

struct Subtree {
  uint64_t size;  // In nodes, or in levels if the tree is complete.
  uint64_t seed;
  uint64_t parent;
  int depth;
  uint64_t key = 1;
};

class Walker {
 public:
  Walker(Mode mode, std::vector<Round> claims) : mode_(mode), claims_(std::move(claims)) {
    uint64_t mask = 0;
    for (const Round& claim : claims_) {
      masks_.push_back(differences_of(mask));
      mask = mix(mask + claim.winner + claim.distance);
    }
    figures_.rounds.resize(claims_.size());
  }

  // With `deferred`, it puts the subtrees at kSplitDepth there and does not enter them.
  void walk(const Subtree& tree, std::vector<Subtree>* deferred) {
    if (tree.size == 0) return;
    if (deferred != nullptr && tree.depth == kSplitDepth) return deferred->push_back(tree);
    const uint64_t sequence = mutate(tree.seed, tree.parent);
    ++figures_.nodes;
    figures_.height = std::max(figures_.height, tree.depth + 1);
    const bool is_top = tree.key < kFirstKey;
    const uint64_t variants = mode_ != Mode::kUneven || is_top ? 1 : 1 + 16 / (1 + (37 * tree.key + 11) % 64);
    for (uint64_t variant = 0; variant < variants; ++variant) visit(sequence ^ variant);
    const bool is_complete = mode_ != Mode::kGrown;
    const uint64_t rest = tree.size - 1;
    const uint64_t left = is_complete ? rest : rest * (256 + (tree.seed >> 55)) / 1024;
    walk({left, mix(tree.seed + 1), sequence, tree.depth + 1, is_top ? 2 * tree.key : tree.key}, deferred);
    walk({is_complete ? rest : rest - left, mix(tree.seed + 2), sequence, tree.depth + 1,
          is_top ? 2 * tree.key + 1 : tree.key},
         deferred);
  }

  void add(const Walker& other) {
    figures_.nodes += other.figures_.nodes;
    figures_.height = std::max(figures_.height, other.figures_.height);
    for (size_t i = 0; i < claims_.size(); ++i) figures_.rounds[i].add(other.figures_.rounds[i]);
  }

  [[nodiscard]] const Figures& figures() const { return figures_; }

 private:
  void visit(uint64_t sequence) {
    const Differences differences = differences_of(sequence);
    for (size_t i = 0; i < claims_.size(); ++i) {
      const int64_t masked = energy(differences, masks_[i]);
      const uint64_t is_rival = masked <= 2 * claims_[i].lowest ? 1 : 0;
      figures_.rounds[i].add(
          {masked, sequence, is_rival, is_rival * std::popcount(sequence ^ claims_[i].winner)});
    }
  }

  Mode mode_;
  std::vector<Round> claims_;
  std::vector<Differences> masks_;
  Figures figures_;
};

Figures walk_in_parallel(const Walker& blank, const Subtree& root) {
  Walker total = blank;
  std::vector<Subtree> subtrees;
  total.walk(root, &subtrees);
  std::vector<Walker> walkers(std::max(std::thread::hardware_concurrency(), 1U), blank);
  std::atomic<size_t> next = 0;
  {
    std::vector<std::jthread> threads;
    threads.reserve(walkers.size());
    for (Walker& result : walkers) {
      threads.emplace_back([&] {
        Walker walker = blank;  // Its own copy shares no cache line.
        for (size_t i = next++; i < subtrees.size(); i = next++) walker.walk(subtrees[i], nullptr);
        result = walker;
      });
    }
  }
  for (const Walker& walker : walkers) total.add(walker);
  return total.figures();
}

std::vector<Round> read_claims(const std::string& output, size_t count) {
  const std::regex pattern(
      R"(lowest = (\d+), winner = (\d+)\}\nRivals \{rivals = (\d+), totalDistance = (\d+))");
  std::vector<Round> claims;
  for (std::sregex_iterator it(output.begin(), output.end(), pattern), end; it != end; ++it) {
    const std::smatch& match = *it;
    claims.push_back(
        {std::stoi(match[1]), std::stoull(match[2]), std::stoull(match[3]), std::stoull(match[4])});
  }
  claims.resize(count, {.lowest = 0});
  return claims;
}

std::string render(const Figures& figures, Mode mode) {
  constexpr std::string_view kShape = "Shape {{nodes = {}, height = {}}}\n";
  // Without its last level, a complete tree has half its nodes, rounded down.
  std::string out = mode == Mode::kFrontier ? fmt::format(kShape, figures.nodes / 2, figures.height - 1) : "";
  out += mode == Mode::kUneven ? fmt::format("{}\n", figures.nodes)
                               : fmt::format(kShape, figures.nodes, figures.height);
  for (const Round& round : figures.rounds) {
    out += fmt::format("Best {{lowest = {}, winner = {}}}\n", round.lowest, round.winner);
    out += fmt::format("Rivals {{rivals = {}, totalDistance = {}}}\n", round.rivals, round.distance);
  }
  return out;
}

}  // namespace

int main(int argc, char** argv) try {
  std::vector<std::string> arguments(argv + 1, argv + argc);
  const Mode mode = std::erase(arguments, "frontier") > 0 ? Mode::kFrontier
                    : std::erase(arguments, "uneven") > 0 ? Mode::kUneven
                                                          : Mode::kGrown;
  if (arguments.size() == 3) arguments.emplace_back("1");
  if (arguments.size() != 4)
    throw std::invalid_argument("[frontier|uneven] SIZE DEPTH SEED [ROUNDS] < OUTPUT");

  const std::string claimed(std::istreambuf_iterator<char>(std::cin), {});
  const Walker blank(mode, read_claims(claimed, std::stoull(arguments[3])));
  const uint64_t seed = mix(std::stoull(arguments[2]));
  const std::string computed =
      render(walk_in_parallel(blank, {std::stoull(arguments[0]), seed, mix(seed), 0}), mode);
  if (computed == claimed) {
    std::cout << "right\n";
    return 0;
  }
  std::cout << "WRONG. The first line that differs should be as it is here:\n" << computed;
  return 1;
} catch (const std::exception& error) {
  std::cerr << "usage: bigheap_check " << error.what() << "\n";
  return 2;
}
