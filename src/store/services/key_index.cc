#include "store/services/key_index.h"

#include <algorithm>
#include <utility>

namespace lazuli::store {
namespace {

constexpr size_t kPageRecords = 1024;
constexpr Duration kPagePause = 1ms;

}  // namespace

bool KeyIndex::read_page() {
  if (std::exchange(life_, ledger_.life()) != ledger_.life()) {
    position_ = 0;
    jobs_.clear();
  }
  const std::vector<Record> page = ledger_.log(position_, kPageRecords);
  for (const Record& summary : page) {
    if (kind_of(summary.key()) == Kind::kJob || kind_of(summary.key()) == Kind::kTombstone) {
      if (const auto job = ledger_.get_as<JobRecord>(summary.key())) {
        std::vector<Hash>& ids = jobs_[job->key()];
        const Hash id = folder_of(summary.key());
        if (!job->key().empty() && std::ranges::find(ids, id) == ids.end()) ids.push_back(id);
      }
    }
    position_ = summary.position();
  }
  return page.size() == kPageRecords;
}

Task<> KeyIndex::prepare() {
  while (read_page()) co_await executor_.sleep(kPagePause);
}

std::vector<Record> KeyIndex::find(const std::string& key) {
  while (read_page()) continue;
  std::vector<Record> summaries;
  if (!jobs_.contains(key)) return summaries;
  for (const Hash& id : jobs_.at(key)) {
    std::optional<Record> summary = ledger_.summary(key_of(Kind::kJob, id));
    if (!summary) summary = ledger_.summary(key_of(Kind::kTombstone, id));
    if (summary) summaries.push_back(std::move(*summary));
  }
  return summaries;
}

}  // namespace lazuli::store
