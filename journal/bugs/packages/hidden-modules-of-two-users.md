# Hidden modules stopped healthy pushes

Cases client-5 and user-3. Found by the testers of clients and of a user's week, both models.

**How it showed.** Bob's `utils` could not hide `Internal` if Ada's did. `push FILE` refused any module that imported a hidden one.

**Cause.** `utils:Internal` has one owner. The refusal dated from before a file's push published its whole package.

**Fix.** If the name is another user's, the client calls the module `utils@bob:Internal`. Sharing the name was no fix, since one job could not have both, and always adding the owner would have changed names that users have.
A file comes with the hashes of the hidden modules that it needs, and is refused only if one differs.

**Cost.** One more request for a push with hidden modules. If two users first push such a name at the same moment, one must repeat the command.

**Tests.** `test_two_users_packages_of_one_name_may_hide_the_same_module`, `test_a_file_is_pushed_unless_a_hidden_module_that_it_needs_has_changed`.
