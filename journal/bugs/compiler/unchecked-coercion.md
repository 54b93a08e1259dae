# The library showed the optimiser a value under a false type

Cases: syntax-1, language-1. Found by the language's tester, a model.

**How it showed.** Vector's `generateM`, `replicateM` and `mapM` died of SIGSEGV where the monad's dictionary came at run time.

**Cause.** They asked the dictionary whether the monad was `ST`, and in that branch converted the action with the library's unchecked `coerce`. Core has no types,
so the optimiser applied what it learnt in that branch to the other. Only a list of classes hid such conversions, and `Monad` was not on it.
`memo` converted its result behind a test in the same way.

**Fix.** The library has no unchecked conversion any more. The primitive needs `Coercible`, so the type checker proves each use.
`Word`, `Word64` and `Char` are newtypes of `Int`, with hidden constructors. Arrays, vectors and `Same` convert by hidden methods of their classes.
`ST` is told apart by a hidden method of `Monad`, whose type needs no conversion.

**What failed.** A primitive was given no dictionaries, so at first a conversion could leave the match that allowed it. Three existing verdicts caught that.
A derived `fmap` over a recursive newtype's phantom parameter needed the solver to look at roles before it unwraps.
At first `ST` gathered its items as `IO` does, and so needed twice the vector's memory (language-1, `test_st_makes_a_vector_in_place`).

**Tests.** `tests/programs/library/monads_known_at_run_time.hs`. `FrontEnd.TheWholeLibraryChecks` fails on any conversion that cannot be proved.

**Cost.** None was seen: the twelve vector cases of `bench/library` allocate what they did.
