# `push DIR` published other code than Cabal builds

Cases `cli-2`, `public-3`, `data-3` and "Like `syntax-3`", found by the testers of the command line, of public programs and of stored data, all models.

**How it showed.** `push` exited 0, having taken a module from the wrong folder, dropped a `-D`, stopped at a no-break space, or left out modules under a link, under `Main/` or with a non-ASCII capital.

**Cause.** The reader gathered words line by line, and ignored all that it did not know. The walk of a plain folder had its own idea of a module's name.

**Fix.** The reader now has Cabal's layout, its order of joining fields, and its search for flags. Each option of GHC is obeyed, listed as harmless, or refused. The walk follows links and uses the lexer's capitals.

**Compared with the library Cabal 3.4.1.** Of 30 of Debian's source packages, 28 gave the same modules, folders, extensions, macros and dependencies. Two were refused, for an inner library and
for `build-type: Configure`. Of 6,000 generated files with odd indentation, braces, imports and flags, both accept 2,898, and none of those differs. Some that Cabal refuses are accepted, such as those with unmet bounds.
The comparison showed three things that reading had not. Each is now refused:

- Cabal does not add `.` to folders that are all under conditions, as `cli-2` supposed. It names module `A` to GHC, which first tries that as the file `A.hs`.
- Cabal ignores `exposed-modules` in a `common` section.
- It counts a no-break space as two columns before a name, but as one when it asks whether a field goes on. Counting either way throughout gave 49 and 33 differences.

**Cost.** Files that Cabal refuses or misreads may now be refused: one with no `version`, or with a comment after a module's name.

**Tests.** `tests/cluster/test_cabal_files.py`, and `test_a_plain_folder_gives_every_module_under_it`.
