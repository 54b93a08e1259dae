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

Two ways round the knot were thought through, and not built. A slot that the action fills at its end can be read too soon by a spark or by evaluation ahead, which would keep
a false `<<loop>>` as the value. Running an `IO` action a second time with its output muted is pure, but `eval` cannot read its input twice, and `ST` would need a copy of all its state.

**Tests.** `tests/programs/library/wrapper_instances.hs` and `rarer_instances.hs`, which also shows that `encodeFloat` rounds a subnormal twice, as GHC's does.

**Cost.** None measured.
