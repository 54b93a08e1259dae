#include "sched/recorded_values.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "sched/flat_value.h"

namespace lazuli::sched {
namespace {

// So much may be repeated for each pointer to something shared.
constexpr size_t kLeastPartWords = 32;

Name hash_of(const void* data, size_t bytes) {
  const XXH128_hash_t hash = XXH3_128bits(data, bytes);
  return {hash.low64, hash.high64};
}

}  // namespace

RecordedValues::RecordedValues(machine::Machine& machine, const CodeNumbers& code)
    : machine_(machine), code_(code) {
  machine_.heap().add_roots(this);
}

RecordedValues::~RecordedValues() { machine_.heap().remove_roots(this); }

std::optional<std::string> RecordedValues::write(Value value) {
  return flatten(machine_, code_, value, [&](Value thunk) {
    auto& numbers = numbers_[machine_.heap().is_young(thunk) ? 1 : 0];
    return numbers.try_emplace(thunk.bits, ++last_number_).first->second;
  });
}

std::vector<RecordedValues::Part> RecordedValues::find_parts(std::string_view bytes) const {
  struct Open {
    size_t start = 0;
    FlatObject object;  // With the pointers that are left, and the words so far.
    Name name;
  };
  std::vector<Part> parts;
  std::vector<Open> open;
  ByteReader in(bytes);
  do {
    const size_t start = bytes.size() - in.rest().size();
    const FlatObject object = skip_flat_object(in, code_);
    const size_t end = bytes.size() - in.rest().size();
    open.push_back({start, object, hash_of(&bytes[start], end - start)});
    while (!open.empty() && open.back().object.pointers == 0) {
      const Open done = open.back();
      open.pop_back();
      const bool is_part = done.object.is_thunk || done.object.words >= kLeastPartWords;
      if (is_part) parts.push_back({done.start, end, done.name, done.object.is_thunk});
      if (open.empty()) break;
      Open& parent = open.back();
      const std::array names{parent.name, done.name};
      parent.name = hash_of(names.data(), sizeof names);
      parent.object.words += is_part ? 0 : done.object.words;
      --parent.object.pointers;
    }
  } while (!open.empty());
  std::ranges::sort(parts, {}, &Part::start);
  return parts;
}

// What has become a placeholder may have been let go of.
std::optional<Value> RecordedValues::find(const Part& part) const {
  for (const Parts& parts : parts_) {
    const auto found = parts.find(part.name);
    if (found == parts.end()) continue;
    const Value value = machine_.inspect(found->second);
    if (value.is_evaluated() ||
        (part.is_thunk && (value.header().is_thunk() || value.header().is_blackhole())))
      return value;
  }
  return std::nullopt;
}

Value RecordedValues::read(std::string_view bytes) {
  const std::vector<Part> parts = find_parts(bytes);
  auto next = parts.begin();
  Parts made;  // They are known only once they are whole, and allocating may throw.
  ByteReader in(bytes);
  const Value value = build_flat([&]() -> FlatStep {
    if (next == parts.end() || next->start != bytes.size() - in.rest().size())
      return read_flat_object(in, machine_.heap(), code_);
    const Part part = *next++;
    const auto again = made.find(part.name);
    const std::optional<Value> known = again != made.end() ? again->second : find(part);
    if (!known) {
      const FlatStep step = read_flat_object(in, machine_.heap(), code_);
      made.emplace(part.name, step.value);
      return step;
    }
    in.raw(part.end - part.start);
    next = std::ranges::lower_bound(next, parts.end(), part.end, {}, &Part::start);
    return {*known, /*is_whole=*/true};
  });
  for (const auto& [name, part] : made) parts_[machine_.heap().is_young(part) ? 1 : 0][name] = part;
  return value;
}

void RecordedValues::sweep(heap::Collector& collector) {
  const auto take_condemned = [&](auto& tables) {
    auto condemned = std::exchange(tables[1], {});
    if (collector.is_major()) condemned.merge(std::exchange(tables[0], {}));
    return condemned;
  };
  for (auto [name, part] : take_condemned(parts_)) {
    if (collector.survives(part)) parts_[collector.is_young(part) ? 1 : 0][name] = part;
  }
  for (const auto& [bits, number] : take_condemned(numbers_)) {
    if (Value thunk{bits}; collector.survives(thunk) && !thunk.is_evaluated())
      numbers_[collector.is_young(thunk) ? 1 : 0].emplace(thunk.bits, number);
  }
}

}  // namespace lazuli::sched
