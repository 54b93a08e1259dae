// A simulated store with shorthands for stored data, users and losses.
#pragma once

#include <gmock/gmock.h>

#include "store/records/backup_file.h"
#include "unit/store/wiretap.h"

namespace lazuli::store {

template <typename T>
Task<> quietly(Task<T> task) {
  try {
    co_await task;
  } catch (const StoreError&) {
    co_return;
  }
}

inline NewData new_data(const std::string& name, const std::string& bytes) {
  return {.name = name, .read = Toy{.input = bytes}.submission().read_input};
}

class DataWorld : public World {
 public:
  using World::World;

  DataVersion put(const std::string& name, const std::string& bytes) {
    return run(admin(), admin().session->put(new_data(name, bytes)));
  }
  std::string read(const DataVersion& data) {
    std::string bytes;
    run(admin(), admin().session->read_data(data, {}, [&](std::string_view piece) { bytes += piece; }));
    return bytes;
  }
  bool remove_data(const std::string& name) { return run(admin(), admin().session->remove_data(name, 0)); }
  std::vector<uint64_t> versions() {
    Request request;
    request.mutable_data()->set_list("");
    const Reply reply = ask(*this, request);
    std::vector<uint64_t> numbers;
    for (const DataVersion& data : reply.data_versions()) numbers.push_back(data.version());
    return numbers;
  }
  void sweep() { ask(*this, sweep_of({})); }
  JobStatus cancel(const Hash& job) { return run(admin(), admin().session->cancel(job)); }
  std::vector<JobStatus> jobs() { return run(admin(), admin().session->list()).jobs; }

  net::Identity add_user(const std::string& name) {
    Request request;
    request.mutable_add_user()->set_name(name);
    return {name, ask(*this, request).users(0).serial()};
  }
  void revoke(const std::string& name) {
    Request request;
    request.mutable_revoke_user()->set_name(name);
    ask(*this, request);
  }
  void set_quota(const User& asker, const std::string& user, std::optional<uint64_t> bytes) {
    run(asker, asker.session->ask(quota_of(user, bytes)));
  }
  void accept_loss() {
    Request request;
    request.mutable_accept_loss();
    ask(*this, request);
  }
  User connect_only_to(size_t replica, const net::Identity& identity = {}) {
    const User user = connect(identity);
    for (const size_t step : {1, 2})
      network.cut(user.address, store.addresses()[(replica + step) % kReplicas]);
    return user;
  }

  // On the replica that has the most, once all have merged.
  size_t count(Kind kind) {
    network.run_for(2s);
    size_t most = 0;
    for (size_t replica = 0; replica < kReplicas; ++replica)
      most = std::max(most, store.disk(replica).table().scan(prefix_of(kind), "", SIZE_MAX).size());
    return most;
  }
  void restart_all(const std::function<void(size_t)>& while_down = [](size_t) {}) {
    for (size_t replica = 0; replica < kReplicas; ++replica) store.kill(replica);
    network.set_tap(nullptr);
    for (size_t replica = 0; replica < kReplicas; ++replica) while_down(replica);
    for (size_t replica = 0; replica < kReplicas; ++replica) store.start(replica);
    network.run_for(5s);
  }
  // These two are `lazuli backup`, and `lazuli restore` for all three.
  MemoryTable back_up() {
    MemoryTable table;
    const auto transact = [&](const Disk::Change& change) { change(table); };
    write_backup_note(table, Hash(), run(admin(), admin().session->back_up(table, transact)));
    return table;
  }
  void restore(const MemoryTable& backup) {
    restart_all([&](size_t replica) { store.disk(replica).table() = backup; });
  }
  // As a restore does, from a backup of a replica that had not yet copied them.
  void lose_all(Kind kind) {
    restart_all([&](size_t replica) { store.disk(replica).table().erase(prefix_of(kind)); });
  }

  // The client and all replicas die once the replicas have sent that many writes. Returns whether that cut
  // the task short.
  template <typename T>
  bool cut_short(const User& user, Task<T> task, size_t allowed_writes) {
    size_t sent = 0;
    tap_requests(*this, [&](const net::Address&, const net::Message&, const Request& request) {
      return !request.has_write() || ++sent <= allowed_writes;
    });
    spawn(user, quietly(std::move(task)));
    network.run_for(2s);
    network.crash(user.address);
    restart_all();
    return sent > allowed_writes;
  }
};

}  // namespace lazuli::store
