# Listed types lacked instances of listed classes

Cases: reports-9, user-22. Found by the testers of other projects' reports and of the compiler, models.

**How it showed.** Valid programs were refused, such as one with an array of six dimensions.

**Cause.** The conformance check compares names, and not instances.

**Fix.** The library has `Ix`, `Read` and `Bounded` for tuples up to 15; `MonadCont` and `MonadFix` for `RWST`; `MonadFix` for `ExceptT`, `MaybeT` and `Eval`;
`Eq`, `Ord`, `Show`, `Foldable` and `Traversable` for `ExceptT`, `MaybeT` and `WriterT`; `Num` and `Bounded` for `Const`; and `Exception IOError`.

The first `Ord` instances derived every operator, where GHC defines only `compare`, and so differed for NaN (user-22, `transformer_order.hs`).

**Left**, each with a test that is expected to fail:

| Instance | Why |
| --- | --- |
| `MonadFix` for `IO` and `ST` | The knot puts the action's effects in a thunk. The runtime takes every thunk to be pure, and may evaluate it again on another node |
| `Exception ExitCode` | `throw ExitSuccess` would save the output so far from pure code, which a spark on any node may run |

**Test.** `tests/programs/library/rarer_instances.hs`. It also shows that `encodeFloat` rounds a subnormal twice, as GHC's does.

**Cost.** None measured.
