// A node's end of the seam to one of its workers (worker/seam.h). The worker ends with it. One thread.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/descriptor.h"
#include "net/transport.h"
#include "node/relay.h"
#include "worker/grant.h"
#include "worker/seam.pb.h"

namespace lazuli::worker {
class Evaluation;
}

namespace lazuli::node {

// Why a worker ended unasked.
struct Death {
  enum class Kind : uint8_t {
    kUnborn,         // The system refused a process.
    kRefusedMemory,  // It or its node was, by the system.
    kKilled,         // By somebody else.
    kStarved,        // The kernel killed it for want of memory.
    kCrashed,
  };
  Kind kind{};
  std::string cause;  // It follows "the worker".
};

// What is resident, as last seen.
struct Footprint {
  size_t own_bytes = 0;
  size_t childrens_bytes = 0;
};

class WorkerLink {
 public:
  virtual ~WorkerLink() = default;

  // The first order starts it.
  virtual void order(const wire::Order& order, Time now) = 0;
  virtual void deliver(net::Message message, Time now) = 0;
  // It answers Notice.wants_file. Null if there is no copy.
  virtual void give_file(uint32_t data, const Descriptor* copy, Time now) = 0;
  // It must follow those three at once. Advances `now`, and returns when to call it again.
  virtual Time serve(Time& now) = 0;
  virtual std::optional<wire::Notice> take_notice() = 0;
  // It counts only once all notices have been taken.
  [[nodiscard]] virtual std::optional<Death> death() const = 0;

  virtual worker::Grant& grant() = 0;
  virtual void on_grant_changed() = 0;
  // With that of its children. It is the system's word, and not the worker's.
  [[nodiscard]] virtual Duration processor_time() const = 0;
  [[nodiscard]] virtual Footprint footprint() const { return {}; }
  // Has the system stop it and its children, or let them go on.
  virtual void set_suspended(bool /*is_suspended*/) {}

  // Whether it has run another row, and so needs no code.
  [[nodiscard]] virtual bool has_code() const { return false; }

  // For tests. Null unless it runs in this process.
  virtual worker::Evaluation* evaluation() { return nullptr; }
};

// Where a node's workers come from.
class Workshop {
 public:
  virtual ~Workshop() = default;
  // `name` is for the log. The worker is ended if it holds more than `most_bytes`. `disk_bytes` is its
  // allowance: see base/disk.h.
  virtual std::unique_ptr<WorkerLink> hire(Relay& relay, std::string name, size_t most_bytes,
                                           size_t disk_bytes) = 0;
  // To start and end a process takes longer than a short row does. So a worker that has given its last count
  // may wait a moment for a run of the same `kin`: another row of its sweep. The second may give null.
  virtual void put_by(std::unique_ptr<WorkerLink> /*worker*/, const std::string& /*kin*/) {}
  virtual std::unique_ptr<WorkerLink> hire_again(const std::string& /*kin*/, Relay& /*relay*/,
                                                 const std::string& /*name*/) {
    return nullptr;
  }
  // Called before the workers are served.
  virtual void poll() {}
};

}  // namespace lazuli::node
