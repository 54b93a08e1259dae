# A file of a package let stale modules through

Case `names-3`, found by the tester of packages, a model.

**How it showed.** Jobs ran old code after `push FILE` and a change of the Cabal file: when the package was renamed and hid that file, or exposed a module that it had hidden.

**Cause.** A file's seal lists modules that it does not publish, and so vouched for their old versions. And the search for later pushes went only through the names that a push had published.

**Fix.** A file is refused if its Cabal file exposes what the package had hidden or dropped. The search also goes through the modules that a file left out, each from the package's last version of it.

**Cost.** The folder must be pushed after such a change. The longer search runs only if some package hides a module of the file's name.

**Tests.** `test_a_file_is_stale_once*` and `test_a_file_cannot_expose*`.
