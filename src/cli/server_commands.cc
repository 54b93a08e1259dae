// lazuli replica, node
#include <absl/cleanup/cleanup.h>
#include <ifaddrs.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "base/descriptor.h"
#include "base/file.h"
#include "base/memory.h"
#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/layout.h"
#include "cli/logging.h"
#include "cli/metrics_server.h"
#include "cli/process.h"
#include "cli/supervisor.h"
#include "net/socket.h"
#include "node/run_node.h"
#include "replica/run_replica.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRoutePause = 200ms;

struct MemberOptions {
  void add_to(CLI::App& parser, const std::string& listen_help) {
    cluster.add_to(parser);
    parser.add_option("--data", data_dir, "The folder to keep data in")->type_name("DIR")->required();
    parser.add_option("--listen", listen, listen_help)->type_name("HOST:PORT");
    parser.add_option("--advertise", advertise, "Where others reach it, if its port is forwarded from there")
        ->type_name("HOST:PORT");
    parser.add_option("--name", name, "For status and logs. The default comes from the host's name");
    parser.add_option("--ready-file", ready_file, "Written once it is serving")->group("");
    parser.add_option("--metrics", metrics, "Serve Prometheus metrics here, over plain HTTP")
        ->type_name("HOST:PORT");
    server.add_to(parser);
  }

  // Starts the log, and returns the configuration.
  [[nodiscard]] net::ClusterConfig begin() const {
    start_server_log(name, server.log_level, server.log_format);
    std::signal(SIGPIPE, SIG_IGN);
    net::ClusterConfig config = cluster.load();
    if (!config.credential.identity.is_member()) {
      throw ExitError(kUnavailable,
                      "a node or a replica needs the cluster's key, not a user's connection file");
    }
    return config;
  }

  [[nodiscard]] std::optional<net::Address> advertised() const {
    if (advertise.empty()) return std::nullopt;
    const net::Address address = parse_address(advertise);
    if (address.ip == 0 || address.port == 0)
      throw ExitError(kWrongUsage, "--advertise needs a host and a port");
    return address;
  }

  // Unset unless an option gives it. The port that is advertised is by default the one that is listened on.
  [[nodiscard]] std::optional<net::Address> listen_address() const {
    const std::optional<net::Address> outside = advertised();
    if (listen.empty() && !outside) return std::nullopt;
    net::Address address = listen.empty() ? net::Address{} : parse_address(listen);
    if (outside && address.port == 0) address.port = outside->port;
    return address;
  }

  void make_data_folder() const {
    if (fs::create_directories(data_dir)) fs::permissions(data_dir, fs::perms::owner_all);
  }

  [[nodiscard]] std::function<void(net::Address)> announcer() const {
    return [this](net::Address address) {
      if (!ready_file.empty()) replace_file(ready_file, address.str() + '\n');
    };
  }

  static std::string host_name() {
    std::array<char, HOST_NAME_MAX + 1> buffer{};
    gethostname(buffer.data(), HOST_NAME_MAX);
    return buffer.data();
  }

  ClusterOption cluster;
  ServerOptions server;
  std::string data_dir;
  std::string machine_dir;
  std::string listen;
  std::string advertise;
  std::string name = host_name();
  std::string ready_file;
  std::string metrics;
  std::string metrics_file;
  LayoutOptions layout;
  std::optional<size_t> region;
  bool single = false;
  bool is_preemptible = false;
  bool is_temporary = false;
  double drain_seconds = seconds(node::kDefaultNotice);

  [[nodiscard]] Duration notice() const { return std::chrono::duration_cast<Duration>(drain_seconds * 1s); }
};

// Secondary addresses too, which no route leaves from.
std::set<uint32_t> own_ips() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) throw Error("cannot list this machine's addresses: {}", system_reason());
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, &freeifaddrs);
  std::set<uint32_t> ips;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr != nullptr && each->ifa_addr->sa_family == AF_INET)
      ips.insert(ntohl(reinterpret_cast<const sockaddr_in*>(each->ifa_addr)->sin_addr.s_addr));
  }
  return ips;
}

using Found = net::ClusterConfig::Found;

net::Address own_replica_address(std::vector<Found> here) {
  std::erase_if(here, [ips = own_ips()](const Found& each) {
    return each.real.ip != 0 && !ips.contains(each.real.ip);
  });
  if (here.empty()) throw ExitError(kWrongUsage, "this machine has none of the replicas' addresses");
  if (here.size() != 1)
    throw ExitError(kWrongUsage, "say which of the cluster's replicas this is, with --listen");
  return here[0].real;
}

// A replica that is listed by name goes by that name.
std::optional<net::Address> name_at(const net::Address& address, const std::vector<Found>& replicas) {
  for (const auto& [listed, real] : replicas) {
    if (listed.is_named() && real.port == address.port && (real.ip == address.ip || real.ip == 0))
      return listed;
  }
  return std::nullopt;
}

void run_replica(const MemberOptions& options) {
  replica::ReplicaOptions replica{.config = options.begin(),
                                  .name = options.name,
                                  .data_dir = options.data_dir,
                                  .emulation = options.server.emulation(),
                                  .on_ready = options.announcer()};
  options.make_data_folder();
  // SQLite maps the index of its log, and only a start is sure to build that again.
  start_again_if_a_mapping_fails();
  const std::optional<net::Address> listen = options.listen_address();
  const std::vector<Found> found = replica.config.find_replicas();
  replica.listen = listen ? *listen : own_replica_address(found);
  replica.advertise = options.advertised();
  if (const auto name = name_at(replica.advertise.value_or(replica.listen), found)) replica.advertise = name;
  if (options.metrics.empty()) return replica::run_replica(replica);
  std::mutex mutex;
  Metrics latest;
  replica.on_counters = [&](const auto&... counters) {
    const std::scoped_lock lock(mutex);
    latest = metrics_of(counters...);
  };
  const MetricsServer server(parse_address(options.metrics), [&] {
    const std::scoped_lock lock(mutex);
    return latest;
  });
  replica::run_replica(replica);
}

// Peers learn a node's address from the node, so it must be one that they can dial.
net::Address first_node_address(const MemberOptions& options, const net::ClusterConfig& config) {
  net::Address address = options.listen_address().value_or(net::Address{});
  if (options.advertised()) return address;
  // A machine that has just started may have no route yet.
  for (size_t tries = 0; address.ip == 0; ++tries) {
    try {
      const std::vector<Found> found = config.find_replicas();
      const net::Address replica = found[tries % found.size()].real;
      if (replica.ip == 0) throw Error("no replica on another machine can be found");
      address.ip = net::local_ip_towards(replica);
    } catch (const Error& error) {
      if (tries + 1 == config.replicas.size()) spdlog::warn("waiting for the network: {}", error.what());
      if (tries + 1 >= config.replicas.size()) std::this_thread::sleep_for(kRoutePause);
    }
  }
  return address;
}

// A node needs nothing on its disk, so a full one must not keep it from starting. Empty for no folder.
fs::path node_folder(const MemberOptions& options) {
  try {
    options.make_data_folder();
  } catch (const fs::filesystem_error& error) {
    if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) throw;
    spdlog::warn("there is no room for {}, so nothing is kept on the disk", options.data_dir);
    return {};
  }
  return options.data_dir;
}

void serve_as_node(const MemberOptions& options, const net::ClusterConfig& config, net::Address address,
                   const fs::path& folder, const Processors& processors, node::Zygote& zygote) {
  node::NodeOptions node{.config = config,
                         .name = options.name,
                         .data_dir = folder,
                         .machine_dir = options.machine_dir.empty() ? options.data_dir : options.machine_dir,
                         .snapshots_dir = options.server.snapshots_folder,
                         .is_preemptible = options.is_preemptible,
                         .notice = options.notice(),
                         .listen = address,
                         .advertise = options.advertised(),
                         .emulation = options.server.emulation(),
                         .threads = std::max<size_t>(options.layout.threads, 1),
                         .memory_limit_bytes = options.server.node_memory_bytes,
                         .usable_cores = processors.usable(),
                         .on_ready = options.announcer()};
  if (options.server.node_disk_bytes != UINT64_MAX) node.disk_bytes = options.server.node_disk_bytes;
  if (!options.metrics_file.empty()) {
    node.on_counters = [&](const auto&... counters) {
      save_node_metrics(options.metrics_file, metrics_of(counters...));
    };
  }
  node::run_node(node, zygote);
}

void run_one_node(const MemberOptions& options) {
  const Processors processors;
  if (options.region) processors.keep_to(*options.region);
  node::Zygote zygote(spdlog::level::from_str(options.server.log_level));
  const net::ClusterConfig config = options.begin();
  const fs::path folder = node_folder(options);
  require_address_space();
  zygote.await_readiness();
  serve_as_node(options, config, first_node_address(options, config), folder, processors, zygote);
}

std::vector<Supervised> plan_nodes(const MemberOptions& options, net::Address address) {
  const std::vector<NodePlan> plans = options.layout.plan();
  std::vector<Supervised> nodes(plans.size());
  std::optional<net::Address> outside = options.advertised();
  if (address.port + nodes.size() - 1 > UINT16_MAX)
    throw ExitError(kWrongUsage, "--listen leaves too few ports");
  if (outside && outside->port + nodes.size() - 1 > UINT16_MAX)
    throw ExitError(kWrongUsage, "--advertise leaves too few ports");
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string name = fmt::format("{}-{}", options.name, index);
    std::vector<std::string> arguments = options.server.arguments();
    arguments.insert(arguments.begin(),
                     {"node", "--name=" + name, "--cluster=" + options.cluster.path,
                      "--listen=" + address.str(), "--data=" + (fs::path(options.data_dir) / name).string()});
    std::ranges::move(arguments_of(plans[index]), std::back_inserter(arguments));
    arguments.push_back("--machine-data=" + options.data_dir);
    if (options.is_preemptible) arguments.emplace_back("--preemptible");
    arguments.push_back(fmt::format("--drain-seconds={}", options.drain_seconds));
    if (outside) arguments.push_back("--advertise=" + outside->str());
    nodes[index] = {name, std::move(arguments)};
    if (address.port != 0) ++address.port;
    if (outside) ++outside->port;
  }
  return nodes;
}

void run_nodes(const MemberOptions& options) {
  if (options.single) return run_one_node(options);
  const net::ClusterConfig config = options.begin();
  node_folder(options);
  require_address_space();
  const net::Address address = first_node_address(options, config);
  std::vector<Supervised> nodes = plan_nodes(options, address);
  const Duration grace = options.notice() + 1s;
  if (options.metrics.empty()) return supervise(nodes, grace);
  net::allow_many_descriptors();
  std::map<std::string, NodeMetricsFile> files;
  for (Supervised& node : nodes)
    node.arguments.push_back("--metrics-file=" + files[node.name].path().string());
  const MetricsServer server(parse_address(options.metrics), [&] {
    Metrics metrics;
    for (const auto& [name, file] : files) std::ranges::move(file.load(name), std::back_inserter(metrics));
    return metrics;
  });
  supervise(nodes, grace);
}

// Others may share the folder that is given. Its own is only named here, since the disk may be full.
void run_machine(const MemberOptions& options) {
  if (!options.is_temporary) return run_nodes(options);
  MemberOptions own = options;
  std::random_device random;
  own.data_dir = fs::path(options.data_dir) / fmt::format("machine-{:08x}{:08x}", random(), random());
  const absl::Cleanup removal = [&] {
    std::error_code ignored;
    fs::remove_all(own.data_dir, ignored);
    rmdir(options.data_dir.c_str());
  };
  run_nodes(own);
}

// In a log of JSON, the error that ends the process is JSON too.
template <void (*kRun)(const MemberOptions&)>
void logging_errors(const MemberOptions& options) {
  try {
    kRun(options);
  } catch (const std::exception& error) {
    if (options.server.log_format != "json") throw;
    spdlog::error("{}", error.what());
    throw ExitError(exit_code_of(error), "");
  }
}

}  // namespace

void add_server_commands(CLI::App& app) {
  const Command<MemberOptions> replica(
      app, "replica", "Run one of the store's three replicas",
      "  lazuli replica --cluster /etc/lazuli --data /var/lib/lazuli/replica", logging_errors<run_replica>);
  replica.options->add_to(replica.parser, "Which replica this is, if the machine's addresses do not tell");

  const Command<MemberOptions> node(app, "node", "Run this machine's nodes, and restart any that die",
                                    "  lazuli node --cluster /etc/lazuli --data /var/lib/lazuli/nodes\n"
                                    "  lazuli node --data /tmp/lazuli --nodes 8 --listen 0.0.0.0:7500",
                                    logging_errors<run_machine>);
  CLI::Option* count = node.options->layout.add_to(node.parser);
  node.options->add_to(node.parser,
                       "The first node's address; the others take the next ports. The default is any");
  node.options->server.add_memory_to(node.parser);
  node.parser.add_flag("--preemptible", node.options->is_preemptible,
                       "This machine may be taken away, so prefer others as roots");
  node.parser
      .add_option("--drain-seconds", node.options->drain_seconds,
                  "The notice after SIGTERM, within which it hands its work over. The default is 30")
      ->type_name("SECONDS")
      ->check(number_between(0, 86400));
  node.parser.add_flag("--temporary", node.options->is_temporary,
                       "Keep data in a new folder within --data, and remove it at the end");
  node.parser.add_flag("--single", node.options->single, "Be one node, in this process")
      ->excludes(count)
      ->excludes("--metrics");
  node.parser.add_option("--region", node.options->region, "The NUMA region to keep to")->group("");
  node.parser.add_option("--machine-data", node.options->machine_dir, "Its supervisor's --data")->group("");
  node.parser.add_option("--metrics-file", node.options->metrics_file, "Written once a second")->group("");
}

}  // namespace lazuli::cli
