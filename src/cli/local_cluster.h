// Three replicas and some nodes on this machine, each its own process, and the folder that records them:
//
//   cluster.toml     the key and the replicas' addresses
//   local.json       each member's address and threads, and the options that it is started with
//   data/NAME/       one member's disk
//   logs/NAME.log
//   run/NAME.pid     the process last started, and NAME.ready once that is serving
//
// A copy of the folder has the pids too, so a process counts as a member only in the folder that it uses.
// Each cluster has a loopback address of its own, so clusters never compete for ports, even while stopped.
// An object holds the folder's lock if it was opened for changing. Methods throw Error.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/time.h"
#include "cli/layout.h"
#include "cli/process.h"
#include "net/peer.h"

namespace lazuli::cli {

class LocalCluster {
 public:
  // Long enough for a node to hand its work back.
  static constexpr Duration kStopGrace = 5s;

  struct Member {
    std::string name;
    std::string role;  // "replica" or "node".
    net::Address address;
    NodePlan plan;
  };

  // What is unset stays as it was.
  struct Shape {
    LayoutOptions layout;
    std::vector<std::string> options;  // Each is --NAME=VALUE. Replicas do not get those named --node-*.
  };

  static LocalCluster inspect(const std::filesystem::path& folder);
  static LocalCluster open(const std::filesystem::path& folder);
  // Makes the cluster if there is none. Stops any nodes that are no longer wanted as they are.
  static LocalCluster prepare(const std::filesystem::path& folder, const Shape& shape);

  // Throws if `folder` is a copy of a running local cluster's, since its clients would reach that one.
  static void refuse_copy(const std::filesystem::path& folder);
  // Throws if this is such a copy, or was moved while it ran.
  void refuse_if_running_elsewhere() const;

  // Starts the member unless it is running.
  void start(const Member& member, int signal_when_orphaned = 0) const;
  // Calls `check`, which may throw, while it waits. If a member dies, the error quotes its log.
  void wait_until_ready(const std::function<void()>& check = {}) const;
  // Stops the nodes, then the replicas. A member that takes longer than `grace` is killed.
  void stop(Duration grace) const;

  [[nodiscard]] const std::vector<Member>& members() const { return members_; }
  [[nodiscard]] ProcessId process(const Member& member) const;
  [[nodiscard]] std::filesystem::path data_dir(const Member& member) const {
    return folder_ / "data" / member.name;
  }

 private:
  explicit LocalCluster(const std::filesystem::path& folder);

  void lock();
  void create();
  void load();
  void save() const;
  void add_member(std::string name, std::string role);
  void resize(const std::vector<NodePlan>& plans);
  void stop(const std::vector<Member>& members, Duration grace) const;
  [[nodiscard]] std::optional<std::filesystem::path> other_folder(const Member& member) const;
  [[nodiscard]] bool is_copy_of(const std::filesystem::path& other, const Member& member) const;
  void refuse_if_copy(const Member& member) const;
  [[nodiscard]] std::filesystem::path run_file(const Member& member, const char* extension) const;
  [[nodiscard]] std::filesystem::path log_file(const Member& member) const;

  std::filesystem::path folder_;
  Descriptor lock_;
  std::vector<Member> members_;  // Replicas first.
  std::vector<std::string> replica_arguments_;
  std::vector<std::string> node_arguments_;
};

}  // namespace lazuli::cli
