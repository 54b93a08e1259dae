# `push FILE` forgot the file's package

The first was a known issue. The fixer, a model, found the others.

**How it showed.** A file with a new import of its package's hidden module got a public one of that name. A file lost its package's `cpp-options`, and the other branch of an `#ifdef`
replaced the package's module. A hidden module's file became a public module, while the package kept the old text.

**Cause.** Only the imports of the module's newest version were compared, and no Cabal file was looked for.

**Fix.** A file that the nearest Cabal file lists is read and recorded as a part of that package, and refused if it is hidden or imports what is. For a copy elsewhere,
the store compares its imports with all the hidden modules of the last package that had it.

**Cost.** Such a file is refused if its Cabal file would be. Its number is the package's next. A job's file no longer replaces what it imports.

**Tests.** Those of `tests/cluster/test_package_clashes.py` with `a_file` in their names.
