#include "machine/stored_data.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "heap/file_pages.h"
#include "machine/input.h"

namespace lazuli::machine {
namespace {

// A thunk may also have become a placeholder, or lead to a failure that other thunks share.
bool is_string_or_thunk(Header header) {
  return header.kind() == Kind::Bytes ? header.byte_count() >= StoredData::kLeastBytes
                                      : header.kind() == Kind::Thunk || header.is_blackhole();
}

bool is_string(Value value) {
  return !value.is_immediate() && value.is_evaluated() && is_string_or_thunk(value.header());
}

}  // namespace

bool StoredData::Recipe::is_valid() const {
  return header.kind() == Kind::Thunk && header.pointers() + header.raws() == 1 &&
         (header.raws() == 1 || Value{variable}.is_immediate());
}

StoredData::StoredData(heap::Heap& heap, uint64_t first_file) : heap_(heap), first_file_(first_file) {
  heap_.add_roots(this);
}

StoredData::~StoredData() { heap_.remove_roots(this); }

void StoredData::note(Value bytes, Value thunk) {
  if (thunk.is_evaluated() || !bytes.is_evaluated() || bytes.header().byte_count() < kLeastBytes) return;
  const Recipe recipe{thunk.header(), thunk.object()[1]};
  if (!recipe.is_valid()) return;
  const InputPiece first(recipe.header.raws() == 1 ? recipe.variable : Value{recipe.variable}.payload());
  if (first.file < first_file_) return;
  const std::scoped_lock lock(mutex_);
  const auto earlier = latest_.find(key_of(recipe));
  add(bytes, {recipe, earlier == latest_.end() || items_.at(earlier->second.bits).is_own});
}

std::optional<StoredData::Recipe> StoredData::find(Value value) const {
  if (!is_string_or_thunk(value.header())) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  const auto found = items_.find(value.bits);
  return found == items_.end() ? std::nullopt : std::optional(found->second.recipe);
}

Value StoredData::value_of(Recipe recipe) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = latest_.find(key_of(recipe)); found != latest_.end()) {
    const Value value = follow(found->second);
    if (!value.is_immediate() && is_string_or_thunk(value.header())) return value;
  }
  const Value thunk = make_thunk(recipe);
  add(thunk, {recipe});
  return thunk;
}

Value StoredData::make_thunk(Recipe recipe) {
  const Value thunk = heap_.allocate(recipe.header, /*is_lasting=*/true);
  thunk.object()[1] = recipe.variable;
  return thunk;
}

void StoredData::add(Value value, Item item) {
  items_[value.bits] = item;
  latest_[key_of(item.recipe)] = value;
  has_young_ = has_young_ || heap_.is_young(value);
  is_empty_.store(false, std::memory_order_release);
}

void StoredData::give(uint64_t file, uint64_t size_bytes, Descriptor copy) {
  const std::scoped_lock lock(mutex_);
  if (!mapped_.contains(file)) answers_[file] = {size_bytes, std::move(copy)};
}

bool StoredData::has_answer(uint64_t file) const {
  const std::scoped_lock lock(mutex_);
  return mapped_.contains(file) || answers_.contains(file);
}

std::optional<Value> StoredData::whole(uint64_t file) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = mapped_.find(file); found != mapped_.end()) return found->second;
  const auto answer = answers_.extract(file);
  if (answer.empty()) return std::nullopt;
  if (!answer.mapped().copy.valid()) return heap_.make_bytes({});
  const Header header = Header::of_length(Kind::Bytes, answer.mapped().size_bytes);
  const Value string = heap_.allocate(header, /*is_lasting=*/true);
  const bool is_mapped = heap::map_file(answer.mapped().copy, {string.object(), header.words()});
  *string.object() = header.bits;
  if (!is_mapped) return heap_.make_bytes({});
  mapped_bytes_ += header.byte_count();
  return mapped_[file] = string;
}

void StoredData::forget_own() {
  absl::erase_if(latest_, [&](const auto& entry) { return items_.at(entry.second.bits).is_own; });
  absl::erase_if(items_, [](const auto& entry) { return entry.second.is_own; });
}

std::vector<std::pair<Value, StoredData::Item>> StoredData::strings() const {
  std::vector<std::pair<Value, Item>> found;
  for (const auto& [bits, item] : items_) {
    if (is_string(Value{bits})) found.emplace_back(Value{bits}, item);
  }
  std::ranges::sort(found, {}, [](const auto& one) { return key_of(one.second.recipe); });
  return found;
}

void StoredData::restore(Value string, Item item) {
  if (!item.recipe.is_valid()) throw Error("a file of stored data has no recipe");
  if (is_string(string)) add(string, item);
}

void StoredData::evict() {
  std::vector<heap::Heap::Substitution> substitutions;
  for (const auto& [string, item] : strings()) {
    if (!item.is_own) substitutions.push_back({string, make_thunk(item.recipe)});
  }
  if (!substitutions.empty()) heap_.substitute(substitutions);
}

void StoredData::sweep(heap::Collector& collector) {
  if (!collector.is_major() && !has_young_) return;
  has_young_ = false;
  // A large object never moves, so one that has changed has been given a substitute.
  std::erase_if(mapped_, [&](const auto& entry) {
    Value string = entry.second;
    return !collector.survives(string) || string != entry.second;
  });
  uint64_t mapped_bytes = 0;
  for (const auto& [file, string] : mapped_) mapped_bytes += string.header().byte_count();
  mapped_bytes_ = mapped_bytes;
  const auto latest = std::exchange(latest_, {});
  for (const auto& [bits, item] : std::exchange(items_, {})) {
    Value value{bits};
    if (!collector.survives(value) || value.is_immediate()) continue;
    items_[value.bits] = item;
    has_young_ = has_young_ || collector.is_young(value);
    const auto was = latest.find(key_of(item.recipe));
    if (was != latest.end() && was->second.bits == bits) latest_[was->first] = value;
  }
  is_empty_ = items_.empty();
}

}  // namespace lazuli::machine
