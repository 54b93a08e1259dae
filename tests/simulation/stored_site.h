// A job that reads two files of stored data, on a cluster of its own.
#pragma once

#include <algorithm>
#include <map>
#include <random>

#include "simulation/scratch_vault.h"
#include "simulation/trial.h"

namespace lazuli::simulation {

inline constexpr size_t kFileBytes = (size_t{2} << 20) + 1001;

inline Program reader(const std::string& how, size_t file_bytes = kFileBytes, int sparks = 64) {
  spdlog::set_level(spdlog::level::off);
  Program program = Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Stored.hs",
                                     {how, std::to_string(sparks), "100000"});
  std::mt19937 random;
  for (const char* name : {"one", "other"}) {
    program.data[name].resize(file_bytes);
    std::ranges::generate(program.data[name], [&] { return static_cast<char>(random()); });
  }
  return program;
}

struct SiteOptions {
  uint64_t seed = 1;
  size_t memory_bytes = size_t{256} << 20;
  bool has_room_for_copies = true;
  net::SimOptions network;
};

// Its nodes have caches.
class Site : private ScratchVault, public Cluster {
 public:
  Site(const Program& program, size_t nodes, const SiteOptions& site = {})
      : Cluster(site.seed,
                {.nodes = nodes,
                 .network = site.network,
                 .settings = {.evaluators = 1 + site.seed % 2,
                              .disk_bytes = size_t{256} << 20,
                              .snapshots = {.vault = options(), .interval = 300ms},
                              .nursery_bytes = 64 << 10,
                              .safe_points_per_run = 2000},
                 .slice = 1ms,
                 .adjust =
                     [this, site](size_t node, node::Settings& settings) {
                       settings.data_dir = folder() / fmt::format("node{}", node);
                       settings.memory_limit_bytes = site.memory_bytes;
                       if (!site.has_room_for_copies)
                         settings.free_memory = [] { return node::FreeMemory(); };
                     }},
                program) {
    submit();
  }

  using ScratchVault::folder;

  const Answer& finish() {
    EXPECT_TRUE(run_until_answered(network().now() + 10min));
    return answer();
  }
  [[nodiscard]] double counter(const char* name) const { return store::counter(status().stats(), name); }
  // Runs until a node other than the root has been sent that many chunks, and returns it.
  size_t await_chunks(size_t count) {
    std::map<net::Address, size_t> chunks;
    network().set_tap(
        [&](const net::Address& to, net::Message& message) { chunks[to] += is_chunk(message); });
    std::optional<size_t> found;
    run_until_answered(kNever, [&] {
      for (size_t node = 0; node < size(); ++node) found = chunks[address(node)] >= count ? node : found;
      return found.has_value();
    });
    network().set_tap(nullptr);
    return found.value();
  }
  // Counts the messages of the global heap that hold the bytes of a file.
  void count_copies(const Program& program, size_t& copies) {
    const std::string_view mark = std::string_view(program.data.at("one")).substr(kFileBytes / 2, 32);
    network().set_tap([&copies, mark](const net::Address& /*to*/, net::Message& message) {
      copies += message.channel == net::Channel::kGraph && message.bytes.find(mark) != std::string::npos;
    });
  }
  static wire::DataMessage data_in(const net::Message& message) {
    return message.channel == net::Channel::kParts ? wire::parse<wire::PartMessage>(message.bytes).data()
                                                   : wire::DataMessage();
  }
  static bool is_chunk(const net::Message& message) {
    return message.bytes.size() >= size_t{1} << 20 &&
           (message.channel == net::Channel::kJobs || data_in(message).has_chunk());
  }
};

// One node sends nothing.
inline Answer answer_of(const Program& program) {
  static std::map<std::pair<std::vector<std::string>, size_t>, Answer> answers;
  const auto [found, is_new] = answers.try_emplace({program.arguments, program.data.at("one").size()});
  if (is_new) found->second = Site(program, 1).finish();
  EXPECT_EQ(found->second.error, "");
  return found->second;
}

}  // namespace lazuli::simulation
