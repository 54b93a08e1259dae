#include "graph/codec/regions/heads.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

#include "graph/codec/packet.h"
#include "graph/codec/regions/directories.h"

namespace lazuli::graph {
namespace {

// Less costs more as a region than as a copy. Once a value is large, all its other parts are regions.
constexpr size_t kLeastPartWords = 96;
constexpr size_t kLeastOutboxWords = 512;
constexpr size_t kLeastProbeSteps = 256;
constexpr size_t kStepsPerHole = 4;
constexpr size_t kFreeNamed = 4;
constexpr size_t kStepsPerNamed = 16;
constexpr size_t kMentionWords = 8;
constexpr size_t kSampledElements = 64;
constexpr size_t kEstimateSteps = 256;
constexpr int kHeadDepth = 3;
constexpr int kClosureDepth = 3;
constexpr size_t kObjectsPerRepeat = 32;
constexpr size_t kMaxRecordFields = 8;
// Each has a hold of its own, which a column of a longer list's region has not.
constexpr size_t kMaxListedParts = 128;
constexpr size_t kFewListedParts = 32;
constexpr size_t kLeastListedWords = 4 * kLeastPartWords;

// The same on every node.
uint32_t mix(uint32_t family, uint64_t number) {
  return ((uint64_t{family} << 32 | 1) + number) * 0x9e3779b97f4a7c15 >> 32;
}

// A tree's node has a size or a key, and a pair has neither.
bool is_subtree(Header header, Header above) {
  return header == above && (header.raws() > 0 || header.low() > 0);
}

// Whether the objects of its own shape, a few levels down, are often met twice.
bool is_shared_below(Value value) {
  constexpr size_t kSampledObjects = 96;
  const Header header = value.header().unmarked();
  absl::InlinedVector<Value, kSampledObjects + kMaxFields> met{value};
  size_t repeats = 0;
  for (size_t next = 0;
       header.has_marks() && header.pointers() > 1 && next < met.size() && met.size() < kSampledObjects;
       ++next) {
    for (const Value field : met[next].pointers()) {
      const Value child = follow(field);
      if (!child.is_evaluated() || child.is_immediate() || !is_subtree(child.header().unmarked(), header))
        continue;
      std::ranges::count(met, child) > 0 ? static_cast<void>(++repeats) : met.push_back(child);
    }
  }
  return kObjectsPerRepeat * repeats > met.size();
}

bool forks(Value value) {
  const Header header = value.header().unmarked();
  return header.kind() == Kind::Constructor && std::ranges::count_if(value.pointers(), [&](Value field) {
                                                 const Value child = follow(field);
                                                 return child.is_evaluated() && !child.is_immediate() &&
                                                        is_subtree(child.header().unmarked(), header);
                                               }) > 1;
}

// As in an IntMap or a HashMap.
bool is_trie_node(Value array, Header above) {
  constexpr size_t kMaxChildren = 64;
  return array.kind() == Kind::Array && array.header().low() <= kMaxChildren && above.pointers() == 1 &&
         std::ranges::any_of(array.pointers(), [&](Value element) {
           const Value child = follow(element);
           return child.is_evaluated() && !child.is_immediate() &&
                  is_subtree(child.header().unmarked(), above);
         });
}

bool is_cell(Value value) {
  return value.is_evaluated() && !value.is_immediate() &&
         value.header().unmarked() == Header::make(Kind::Constructor, 1, 2);
}

// A fork of two fields looks like a cell, but lists are not nested so deeply.
bool is_list(Value value) {
  constexpr int kMostNesting = 64;
  int nesting = 0;
  for (; nesting <= kMostNesting && is_cell(value); value = follow(value.pointer(0))) ++nesting;
  return nesting > 0 && nesting <= kMostNesting;
}

}  // namespace

Heads::Verdict Heads::cut(Value value, size_t least_bytes, Use use, uint32_t code) {
  value = look(tables_.machine, value);
  if (!tables_.options.has_regions) return Verdict::Lazy;
  if (is_leaf(value)) return Verdict::Small;
  const size_t fixed_bytes = tables_.options.packet_bytes;
  const size_t least_words =
      fixed_bytes == 0 ? std::max(least_bytes / sizeof(Value), kLeastPartWords) : 16 + fixed_bytes / 4;
  use_ = use;
  if (use == Use::Input) cut_variables(value, least_words, 0);
  if (!value.is_evaluated()) return Verdict::Lazy;
  const Header header = value.header();
  const uint64_t kind = use == Use::Result                   ? code
                        : header.kind() == Kind::Constructor ? header.unmarked().bits
                                                             : 0;
  return cut(value, {mix(static_cast<uint32_t>(use), kind)}, least_words);
}

void Heads::cut_variables(Value closure, size_t least_words, int depth) {
  const Header header = closure.header();
  if (depth == kClosureDepth || (!header.is_thunk() && header.kind() != Kind::Function)) return;
  for (size_t i = 0; i < header.pointers(); ++i) {
    const Value variable = look(tables_.machine, follow_selectors(closure.pointer(i)));
    if (is_leaf(variable)) continue;
    if (!variable.is_evaluated() || variable.kind() == Kind::Function) {
      cut_variables(variable, least_words, depth + 1);
    } else {
      cut(variable, {mix(mix(static_cast<uint32_t>(Use::Input), tables_.code.of(header).number), i)},
          least_words);
    }
  }
}

Heads::Verdict Heads::cut(Value value, Place place, size_t least_words) {
  const Header header = value.header().unmarked();
  if (is_far(header) || trees_.has_recipe(value)) return Verdict::Lazy;
  if (const Origin origin = Origins::may_have(value.header()) ? regions_.origins().find(value) : Origin{})
    return origin.region->is_declined ? Verdict::Lazy : Verdict::Large;
  Looks& looks = looks_[place.family];
  const bool is_familiar = use_ != Use::Fetched && looks.is_familiar();
  Verdict verdict = probe(value, least_words, is_familiar);
  looks.large = verdict == Verdict::Large ? looks.large + 1 : 0;
  if (verdict == Verdict::Small) return verdict;
  if (verdict == Verdict::Large && use_ == Use::Result && place.column == kNoColumn &&
      is_short_list_of_parts(value, least_words))
    return cut_list(value, place, least_words);
  const bool is_record = header.low() == 0 && !is_subtree(header, place.above);
  // The halves of a graph would be the same region twice.
  const bool may_be_whole = verdict == Verdict::Large && !is_list(value) && can_mark(value);
  if (!is_familiar)
    looks.is_whole = may_be_whole && (use_ == Use::Result ? is_shared_below(value) : forks(value));
  const bool is_whole = may_be_whole && looks.is_whole;
  const bool is_head =
      !is_whole && header.kind() <= Kind::Function &&
      (place.depth == 0 || (place.depth < kHeadDepth && header.pointers() <= kMaxRecordFields &&
                            (is_record || verdict == Verdict::Lazy || !can_mark(value))));
  if (!is_head && verdict == Verdict::Large) {
    size_t steps = is_familiar ? kEstimateSteps / 4 : kEstimateSteps;
    if (!is_familiar || looks.is_directory)
      looks.is_directory =
          place.column == kNoColumn && !is_trie_node(value, place.above) && is_directory(value);
    const Origin origin = Origins::can_have(value)
                              ? regions_.declare(value, place.family, estimate_.bytes_behind(value, steps),
                                                 place.column, looks.is_directory)
                              : Origin{};
    if (!origin) return Verdict::Lazy;
    origin.region->is_headless = is_whole;
    origin.region->is_input = use_ == Use::Input;
    if (use_ == Use::Result) regions_.note_result(*origin.region);
  }
  for (size_t i = 0; is_head && i < header.pointers(); ++i) {
    const Value part = look(tables_.machine, follow_selectors(value.pointer(i)));
    if (!part.is_evaluated() || is_leaf(part) || must_stay_along(part, value)) continue;
    const uint64_t step = is_subtree(part.header().unmarked(), header) ? kMaxFields : i;
    const Verdict below =
        cut(part, {mix(place.family, step), place.depth + 1, header},
            verdict == Verdict::Large ? std::min(least_words, kLeastPartWords) : least_words);
    if (below == Verdict::Lazy) verdict = below;
  }
  return verdict;
}

bool Heads::is_short_list_of_parts(Value value, size_t least_words) {
  size_t cells = 0;
  Value rest = value;
  for (; cells <= kMaxListedParts && is_cell(rest); rest = follow(rest.pointer(1))) ++cells;
  if (cells < 2 || rest != Value::nullary(0)) return false;
  // The rows of an exchange are as many as their cells, and each region has a price.
  const size_t part_words = std::min(4 * least_words, kLeastListedWords) *
                            std::max<size_t>(cells * cells / (kFewListedParts * kFewListedParts), 1);
  size_t samples = 0;
  size_t large = 0;
  for (size_t cell = 1; is_cell(value); value = follow(value.pointer(1)), ++cell) {
    if (!std::has_single_bit(cell)) continue;
    ++samples;
    large += probe(value.pointer(0), part_words) == Verdict::Large ? 1 : 0;
  }
  return 2 * large > samples;
}

Heads::Verdict Heads::cut_list(Value list, Place place, size_t least_words) {
  Verdict verdict = Verdict::Large;
  place = {mix(place.family, 0), kHeadDepth, {}, 0};
  for (; is_cell(list); list = follow(list.pointer(1)), ++place.column) {
    const Value part = look(tables_.machine, follow_selectors(list.pointer(0)));
    if (part.is_evaluated() && !is_leaf(part) &&
        cut(part, place, std::min(least_words, kLeastPartWords)) == Verdict::Lazy)
      verdict = Verdict::Lazy;
  }
  return verdict;
}

// It goes on for a while beyond a long array, whose elements may be thunks.
Heads::Verdict Heads::probe(Value value, size_t least_words, bool is_familiar) {
  const size_t least_steps = is_familiar ? 0 : std::max(least_words / 2, kLeastProbeSteps);
  size_t words = 0;
  size_t holes = 0;
  size_t named = 0;
  bool is_all_sent = use_ == Use::Fetched;
  // Its seal will show whether the thunks below it are its own, or an input's.
  const bool may_be_outbox = use_ != Use::Input && value.is_evaluated() && !value.is_immediate() &&
                             value.kind() == Kind::Array && is_directory(value);
  pending_.assign(1, value);
  for (size_t steps = 0; !pending_.empty() && (words < least_words || steps < least_steps); ++steps) {
    Value object = pending_.back();
    pending_.pop_back();
    if (!object.is_evaluated()) object = regions_.see_through(Tripwire::past(follow_selectors(object)));
    if (object.is_immediate()) continue;
    // If one that a packet has left made this look lazy, packets would cut it too, and leave more.
    const Placeholder* record = tables_.placeholders.of(object);
    if ((record != nullptr && record->is_ready()) || regions_.stored_data().recipe_of(object)) {
      words += kMentionWords;
      continue;
    }
    const Header header = object.header();
    if (object.is_evaluated() ? is_far(header) || (header.has_marks() && has_mark(header, Mark::Loose))
                              : !Reference::is(object) || !Regions::can_mention(Reference::of(object))) {
      if (may_be_outbox && kStepsPerHole * ++holes <= steps) continue;
      return Verdict::Lazy;
    }
    if (!object.is_evaluated() || (Origins::may_have(header) && regions_.origins().find(object))) {
      words += kMentionWords;
      continue;
    }
    // Packets have cut this graph, and go on with it. A region would send again what their reader has.
    if (is_all_sent && can_mark(object) && header.pointer_count() > 0) {
      is_all_sent = has_mark(header, Mark::Sent);
      if (is_all_sent && has_mark(header, Mark::Named) && ++named > kFreeNamed + steps / kStepsPerNamed)
        return Verdict::Lazy;
    }
    words += header.words();
    const size_t count = header.pointer_count();
    // Many nodes may want a part of it.
    if (steps <= kMaxRecordFields && use_ != Use::Input && header.kind() == Kind::Array &&
        count > kSampledElements)
      least_words = std::min(least_words, kLeastOutboxWords);
    const size_t stride = 1 + count / kSampledElements;
    for (size_t i = count; i > 0; i -= std::min(i, stride)) {
      const Value field = object.pointer(i - 1);
      // A thunk that fills an array's unused room is one exit.
      const bool is_filler =
          !field.is_evaluated() && count > kSampledElements && field == object.pointer(i == 1 ? 1 : i - 2);
      if (!field.is_immediate() && !is_filler) pending_.push_back(field);
    }
  }
  return words < least_words ? (may_be_outbox && holes > 0 ? Verdict::Lazy : Verdict::Small) : Verdict::Large;
}

}  // namespace lazuli::graph
