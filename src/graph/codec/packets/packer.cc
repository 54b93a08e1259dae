#include "graph/codec/packets/packer.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "graph/codec/messages.h"
#include "graph/names/varying.h"
#include "policy/sowing.h"

namespace lazuli::graph {
namespace {

// An array cannot be cut, so its elements get room of their own.
constexpr size_t kElementBytes = 32;
// Every object takes a byte, and their numbers have 32 bits.
constexpr size_t kMostElementsBytes = size_t{1} << 30;
constexpr size_t kHeadBytesPerRoot = 192;
// A smaller array is probably a node of a map.
constexpr size_t kMaxNodeElements = 64;
constexpr size_t kEstimateSteps = 4096;
constexpr size_t kMaxRelayedRegions = 8;
constexpr size_t kObjectsPerLoan = 2048;
constexpr size_t kObjectsPerSpark = 32;
constexpr size_t kManyCuts = 256;
constexpr size_t kGraphCuts = 8;

constexpr uint64_t kAllPrivate = UINT64_MAX;

// A packet with loans is never cut into pieces, so it has no root that is long by itself.
bool is_vast(Value root) {
  if (!root.is_evaluated() || root.is_immediate()) return false;
  return root.header().words() * sizeof(Value) + digit_bytes(root, root.header()) > Pieces::kBytes;
}

// Whether sending it again costs less than the risk that its reader has dropped it. A table sends its
// function with each round.
bool is_tiny(Value value) {
  constexpr size_t kMostObjects = 32;
  absl::InlinedVector<Value, 2 * kMostObjects> found{value};
  for (size_t next = 0; next < found.size(); ++next) {
    const Value object = found[next];
    if (!object.is_evaluated() || (object.kind() != Kind::Constructor && object.kind() != Kind::Function) ||
        found.size() > kMostObjects)
      return false;
    for (const Value field : object.pointers()) {
      if (!is_leaf(follow(field))) found.push_back(follow(field));
    }
  }
  return true;
}

}  // namespace

Packer::Result Packer::pack(const Plan& plan, std::span<const Value> roots, std::span<const Address> extras) {
  plan_ = plan;
  copying_.trees.name();
  copying_.branches.start_packet();
  lent_.clear();
  along_.clear();
  last_variables_ = {};
  cuts_ = region_mentions_ = 0;
  estimate_steps_ = kEstimateSteps;
  set_limits(roots);
  may_grow_ = plan_.roots == Plan::Roots::Values && plan_.whole_bytes == 0 &&
              plan_.order == Order::DepthFirst && 2 * limit_ >= kLargePacketBytes;
  writer_.start(plan_.reader);
  writer_.put_head(plan_.order, roots.size());
  walk_.start(plan_.order);
  const absl::Cleanup restore_headers = [this] { listing_.abandon(); };
  for (const Value root : roots) {
    if (plan.roots == Plan::Roots::Sparks) result_.sparks.push_back(0);
    put(root, {.is_root = true, .is_private = plan.lends || plan.whole_bytes > 0});
  }
  walk();
  put_extras(extras);
  finish(plan.roots == Plan::Roots::Sparks ? roots.size() : 0);
  return std::exchange(result_, {});
}

// Returns whether it named any.
bool Packer::put_names() {
  Directory& directory = tables_.directory;
  const bool is_graph =
      cuts_ >= kManyCuts || (cuts_ >= kGraphCuts && 2 * listing_.repeats() > listing_.size());
  const uint64_t first_slot = directory.next_slot();
  writer_.start_names(first_slot);
  listing_.finish(is_graph, [&](uint32_t number, Value object) {
    const Entry entry = directory.add(object);
    directory.set(entry, Flag::Shared);
    bring(entry);
    writer_.put_name(number);
  });
  return directory.next_slot() != first_slot;
}

void Packer::finish(size_t sparks) {
  if (sparks > 0 && cuts_ > 0) tables_.directory.note_cut_input();
  const bool has_names = put_names();
  result_.bytes = writer_.finish();
  number_packet(tables_.directory.end_visits() > sparks || has_names || !known_.empty());
  tables_.placeholders.add_frontier({.members = std::exchange(loans_, {})});
}

inline void Packer::bring(Entry entry) {
  tables_.directory.add_reader(entry, plan_.reader);
  brought_.push_back(entry);
}

void Packer::number_packet(bool has_addresses) {
  // Nothing that speaks of a loan may overtake it. One that overtook what it calls known would be taken to
  // show that the reader has dropped that.
  const bool follows_bulk = std::exchange(names_bulk_, false);
  result_.is_bulk = !result_.has_loans && (result_.bytes.size() >= kLargePacketBytes || follows_bulk);
  if (!result_.is_bulk) brought_.clear();
  if (has_addresses || plan_.is_result)
    result_.number = tables_.holds.add_packet(plan_.reader, std::exchange(known_, {}),
                                              std::exchange(known_thunks_, {}), brought_);
  brought_.clear();
}

// For roots that may not fit. Returns whether little is left to copy.
bool Packer::cut_heads(std::span<const Value> roots) {
  using Use = Heads::Use;
  constexpr size_t kPartsPerRoot = 4;
  if (plan_.reader == kSelf || plan_.is_deposit) return false;
  const Use use = plan_.is_result                      ? Use::Result
                  : plan_.roots == Plan::Roots::Values ? Use::Fetched
                                                       : Use::Input;
  const size_t bytes = plan_.whole_bytes > 0 ? plan_.whole_bytes / kPartsPerRoot / roots.size()
                                             : std::min(plan_.budget_bytes, kLargePacketBytes);
  const auto is_lazy = [&](Value root) {
    return heads_.cut(root, bytes, use, plan_.code) == Heads::Verdict::Lazy;
  };
  return std::ranges::count_if(roots, is_lazy) == 0;
}

void Packer::set_limits(std::span<const Value> roots) {
  const size_t fixed_bytes = tables_.options.packet_bytes;
  limit_ = private_limit_ = fixed_bytes != 0 ? fixed_bytes : plan_.budget_bytes;
  const auto fits = [&](Measure::Scope scope, size_t most_objects = SIZE_MAX) {
    return plan_.whole_bytes > 0 && fixed_bytes == 0 &&
           measure_.fits(roots, plan_.reader, scope, plan_.whole_bytes, most_objects);
  };
  // A loan is packed while every evaluator stands still, whereas they seal regions side by side.
  const bool is_loan = plan_.roots == Plan::Roots::Sparks;
  const bool fits_as_it_is =
      fits(Measure::Scope::All, is_loan ? kObjectsPerLoan + roots.size() * kObjectsPerSpark : SIZE_MAX);
  const uint64_t declared = regions_.declared();
  const bool is_strict = !fits_as_it_is && cut_heads(roots);
  if (fixed_bytes != 0) return;
  // A placeholder in a head would keep all that leads to it out of later regions.
  if (is_strict && plan_.budget_bytes > 0) {
    limit_ = private_limit_ = std::max(limit_, kLargePacketBytes);
    plan_.order = Order::DepthFirst;
    plan_.resends = true;
  }
  if (plan_.whole_bytes == 0 || is_strict) return;
  // The measure leaves out addresses.
  const size_t whole_limit = 4 * plan_.whole_bytes;
  if (fits_as_it_is || ((is_loan || regions_.declared() != declared) && fits(Measure::Scope::All))) {
    limit_ = private_limit_ = whole_limit;
    plan_.order = Order::DepthFirst;
  } else if (fits(Measure::Scope::Private)) {
    private_limit_ = whole_limit;
  } else {
    private_limit_ = roots.size() * kHeadBytesPerRoot;
    if (!plan_.lends) limit_ = std::min(limit_, private_limit_);
    if (plan_.is_result && estimate_.is_list_of_parts(roots.front())) {
      limit_ = private_limit_ = kLargePacketBytes;
      plan_.order = Order::Spine;
    }
  }
}

inline bool Packer::is_feed(const Walk::Frame& frame) {
  if (frame.object.is_evaluated() || plan_.roots != Plan::Roots::Sparks) return false;
  const auto is_spark = [&](Value variable) {
    const Value value = follow(variable);
    return !value.is_evaluated() && value.header().is_thunk() && tables_.code.of(value.header()).is_sparked;
  };
  return is_spark(frame.slot()) && follow(frame.slot()).header().low() != frame.object.header().low() &&
         std::ranges::count_if(frame.object.pointers(), is_spark) == 1;
}

// A dense graph leaves a placeholder for each object, wherever it is cut. Returns whether the limit has
// risen.
bool Packer::try_to_spare_cuts() {
  constexpr size_t kCutBytes = 128;  // What a placeholder and its hold cost both nodes.
  constexpr size_t kLimitPerGraph = 256;
  if (!may_grow_ || writer_.size() + kMaxFields < limit_) return false;
  const auto cuts = std::ranges::count_if(
      walk_.frames(), [](const Walk::Frame& frame) { return !is_leaf(follow(frame.slot())); });
  may_grow_ = (cuts * kCutBytes > limit_ || 2 * listing_.repeats() > listing_.size()) &&
              limit_ < tables_.heap.limit_bytes() / kLimitPerGraph;
  if (!may_grow_) return false;
  limit_ = private_limit_ = 2 * limit_;
  plan_.total_bytes = std::max(plan_.total_bytes, limit_);
  return true;
}

void Packer::walk() {
  constexpr size_t kObjectsPerKnown = 256;
  for (;;) {
    copier_.run({.order = plan_.order,
                 .limit_bytes = limit_,
                 .private_limit_bytes = private_limit_,
                 .wary_until = known_.size() * kObjectsPerKnown});
    if (walk_.empty()) return;
    if (try_to_spare_cuts()) continue;
    const Walk::Frame from = walk_.top();
    walk_.advance();
    const bool is_variable = !from.object.is_evaluated();
    put(from.slot(),
        {.is_private = (is_variable ? from.note >> from.next % 64 & 1 : from.note & Copier::kPrivate) != 0,
         .is_variable = is_variable,
         .is_element = from.end > kMaxNodeElements,
         .is_feed = is_feed(from),
         .is_aside = plan_.order == Order::Spine && !from.is_last(),
         .parent = from.object});
  }
}

void Packer::put_extras(std::span<const Address> extras) {
  Directory& directory = tables_.directory;
  const size_t each_bytes = plan_.extra_bytes(writer_.size());

  const bool resends = plan_.resends;
  plan_.roots = Plan::Roots::Values;
  plan_.copies_root = true;
  plan_.takes_recipe = false;
  for (size_t number = 0; number < extras.size(); ++number) {
    const Address address = extras[number];
    const size_t end = plan_.end_of_extra(number);
    if (writer_.size() >= end) break;
    const Entry entry = directory.find(address);
    plan_.resends = resends;
    if (plan_.skips(directory, entry)) continue;
    const Value value = look(tables_.machine, directory.value(entry));
    if (value.is_evaluated() ? copying_.is_regrown(value, plan_.reader)
                             : !copying_.thunks.suits(value, value.header(), plan_.reader))
      continue;
    if (result_.has_loans && is_vast(value)) continue;
    plan_.resends =
        resends || (directory.is_reader(entry, plan_.reader) && !directory.has(entry, Flag::Visited));
    limit_ = private_limit_ = plan_.goes_on || plan_.lends ? end : std::min(end, writer_.size() + each_bytes);
    if (cut_heads({&value, 1}) && tables_.options.packet_bytes == 0)
      limit_ = private_limit_ = writer_.size() + kLargePacketBytes;
    writer_.start_extra(address);
    bring(entry);
    walk_.start(plan_.order);
    put(value, {.is_root = true, .is_private = plan_.lends && directory.has(entry, Flag::Private)});
    walk();
  }
}

inline void Packer::put(Value value, Place place) {
  value = look(tables_.machine, place.is_root ? value : follow_selectors(value));
  if (Reference::is(value)) value = look(tables_.machine, regions_.see_through(value));
  if (is_leaf(value)) return writer_.put_leaf(value);
  if (!place.is_root && must_stay_along(value, place.parent)) return put_digits(value);
  if (try_stored(value, place) || try_region(value, place)) return;
  if (place.is_variable && !lent_.empty() && try_branch(value, place.parent)) return;
  value.is_evaluated() ? put_evaluated(value, place) : put_unevaluated(value, place);
}

bool Packer::is_headless(Value value) {
  const Origin origin = regions_.origins().find(value);
  return origin && origin.piece == piece::kRoot && origin.region->is_headless;
}

// See Note [Heads] for why a root is copied, unless it is a region by itself.
bool Packer::try_region(Value value, Place place) {
  if (plan_.reader == kSelf || (place.is_root && plan_.is_repair)) return false;
  const bool may_be_in_region =
      value.is_evaluated() ? Origins::may_have(value.header()) && !plan_.is_deposit &&
                                 (!place.is_root || value.kind() >= Kind::Array || is_headless(value))
                           : Reference::is(value);
  // Many regions in one packet are probably the results of many nodes.
  const Relaying relaying = region_mentions_ >= kMaxRelayedRegions          ? Relaying::Never
                            : plan_.is_relay                                ? Relaying::Always
                            : tables_.parent != kNoPeer && !plan_.is_result ? Relaying::IfCommon
                                                                            : Relaying::Never;
  const std::optional<RegionMention> mention =
      may_be_in_region ? mention_region(tables_, regions_, value, plan_.reader, relaying) : std::nullopt;
  if (!mention) return false;
  ++region_mentions_;
  // It leaves the budget for what is near.
  const size_t before = writer_.size();
  writer_.put_region(*mention);
  if (tables_.options.packet_bytes == 0) {
    limit_ += writer_.size() - before;
    private_limit_ += writer_.size() - before;
  }
  return true;
}

void Packer::put_evaluated(Value value, Place place) {
  Directory& directory = tables_.directory;
  const Header header = value.header();
  if (Listing::has(value)) return writer_.put_back(Listing::Stretch(listing_, 0).repeat(value));
  Entry entry = directory.find(value);
  const bool is_new = entry == kNoEntry;
  const bool is_widespread = !is_new && plan_.roots == Plan::Roots::Sparks && directory.is_widespread(entry);
  if (is_new) entry = directory.add(value);
  // Large bytes in a result may be for a third node, or for none.
  const bool is_part = is_far(header) || (plan_.is_result && header.kind() == Kind::Bytes &&
                                          header.byte_count() > kFirstPacketBytes);
  if (directory.visit(entry)) return writer_.put_seen(directory.address(entry));
  const bool goes_along = !place.is_root && !is_part && header.kind() == Kind::Bytes &&
                          tables_.options.packet_bytes == 0 && writer_.admit(header.byte_count());
  if (place.is_root && is_vast(value)) plan_.lends = false;

  if (!is_new && try_recipe(value, entry, place)) return;

  const bool was_sent =
      is_new ? header.has_marks() && has_mark(header, Mark::Sent) : directory.has(entry, Flag::Shared);
  const bool is_private = place.is_private && (place.is_root || !was_sent);
  const uint64_t note = (is_private ? Copier::kPrivate : 0) | (was_sent ? Copier::kSentBefore : 0);
  directory.set(entry, Flag::Shared);
  if (place.is_root && header.kind() == Kind::Array && try_lazy_array(value, entry)) return;
  if (place.is_root && header.kind() == Kind::Array && plan_.whole_bytes == 0 &&
      tables_.options.packet_bytes == 0) {
    limit_ = private_limit_ =
        std::max(private_limit_,
                 writer_.size() + std::min(header.pointer_count() * kElementBytes, kMostElementsBytes));
  }
  if (place.is_root || goes_along) return put_copy(value, entry, note);

  // The maker of a result keeps its parts, but not its head.
  const bool is_lost_head = !is_new && plan_.roots == Plan::Roots::Sparks &&
                            directory.has(entry, Flag::Partial) &&
                            directory.address(entry).origin == plan_.reader;
  const bool is_known =
      plan_.reader == kSelf || (is_widespread && !is_lost_head) ||
      (!is_new && !is_lost_head &&
       (directory.is_reader(entry, plan_.reader) || directory.address(entry).origin == plan_.reader));
  const bool fits =
      !is_part && header.kind() != Kind::Bytes &&
      ((!place.is_aside && has_room(header.pointer_count(), is_private)) || along_.contains(value.bits)) &&
      !copying_.arrays.is_lazy(value, plan_.reader) && writer_.admit(digit_bytes(value, header));
  if (fits && (!is_known || plan_.resends || (plan_.reader != kSelf && is_tiny(value))))
    return put_copy(value, entry, note);
  if (is_known) return put_known(value, entry);
  directory.assign(entry, Flag::Private, is_private && plan_.lends);
  if (!place.is_element) ++cuts_;
  if (plan_.is_result) put_size(value);
  put_reference(entry);
}

void Packer::put_digits(Value digits) {
  Listing::Stretch(listing_, 1).skip();
  writer_.put_contents(digits);
}

void Packer::put_copy(Value value, Entry entry, uint64_t note) {
  bring(entry);
  writer_.put_named(tables_.directory.address(entry), value);
  copier_.push_named(value, note, plan_.order);
}

void Packer::put_unevaluated(Value value, Place place) {
  // A loss is sent only to whoever asks for that very value, who may know another way to it.
  if (machine::is_failure(value) &&
      (place.is_root || (!is_lost(value) && writer_.admit(machine::message_of(value).size()))))
    return writer_.put_failure(value);
  Directory& directory = tables_.directory;
  const Entry entry = is_varying(value, value.header()) ? directory.add(value) : directory.name(value);
  if (directory.visit(entry)) return writer_.put_seen(directory.address(entry));

  if (try_recipe(value, entry, place)) return;

  const Header header = value.header();
  const bool is_thunk = header.is_thunk();
  if (is_thunk && place.is_root && plan_.roots != Plan::Roots::Values &&
      try_lend(value, entry, plan_.roots == Plan::Roots::Sparks)) {
    return;
  }
  // A restore takes every thunk that another node refers to for shared, even a sown spark's own.
  const bool is_shared =
      directory.has(entry, plan_.is_sown && place.is_variable ? Flag::Repeated : Flag::Shared);
  const bool is_private = is_thunk && plan_.lends && place.is_private && !place.is_root &&
                          !place.is_element && !is_shared && !directory.has(entry, Flag::Settled) &&
                          !is_varying(value, header) &&
                          (place.is_feed || tables_.code.of(header).is_lendable());
  // What a spark reads directly is probably its own to build on. What lies in data may be anybody's.
  // But a lender holds a tree until its next major collection, and with it all that the spark has searched.
  // So one of a kind that it has not kept is copied. One that it keeps is lent, or no later walk would find
  // it. A heap that keeps its trees still drops the parts that lay below a lost node.
  const auto is_searched_once = [&](uint32_t code) {
    const heap::Statistics& heap = tables_.heap.statistics();
    return copying_.costs.verdict(code).grows_cheap_tree && tables_.placeholders.has_dropped_loan(code) &&
           !policy::keeps_its_trees(heap.live_bytes, heap.promoted_bytes);
  };
  const bool is_own =
      is_private &&
      (plan_.is_sown || (place.is_variable && !is_searched_once(tables_.code.of(header).number)));
  if (is_thunk && !is_own && try_copy(value, header, entry, place)) return;
  // A loan's own thunks go even if its data is cut short.
  result_.has_feeds = result_.has_feeds || (is_private && place.is_feed);
  if (is_private && !place.is_aside && (has_room(0, true) || has_room(0, false)) &&
      try_lend(value, entry, false))
    return;
  if (is_thunk && !directory.has(entry, Flag::Shared)) ++tables_.code.of(header).left;
  directory.set(entry, Flag::Shared);
  directory.assign(entry, Flag::Private, is_private);
  result_.has_thunks = result_.has_thunks || (is_thunk && !tables_.code.of(header).is_sparked);

  const Placeholder* record = tables_.placeholders.of(value);
  // It went with one spark, and another needs it too.
  if (record != nullptr && plan_.lends && tables_.placeholders.find(record->carrier) != nullptr)
    tables_.code.at(record->code).is_shared = true;
  const bool relays =
      !place.is_element &&
      (plan_.is_relay || (tables_.parent != kNoPeer && record != nullptr && record->is_common()));
  const PeerId source = relays ? kSelf : tables_.source_for_others(entry, record);
  if (source != kSelf) writer_.put_part(record->reading.part_bytes);
  put_reference(entry, record == nullptr || !record->is_ready(), source);
}

// See Note [Copies of thunks].
bool Packer::try_copy(Value thunk, Header header, Entry entry, Place place) {
  Directory& directory = tables_.directory;
  if (directory.has(entry, Flag::Settled) || (place.is_root && !plan_.copies_root) ||
      !copying_.thunks.suits(thunk, header, plan_.reader))
    return false;
  if (!place.is_root && !plan_.resends && directory.has(entry, Flag::Repeated) &&
      directory.is_reader(entry, plan_.reader)) {
    put_known(thunk, entry);
    return true;
  }
  if (!place.is_root && (place.is_aside || !has_room(0, place.is_private)) && !along_.contains(thunk.bits))
    return false;
  const std::optional<Value> copy = copying_.thunks.send(entry, thunk, header, plan_.reader);
  if (!copy) return false;
  if (tables_.links.peer(plan_.reader) == tables_.options.root)
    copying_.thunks.is_closed(copy->pointers(), plan_.reader, &along_);
  bring(entry);
  writer_.put_named(directory.address(entry), *copy, op::kCopy);
  walk_.push(*copy, 0, header.pointer_count(), 0);
  return true;
}

// See Note [Tree recipes].
bool Packer::try_recipe(Value tree, Entry entry, Place place) {
  Directory& directory = tables_.directory;
  if (!copying_.trees.has(directory.address(entry)) || plan_.reader == kSelf ||
      tables_.links.peer(plan_.reader) == tables_.options.root || (place.is_root && !plan_.takes_recipe))
    return false;
  directory.set(entry, Flag::Shared);
  if (!place.is_root && !plan_.resends && directory.is_reader(entry, plan_.reader)) {
    put_known(tree, entry);
    return true;
  }
  if (copying_.trees.is_unjudged(directory.address(entry))) {
    if (!place.is_root) put_reference(entry);
    return !place.is_root;
  }
  const Value recipe = copying_.trees.send(entry, plan_.reader);
  bring(entry);
  writer_.put_named(directory.address(entry), recipe, op::kRecipe);
  walk_.push(recipe, 0, recipe.header().pointer_count(), 0);
  return true;
}

// See Note [Branches].
bool Packer::try_branch(Value variable, Value thunk) {
  if (!lent_.contains(thunk.bits) || plan_.is_sown) return false;
  const std::optional<Branches::Name> name =
      copying_.branches.find(variable, tables_.code.of(thunk.header()));
  if (!name) return false;
  ByteWriter head;
  head.byte(op::kBranch);
  write_path(head, name->path);
  writer_.put_raw(head.view());
  put_reference(name->tree);
  return true;
}

bool Packer::try_lazy_array(Value array, Entry entry) {
  const std::optional<LazyArrays::Image> image = copying_.arrays.send(entry, plan_.reader);
  if (!image) return false;
  bring(entry);
  writer_.put_named(tables_.directory.address(entry), array, op::kLazyArray);
  ByteWriter head;
  image->write(head);
  writer_.put_raw(head.view());
  writer_.put_raw(image->bytes);
  size_t pointers = image->variables.header().pointer_count();
  walk_.push(image->variables, 0, pointers, 0);
  for (const auto& [begin, end] : image->gaps) {
    walk_.push(array, begin, end, 0);
    pointers += end - begin;
  }
  limit_ += writer_.size() +
            (tables_.options.packet_bytes == 0
                 ? std::min((pointers + ThunkCopies::kClosedObjects) * kElementBytes, kMostElementsBytes)
                 : 0);
  return true;
}

// Each part of a result gets half of the steps that are left.
void Packer::put_size(Value value) {
  constexpr size_t kLeastSteps = 8;
  size_t steps = estimate_steps_ / 2 + kLeastSteps;
  estimate_steps_ -= estimate_steps_ / 2;
  writer_.put_part(static_cast<uint32_t>(estimate_.bytes_behind(value, steps)));
  estimate_steps_ += steps - std::min(steps, kLeastSteps);
}

void Packer::put_known(Value value, Entry entry) {
  // Keeping a thunk would not keep its entry, if its value turns out to be an immediate.
  if (!tables_.directory.has(entry, Flag::Copy)) {
    tables_.holds.add(kSelf, entry);
    known_thunks_.push_back(tables_.directory.address(entry));
  }
  known_.push_back(value);
  names_bulk_ = names_bulk_ || tables_.holds.is_coming_in_bulk(plan_.reader, entry);
  writer_.put_known(tables_.directory.address(entry), !value.is_evaluated());
}

void Packer::put_reference(Entry entry, bool is_lazy, PeerId source) {
  writer_.put_reference(tables_.directory.address(entry), is_lazy, source);
  tables_.holds.add(plan_.reader, entry);
  ++result_.references;
}

// The thunk becomes a placeholder, and a copy of it becomes the recipe. Returns false if an evaluator has
// entered it.
bool Packer::try_lend(Value thunk, Entry entry, bool is_spark) {
  const std::optional<Header> claimed = tables_.machine.try_claim(thunk);
  if (!claimed) return false;
  const Header header = *claimed;
  const Value recipe = tables_.heap.allocate(header);
  std::copy_n(thunk.object() + 1, header.words() - 1, recipe.object() + 1);
  const Address address = tables_.directory.address(entry);
  Placeholder& record =
      tables_.placeholders.make({.address = address,
                                 .source = plan_.reader,
                                 .role = is_spark ? Placeholder::Role::Spark : Placeholder::Role::Loan},
                                tables_.routes.from_recipe(recipe));
  record.code = tables_.code.of(header).number;
  if (is_spark) {
    tables_.placeholders.open_request(record, plan_.reader);
    copying_.note_spark(header);
    result_.sparks.back() = Placeholders::id(record);
  } else {
    tables_.placeholders.set_hold(record, plan_.reader, address);
    record.carrier = result_.sparks.empty() ? 0 : result_.sparks.front();
    loans_.push_back(Placeholders::id(record));
  }
  tables_.machine.resolve(thunk, record.remote);
  tables_.directory.bind(address, record.remote);
  result_.has_loans = true;
  // The tree may need a twin of a thunk that has copies.
  if (copying_.branches.are_possible() && !tables_.directory.has(entry, Flag::Repeated))
    lent_.insert(recipe.bits);
  writer_.put_named(address, recipe);
  walk_.push(recipe, 0, header.pointer_count(), is_spark ? private_variables(recipe) : kAllPrivate);
  return true;
}

// Data that is new may yet be shared by the sparks to come, unless it was new for the last spark too. A list
// that has barely begun goes as its thunk would: left at home, all of its stream would have to be sent.
uint64_t Packer::private_variables(Value spark) {
  uint64_t are_new = 0;
  uint64_t are_thunks = 0;
  for (size_t i = 0; i < spark.header().pointer_count(); ++i) {
    const Value value = follow(spark.pointer(i));
    const Entry entry = is_leaf(value) ? kNoEntry : tables_.directory.find(value);
    // All the sparks of a batch are read before any of their variables is sent.
    const bool is_repeated = i < last_variables_.size() && std::exchange(last_variables_[i], value) == value;
    const uint64_t bit = uint64_t{1} << i % 64;
    if (!is_repeated && (entry == kNoEntry || !tables_.directory.has(entry, Flag::Shared))) are_new |= bit;
    if (!value.is_evaluated() || ((are_new & bit) != 0 && is_barely_begun(value))) are_thunks |= bit;
  }
  const uint64_t were_new = std::exchange(tables_.code.of(spark.header()).new_variables, are_new);
  return are_thunks | (are_new & were_new);
}

}  // namespace lazuli::graph
