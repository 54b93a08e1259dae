#include "sched/lineage.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <tuple>
#include <utility>

#include "code/snapshot.h"

namespace lazuli::sched {
namespace {

// Of one description. What is beyond them is read as large data.
constexpr size_t kMaxPins = 64;
constexpr size_t kSmallWords = 128;
constexpr size_t kMaxReadings = 256;
// A longer chain of descriptions that wait for each other is named early.
constexpr size_t kMaxDepth = 128;
constexpr int kMaxSelectors = 16;
constexpr size_t kWordsPerHashing = 4096;
// A reading notices sharing only of thunks, functions and arrays of this length. So it gives up after this
// many times the heap.
constexpr size_t kLongArray = 16;
constexpr uint64_t kMostHeapsRead = 4;
constexpr size_t kNurseryWords = size_t{1} << 20;
// Collections pay for these.
constexpr size_t kMaxNumbered = size_t{1} << 18;
constexpr size_t kMaxSteps = 4096;

// A description is a series of values, depth first. An immediate is its bits, which are odd. Any other value
// begins with one of these.
enum Mark : uint64_t {
  kObject = 0,  // Its header, its raw words, and its pointers' values.
  kNamed = 2,   // A name.
  kAgain = 4,   // The number of an earlier object.
  kSpark = 6,   // These two begin a description, and say which objects have numbers.
  kData = 8,
  kUnread = 10,    // Its header, if it is data. Only for the first `par`.
  kNumbered = 12,  // The data that follows has a number.
};

bool is_number(Value value) {
  if (value.is_immediate()) return true;
  const Header header = value.header();
  return header.kind() == Kind::Constructor && header.pointers() == 0 && header.raws() == 1;
}

absl::InlinedVector<uint64_t, 3> spell_number(Value number) {
  if (number.is_immediate()) return {number.bits};
  return {kObject, number.header().unmarked().bits, number.raw(0)};
}

bool is_data(Value value) { return value.is_evaluated() && value.kind() != Kind::Function; }

Value load(Value& slot) { return {std::atomic_ref(slot.bits).load(std::memory_order_acquire)}; }

Name hash_of(std::span<const uint64_t> words) {
  const XXH128_hash_t hash = XXH3_128bits(words.data(), words.size_bytes());
  return {hash.low64, hash.high64};
}

}  // namespace

struct Lineage::Birth {
  enum class State : uint8_t { kDescribed, kReading, kNamed, kFailed };
  struct Use {
    size_t at = 0;  // In the words.
    PinPointer pin;
  };

  State state = State::kDescribed;
  uint64_t serial = 0;
  size_t depth = 0;
  Name name;
  std::vector<uint64_t> words;
  absl::InlinedVector<Use, 2> uses;
};

Name name_of_part(const Name& whole, uint64_t place, uint64_t kind) {
  return hash_of(std::array{~uint64_t{0} << 1, whole.low, whole.high, place, kind});
}

Lineage::Lineage(machine::Machine& machine, const CodeNumbers& code)
    : machine_(machine),
      code_(code),
      hash_(XXH3_createState(), [](XXH3_state_s* state) { XXH3_freeState(state); }) {
  XXH3_128bits_reset(hash_.get());
  machine_.heap().add_roots(this);
}

Lineage::~Lineage() { machine_.heap().remove_roots(this); }

const Lineage::PinPointer* Lineage::find(Value value) const {
  const Pins& pins = machine_.heap().is_young(value) ? young_ : old_;
  const auto found = pins.find(value.bits);
  if (found == pins.end()) return nullptr;
  return found->second->selected ? &found->second->selected : &found->second;
}

Value Lineage::number_of(const Pin& pin) {
  if (pin.number.size() == 1) return {pin.number[0]};
  const Value box = machine_.heap().allocate({pin.number.at(1)});
  box.raw(0) = pin.number[2];
  return box;
}

bool Lineage::is_spark(Value value) const {
  const PinPointer* pin = find(value);
  return pin != nullptr && (*pin)->role == Pin::Role::kSpark;
}

// If two have become one object, the earlier names it, and a selector gives way.
void Lineage::insert(const PinPointer& pin) {
  const Value object = pin->object.value();
  if (is_number(object)) {
    pin->number = spell_number(object);
    return pin->object.reset();
  }
  // One failure stands for different values that were lost together.
  if (object.kind() == Kind::Failure) return pin->object.reset();
  PinPointer& slot = (machine_.heap().is_young(object) ? young_ : old_)[object.bits];
  if (slot == pin) return;
  const auto order = [](const Pin& one) {
    return std::tuple(one.birth->serial, one.place, one.selected != nullptr);
  };
  if (slot && order(*slot) <= order(*pin)) return pin->object.reset();
  if (slot) slot->object.reset();
  slot = pin;
}

Lineage::PinPointer Lineage::pin(Value object, std::shared_ptr<Birth> birth, uint32_t place) {
  auto made = std::make_shared<Pin>(Pin{.object = object, .birth = std::move(birth), .place = place});
  insert(made);
  if (!object.is_evaluated()) unevaluated_.push_back(made);
  return made;
}

void Lineage::update(const PinPointer& pin) {
  if (!pin->object) return;
  const Value before = *pin->object;
  const Value value = follow(before);
  if (value == before) return;
  // The map may have the only reference.
  const PinPointer held = (machine_.heap().is_young(before) ? young_ : old_).extract(before.bits).mapped();
  held->object = value;
  insert(held);
}

void Lineage::update_all() {
  effort_ += unevaluated_.size();
  std::erase_if(unevaluated_, [&](const PinPointer& pin) {
    update(pin);
    return !pin->object || pin->object->is_evaluated();
  });
}

Lineage::Met Lineage::meet(Value value, uint64_t before_serial) {
  ++effort_;
  for (int selectors = 0; !is_number(value);) {
    if (const PinPointer* pin = find(value); pin != nullptr && (*pin)->birth->serial < before_serial)
      return {value, pin};
    if (value.is_evaluated()) break;
    const Header header = value.header();
    if (header.is_link()) {
      value = value.pointer(0);
    } else if (header.kind() == Kind::Cell) {
      return {machine_.peek(value)};
    } else if (header.kind() == Kind::Selector && ++selectors <= kMaxSelectors) {
      // The collector might have run it.
      const std::optional<Value> field = selected_by(value, header);
      if (!field) break;
      value = *field;
    } else {
      break;
    }
  }
  return {value};
}

Lineage::Bulk Lineage::bulk_of(Value data) {
  Bulk bulk = Bulk::kClosed;
  size_t words = 0;
  for (absl::InlinedVector<Value, 16> rest{data}; !rest.empty();) {
    const Value object = rest.back();
    rest.pop_back();
    if ((words += object.header().words()) > kSmallWords) return Bulk::kLarge;
    for (Value& slot : object.pointers()) {
      const Met met = meet(load(slot), UINT64_MAX);
      if (met.pin != nullptr || met.value.is_immediate()) continue;
      if (is_data(met.value)) rest.push_back(met.value);
      if (!met.value.is_evaluated()) bulk = Bulk::kOpen;
    }
  }
  return bulk;
}

bool Lineage::spell(Value object, std::vector<uint64_t>& words, absl::InlinedVector<Value, 8>& pointers) {
  const Header header = object.header();
  const std::optional<Snapshot> snapshot = Snapshot::of(object, header);
  if (!snapshot) return false;
  const bool has_code = header.kind() == Kind::Function || header.is_thunk();
  words.push_back(kObject);
  words.push_back(has_code ? header.bits - header.low() + code_.number_of(header.low())
                           : header.unmarked().bits);
  const std::span<const uint64_t> raws =
      header.kind() == Kind::Bytes ? std::span(object.object() + 1, header.words() - 1) : snapshot->raws();
  words.insert(words.end(), raws.begin(), raws.end());
  pointers.assign(snapshot->pointers().begin(), snapshot->pointers().end());
  effort_ += 1 + raws.size() / 4;
  return true;
}

void Lineage::use(Birth& birth, const PinPointer& pin) {
  birth.uses.push_back({birth.words.size(), pin});
  if (pin->birth->state == Birth::State::kDescribed)
    birth.depth = std::max(birth.depth, pin->birth->depth + 1);
}

Lineage::PinPointer Lineage::begin_reading(Value data) {
  auto birth = std::make_shared<Birth>();
  birth->serial = ++serial_;
  birth->state = readings_.size() < kMaxReadings ? Birth::State::kReading : Birth::State::kFailed;
  if (birth->state == Birth::State::kReading) readings_.push_back({birth, {{data}}});
  return pin(data, birth, 0);
}

Lineage::PinPointer Lineage::describe(Value spark, bool is_first_par) {
  if (const Met met = meet(spark, UINT64_MAX); met.pin != nullptr) {
    (*met.pin)->role = Pin::Role::kSpark;
    return *met.pin;
  } else if (met.value != spark || spark.is_evaluated()) {
    return nullptr;
  }
  const bool is_selector = spark.kind() == Kind::Selector;
  const auto birth = std::make_shared<Birth>();
  birth->words.reserve(kMaxPins / 2);
  birth->words.push_back(kSpark);
  const uint64_t first_serial = serial_;
  absl::InlinedVector<Value, 8> numbered;
  absl::InlinedVector<Value, 8> pointers;
  absl::InlinedVector<std::pair<Value, Value>, 4> selectors;  // With what they select.
  struct Next {
    Value value;
    bool is_in_small = false;  // It is a part of data that is known to be small.
    // It is the same value in every run: see Note [Lineage].
    bool is_repeatable = false;
  };
  for (absl::InlinedVector<Next, 16> rest{{spark, false, is_first_par}}; !rest.empty();) {
    const auto [next, is_in_small, is_repeatable] = rest.back();
    rest.pop_back();
    const auto [value, known] = meet(next, UINT64_MAX);
    if (const Value first = follow(next); first != value && !first.is_evaluated() && !value.is_immediate())
      selectors.emplace_back(first, value);
    if (known != nullptr) {
      use(*birth, *known);
      if ((*known)->role != Pin::Role::kPrivate || (*known)->birth->serial > first_serial) continue;
      (*known)->role = Pin::Role::kShared;
      shared_.push_back(*known);
      continue;
    }
    if (value.is_immediate()) {
      birth->words.push_back(value.bits);
      continue;
    }
    if (const auto* again = std::ranges::find(numbered, value); again != numbered.end()) {
      birth->words.insert(birth->words.end(), {kAgain, static_cast<uint64_t>(again - numbered.begin())});
      continue;
    }
    const Bulk bulk = !is_data(value) ? Bulk::kOpen : (is_in_small ? Bulk::kClosed : bulk_of(value));
    if (bulk == Bulk::kLarge || (bulk == Bulk::kOpen && numbered.size() >= kMaxPins)) {
      if (is_repeatable) {
        birth->words.insert(birth->words.end(),
                            {kUnread, is_data(value) ? value.header().unmarked().bits : 0});
        numbered.push_back(value);
      } else {
        use(*birth, begin_reading(value));
      }
      continue;
    }
    // Another thread may yet evaluate what has made it open. Equal words must still mean equal numbers.
    if (bulk == Bulk::kOpen && is_data(value)) birth->words.push_back(kNumbered);
    // What was small may have grown since.
    if (!spell(value, birth->words, pointers) || birth->words.size() > 64 * kMaxPins * kSmallWords)
      return nullptr;
    if (value.kind() == Kind::Array) pointers.assign(value.pointers().begin(), value.pointers().end());
    if (bulk == Bulk::kOpen) numbered.push_back(value);
    const bool are_repeatable = is_repeatable && (value.is_evaluated() || (value == spark && !is_selector));
    for (size_t i = pointers.size(); i > 0; --i)
      rest.push_back({pointers[i - 1], is_data(value), are_repeatable});
  }
  birth->serial = ++serial_;
  if (birth->depth >= kMaxDepth) conclude(*birth);
  if (birth->depth >= kMaxDepth && birth->state != Birth::State::kNamed) return nullptr;
  PinPointer first = pin(spark, birth, 0);
  first->role = Pin::Role::kSpark;
  for (uint32_t place = 1; place < numbered.size(); ++place) {
    if (find(numbered[place]) != nullptr) continue;
    const PinPointer part = pin(numbered[place], birth, place);
    if (!is_first_par) continue;
    part->role = Pin::Role::kShared;
    shared_.push_back(part);
  }
  // A selector that is entered no longer shows what it selects.
  for (const auto& [selector, selected] : selectors) {
    const PinPointer* same = find(selected);
    if (same == nullptr || find(selector) != nullptr) continue;
    PinPointer target = *same;
    const PinPointer alias = pin(selector, target->birth, target->place);
    alias->selected = std::move(target);
  }
  effort_ += 16 * (1 + numbered.size());
  return first;
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): update() may remove the caller's.
bool Lineage::refer(PinPointer held, std::vector<uint64_t>& words) {
  update(held);
  if (!held->number.empty()) {
    words.insert(words.end(), held->number.begin(), held->number.end());
    return true;
  }
  const std::optional<Name> name = name_of(*held);
  if (name) words.insert(words.end(), {kNamed, name->low, name->high});
  return name.has_value();
}

void Lineage::conclude(Birth& birth) {
  std::vector<uint64_t> words;
  words.reserve(birth.words.size() + 3 * birth.uses.size());
  auto from = birth.words.begin();
  birth.state = Birth::State::kNamed;
  for (const auto& [at, pin] : birth.uses) {
    const auto to = birth.words.begin() + static_cast<ptrdiff_t>(at);
    words.insert(words.end(), std::exchange(from, to), to);
    ++effort_;
    if (refer(pin, words)) continue;
    birth.state = has_failed(*pin) ? Birth::State::kFailed : Birth::State::kDescribed;
    if (birth.state == Birth::State::kDescribed) return;
    break;
  }
  words.insert(words.end(), from, birth.words.end());
  birth.name = hash_of(words);
  birth.words = std::vector<uint64_t>();
  birth.uses.clear();
}

std::optional<Name> Lineage::name_of(const Pin& pin) {
  Birth& birth = *pin.birth;
  if (birth.state == Birth::State::kDescribed) conclude(birth);
  if (birth.state != Birth::State::kNamed) return std::nullopt;
  return name_of_part(birth.name, pin.place);
}

bool Lineage::has_failed(const Pin& pin) { return pin.birth->state == Birth::State::kFailed; }

bool Lineage::read(size_t words) {
  bool has_thunk = false;
  for (const uint64_t end = effort_ + words; !readings_.empty() && effort_ < end;) {
    Reading& reading = readings_.front();
    if (steps_taken_++ == 0) unhashed_.push_back(kData);
    const bool is_going = reading.birth->state == Birth::State::kReading && read_step(reading, has_thunk);
    if (!is_going || reading.steps.empty()) end_reading(is_going);
    if (unhashed_.size() < kWordsPerHashing) continue;
    XXH3_128bits_update(hash_.get(), unhashed_.data(), unhashed_.size() * sizeof(uint64_t));
    unhashed_.clear();
    if (steps_taken_ > kMostHeapsRead * (machine_.heap().old_bytes() / sizeof(Value) + kNurseryWords))
      end_reading(false);
  }
  return has_thunk;
}

bool Lineage::read_step(Reading& reading, bool& has_thunk) {
  Step& step = reading.steps.back();
  const Value next = step.next == 0 ? step.value : load(step.value.pointer(step.next - 1));
  const bool is_last = step.next == 0 || step.next == step.value.header().low();
  ++step.next;
  if (is_last) reading.steps.pop_back();
  const auto [value, known] = meet(next, reading.birth->serial);
  if (known != nullptr) return refer(*known, unhashed_);
  if (value.is_immediate()) {
    unhashed_.push_back(value.bits);
    return true;
  }
  const Header header = value.header();
  const size_t length = header.kind() == Kind::Array ? header.low() : 0;
  if (!is_data(value) || length >= kLongArray || steps_taken_ == 1) {
    has_thunk = has_thunk || !value.is_evaluated();
    effort_ += 4;
    const auto [entry, is_new] =
        numbered_[machine_.heap().is_young(value) ? 1 : 0].try_emplace(value.bits, steps_taken_);
    if (!is_new) unhashed_.insert(unhashed_.end(), {kAgain, entry->second});
    if (!is_new) return true;
  }
  absl::InlinedVector<Value, 8> pointers;
  if (numbered_[0].size() > kMaxNumbered || reading.steps.size() > kMaxSteps ||
      !spell(value, unhashed_, pointers))
    return false;
  if (length > 0) reading.steps.push_back({value, 1});
  for (size_t i = pointers.size(); i > 0; --i) reading.steps.push_back({pointers[i - 1]});
  return true;
}

void Lineage::end_reading(bool has_succeeded) {
  Birth& birth = *readings_.front().birth;
  XXH3_128bits_update(hash_.get(), unhashed_.data(), unhashed_.size() * sizeof(uint64_t));
  const XXH128_hash_t hash = XXH3_128bits_digest(hash_.get());
  birth.name = {hash.low64, hash.high64};
  birth.state = has_succeeded ? Birth::State::kNamed : Birth::State::kFailed;
  readings_.pop_front();
  XXH3_128bits_reset(hash_.get());
  unhashed_.clear();
  numbered_ = {};
  steps_taken_ = 0;
}

void Lineage::sweep(heap::Collector& collector) {
  Pins young = std::exchange(young_, {});
  Pins old = collector.is_major() ? std::exchange(old_, {}) : Pins();
  std::vector<PinPointer> moved;
  for (Pins* pins : {&young, &old}) {
    for (auto& [bits, pin] : *pins) {
      collector.survives(pin->object.value()) ? moved.push_back(std::move(pin)) : pin->object.reset();
    }
  }
  for (const PinPointer& pin : moved) insert(pin);
  effort_ += 4 * (young.size() + old.size());
  if (collector.is_major() || unevaluated_.size() > 2 * (young_.size() + old_.size()))
    std::erase_if(unevaluated_,
                  [](const PinPointer& pin) { return !pin->object || pin->object->is_evaluated(); });

  for (Reading& reading : readings_) {
    if (!std::ranges::all_of(reading.steps, [&](Step& step) {
          // An array may have been given up for a placeholder.
          return collector.survives(step.value) && (step.next == 0 || step.value.is_evaluated());
        })) {
      reading.birth->state = Birth::State::kFailed;
      reading.steps.clear();
    }
  }
  auto condemned = std::exchange(numbered_[1], {});
  if (collector.is_major()) condemned.merge(std::exchange(numbered_[0], {}));
  for (const auto& [bits, number] : condemned) {
    if (Value object{bits}; collector.survives(object))
      numbered_[collector.is_young(object) ? 1 : 0].emplace(object.bits, number);
  }
}

}  // namespace lazuli::sched
