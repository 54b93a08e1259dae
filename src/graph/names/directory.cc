#include "graph/names/directory.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.h"

namespace lazuli::graph {

Directory::Directory(heap::Heap& heap) : heap_(heap), pages_(1) {}

Entry Directory::look_up(Address address) {
  const Entry entry = find(address);
  if (entry != kNoEntry) return entry;
  const std::optional<Value> exit = exits_ ? exits_(address) : std::nullopt;
  if (!exit) return kNoEntry;
  // The address only leads to the object, which keeps any that it has.
  const Value alias = heap_.allocate(abi::kAlias);
  alias.pointer(0) = *exit;
  const Entry made = bind(address, alias);
  set(made, Flag::Spent);
  return made;
}

template <typename Visit>
void Directory::for_each(Flag flag, const Visit& visit) const {
  for (uint32_t number = 1; number < pages_.size(); ++number) {
    if (!pages_[number]) continue;
    for (uint64_t mask = pages_[number]->mask(flag); mask != 0; mask &= mask - 1) {
      visit(number * kPageEntries + std::countr_zero(mask));
    }
  }
}

uint32_t Directory::find_page(Address address) const {
  const auto found = numbers_.find(key(address));
  return (recent(address) = {key(address), found == numbers_.end() ? 0 : found->second}).number;
}

uint32_t Directory::add_page(Address address) {
  if (free_numbers_.empty()) {
    LAZULI_CHECK_JOB(pages_.size() < UINT32_MAX / kPageEntries);
    free_numbers_.push_back(pages_.size());
    pages_.emplace_back();
  }
  const uint32_t number = free_numbers_.back();
  free_numbers_.pop_back();
  pages_[number] = std::make_unique<Page>();
  pages_[number]->first = {address.origin, address.slot - address.slot % kPageEntries};
  recent(address) = {key(address), number};
  return numbers_[key(address)] = number;
}

void Directory::clear_all(Flag flag) {
  for (const std::unique_ptr<Page>& page : pages_) {
    if (page) page->mask(flag) = 0;
  }
}

size_t Directory::end_visits() {
  size_t count = 0;
  for (const uint32_t number : visited_pages_)
    count += std::popcount(std::exchange(pages_[number]->mask(Flag::Visited), 0));
  visited_pages_.clear();
  return count;
}

void Directory::bring_forward(Page& page, PeerId peer) {
  auto* found = std::ranges::find(page.readers, peer, &Reader::peer);
  if (found == page.readers.end()) found = &page.readers.emplace_back(Reader{peer});
  std::swap(*found, page.readers.front());
}

std::vector<PeerId> Directory::readers(Entry entry) const {
  std::vector<PeerId> peers;
  for (const Reader& reader : page(entry).readers) {
    if ((reader.read & bit(entry)) != 0) peers.push_back(reader.peer);
  }
  return peers;
}

bool Directory::hold(Entry entry, PeerId peer) {
  uint64_t& held = reader(page(entry), peer).held;
  set(entry, Flag::Pinned);
  return (std::exchange(held, held | bit(entry)) & bit(entry)) == 0;
}

bool Directory::is_held_by(Entry entry, PeerId peer) const {
  return std::ranges::any_of(page(entry).readers, [&](const Reader& reader) {
    return reader.peer == peer && (reader.held & bit(entry)) != 0;
  });
}

void Directory::release(Entry entry, PeerId peer) {
  uint64_t pinned = 0;
  for (Reader& reader : page(entry).readers) {
    if (reader.peer == peer) reader.held &= ~bit(entry);
    pinned |= reader.held;
  }
  page(entry).mask(Flag::Pinned) = pinned;
}

std::vector<std::pair<PeerId, Entry>> Directory::holds() const {
  std::vector<std::pair<PeerId, Entry>> holds;
  for_each(Flag::Pinned, [&](Entry entry) {
    for (const Reader& reader : page(entry).readers) {
      if ((reader.held & bit(entry)) != 0) holds.emplace_back(reader.peer, entry);
    }
  });
  return holds;
}

bool Directory::has_holds() const {
  return std::ranges::any_of(pages_, [](const auto& page) { return page && page->mask(Flag::Pinned) != 0; });
}

std::vector<Entry> Directory::entries() const {
  std::vector<Entry> bound;
  for_each(Flag::Bound, [&](Entry entry) { bound.push_back(entry); });
  return bound;
}

void Directory::cache(Entry entry) {
  has_cache_hit_ = has_cache_hit_ || has(entry, Flag::Cached);
  set(entry, Flag::Cached);
  clear(entry, Flag::Stale);
}

void Directory::age_cache() {
  for (const std::unique_ptr<Page>& page : pages_) {
    if (page) page->mask(Flag::Stale) = page->mask(Flag::Cached) &= ~page->mask(Flag::Stale);
  }
}

void Directory::drop_cache() {
  age_cache();
  age_cache();
}

void Directory::spend_thunks() {
  for_each(Flag::Bound, [&](Entry entry) {
    if (!has(entry, Flag::Copy) && value(entry).is_evaluated()) set(entry, Flag::Spent);
  });
}

void Directory::forget_copies() {
  for (const std::unique_ptr<Page>& page : pages_) {
    if (page && page->first.origin != kSelf)
      keep_only(*page, ~page->mask(Flag::Copy) | page->mask(Flag::Pinned));
  }
}

void Directory::forget_values(const std::function<bool(Entry)>& is_chosen) {
  for_each(Flag::Bound, [&](Entry entry) {
    if (!has(entry, Flag::Pinned) && is_chosen(entry)) unbind(entry);
  });
}

std::vector<Entry> Directory::box_values(const std::function<bool(Entry)>& is_chosen) {
  std::vector<Entry> boxed;
  for_each(Flag::Pinned, [&](Entry entry) {
    if (!is_chosen(entry)) return;
    const Value box = heap_.allocate(Header::make(Kind::Constructor, 0, 1, 0), /*is_lasting=*/true);
    box.pointer(0) = value(entry);
    page(entry).values[entry % kPageEntries] = box;
    boxed.push_back(entry);
  });
  return boxed;
}

void Directory::unbox_values(const std::vector<Entry>& boxed) {
  for (const Entry entry : boxed) {
    if (!is_bound(entry)) continue;
    const Value object = page(entry).values[entry % kPageEntries] = value(entry).pointer(0);
    if (!object.is_evaluated()) {
      clear(entry, Flag::Copy);
      set(entry, Flag::Spent);
    }
    if (has(entry, Flag::Copy)) index_.set(object, entry);
    if (heap_.is_young(object)) young_.push_back(entry);
  }
}

void Directory::trace(heap::Collector& collector, Flag flag) {
  const auto keep = [&](Entry entry) {
    Value& value = page(entry).values[entry % kPageEntries];
    const Value before = value;
    collector.trace(value);
    // The sweep will not see that it has moved.
    if (value != before && has(entry, Flag::Copy) && !value.is_immediate()) index_.set(value, entry);
    spend_if_selected(entry, before);
  };
  if (collector.is_major()) return for_each(flag, keep);
  for (const Entry entry : young_) {
    if (has(entry, flag)) keep(entry);
  }
}

// The collector makes a selector an alias of its field. If the field took over its address, a node that has
// the selector's recipe would put that in the very place that it reads.
void Directory::spend_if_selected(Entry entry, Value before) {
  if (has(entry, Flag::Selector) && !before.is_evaluated() && before.kind() == Kind::Alias)
    set(entry, Flag::Spent);
}

bool Directory::update(Entry entry, const heap::Collector& collector) {
  Value& value = page(entry).values[entry % kPageEntries];
  const Value before = value;
  if (!collector.survives(value)) return false;
  spend_if_selected(entry, before);
  if (value.is_immediate()) return has(entry, Flag::Pinned);
  const bool is_indexed = value == before && value.is_evaluated() && !is_reindexing_;
  if (!is_indexed && is_name_of(entry, value)) index_.set(value, entry);
  if (collector.is_young(value)) young_.push_back(entry);
  return true;
}

void Directory::sweep(const heap::Collector& collector,
                      const std::function<void(Address, Value)>& on_unbound) {
  const auto sweep_entry = [&](Entry entry) {
    if (update(entry, collector)) return;
    const Value dead = page(entry).values[entry % kPageEntries];
    if (dead.is_evaluated() || dead.kind() != Kind::Remote) {
      if (on_unbound) on_unbound(address(entry), dead);
      unbind(entry);
      if (page(entry).mask(Flag::Bound) == 0) emptied_pages_.push_back(entry / kPageEntries);
    } else {
      doubtful_.push_back(entry);
    }
  };
  const std::vector<Entry> young = std::exchange(young_, {});
  if (collector.is_major()) {
    // Most old objects stay where they are, so the index is made anew only when it has doubled.
    is_reindexing_ = index_.bytes() > 2 * fresh_index_bytes_;
    if (is_reindexing_) index_.clear();
    for_each(Flag::Bound, sweep_entry);
    if (std::exchange(is_reindexing_, false)) fresh_index_bytes_ = index_.bytes();
    return;
  }
  for (const Entry entry : young) {
    if (has(entry, Flag::Bound)) sweep_entry(entry);
  }
}

void Directory::sweep_placeholders(const heap::Collector& collector) {
  for (const Entry entry : std::exchange(doubtful_, {})) {
    if (!update(entry, collector)) unbind(entry);
    if (page(entry).mask(Flag::Bound) == 0) emptied_pages_.push_back(entry / kPageEntries);
  }
  if (collector.is_major()) {
    for (uint32_t number = 1; number < pages_.size(); ++number) emptied_pages_.push_back(number);
  }
  free_empty_pages();
}

void Directory::free_empty_pages() {
  for (const uint32_t number : std::exchange(emptied_pages_, {})) {
    std::unique_ptr<Page>& page = pages_[number];
    if (!page || page->mask(Flag::Bound) != 0) continue;
    numbers_.erase(key(page->first));
    recent(page->first) = {};
    free_numbers_.push_back(number);
    page.reset();
  }
}

}  // namespace lazuli::graph
