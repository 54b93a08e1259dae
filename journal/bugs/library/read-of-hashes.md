# Derived `Read` read no name that ends in `#`

Case `cabal-5`, found by the tester of Cabal packages, a model.

**How it showed.** With `MagicHash`, `readMaybe (show (C# 4))` was `Nothing`, and so was a record with a field `root#`.

**Cause.** The instance expected `C#` as one lexeme, but `lex` gives `C` and `#`.

**Fix.** It expects the two, as GHC 9.0.2's does. Like that, it still reads neither `G##` nor a `D#` that is one of several constructors without fields.

**Cost.** None.

**Test.** `tests/programs/language/read_magic_hash.hs`, with GHC's output.
