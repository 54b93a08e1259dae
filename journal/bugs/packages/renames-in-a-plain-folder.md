# A module that a plain folder had dropped lived on

Cases user-1 and user-2. Found by the tester who worked as a user, a model.

**How it showed.** After a rename, an import of the old name silently ran the folder's old push. `push FILE` was refused for good.

**Cause.** Only a Cabal package had a seal, which shows that a later push has replaced it.

**Fix.** A plain folder gets a seal from its path. A later push that has a module of the same name replaces it too. See Note [Seals].

| Option | Verdict |
| --- | --- |
| Only the path | Misses a new checkout, and all earlier pushes |
| Only a shared name | Misses a folder whose modules were all renamed, as one with a single module |
| Take two paths for two packages unless their texts are alike | A guess, which would give old code in silence |
| Both | Chosen. A doubt is a refusal, which a pin or a push undoes |

[An earlier entry](unnamed-packages.md) kept such modules, since a push of only the changed ones looks the same. A push has been a whole package since then.
A folder that is moved and has all its modules renamed at once [needed a second seal](moved-and-renamed.md).

**Cost.** Two plain folders that share a module's name can no longer both be imported without a pin. A push stores one more record, and a job asks about each module of the plain folders that it uses.

**Tests.** `test_a_module_that_a_plain_folder_has_dropped_is_gone`, and the two after it.
