#include "cli/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/file.h"
#include "cli/exit.h"
#include "net/config.h"
#include "net/socket.h"
#include "store/limits.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;
using State = ProcessId::State;

constexpr int kFormatVersion = 1;
constexpr const char* kRecordName = "local.json";
constexpr const char* kClusterOption = "--cluster=";
constexpr uint16_t kFirstPort = 7400;
constexpr uint16_t kLastPort = 32767;  // The kernel gives higher ports to outgoing connections.
constexpr Duration kPollInterval = 2ms;
constexpr Duration kStartLimit = 120s;
constexpr Duration kDeathLimit = 60s;

// 127.X.Y.1, where X is not 0.
uint32_t random_loopback_ip() {
  std::random_device random;
  return (127U << 24) | (std::uniform_int_distribution<uint32_t>(0x100, 0xfeff)(random) << 8) | 1;
}

// The first port from `address` on that can be listened at.
net::Address free_address(net::Address address) {
  for (;; ++address.port) {
    try {
      net::listen_at(address);
      return address;
    } catch (const Error&) {
      if (address.port >= kLastPort) throw;
    }
  }
}

bool wait_until_gone(const ProcessId& process, Time deadline) {
  while (process.state() != State::kGone) {
    if (now() >= deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

std::optional<fs::path> other_folder_of(const ProcessId& process, const fs::path& folder) {
  for (const std::string& word : process.arguments()) {
    if (!word.starts_with(kClusterOption)) continue;
    fs::path started = word.substr(std::strlen(kClusterOption));
    std::error_code missing;
    if (!equivalent(started, folder, missing)) return started;
  }
  return std::nullopt;
}

[[noreturn]] void refuse_as_copy(const fs::path& folder, const fs::path& other) {
  throw Error("{} is a copy of {}, which is running, and has its key and addresses: stop that one first",
              folder.string(), other.string());
}

void set_option(std::vector<std::string>& arguments, const std::string& option) {
  const std::string name = option.substr(0, option.find('=') + 1);
  std::erase_if(arguments, [&](const std::string& argument) { return argument.starts_with(name); });
  arguments.push_back(option);
}

std::string replica_name(size_t index) { return fmt::format("replica{}", index); }

std::string last_line(const fs::path& file) {
  std::ifstream stream(file);
  std::string last;
  for (std::string line; std::getline(stream, line);) last = line;
  return last;
}

}  // namespace

LocalCluster::LocalCluster(const fs::path& folder) : folder_(weakly_canonical(absolute(folder))) {}

LocalCluster LocalCluster::inspect(const fs::path& folder) {
  LocalCluster cluster(folder);
  cluster.load();
  return cluster;
}

LocalCluster LocalCluster::open(const fs::path& folder) {
  LocalCluster cluster = inspect(folder);
  cluster.lock();
  cluster.load();
  return cluster;
}

LocalCluster LocalCluster::prepare(const fs::path& folder, const Shape& shape) {
  LocalCluster cluster(folder);
  create_directories(cluster.folder_);
  cluster.lock();
  const bool fresh = !exists(cluster.folder_ / kRecordName);
  fresh ? cluster.create() : cluster.load();
  cluster.refuse_if_running_elsewhere();
  if (fresh || shape.layout.given()) cluster.resize(shape.layout.plan());
  for (const std::string& option : shape.options) {
    set_option(cluster.node_arguments_, option);
    if (!option.starts_with("--node-") && !option.starts_with("--snapshots="))
      set_option(cluster.replica_arguments_, option);
  }
  cluster.save();
  return cluster;
}

void LocalCluster::lock() {
  lock_ = Descriptor(::open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock_.valid() || flock(lock_.get(), LOCK_EX) != 0) {
    throw Error("cannot lock {}: {}", folder_.string(), system_reason());
  }
}

void LocalCluster::create() {
  if (exists(folder_ / net::kClusterFileName)) {
    throw Error("{} holds the key of a cluster that `cluster up` did not make", folder_.string());
  }
  net::ClusterConfig config{{}, net::Credential::generate()};
  for (size_t index = 0; index < store::kReplicas; ++index) {
    add_member(replica_name(index), "replica");
    config.replicas.push_back(members_.back().address);
  }
  config.save(folder_ / net::kClusterFileName);
}

void LocalCluster::load() {
  const fs::path file = folder_ / kRecordName;
  if (!exists(file)) throw Error("{} is not a local cluster's folder", folder_.string());
  try {
    const auto record = nlohmann::json::parse(read_file(file));
    if (record.at("version") != kFormatVersion)
      throw Error("{} is from another version of Lazuli", file.string());
    members_.clear();
    for (const auto& member : record.at("members")) {
      members_.push_back({member.at("name"),
                          member.at("role"),
                          net::Address::parse(member.at("address").get<std::string>()),
                          {.threads = member.value("threads", size_t{1})}});
      if (member.contains("region")) members_.back().plan.region = member.at("region").get<size_t>();
    }
    if (members_.size() < store::kReplicas) throw Error("{} is damaged: replicas are missing", file.string());
    record.at("replica_arguments").get_to(replica_arguments_);
    record.at("node_arguments").get_to(node_arguments_);
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is damaged: {}", file.string(), error.what());
  }
}

void LocalCluster::save() const {
  nlohmann::json record{{"version", kFormatVersion},
                        {"replica_arguments", replica_arguments_},
                        {"node_arguments", node_arguments_}};
  for (const Member& member : members_) {
    record["members"].push_back(
        {{"name", member.name}, {"role", member.role}, {"address", member.address.str()}});
    if (member.plan.threads > 1) record["members"].back()["threads"] = member.plan.threads;
    if (member.plan.region) record["members"].back()["region"] = *member.plan.region;
  }
  const std::string text = record.dump(1) + '\n';
  const fs::path file = folder_ / kRecordName;
  if (!exists(file) || read_file(file) != text) save_file(file, text);
}

void LocalCluster::add_member(std::string name, std::string role) {
  net::Address address{random_loopback_ip(), kFirstPort};
  if (!members_.empty()) {
    address = members_.back().address;
    ++address.port;
  }
  members_.push_back({std::move(name), std::move(role), free_address(address)});
}

void LocalCluster::resize(const std::vector<NodePlan>& plans) {
  const size_t wanted = store::kReplicas + plans.size();
  while (members_.size() < wanted)
    add_member(fmt::format("node{}", members_.size() - store::kReplicas), "node");
  std::vector<Member> unwanted(members_.begin() + static_cast<ptrdiff_t>(wanted), members_.end());
  members_.resize(wanted);
  for (size_t index = 0; index < plans.size(); ++index) {
    Member& member = members_[store::kReplicas + index];
    if (std::exchange(member.plan, plans[index]) != plans[index]) unwanted.push_back(member);
  }
  stop(unwanted, kStopGrace);
}

void LocalCluster::start(const Member& member, int signal_when_orphaned) const {
  const ProcessId last = process(member);
  if (last.state() == State::kAlive) return;
  if (!wait_until_gone(last, now() + kDeathLimit))
    throw Error("{} was killed but has not ended", member.name);
  for (const char* part : {"data", "logs", "run"}) {
    if (create_directory(folder_ / part)) permissions(folder_ / part, fs::perms::owner_all);
  }
  remove(run_file(member, ".ready"));
  std::vector<std::string> arguments{member.role,
                                     "--name=" + member.name,
                                     kClusterOption + folder_.string(),
                                     "--listen=" + member.address.str(),
                                     "--data=" + data_dir(member).string(),
                                     "--ready-file=" + run_file(member, ".ready").string()};
  const bool node = member.role == "node";
  if (node) std::ranges::move(arguments_of(member.plan), std::back_inserter(arguments));
  for (const std::string& argument : node ? node_arguments_ : replica_arguments_)
    arguments.push_back(argument);
  if (node &&
      std::ranges::none_of(arguments, [](const std::string& one) { return one.starts_with("--snapshots="); }))
    arguments.push_back("--snapshots=" + (folder_ / "snapshots").string());
  ProcessId::of(launch({arguments, log_file(member), signal_when_orphaned, /*has_own_session=*/!node}))
      .save(run_file(member, ".pid"));
}

void LocalCluster::wait_until_ready(const std::function<void()>& check) const {
  const Time deadline = now() + kStartLimit;
  const auto check_alive = [&](const Member& member) {
    if (process(member).state() == State::kAlive) return;
    throw ExitError(kUnavailable, fmt::format("{} did not start. {} ends: {}", member.name,
                                              log_file(member).string(), last_line(log_file(member))));
  };
  for (const Member& member : members_) {
    while (!exists(run_file(member, ".ready"))) {
      if (check) check();
      // Everyone waits for the replicas, so one that has died is the likely cause.
      std::for_each_n(members_.begin(), store::kReplicas, check_alive);
      check_alive(member);
      if (now() > deadline) {
        throw ExitError(kUnavailable,
                        fmt::format("{} is not ready: see {}", member.name, log_file(member).string()));
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }
}

void LocalCluster::stop(Duration grace) const {
  const auto first_node = members_.begin() + store::kReplicas;
  stop({first_node, members_.end()}, grace);
  stop({members_.begin(), first_node}, grace);
}

void LocalCluster::stop(const std::vector<Member>& members, Duration grace) const {
  std::vector<ProcessId> processes;
  for (const Member& member : members) {
    processes.push_back(process(member));
    processes.back().signal(grace > 0s ? SIGTERM : SIGKILL);
    processes.back().signal(SIGCONT);
  }
  const Time deadline = now() + grace;
  for (const ProcessId& process : processes) {
    if (!wait_until_gone(process, deadline)) process.signal(SIGKILL);
  }
  for (const ProcessId& process : processes) {
    if (!wait_until_gone(process, now() + kDeathLimit)) throw Error("process {} will not end", process.pid);
  }
}

ProcessId LocalCluster::process(const Member& member) const {
  const std::optional<fs::path> other = other_folder(member);
  return other && is_copy_of(*other, member) ? ProcessId{} : ProcessId::load(run_file(member, ".pid"));
}

// The folder that the member's recorded process was started in, if it runs and that is not this one.
std::optional<fs::path> LocalCluster::other_folder(const Member& member) const {
  return other_folder_of(ProcessId::load(run_file(member, ".pid")), folder_);
}

// Otherwise this is that folder, which has been moved.
bool LocalCluster::is_copy_of(const fs::path& other, const Member& member) const {
  return ProcessId::load(LocalCluster(other).run_file(member, ".pid")) ==
         ProcessId::load(run_file(member, ".pid"));
}

void LocalCluster::refuse_if_copy(const Member& member) const {
  const std::optional<fs::path> other = other_folder(member);
  if (other && is_copy_of(*other, member)) refuse_as_copy(folder_, *other);
}

void LocalCluster::refuse_if_running_elsewhere() const {
  for (const Member& member : members_) {
    refuse_if_copy(member);
    if (const std::optional<fs::path> other = other_folder(member)) {
      throw Error("{} was moved from {} while it was running: stop it with `cluster down` first",
                  folder_.string(), other->string());
    }
  }
}

void LocalCluster::refuse_copy(const fs::path& folder) {
  std::error_code unreadable;
  if (!exists(folder / kRecordName, unreadable)) return;
  LocalCluster cluster(folder);
  bool is_running = false;
  for (size_t index = 0; index < store::kReplicas; ++index) {
    cluster.refuse_if_copy({replica_name(index)});
    is_running = is_running ||
                 ProcessId::load(cluster.run_file({replica_name(index)}, ".pid")).state() == State::kAlive;
  }
  if (is_running) return;
  // It was copied while it was down, if the replica at one of its addresses was started in another folder.
  cluster.load();
  for (const Member& member : std::span(cluster.members_).first(store::kReplicas)) {
    const ProcessId process =
        ProcessId::find({member.role, "--name=" + member.name, "--listen=" + member.address.str()});
    if (const std::optional<fs::path> other = other_folder_of(process, folder))
      refuse_as_copy(folder, *other);
  }
}

fs::path LocalCluster::run_file(const Member& member, const char* extension) const {
  return folder_ / "run" / (member.name + extension);
}

fs::path LocalCluster::log_file(const Member& member) const {
  return folder_ / "logs" / (member.name + ".log");
}

}  // namespace lazuli::cli
