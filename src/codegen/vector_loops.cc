// Note [Vector loops]
//
// An innermost loop that only computes with Words, and reads and writes unboxed items in order, gets a copy
// that does eight rounds at once:
//
//   --> guards --hold--> eight rounds, while none of them would leave --> the loop itself
//          '----------------------------------------------------------------^
//
// The copy never takes an exit or fails a check. It stops before the rounds that would, and the loop itself
// does the rest. The guards count how many rounds pass the tests on counters and stay inside each store. A
// test on items is made for all eight before anything is written. So the copy may read items that the loop
// would not have read, but only inside their store.
//
// Each local that the loop carries must be a counter, which a round changes by a constant, or a total, which
// it only adds to, or combines with by some other one associative primitive.

#include <algorithm>
#include <bit>

#include "codegen/passes.h"
#include "codegen/rounds.h"

namespace lazuli::codegen {

namespace {

using enum Primitive;

constexpr size_t kMostInstructions = 80;
constexpr size_t kMostAccesses = 8;
constexpr uint64_t kLeastRounds = kLanes;

bool has_lanewise_form(const Instruction& step) {
  constexpr std::array kOthers{
      Add, Sub,      Mul, And, Or, Xor, ShiftLeft,  ShiftRight, ShiftRightUnsigned, Max,
      Min, PopCount, Eq,  Ne,  Lt, Le,  LtUnsigned, LeUnsigned, BytesLength,        Touch};
  if (step.op == Op::Primitive)
    return item_bytes(step.primitive) > 0 || std::ranges::count(kOthers, step.primitive) > 0;
  return step.op == Op::Move || step.op == Op::Evaluate || step.op == Op::Jump || step.op == Op::Switch;
}

bool is_candidate(const Procedure& procedure, const Loop& loop) {
  size_t size = 0;
  size_t accesses = 0;
  for (const Label label : loop.nodes) {
    for (const Instruction& step : procedure.nodes[label].instructions) {
      if (!has_lanewise_form(step)) return false;
      size += step.op == Op::Primitive ? 1 : 0;
      accesses += step.op == Op::Primitive && item_bytes(step.primitive) > 0 ? 1 : 0;
    }
  }
  return !procedure.nodes[loop.nodes[0]].is_cold && size <= kMostInstructions && accesses > 0 &&
         accesses <= kMostAccesses;
}

class Vectoriser {
 public:
  Vectoriser(Builder& out, const Flow& flow, const Loop& loop)
      : out_(out), flow_(flow), loop_(loop), head_(loop.nodes[0]), guards_(out, head_) {}

  // What it leaves of a failed attempt is unreachable.
  void run() {
    const Terms start = carried_terms();
    const Label entry = out_.new_node();
    out_.start(entry);
    Rounds rounds(out_, guards_, flow_, loop_, start, done_);
    const bool is_possible =
        rounds.is_possible && std::ranges::all_of(start, [&](const auto& carried) {
          const auto& [local, term] = carried;
          if (term.total) return rounds.end[local].total == local && rounds.totals.contains(local);
          // The trial has only guessed this.
          return rounds.end[local] == Term{term.atom, static_cast<uint64_t>(term.step), term.step};
        });
    if (!is_possible) return out_.jump(head_);
    const Atom room = count_rounds(rounds);
    require_apart(rounds);
    write_loop(rounds, start, room);
    for (Label from = 0; from < entry; ++from) {
      if (std::ranges::binary_search(loop_.nodes, from)) continue;
      std::ranges::replace(out_.procedure().nodes[from].last().targets, head_, entry);
    }
  }

 private:
  // A trial, which takes every Word that changes for a counter, shows which are.
  Terms carried_terms() {
    const Locals live = out_.procedure().nodes[head_].live;
    const auto is_word = [&](Local local) { return out_.procedure().locals[local] == Rep::Word; };
    Terms terms;
    for (const Local local : live) terms[local] = {Atom::local(local)};
    out_.start(out_.new_node());
    Guards unused(out_, head_);
    Terms end = Rounds(out_, unused, flow_, loop_, terms, done_).end;
    out_.jump(head_);
    for (auto& [local, term] : terms) {
      if (end[local].atom == term.atom && end[local].offset + INT32_MAX <= UINT32_MAX) {
        term.step = static_cast<int64_t>(end[local].offset);
      } else {
        term = {.atom = Atom::local(out_.new_local(is_word(local) ? Rep::Lanes : Rep::Pointer)),
                .has_lanes = true,
                .total = local};
      }
    }
    return terms;
  }

  // The loop's own end comes first, so that a short loop leaves the guards soon.
  Atom count_rounds(Rounds& rounds) {
    std::optional<Atom> room;
    const auto narrow = [&](const Limit& limit) {
      const std::optional<Atom> count =
          rounds_within(limit, rounds.first(limit.left), rounds.first(limit.right));
      if (!count) return;
      guards_.require(guards_.compute(Le, Atom::number(kLeastRounds), *count));
      room = room ? guards_.compute(Min, *room, *count) : *count;
    };
    std::ranges::stable_sort(rounds.limits, {}, &Limit::is_check);
    std::ranges::for_each(rounds.limits, narrow);
    for (const Access& access : rounds.accesses) {
      const Atom count = guards_.compute(ShiftRightUnsigned, guards_.length_of_bytes(access.store),
                                         Atom::number(std::countr_zero(access.bytes)));
      narrow({LtUnsigned, access.index, {count}});
    }
    return *room;
  }

  // Nothing if both sides are constant.
  std::optional<Atom> rounds_within(const Limit& limit, const Atom& left, const Atom& right) {
    guards_.require(guards_.compute(limit.relation, left, right));
    const int64_t closing = limit.left.step - limit.right.step;
    if (closing == 0) return std::nullopt;
    if (closing < 0)
      return limit.relation == Ne ? guards_.compute(Sub, left, right)
                                  : guards_.compute(Add, left, Atom::number(1));
    const Atom distance = guards_.compute(Sub, right, left);
    const bool may_meet = limit.relation == Le || limit.relation == LeUnsigned;
    return may_meet ? guards_.compute(Add, distance, Atom::number(1)) : distance;
  }

  // No round may touch an item that another of the same eight writes.
  void require_apart(Rounds& rounds) {
    for (const Access& written : rounds.accesses) {
      for (const Access& other : rounds.accesses) {
        const bool are_in_step = written.bytes == other.bytes && written.index.step == other.index.step;
        if (!written.writes || (are_in_step && written.index == other.index)) continue;
        Atom is_safe = guards_.compute(Ne, written.store, other.store);
        if (are_in_step) {
          const Atom gap = guards_.compute(Sub, rounds.first(written.index), rounds.first(other.index));
          const Atom is_far = guards_.compute(LeUnsigned, Atom::number(2 * kLanes - 1),
                                              guards_.compute(Add, gap, Atom::number(kLanes - 1)));
          is_safe = guards_.compute(Or, is_safe,
                                    guards_.compute(Or, is_far, guards_.compute(Eq, gap, Atom::number(0))));
        }
        guards_.require(is_safe);
      }
    }
  }

  void write_loop(Rounds& rounds, const Terms& start, const Atom& room) {
    const auto emit_all = [&](const std::vector<Instruction>& steps) {
      for (const Instruction& step : steps) out_.emit(step);
    };
    const Atom done = Atom::local(done_);
    const Label body = out_.new_node();
    const Label after = out_.new_node();
    const auto leave_if = [&](const Atom& condition) {
      const Label next = out_.new_node();
      out_.branch(condition, {{0, next}}, after);
      out_.start(next);
    };
    emit_all(rounds.setup);
    for (const auto& [local, combining] : rounds.totals) {
      const Atom neutral = combining == Add || combining == Xor ? Atom::number(0) : Atom::local(local);
      out_.emit({Op::Spread, {start.at(local).atom.as_local()}, {neutral}});
    }
    const Atom last = out_.primitive(Sub, {room, Atom::number(kLanes)});
    out_.move({done_}, {Atom::number(0)});
    out_.jump(body);

    out_.start(body);
    emit_all(rounds.reading);
    if (rounds.leaving) leave_if(reduce(Or, *rounds.leaving));
    emit_all(rounds.writing);
    for (const auto& [local, combining] : rounds.totals)
      out_.emit({.op = Op::Lanewise,
                 .results = {start.at(local).atom.as_local()},
                 .args = {rounds.end[local].atom, Atom::number(0)},
                 .primitive = Or});
    out_.move({done_}, {out_.primitive(Add, {done, Atom::number(kLanes)})});
    leave_if(out_.primitive(Lt, {last, done}));
    emit_all(rounds.stepping);
    out_.jump(body);

    out_.start(after);
    for (const auto& [local, term] : start) {
      if (term.is_constant()) continue;
      const Primitive combining = term.total ? rounds.totals.at(local) : Add;
      const Atom change =
          term.total ? reduce(combining, term.atom) : out_.primitive(Mul, {done, Atom::number(term.step)});
      out_.move({local}, {out_.primitive(combining, {Atom::local(local), change})});
    }
    out_.jump(head_);
  }

  Atom reduce(Primitive primitive, const Atom& lanes) {
    const Local result = out_.new_local(Rep::Word);
    out_.emit({.op = Op::Reduce, .results = {result}, .args = {lanes}, .primitive = primitive});
    return Atom::local(result);
  }

  Builder& out_;
  const Flow& flow_;
  const Loop& loop_;
  Label head_;
  Guards guards_;
  Local done_ = out_.new_local(Rep::Word);
};

}  // namespace

void vectorise_loops(Procedure& procedure) {
  const Flow flow(procedure);
  std::vector<Loop> loops = flow.innermost_loops();
  if (loops.empty()) return;
  find_live_locals(procedure);
  std::erase_if(loops, [&](const Loop& loop) { return !is_candidate(procedure, loop); });
  Builder out(std::move(procedure));
  for (const Loop& loop : loops) Vectoriser(out, flow, loop).run();
  procedure = std::move(out.procedure());
  order_nodes(procedure);
}

}  // namespace lazuli::codegen
