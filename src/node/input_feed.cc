#include "node/input_feed.h"

#include <utility>

#include "worker/seam.h"

namespace lazuli::node {

void InputFeed::fetch(uint64_t index) {
  if (awaited_++ >= worker::kInputWindowChunks) throw Error("it gave a senseless notice");
  const auto deliver = [weak = std::weak_ptr(orders_), index](std::optional<std::string> bytes) {
    const auto orders = weak.lock();
    if (!orders) return;
    wire::Order::Input& input = *orders->emplace_back().mutable_input();
    input.set_index(index);
    if (bytes) input.set_chunk(std::move(*bytes));
  };
  const Hash job = Hash::from_bytes(spec_.job());
  const uint64_t data = index >> 32;
  if (data == 0) return context_.store.read_input(job, index, deliver);
  if (data > static_cast<uint64_t>(spec_.data_size())) return deliver(std::nullopt);
  const auto source = [weak = std::weak_ptr(orders_), relay = relay_, data](const std::string& hash,
                                                                            DataCache::Done done) {
    if (weak.expired()) return;
    relay != nullptr ? relay->ask(data - 1, hash, std::move(done)) : done(std::nullopt);
  };
  context_.data.read(job, spec_.data(static_cast<int>(data - 1)), static_cast<uint32_t>(index), deliver,
                     source);
}

std::vector<wire::Order> InputFeed::take_orders() {
  awaited_ -= orders_->size();
  return std::exchange(*orders_, {});
}

}  // namespace lazuli::node
