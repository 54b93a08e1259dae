// When a run allocates in its evaluator's eden, and what it does to leave it. See Note [Edens].
#include <absl/container/inlined_vector.h>

#include <utility>

#include "machine/big.h"
#include "machine/machine.h"
#include "machine/unseen_order.h"

namespace lazuli::machine {
namespace {

// As generated code and the stubs write it.
struct SlotCell {
  const SlotCell* older;
  Value* slot;
};

template <typename Visit>
void for_each_slot(const uint64_t* log, const Visit& visit) {
  for (const auto* cell = reinterpret_cast<const SlotCell*>(log); cell != nullptr; cell = cell->older)
    visit(cell->slot);
}

bool is_short_integer(uint64_t bits) {
  constexpr int64_t kMostLimbs = 64;
  const Value value{bits};
  return value.tag() != kBig.tag() || std::abs(static_cast<int64_t>(words_of(value)[0])) <= kMostLimbs;
}

// Whether a primitive keeps no value, never waits, and makes only what an eden has room for.
bool is_modest(Primitive primitive, uint64_t a, uint64_t b) {
  constexpr size_t kMostWords = heap::OldSpace::kLargeWords / 2;
  constexpr int64_t kMostShift = 4096;
  using enum Primitive;
  switch (primitive) {
    case ArrayNew:
      return a < kMostWords;
    case BytesNew:
      return a / heap::kWordBytes < kMostWords;
    case ArrayCopy:
    case BytesCopy:
      return Value{a}.header().words() < kMostWords;
    case IntegerAdd:
    case IntegerSub:
    case IntegerMul:
    case IntegerQuot:
    case IntegerRem:
    case IntegerDiv:
    case IntegerMod:
    case IntegerGcd:
    case IntegerAnd:
    case IntegerOr:
    case IntegerXor:
    case IntegerCompare:
      return is_short_integer(a) && is_short_integer(b);
    case IntegerShift:
      return is_short_integer(a) && static_cast<int64_t>(b) <= kMostShift;
    case IntegerToWord:
    case IntegerPopCount:
    case IntegerLog2:
    case IntegerShow:
    case IntegerEncodeDouble:
      return is_short_integer(a);
    case BoardOffer:
      return Value{b}.header().words() < kMostWords;
    case BoardTurn:
    case BoardBound:
    case BoardShow:
    case BoardSpend:
    case BoardIsShared:
    case CharCategory:
    case CharToUpper:
    case CharToLower:
    case CharToTitle:
    case DoubleDigits:
    case FloatDigits:
    case PutChar:
    case PutAscii:
    case SparkedList:
      return true;
    default:
      return false;
  }
}

// A letter for each argument, as in primitives.def.
std::string_view arguments_of(uint64_t call) {
  if (call < static_cast<uint64_t>(abi::Call::Constant)) return info(static_cast<Primitive>(call)).arguments;
  if (call == static_cast<uint64_t>(abi::Call::Constant)) return "ww";
  return call == static_cast<uint64_t>(abi::Call::Update) ? "ll" : "l";
}

}  // namespace

// Samplers, interceptors and goals see a run's objects.
bool Machine::try_eden(Evaluator& self) {
  if (self.is_sampled || interceptor_ != nullptr || self.goals != nullptr || !heap_.try_eden()) return false;
  abi::Registers& regs = self.registers;
  private_thunks_.begin_eden();
  regs.nursery_limit = heap_.limit();
  regs.deferred_header = deferred_by(self.current).bits;
  return true;
}

bool Machine::may_stay_in_eden(uint64_t call, uint64_t a, uint64_t b) const {
  if (call == static_cast<uint64_t>(abi::Call::Claim)) return true;
  return call < static_cast<uint64_t>(abi::Call::Constant) && heap_.top() <= heap_.limit() &&
         is_modest(static_cast<Primitive>(call), a, b);
}

void Machine::leave_eden_for(Evaluator& self, uint64_t call, uint64_t& a, uint64_t& b) {
  const std::string_view letters = arguments_of(call);
  const auto root = [&](size_t index, uint64_t& word) {
    const bool is_value = index < letters.size() && (letters[index] == 'p' || letters[index] == 'l');
    return is_value ? reinterpret_cast<Value*>(&word) : nullptr;
  };
  leave_eden(self, {root(0, a), root(1, b)}, call == static_cast<uint64_t>(abi::Call::Blocked));
}

void Machine::leave_eden(Evaluator& self, std::initializer_list<Value*> roots, bool has_blocked) {
  constexpr size_t kAskedCostWords = 8192;  // Another evaluator has stood still.
  abi::Registers& regs = self.registers;
  Stack& stack = self.task->stack;
  stack.suspend(regs);
  drain_sparks(self, has_blocked);
  const uint64_t* const deferred = std::exchange(regs.deferred, nullptr);
  const bool was_asked = regs.is_eden_wanted && regs.is_eden_wanted.exchange(false);
  heap_.evacuate_eden(was_asked ? kAskedCostWords : 0, [&](heap::Collector& collector) {
    // These come first. What an old thunk leads to would otherwise be promoted in a stop, by one thread.
    const auto trace = [&](Value* slot) { collector.trace_slot(slot); };
    for_each_slot(std::exchange(regs.written, nullptr), trace);
    for_each_slot(deferred, trace);
    collector.drain();
    stack.evacuate(collector);
    for (Value* root : roots) {
      if (root != nullptr) collector.trace(*root);
    }
    collector.drain();
    self.sparks.sweep(collector);
  });
  note_evacuation();
  // Others may now follow them.
  for_each_slot(deferred, [](Value* slot) {
    Value{reinterpret_cast<uint64_t>(slot - 1)}.set_header(abi::kIndirection);
  });
  regs.has_sparks.store(self.sparks.size() > 0);
  regs.deferred_header = 0;
  regs.nursery_limit = heap_.limit();
  private_thunks_.end_run();
  private_thunks_.begin_run(PrivateThunks::Checks::kNone);
  if (!renew_limit(self)) self.request_yield();
}

void Machine::drain_sparks(Evaluator& self, bool has_blocked) {
  abi::Registers& regs = self.registers;
  self.sparks.add_log({reinterpret_cast<const SparkCell*>(regs.sparks.load(std::memory_order_relaxed)),
                       regs.task_stack + self.task->stack.bytes(), regs.task_stack, has_blocked});
  regs.sparks.store(nullptr, std::memory_order_relaxed);
}

// Only slots of old objects are logged outside an eden.
void Machine::drain_writes(Evaluator& self) {
  for_each_slot(std::exchange(self.registers.written, nullptr), [&](Value* slot) {
    if (heap_.is_young(*slot)) heap_.remember(slot);
  });
}

}  // namespace lazuli::machine
