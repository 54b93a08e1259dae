# A package's hidden module was replaced

Case `public-2`, found by the tester of public programs, a model.

**How it showed.** A job's own `Config.hs`, or another package's hidden `Config`, took the place of the one in a pushed package's `other-modules`. The job saved another answer than GHC's.

**Cause.** `push` published hidden modules under their bare names, and every import was resolved by its bare name.

**Fix.** A hidden module's name is `PACKAGE:MODULE`. A pragma in each text that mentions it says so: see Note [Hidden modules] in `src/syntax/packages.h`.
Besides, the store refuses a program in which a package's import would be one of the job's files, or its import of its own module would be another package's. That covers exposed modules,
and packages that 80d3484f stored, which do not say what was hidden.

| Option | Why not |
| --- | --- |
| Only refuse | Two packages that each hide a `Utils` could never be used together, nor be pushed by two users |
| A list of hidden names in the record | The compiler's request, the job's id and `get` would each need it too |
| Rewrite the names in the text | It moves columns, and so can change the layout |

The language's tester, a model, found two bugs in the first version of this fix.

| Case | How it showed | Fix |
| --- | --- | --- |
| `language-2` | `get MODULE` wrote the pragma too, so the file ignored a `Config.hs` beside it | It writes the author's texts. A file with the pragma is refused unless the hidden module's file is there |
| `language-3` | Once a push had hidden `Config`, a job that imported it got the old text beside the new package | The store refuses a version that a later push of its package has hidden, unless it is pinned |

**Cost.** A file can no longer replace what a pushed package imports. It still does for a module that was pushed alone, as the manual says. A job cannot import a hidden module.

**Tests.** `tests/cluster/test_pushed_packages.py`.
