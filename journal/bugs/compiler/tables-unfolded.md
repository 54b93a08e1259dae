# The compiler copied a shared constant into every item of a table

Case: user-2. Found by the language's tester, a model.

**How it showed.** 30 lines of lists whose items mention one long list needed over 8 GiB to compile.

**Cause.** A large literal is evaluated while compiling, and read back as a tree, with a budget of a million nodes for each literal. It also looked through `NOINLINE`.

**Fix.** A literal's value may have at most eight nodes for each of its own, so all tables together grow with the program's text. A `NOINLINE` constant is not looked into.

**Test.** `tests/programs/test_sharing.py`.

**Cost.** A table of long ranges is built when the job runs.
