#include "snapshot/intact_tracts.h"

#include <algorithm>
#include <variant>

#include "blob/team.h"

namespace lazuli::snapshot {
namespace {

// Tracing fewer is quicker than hashing the whole tract.
constexpr size_t kLeastWords = kGranuleWords;
constexpr size_t kMostTargets = 1024;
// Their fields are held in memory.
constexpr size_t kScansPerThread = 32;

void add_unmarked_fields(const Tract& tract, const Slabs& slabs, std::vector<Value>& fields) {
  for (const Slab& slab : tract.slabs()) {
    slab.for_each_small([&](const uint64_t* object) {
      const Header header{*object};
      for (const uint64_t bits : Words(object + 1, header.pointer_count())) {
        const Value field = follow({bits});
        if (!is_written_as_it_is(field) && !slabs.has(field.object())) fields.push_back(field);
      }
      return header.words();
    });
  }
}

}  // namespace

IntactTracts::IntactTracts(const heap::Heap& heap, Recollection& last, size_t threads)
    : last_(last), threads_(threads) {
  const uint64_t collections = heap.statistics().major_collections;
  if (std::exchange(last.major_collections, collections) != collections) last.plain.clear();
  std::vector<std::pair<uint32_t, bool>> changes;
  for (const auto& [number, tract] : last.plain) changes.emplace_back(number, false);
  blob::for_each_in_parallel<std::monostate>(changes.size(), threads, [&](size_t index, std::monostate) {
    auto& [number, has_changed] = changes[index];
    has_changed = last.catalogue.key.id_of(Tract::memory_at(last.tracts[number])) != find(number)->image;
  });
  for (const auto& [number, has_changed] : changes) {
    if (has_changed) last.plain.erase(number);
  }
}

const PlainTract* IntactTracts::find(size_t number) const {
  const auto found = last_.plain.find(number);
  return found == last_.plain.end() ? nullptr : &found->second;
}

void IntactTracts::recall(Tract& tract) const {
  if (const PlainTract* last = find(tract.number())) tract.restore_marks(last->marks);
}

std::optional<std::vector<Value>> IntactTracts::follow(Slabs& slabs) {
  if (followed_ == slabs.all().size()) return std::nullopt;
  std::vector<std::pair<const Tract*, std::vector<Value>>> scans;
  for (; followed_ < slabs.all().size() && scans.size() < kScansPerThread * threads_; ++followed_) {
    const Tract& tract = slabs.all()[followed_];
    const PlainTract* last = find(tract.number());
    if (last == nullptr) continue;
    bool is_closed = !last->is_open;
    for (const uint32_t target : last->targets) {
      if (find(target) != nullptr)
        slabs.cover(Tract::memory_at(last_.tracts[target]).data());
      else
        is_closed = false;
    }
    if (!is_closed) scans.push_back({&tract, {}});
  }
  blob::for_each_in_parallel<std::monostate>(scans.size(), threads_, [&](size_t index, std::monostate) {
    add_unmarked_fields(*scans[index].first, slabs, scans[index].second);
  });
  std::vector<Value> roots;
  for (const auto& [tract, fields] : scans) roots.insert(roots.end(), fields.begin(), fields.end());
  return roots;
}

std::optional<blob::Id> IntactTracts::blob_of(const Tract& tract, const Slabs& slabs) const {
  const auto is_as_before = [&](size_t number) {
    const PlainTract* last = find(number);
    return last != nullptr && last->words == slabs.numbered(number)->words();
  };
  if (!is_as_before(tract.number())) return std::nullopt;
  const PlainTract& last = *find(tract.number());
  if (last.is_open || !std::ranges::all_of(last.targets, is_as_before)) return std::nullopt;
  return last.blob;
}

std::optional<PlainTract> describe(const Tract& tract, Outlook outlook, const blob::Key& key) {
  size_t small_words = tract.words();
  for (const Slab& slab : tract.slabs()) {
    small_words -= slab.large().size();
    if (!slab.large().empty() && Header{slab.large()[0]}.kind() != Kind::Bytes) return std::nullopt;
  }
  if (!outlook.is_plain || small_words < kLeastWords ||
      !heap::Arena::instance().tables().contains(tract.memory().data()))
    return std::nullopt;
  std::vector<uint32_t>& targets = outlook.targets;
  std::ranges::sort(targets);
  targets.erase(std::ranges::unique(targets).begin(), targets.end());
  return PlainTract{
      .image = key.id_of(tract.memory()),
      .words = tract.words(),
      .marks = tract.save_marks(),
      .targets = {targets.begin(), targets.begin() + std::min<ptrdiff_t>(std::ssize(targets), kMostTargets)},
      .is_open = outlook.is_open || targets.size() > kMostTargets};
}

}  // namespace lazuli::snapshot
