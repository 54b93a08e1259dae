// lazuli cluster up, ps, down, init, rekey, nodes
#include <nlohmann/json.hpp>
#include <set>

#include <thread>

#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/local_cluster.h"
#include "cli/streams.h"
#include "store/client.h"
#include "store/limits.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kJoinLimit = 60s;
constexpr Duration kJoinPollInterval = 10ms;

struct ClusterOptions {
  std::string folder;
  LayoutOptions layout;
  std::string only;
  ServerOptions server;
  std::vector<std::string> replicas;
  ClusterOption cluster;
  bool json = false;
};

const LocalCluster::Member& member_named(const LocalCluster& cluster, const std::string& name) {
  const auto found = std::ranges::find(cluster.members(), name, &LocalCluster::Member::name);
  if (found == cluster.members().end())
    throw ExitError(kWrongUsage, fmt::format("the cluster has no member named '{}'", name));
  return *found;
}

void restart_one(const ClusterOptions& options) {
  if (options.layout.given())
    throw ExitError(kWrongUsage, "--nodes and --threads concern every node, so they cannot go with --only");
  // A wrong folder or name must change nothing.
  member_named(LocalCluster::inspect(options.folder), options.only);
  const LocalCluster cluster = LocalCluster::prepare(options.folder, {.options = options.server.arguments()});
  cluster.start(member_named(cluster, options.only));
}

// A node that was running says nothing when it joins replicas that have just started, so the store is asked.
void wait_until_joined(const LocalCluster& cluster, const std::string& folder) {
  store::Client client(net::ClusterConfig::load(folder));
  const Time deadline = now() + kJoinLimit;
  std::vector<store::NodeState> joined;
  for (const LocalCluster::Member& member : cluster.members()) {
    while (member.role == "node" &&
           std::ranges::find(joined, member.name, &store::NodeState::name) == joined.end()) {
      if (now() > deadline) throw ExitError(kUnavailable, fmt::format("{} has not joined", member.name));
      // It was draining, and has now ended.
      if (cluster.process(member).state() != ProcessId::State::kAlive) {
        cluster.start(member);
        cluster.wait_until_ready();
      }
      std::this_thread::sleep_for(kJoinPollInterval);
      joined = client.nodes().nodes;
    }
  }
}

void up(const ClusterOptions& options) {
  continue_in_new_session();
  if (!options.only.empty()) return restart_one(options);
  const LocalCluster cluster =
      LocalCluster::prepare(options.folder, {options.layout, options.server.arguments()});
  for (const LocalCluster::Member& member : cluster.members()) cluster.start(member);
  cluster.wait_until_ready();
  wait_until_joined(cluster, options.folder);
  size_t threads = 0;
  for (const LocalCluster::Member& member : cluster.members())
    threads += member.role == "node" ? member.plan.threads : 0;
  const size_t nodes = cluster.members().size() - store::kReplicas;
  tell("{} replicas and {} nodes{} are ready. To use them: export LAZULI_CLUSTER={}\n", store::kReplicas,
       nodes, threads > nodes ? fmt::format(" with {} threads", threads) : "",
       fs::canonical(options.folder).string());
}

void ps(const ClusterOptions& options) {
  const LocalCluster cluster = LocalCluster::inspect(options.folder);
  Table rows{{"NAME", "ROLE", "PID", "ADDRESS", "DATA_DIR"}};
  Json json = Json::array();
  for (const LocalCluster::Member& member : cluster.members()) {
    const ProcessId process = cluster.process(member);
    const bool alive = process.state() == ProcessId::State::kAlive;
    const std::string data_dir = cluster.data_dir(member);
    rows.push_back({member.name, member.role, alive ? std::to_string(process.pid) : "-", member.address.str(),
                    data_dir});
    json.push_back({{"name", member.name},
                    {"role", member.role},
                    {"pid", alive ? Json(process.pid) : Json()},
                    {"address", member.address.str()},
                    {"data_dir", data_dir}});
  }
  options.json ? print_json(json) : print_table(rows);
}

void down(const ClusterOptions& options) {
  LocalCluster::open(options.folder).stop(LocalCluster::kStopGrace);
}

void init(const ClusterOptions& options) {
  net::ClusterConfig config{{}, net::Credential::generate()};
  std::set<net::Address> addresses;
  for (const std::string& text : options.replicas) {
    addresses.insert(parse_address(text));
    config.replicas.push_back(net::Address::parse_keeping_name(text));
  }
  if (config.replicas.size() != store::kReplicas || addresses.size() != store::kReplicas ||
      std::ranges::any_of(addresses, [](net::Address at) { return at.ip == 0 || at.port == 0; })) {
    throw ExitError(kWrongUsage, "--replicas takes three different addresses, each HOST:PORT");
  }
  const auto loopbacks = std::ranges::count_if(addresses, &net::Address::is_loopback);
  if (loopbacks != 0 && loopbacks != store::kReplicas) {
    throw ExitError(kWrongUsage,
                    "a replica's name resolves to a loopback address here: give its IP address instead");
  }
  const fs::path file = fs::path(options.folder) / net::kClusterFileName;
  if (exists(file)) throw Error("{} exists, and a new key would lock its cluster's users out", file.string());
  fs::create_directories(options.folder);
  config.save(file);
  tell("Wrote {}. Copy it to each replica's and node's machine, and keep it from users.\n", file.string());
}

void rekey(const ClusterOptions& options) {
  const fs::path file = fs::path(options.folder) / net::kClusterFileName;
  net::ClusterConfig config = net::ClusterConfig::load(file);
  if (!config.credential.identity.is_member()) throw Error("{} is a user's connection file", file.string());
  config.credential = net::Credential::generate();
  config.save(file);
  tell(
      "Wrote a new key to {}. The old one works until you copy the file to every machine and restart "
      "every replica and node. Then add each user again.\n",
      file.string());
}

void nodes(const ClusterOptions& options) {
  const store::NodeList list = store::Client(options.cluster.load()).nodes();
  Json json = Json::array();
  for (const store::NodeState& node : list.nodes) {
    json.push_back({{"name", node.name()},
                    {"threads", node.threads()},
                    {"load", node.busy_threads()},
                    {"live_bytes", node.live_bytes()},
                    {"resident_bytes", node.resident_bytes()},
                    {"memory_bytes", node.memory_bytes()},
                    {"reachable", node.unreachable_at().empty()},
                    {"results_may_be_lost", list.results_may_be_lost}});
  }
  options.json ? print_json(json) : print_table(nodes_table(list.nodes));
  for (const std::string& replica : list.absent_replicas)
    tell("Warning: the replica at {} is away. If another stops or restarts, jobs are refused.\n", replica);
  for (const store::NodeState& node : list.nodes) {
    if (node.unreachable_at().empty()) continue;
    if (std::ranges::count(list.nodes, node.unreachable_at(), &store::NodeState::unreachable_at) > 1) {
      tell("Warning: node {} shares the address {} with another. Give each its own --advertise.\n",
           node.name(), node.unreachable_at());
      continue;
    }
    tell("Warning: node {} cannot be reached at {}. Open that port, or start it with --advertise.\n",
         node.name(), node.unreachable_at());
  }
  if (list.results_may_be_lost) tell("Warning: {}.\n", store::kLossMessage);
}

void accept_loss(const ClusterOptions& options) {
  store::Client client(options.cluster.load());
  const std::vector<store::User> users = client.users();
  if (!users.empty()) print_table(users_table(users));
  client.accept_loss();
  if (!users.empty()) tell("The valid users are admitted. Revoke any who should not be.\n");
}

Command<ClusterOptions> about_folder(CLI::App& group, const std::string& name, const std::string& summary,
                                     const std::string& examples, void (*action)(const ClusterOptions&)) {
  Command<ClusterOptions> command(group, name, summary, examples, action);
  command.parser.add_option("DIR", command.options->folder, "The cluster's folder")->required();
  return command;
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("cluster", "Run a cluster on this machine, or set one up for many");
  group.require_subcommand(1);

  const auto starting =
      about_folder(group, "up", "Start three replicas and some nodes here, or restart the dead ones",
                   "  lazuli cluster up lab --nodes 8\n  lazuli cluster up lab --only node3", up);
  starting.options->layout.add_to(starting.parser);
  starting.parser.add_option("--only", starting.options->only, "Restart this member, and do not wait for it")
      ->type_name("NAME");
  starting.options->server.add_memory_to(starting.parser);
  starting.options->server.add_to(starting.parser);

  const auto listing =
      about_folder(group, "ps", "List a local cluster's processes", "  lazuli cluster ps lab", ps);
  listing.parser.add_flag("--json", listing.options->json, "Print JSON");

  about_folder(group, "down", "Stop a local cluster, and keep its data", "  lazuli cluster down lab", down);

  const auto making =
      about_folder(group, "init", "Write the key and configuration of a cluster of many machines",
                   "  lazuli cluster init /etc/lazuli --replicas a:7400,b:7400,c:7400", init);
  making.parser.add_option("--replicas", making.options->replicas, "Where the three replicas will listen")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();

  about_folder(group, "rekey", "Replace the key in a cluster's configuration, such as after a leak",
               "  lazuli cluster rekey /etc/lazuli", rekey);

  const Command<ClusterOptions> joined(group, "nodes", "List the nodes that have joined a cluster",
                                       "  lazuli cluster nodes --cluster /etc/lazuli", nodes);
  joined.parser.add_flag("--json", joined.options->json, "Print JSON");
  joined.options->cluster.add_to(joined.parser);

  const Command<ClusterOptions> accepting(group, "accept-loss",
                                          "List the users, and admit them again after a restore or a loss",
                                          "  lazuli cluster accept-loss --cluster /etc/lazuli", accept_loss);
  accepting.options->cluster.add_to(accepting.parser);
}

}  // namespace lazuli::cli
