// Reads the chunks of input and of stored data that one worker asks for. One thread.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "node/context.h"
#include "node/data_relay.h"

namespace lazuli::node {

class InputFeed {
 public:
  InputFeed(const Context& context, const wire::Spec& spec, DataRelay* relay = nullptr)
      : context_(context), spec_(spec), relay_(relay) {}

  // For Notice.wants_input. Throws Error if the worker has asked for too many.
  void fetch(uint64_t index);
  [[nodiscard]] bool has_orders() const { return !orders_->empty(); }
  // Those that give the worker what has come.
  std::vector<wire::Order> take_orders();

 private:
  const Context& context_;
  const wire::Spec& spec_;
  DataRelay* relay_;  // Null if all comes from the store.
  // The store may answer after the job has ended.
  std::shared_ptr<std::vector<wire::Order>> orders_ = std::make_shared<std::vector<wire::Order>>();
  size_t awaited_ = 0;
};

}  // namespace lazuli::node
