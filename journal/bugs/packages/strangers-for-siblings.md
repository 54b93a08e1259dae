# `push FILE` took a stranger for a module of its own package

Case `names-2`, found by the tester of packages, a model.

**How it showed.** A file imported a module that its package exposes, but had not pushed. It got another user's module of that name, or the library's, and a wrong result was saved.
So did a package that depended on it.

**Cause.** The checks assumed that a package has pushed all that it lists, which holds only for a folder.

**Fix.** Such an import must have been pushed by that package, or with the importer. A dependency's list counts whoever owns the module that would be taken, and also against the library.

**Cost.** Files that an earlier release pushed one by one must be pushed again, imports first, or as a folder.

**Tests.** `test_a_file_gets_no_stranger*` and `test_nor_the_librarys_module`.
