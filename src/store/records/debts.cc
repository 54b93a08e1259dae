#include "store/records/debts.h"

#include <utility>

namespace lazuli::store {

Debts::Summaries& Debts::summaries(bool bulky) {
  if (std::exchange(life_, ledger_.life()) != ledger_.life()) clear();
  return bulky ? bulky_ : small_;
}

bool Debts::has_bulky() {
  return std::ranges::any_of(summaries(true),
                             [this](const auto& debt) { return ledger_.lacks(debt.second); });
}

void Debts::clear() {
  small_.clear();
  bulky_.clear();
}

void Debts::add(const Record& summary) {
  const Kind kind = kind_of(summary.key());
  if (is_hint(kind)) return;
  Record& owed = summaries(is_bulky(kind)).try_emplace(summary.key(), summary).first->second;
  if (supersedes(summary, owed)) owed = summary;
}

std::optional<Record> Debts::find(const std::string& key) {
  if (!is_key(key)) return std::nullopt;
  const Summaries& owed = summaries(is_bulky(kind_of(key)));
  const auto found = owed.find(key);
  if (found == owed.end() || !ledger_.lacks(found->second)) return std::nullopt;
  return found->second;
}

std::vector<Record> Debts::small(size_t limit, const std::string& after_key) {
  Summaries& owed = summaries(false);
  std::vector<Record> found;
  for (auto next = owed.upper_bound(after_key); next != owed.end() && found.size() < limit;) {
    if (ledger_.lacks(next->second)) {
      found.push_back((next++)->second);
    } else {
      next = owed.erase(next);
    }
  }
  return found;
}

}  // namespace lazuli::store
