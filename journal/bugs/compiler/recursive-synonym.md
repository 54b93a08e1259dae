# A recursive pattern synonym was accepted

Case: lang-5. Found by the compiler's maintainer, a model.

**How it showed.** `pattern P x <- x : P _` compiled and ran. GHC refuses it, and the manual did not list it among the things that only Lazuli accepts.

**Cause.** A synonym becomes two ordinary functions, which may be recursive.

**Fix.** A synonym is refused if its pattern leads back to it, also through functions that have signatures. As in GHC, what a `where` builder uses does not count.

**Tests.** `lang-5` in `tests/programs/verdicts/extensions.txt`.

**Cost.** Such a program must now use a recursive function in a view.
