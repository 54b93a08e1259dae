# Refusing what depends on GHC's order of solving

**Status:** in use. The manual has the present details.

**Problem.** With an `INCOHERENT` instance, a `let` under a match that gives its class took another instance than GHC. Two earlier fixes had each
copied one more step of GHC's solver, and each had made other programs wrong.

**How it was measured.** A generator made functions of up to four levels from matches that give the class, existential matches, `let`s with and without
signatures, lambdas and instance contexts, under three sets of instances, a quarter of them with `MonoLocalBinds`. Each was run by `runghc` 9.0.2 and by `lazuli eval`.
Almost every function puts an incoherent class beside a given, so the share that is refused says nothing about real programs.

| Rules, each added to those above | Functions | Another value | Refused |
| --- | --- | --- | --- |
| Refuse a given from outside an inferred binding, beside an instance: the reported case | 1,800 | 103 | 212 |
| Refuse a given that may fit, and a type that is found under a match. The outermost of equal givens counts | 1,800 | 6 | 813 |
| Refuse a given with no variables, and a type that is found inside an inferred `let` | 3,600 | 4 | 1,675 |
| Refuse an instance's context that needs a given, if an instance solves that elsewhere | 9,600 | 0 | 4,534 |

A tester's generator, with functional dependencies and top-level constants, then found two more ways in about 1,300 programs. What a dependency finds, and what another
binding finds for a constant, now count as found late.

**Wrong guess.** That the `let` was the whole of it. GHC also puts off what it learns under a match about an outer type, and reuses solved goals across givens.

**Options.** Following GHC further would need its order of work, which also differs between `-O0` and `-O` (`-fsolve-constant-dicts`). Refusing `INCOHERENT` altogether
would stop programs that only use it to choose early, which are followed exactly. So the solver follows the plain cases and refuses the rest, and two imitations went.
Note [Incoherence] in `src/types/incoherence.cc` has the rules.
