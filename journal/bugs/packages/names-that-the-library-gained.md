# The library took a pushed module's place

Case `admin-1`, found by the tester of the operator's tools, a model.

**How it showed.** `System.Random` was pushed under 0.4.0. After the upgrade, the same command used the library's, and printed other numbers.

**Cause.** `ModuleService::resolve` did not look for a pushed module if the library had the name. `eval` did not ask the store at all.

**Fix.** Both refuse the import and name the two ways out: a pin, or `modules --retire`. That pushes a last version with a fixed text, so no format changes, and only the owner or the operator can do it.
To prefer the pushed module would have changed the answers of programs written for 80d3484f, in the same silent way.

**Cost.** A replica catches up once in its life when a program imports a name that the first release lacked, and each time if that name was pushed. For such programs `eval` asks a
named cluster, which takes 3 s if it is down. It then takes the library's module with a remark, since it must work without the cluster.

**Tests.** `tests/cluster/test_library_names.py`, on a database that 9238bc0 wrote.
