// How a node runs a row with its followers: see Note [Batches].
#include <spdlog/spdlog.h>

#include "store/batch.h"
#include "store/node_link_impl.h"
#include "store/row_ids.h"

namespace lazuli::store {
namespace {

// A batch ends once its outcomes have this much.
constexpr size_t kMostBatchBytes = 4 * kChunkBytes;

// Makes the carrier's order that of each follower in turn.
class FollowerOrders {
 public:
  explicit FollowerOrders(RootOrder order) : order_(std::move(order)) {
    followers_.Swap(order_.mutable_followers());
    order_.clear_followers();
    order_.set_attempt(attempt_of_follower(order_.attempt()));
    auto lease = decode<Lease>(order_.lease());
    lease.set_attempt(order_.attempt());
    lease.clear_followers();
    order_.set_lease(lease.SerializeAsString());
  }

  // Null after the last.
  const RootOrder* next() {
    if (next_ >= std::min(followers_.numbers_size(), followers_.rows_size())) return nullptr;
    order_.set_job(bytes_of(row_id(Hash::from_bytes(order_.job()), followers_.numbers(next_))));
    auto& arguments = *order_.mutable_arguments();
    while (static_cast<uint32_t>(arguments.size()) > followers_.common_arguments()) arguments.RemoveLast();
    arguments.MergeFrom(followers_.rows(next_++).words());
    return &order_;
  }

 private:
  RootOrder order_;
  Followers followers_;
  int next_ = 0;
};

}  // namespace

void NodeLink::Impl::close(Batch& batch) {
  batch.is_closed = true;
  batch.ending.set(std::nullopt);
}

Task<> NodeLink::Impl::run_batch(RootPointer carrier, RootOrder order) {
  const Hash carriers_id = Hash::from_bytes(order.job());
  if (running(carriers_id) != carrier) co_return;
  const auto batch = std::make_shared<Batch>(Batch{Future<std::optional<Outcome>>(executor_)});
  const Executor::TimerId alarm = executor_.after(kLongestBatch, [batch] { close(*batch); });
  ++deliveries_;
  Request request = carrier->new_request();
  SaveRows& saves = *request.mutable_save_rows();
  size_t bytes = 0;
  std::vector<RootPointer> ended;
  FollowerOrders followers(order);
  const RootOrder* next = &order;
  for (RootPointer root = carrier;;) {
    const Hash job = Hash::from_bytes(next->job());
    root->batch = batch;
    listener_.run_root(*next, executor_.now());
    std::optional<Outcome> outcome = co_await batch->ending;
    if (!outcome) {
      root->batch.reset();
      if (roots_.contains(job) && roots_.at(job) == root) report(job, *root, News::kRunning);
      break;
    }
    batch->ending = Future<std::optional<Outcome>>(executor_);
    ended.push_back(root);
    if (!co_await succeeds(add_to_batch(*root, std::move(*outcome), saves))) break;
    bytes += saves.saves().rbegin()->ByteSizeLong();
    do {
      next = followers.next();
    } while (next != nullptr && find(Hash::from_bytes(next->job())));
    if (next == nullptr || batch->is_closed || leaving_ || bytes >= kMostBatchBytes) break;
    root = add_root(*next);
    root->is_follower = true;
  }
  executor_.cancel(alarm);
  co_await save_batch(std::move(request), std::move(ended));
  --deliveries_;
}

Task<> NodeLink::Impl::add_to_batch(Root& root, Outcome outcome, SaveRows& saves) {
  if (root.result && outcome.kind() == Outcome::SAVED)
    *outcome.mutable_result() = co_await root.result->finish();
  slim(*outcome.mutable_stats() = totals(root));
  if (outcome.kind() == Outcome::SAVED) root.result.reset();
  Save& save = *saves.add_saves();
  save.set_job(root.order.job());
  save.set_attempt(root.order.attempt());
  *save.mutable_outcome() = std::move(outcome);
}

Task<> NodeLink::Impl::save_batch(Request request, std::vector<RootPointer> rows) {
  auto& saves = *request.mutable_save_rows()->mutable_saves();
  bool is_stored = !saves.empty();
  if (is_stored) {
    // The carrier comes last.
    std::reverse(saves.pointer_begin(), saves.pointer_end());
    try {
      co_await caller_.call(std::move(request), ReplicaCaller::kForever);
    } catch (const StoreError& error) {
      spdlog::warn("the store refused the outcomes of {} rows: {}", rows.size(), error.what());
      is_stored = false;
    }
  }
  for (const RootPointer& root : rows) {
    const Hash job = Hash::from_bytes(root->order.job());
    root->batch.reset();
    if (find(job) == root) roots_.erase(job);
    if (!is_stored) continue;
    listener_.on_saved(job, executor_.now());
    if (!root->result || root->result->output().size_bytes() == 0) continue;
    ended_[job] = root;
    executor_.spawn(leave_remains(job, root));
  }
}

}  // namespace lazuli::store
