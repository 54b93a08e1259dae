# Fusion went through a program's own `foldr`

Case: user-30. Found by the compiler's tester, a model.

**How it showed.** With a `Foldable` instance whose `foldr` is strict, `head (toList t)` failed with "empty list".

**Cause.** The default `toList` gave the `cons` and `nil` of `build` to that `foldr`. After fusion they are the consumer's, and must not be evaluated.

**Fix.** The default makes a real list. `Set` and `Seq` have their own, which fuse as before. No other `build` in the library hands them to a program's code.

**Test.** `user-30` in `tests/programs/verdicts/extensions.txt`.

**Cost.** `toList` of a program's own type, or of a `Tree`, no longer fuses with its consumer.
