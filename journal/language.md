# The language's front end

**Status:** in use. The manual has the present details.

The front end is `src/syntax`, `src/types` and `src/desugar`. It has to accept Haskell that other people wrote, never
accept an ill-typed program (types are all that keeps a job inside its heap), hand the optimiser first-order code, and
take a small part of the 0.3 s that a recompile may take.

Figures are from a shared 32-core AMD EPYC machine under heavy load, with the optimiser as it was at `d2a83a2`. They
are CPU times unless they say otherwise.

## Overloading is removed while translating

**Problem.** Search programs spend their time in `Map`, `Set` and `sort` at one or two key types. With dictionary
passing, each comparison is an unknown call on boxed values, and each literal in overloaded code is a call of
`fromInteger`.

**First plan.** Translate to dictionary passing and let the optimiser specialise. It would have had to rediscover, in
untyped Core, which arguments are dictionaries and which are constant, and would first have received every method of
every instance that is mentioned. This was not built.

**What we saw.** The language has no higher-rank or existential types, so a dictionary is never stored in data or passed
to an unknown function. The checker's evidence already says which instance each use needs. If the desugarer translates
a binding on demand, keyed by its dictionaries, specialisation is a table look-up in the work list that it needed anyway
to emit only reachable code. Local functions work the same way, which matters because a `where` function without a
signature is usually overloaded by accident.

**Prior art.** Mark Jones, *Dictionary-free overloading by partial evaluation* (1994; we read the
[abstract](http://web.cecs.pdx.edu/~mpj/pubs/pepm94.html)). He reports that the copies made programs smaller, not
larger. We expected some growth, and were wrong too.

**Measured.** The other column is the same compiler with `Translator::can_specialise` returning false for any use that
has dictionaries. A method at a known instance is still a direct call there, so it flatters dictionary passing. Runs are
single, at the `medium` size; compile times are the least of three. Command: `lazuli-compile FILE --times --run -- ARGS`.

| Workload | Run, copies | Run, dictionaries | Code, copies | Code, dictionaries | Compile, copies | Compile, dictionaries |
| --- | --- | --- | --- | --- | --- | --- |
| `prover` | 5.6 s | 7.2 s | 121 KB | 172 KB | 1.4 s | 1.6 s |
| `sat` | 7.7 s | 9.3 s | 83 KB | 112 KB | 0.9 s | 1.1 s |
| `schedules` | 10.1 s | 11.7 s | 134 KB | 176 KB | 1.5 s | 1.8 s |

**Dictionary passing stays, as the fallback.** Polymorphic recursion asks for copies without end, so something must
stop it. We built two rules, and measured them on `tests/programs/language/polymorphic_recursion.hs`, where one function
recurses at `[a]`, `Maybe a` and `(a, ())`.

| Rule | Globals | Code | Compile |
| --- | --- | --- | --- |
| No copy deeper than 10, and at most 100 deep copies of a binding (`eb54a2d`, since removed) | 836 | 1,915 KB | 9.2 s |
| No copy if the requests that led to it hold three shallower copies of the same binding | 403 | 178 KB | 1.3 s |

We had guessed that a hundred copies was a small number. But each copy at a new type also copies everything that it
calls. The first rule could also catch an ordinary large program, and which uses it caught depended on the rest of the
program. The second looks for the recursion itself. It ends, because an endless chain of requests must hold one binding at
ever greater depths. No workload is left with a dictionary.

**The price.** An overloaded constant becomes one real constant for each type, and is kept. In exchange the library
gets `{-# SPECIALIZE f :: T = g #-}` for a few lines: it is an entry put in the table beforehand, and it stands in for
rewrite rules on `fromIntegral` and its kin.

## The library is checked on demand

The library is 8,100 lines of source, and has no cached form, so there is no interface file format to version. The
modules that a program imports are parsed and their names are declared. A binding with a signature is resolved and
checked only when the desugarer reaches it.

| | CPU time, with process start |
| --- | --- |
| Checking the whole library (`lazuli-compile --check-library`) | 90 to 140 ms |
| Checking `prover` and none of the library's bodies (`--check`) | 30 to 60 ms |

Translating `prover` to Core takes about 50 ms of wall time. Its profile is flat, with no function over 4%, so a cache
would be the next step, and it is not worth a format yet. A unit test checks the whole library.

All modules are declared before any body is checked. So `Lazuli.Builtin` can give the compiler's own names
(`fromInteger`, `>>=`, `build`) to every library module, whatever the order of imports.

## A small kernel

Name resolution rewrites `do`, comprehensions, sections, ranges and records into a dozen forms, and inference and
translation know only those. Derived instances are generated as text and go through the parser and the checker. Both
choices shrink the code that safety rests on: a wrong expansion is a type error, not a wild pointer. The cost is in
messages, which sometimes show the type of an expansion. Checking the lambdas of an application last recovered the
common case: an error in a comprehension's body is reported there, and not at its generator.

## Layout without backtracking

The parse-error rule seems to need a parser that can fail and retry. It does not if patterns are parsed as expressions
and contexts as types: a block simply ends at a token that cannot continue it. What this leaves out is the case where
the rule depends on fixities, as in `do a == b == c`. It also made the first messages poor, since a stray token closes
every block and is only refused at the top. They now guess the cause from the token.

## A failed match names no line

A block's name is the hash of its code, and a message is part of the code. With line numbers in messages, adding a line
would change every partial function below it and all that depends on them. Messages name the definition instead.

## How it was checked against GHC

- **Mutants.** 2,000 copies of the test programs and workloads, each with a token changed, a line moved or signatures
  removed, went to both compilers. Both refused 1,218 and both accepted 752. None crashed ours, and none was accepted by GHC
  alone. Ours alone accepted 30. 23 of those were one mistake: we let any library class take part in defaulting,
  thinking it harmless, but it silently turned a `Bits` hash into an `Integer`. We now use GHC's list of classes. The rest
  were damage inside pragmas that we skip, a `main` that was not exported, and a space after `@`.
  1,300 more mutants went through a build with address and undefined-behaviour sanitizers, and the 628 that both compilers
  accepted were run under both. No output differed, except that 15 passed an 8 s limit on our side, which is how we found the
  cost of the first rule above.
- **Other people's code.** 142 files from Debian's Hugs packages (demos, HaXml, fgl, Parsec, haskell-src, parts of
  `base`), with old module names updated. GHC 9.0 accepts 55. We accept 37 of those, and the other 18 import a module
  that is not in our library.
- **Outputs.** One of 24 feature programs differed at first. GHC derives `Ord` for a newtype from the methods of the
  wrapped type, and for other types defines `<=` by `<`. The two differ on NaN.
- **Size.** 21 shapes of generated program, each at two sizes a factor of ten apart. Contexts of derived instances were
  found by repeating over all of them, which was quadratic on a chain of types: 900 took 1.1 s, and 9,000 did not end in
  30 s. With a work list, 9,000 take 0.8 s. Still quadratic is the width of one record, since each selector matches all the
  fields: 300 fields take 0.1 s, and 3,000 take 3.7 s.

## Existential types and `coerce`

Each match of an existential constructor opens a level of its own, which closes with its guard or clause. One level for the whole clause is simpler, but
lets a `where` binding use a dictionary that only one guard has unpacked. `coerce` ignores roles: with no type families, any two types that differ only in
visible newtypes are laid out alike, so a wrong use can disorder a map but not the heap. Of 900 mutants of the test programs for these and the other
new extensions, 622 were refused and the rest ran; none crashed the compiler or the runtime.
