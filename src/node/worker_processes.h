// Workers that are confined processes. One thread.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "net/socket.h"
#include "node/escort.h"
#include "node/worker_link.h"
#include "node/zygote.h"

namespace lazuli::node {

class WorkerProcess;

class WorkerProcesses : public Workshop {
 public:
  // A worker is stuck once it has neither read its letters nor computed for `patience`: see net/watchdog.h.
  WorkerProcesses(Zygote& zygote, size_t ring_bytes, Duration patience, std::filesystem::path disk_folder);

  std::unique_ptr<WorkerLink> hire(Relay& relay, std::string name, size_t most_bytes,
                                   size_t disk_bytes) override;
  void put_by(std::unique_ptr<WorkerLink> worker, const std::string& kin) override;
  std::unique_ptr<WorkerLink> hire_again(const std::string& kin, Relay& relay,
                                         const std::string& name) override;
  void poll() override;

  [[nodiscard]] size_t resident_bytes() const;
  // Readable when the node must step.
  [[nodiscard]] const Descriptor& descriptor() const { return poller_.descriptor(); }

 private:
  friend class WorkerProcess;

  struct Idle {
    std::unique_ptr<WorkerLink> worker;
    std::string kin;
    Time until;
  };

  void look_after_reserve();

  Zygote& zygote_;
  size_t ring_bytes_;
  std::filesystem::path disk_folder_;
  Duration patience_;
  // It doubles for each worker that seems to spin, so that long work ends in a later run.
  Duration least_allowance_;
  Escort escort_;
  net::Poller poller_;
  net::Poller gates_;
  std::map<Zygote::Ticket, WorkerProcess*> workers_;
  std::deque<Idle> idle_;  // The oldest first.
  bool lacks_memory_ = false;
  Time next_complaint_;  // Of that.
};

}  // namespace lazuli::node
