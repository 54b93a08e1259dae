#include "graph/names/folding_records.h"

#include <algorithm>
#include <utility>

namespace lazuli::graph {

Placeholder FoldingRecords::apply(const Difference& difference, Placeholder pattern) {
  pattern.remote = difference.remote;
  pattern.reading.index = difference.index;
  if (pattern.hold.address == pattern.address) pattern.hold.address.slot += difference.slot_step;
  pattern.address.slot += difference.slot_step;
  return pattern;
}

void FoldingRecords::fold() {
  for (Page& page : pages_) {
    if (!page.is_folded) fold(page);
  }
}

// A pattern serves only if it gives the very record back.
void FoldingRecords::fold(Page& page) {
  constexpr size_t kMostPatterns = kPageRecords / 4;
  std::vector<Placeholder> patterns;
  std::vector<Difference> differences;
  differences.reserve(kPageRecords);
  size_t used_bytes = 0;
  for (const Placeholder& record : page.records) {
    if (!record.remote.is_immediate()) used_bytes += sizeof record;
    Difference difference{record.remote, static_cast<uint32_t>(record.reading.index)};
    for (;; ++difference.pattern) {
      if (difference.pattern == kMostPatterns) return;
      if (difference.pattern == patterns.size()) patterns.push_back(record);
      const Placeholder& pattern = patterns[difference.pattern];
      difference.slot_step = static_cast<int16_t>(record.address.slot - pattern.address.slot);
      if (apply(difference, pattern) == record) break;
    }
    differences.push_back(difference);
  }
  const size_t bytes = patterns.size() * sizeof(Placeholder) + kPageRecords * sizeof(Difference);
  if (bytes >= used_bytes) return;
  patterns.shrink_to_fit();
  page.records = std::move(patterns);
  page.differences = std::move(differences);
  saved_bytes_ += page.saved_bytes = used_bytes - bytes;
  page.is_folded = true;
}

void FoldingRecords::unfold(Page& page) {
  const std::scoped_lock lock(unfolding_);
  if (!page.is_folded) return;
  std::vector<Placeholder> records;
  records.reserve(kPageRecords);
  for (const Difference& difference : std::exchange(page.differences, {}))
    records.push_back(apply(difference, page.records[difference.pattern]));
  page.records = std::move(records);
  saved_bytes_ -= page.saved_bytes;
  page.is_folded = false;
}

}  // namespace lazuli::graph
