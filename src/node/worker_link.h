// A node's end of the seam to one of its workers (worker/seam.h). One thread.
#pragma once

#include <memory>
#include <optional>

#include "base/descriptor.h"
#include "net/transport.h"
#include "worker/seam.pb.h"

namespace lazuli::worker {
class Evaluation;
}

namespace lazuli::node {

class WorkerLink {
 public:
  virtual ~WorkerLink() = default;

  // The first order starts it.
  virtual void order(const wire::Order& order, Descriptor descriptor, Time now) = 0;
  virtual void deliver(net::Message message, Time now) = 0;
  // It must follow those two at once. Advances `now`, and returns when to call it again.
  virtual Time serve(Time& now) = 0;
  virtual std::optional<wire::Notice> take_notice() = 0;

  // For tests. Null unless it runs in this process.
  virtual worker::Evaluation* evaluation() { return nullptr; }
};

}  // namespace lazuli::node
