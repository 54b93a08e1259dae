# Listed types lacked instances of listed classes

Cases: reports-9, user-22, user-43. Found by the testers of other projects' reports and of the compiler, models.

**How it showed.** Valid programs were refused, such as one with an array of six dimensions.

**Cause.** The conformance check compares names, and not instances.

**Fix.** The library has `Ix`, `Read` and `Bounded` for tuples up to 15; `MonadCont` and `MonadFix` for `RWST`; `MonadFix` for `ExceptT`, `MaybeT` and `Eval`;
`Eq`, `Ord`, `Show`, `Foldable` and `Traversable` for `ExceptT`, `MaybeT` and `WriterT`; `Num` and `Bounded` for `Const`; and `Exception` for `IOError` and `ExitCode`. A second survey, of all 1,118 instances
that GHC has for listed classes and types, found 111 more to add, such as `Monad Min` and `Bits (Down a)`.

`throwIO` of an `ExitCode` is `exitWith`. A pure `throw ExitSuccess` fails the job, since how much output comes before it is the optimiser's choice, and a short result must not pass for whole.

The first `Ord` instances derived every operator, where GHC defines only `compare`, and so differed for NaN (user-22, `transformer_order.hs`).

**Left**, each with a test that is expected to fail:

| Instance | Why |
| --- | --- |
| `MonadFix` for `IO` and `ST` | The knot puts the action's effects in a thunk. The runtime takes every thunk to be pure: it may send its recipe to another node, or put a finding in its place |
| `Alternative` and `MonadPlus` for `IO` | `<\|>` catches an exception, which the language leaves out |

**What was tried for them.**

| Attempt | Outcome |
| --- | --- |
| `mfix` with a reference that the action fills at its end, read lazily, as in GHC | Right under `eval`. On three nodes a spark that needed the result used the reference outside its `runST`, and a node's check failed in three runs of three. At home it would read too soon, and keep a false `<<loop>>` |
| `mfix` by the knot `let r = perform (f (result r)) token in r` | Six programs with sparks inside and after the action agreed with `eval` on three nodes, without faults. It was not kept: nothing exempts `r` from tree recipes, findings or overruns, and each would repeat or skip its writes silently. They depend on timing, so passing runs prove little. It needs a kind of thunk that all three leave alone |
| `<\|>` by a failed state of the input, which every `>>=` tests | `empty <\|> a` works. But `print (throw e) <\|> a` fails the job where GHC runs `a`, as would the end of the input or a missing file. A refusal at compile time is better than that, and every `IO` program would pay for the test |

Running an `IO` action a second time with its output muted was not built: `eval` cannot read its input twice, and `ST` would need a copy of all its state.

**Tests.** `tests/programs/library/wrapper_instances.hs` and `rarer_instances.hs`, which also shows that `encodeFloat` rounds a subnormal twice, as GHC's does.

**Cost.** None measured.
