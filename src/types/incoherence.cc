// Note [Incoherence]
// With an INCOHERENT instance, two dictionaries for one type can differ, and a program's value then depends
// on the order in which GHC's solver works. That order is followed where it is plain: an incoherent choice
// waits until its binding's type is inferred, and of equal givens the outermost counts. Elsewhere the program
// is refused, since an annotation settles the matter for both compilers:
//   - an instance applies, and a given may yet turn out to fit, or fits and has no variables;
//   - an instance applies, and a given fits from outside a binding whose type is inferred. GHC infers a type
//     without those givens;
//   - an instance's context needs a given that is elsewhere solved by an instance. GHC may reuse that
//   solution;
//   - several instances match a type that may have been found late: by a dependency, or for an Unknown from
//   outside an inferred
//     binding, or outside a match or a signature that brings in variables or givens. GHC may have chosen
//     before it looks there.
#include <algorithm>
#include <ranges>

#include "types/printer.h"
#include "types/solver.h"

namespace lazuli::types {
namespace {

[[noreturn]] void refuse_unsettled(const Wanted& wanted) {
  syntax::fail(
      wanted.position,
      "with INCOHERENT instances, which `{}` is meant depends on the order in which types are found; "
      "add a type signature",
      Printer().show(wanted.predicate));
}

}  // namespace

void Solver::note_contests(const Wanted& wanted, const std::vector<Given>& givens) {
  if (!instances_.may_be_incoherent(*wanted.predicate.type_class)) return;
  const auto fit = [&](Type* general, size_t variables) {
    std::vector<Type*> found(variables);
    return store_.match(general, wanted.predicate.type, found, wanted.position);
  };
  const auto applies = [&](const Instance* instance) {
    return fit(instance->head.type, instance->head.variables.size()) == TypeStore::Match::Yes;
  };
  if (std::ranges::none_of(instances_.candidates(wanted.predicate, *wanted.module), applies)) return;
  bool has_variables = false;
  store_.for_each_variable(
      wanted.predicate.type, [&](Type* /*variable*/) { has_variables = true; }, wanted.position);
  for (const Given& given : givens) {
    const TypeStore::Match match = fit(given.predicate.type, 0);
    if (match == TypeStore::Match::No) continue;
    if (match == TypeStore::Match::Perhaps) refuse_unsettled(wanted);
    if (!has_variables) {
      syntax::fail(
          wanted.position,
          "with INCOHERENT instances, this `{}` could be the instance or the one that is given here; "
          "add a type signature with a variable in place of that type",
          Printer().show(wanted.predicate));
    }
    contests_.push_back({given.evidence, wanted.position});
  }
}

void Solver::refuse_contests(size_t first, const std::vector<Given>& around, Position binding) const {
  for (const Contest& contest : std::span(contests_).subspan(first)) {
    if (std::ranges::count(around, contest.given, &Given::evidence) == 0) continue;
    syntax::fail(binding,
                 "with INCOHERENT instances, the `{}` at {} could be an instance, or the one that is given "
                 "around this binding; add a type signature",
                 contest.given->type_class->name, to_text(contest.position));
  }
}

void Solver::refuse_if_late(const Wanted& wanted) {
  if (!instances_.may_be_incoherent(*wanted.predicate.type_class)) return;
  for (Type* argument : spine_of(wanted.predicate.type).arguments) {
    if (store_.may_be_late(argument, wanted.position)) refuse_unsettled(wanted);
  }
}

void Solver::note_proof(const Wanted& wanted, std::vector<Given>& alike, const std::vector<Given>& others) {
  if (!instances_.may_be_incoherent(*wanted.predicate.type_class)) return;
  if (find(others, wanted.predicate, wanted.position) != nullptr) {
    syntax::fail(
        wanted.position,
        "with INCOHERENT instances, one definition cannot take `{}` both from an instance and from what "
        "is given; move one use to a function with a type signature",
        Printer().show(wanted.predicate));
  }
  if (find(alike, wanted.predicate, wanted.position) == nullptr) alike.push_back({wanted.predicate});
}

void Solver::forget_choices() {
  store_.forget_late();
  by_instance_.clear();
  parts_by_given_.clear();
}

const Given* Solver::outermost_given(const Wanted& wanted, const std::vector<Given>& givens) {
  for (const std::vector<Given>* some : {&givens, wanted.left_behind}) {
    if (some == nullptr) continue;
    for (const Given& given : std::views::reverse(*some)) {
      if (store_.equal(given.predicate.type, wanted.predicate.type, wanted.position)) return &given;
    }
  }
  return nullptr;
}

}  // namespace lazuli::types
