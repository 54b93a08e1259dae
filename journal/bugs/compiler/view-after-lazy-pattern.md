# A view could not see an earlier lazy pattern

Case: compiler-11. Found by the compiler's tester, a model.

**How it showed.** `f ~(g, _) (g -> y) = y` crashed the compiler.

**Cause.** A lazy pattern's variables were bound only once its row was chosen.

**Fix.** They are also bound before a view's function is translated.

**Test.** `tests/programs/language/views_after_lazy_patterns.hs`.

**Cost.** None.
