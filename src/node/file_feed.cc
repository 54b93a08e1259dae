#include "node/file_feed.h"

#include <algorithm>
#include <utility>

namespace lazuli::node {
namespace {

using Wish = DataShelf::Wish;

// A worker can hold a copy without its being resident, so this bounds what one that has gone wrong can hold.
constexpr uint64_t kGivenBytesPerLimit = 4;

}  // namespace

const store::DataVersion& FileFeed::version_of(uint32_t data) const {
  if (std::cmp_greater_equal(data, spec_.data_size()))
    throw Error("it names data that the job does not have");
  return spec_.data(static_cast<int>(data));
}

FileFeed::File& FileFeed::renew_wish(uint32_t data, Wish::Need need) {
  File& file = files_[data];
  const Wish before = file.wish ? *file.wish : Wish{};
  file.wish = std::make_shared<Wish>(Wish{.job = Hash::from_bytes(spec_.job()),
                                          .need = need,
                                          .is_seed = is_seed_,
                                          .bytes_sent = before.bytes_sent,
                                          .bytes_from_store = before.bytes_from_store});
  return file;
}

void FileFeed::fetch(const wire::Notice::WantsFile& notice, Time now) {
  const store::DataVersion& version = version_of(notice.data());
  File& file = renew_wish(notice.data(), notice.is_vital() ? Wish::Need::kVital : Wish::Need::kAwaited);
  if (std::exchange(file.is_owed, true)) throw Error("it gave a senseless notice");
  given_bytes_ += version.size_bytes();
  file.wish->is_settled = given_bytes_ > kGivenBytesPerLimit * context_.settings.memory_limit_bytes;
  if (!file.wish->is_settled) context_.shelf.add(version, file.wish, now);
}

void FileFeed::expect(uint32_t data, Time now) {
  const store::DataVersion& version = version_of(data);
  if (!files_.contains(data)) context_.shelf.add(version, renew_wish(data, Wish::Need::kLikely).wish, now);
}

bool FileFeed::is_fetching() const {
  return std::ranges::any_of(files_, [](const auto& entry) { return !entry.second.wish->is_settled; });
}

bool FileFeed::is_due() const {
  const auto has_answer = [](const auto& entry) {
    return entry.second.is_owed && entry.second.wish->is_settled;
  };
  return is_fetching() != told_is_fetching_ || std::ranges::any_of(files_, has_answer);
}

bool FileFeed::serve(WorkerLink& worker, Time now) {
  if (!is_due()) return false;
  for (auto& [data, file] : files_) {
    if (!file.wish->is_settled || !std::exchange(file.is_owed, false)) continue;
    const std::shared_ptr<const DataCopy> copy = std::exchange(file.wish->copy, {});
    worker.give_file(data, copy ? &copy->descriptor() : nullptr, now);
  }
  if (std::exchange(told_is_fetching_, is_fetching()) == is_fetching()) return true;
  wire::Order order;
  order.set_is_fetching_files(told_is_fetching_);
  worker.order(order, now);
  return true;
}

uint64_t FileFeed::sum(uint64_t Wish::* counter) const {
  uint64_t total = 0;
  for (const auto& [data, file] : files_) total += (*file.wish).*counter;
  return total;
}

}  // namespace lazuli::node
