# Bugs that were first listed without a test

None has a case, and each finder is a model. The first and the last are fixed, and the other two in part. What is left of them is in the README, with tests that are expected to fail.

| Finder | How it shows | Cause, by reading |
| --- | --- | --- |
| The tester of clients' records | `resume KEY --id KEY` of a job with `--data` makes a second job under that key. A repeat of `resume` exits 1 once the old job is deleted. Each was seen once | Not known |
| The tester of the store's fixes | After two lost disks, deleted jobs were listed for 2.5 s. After a restore with 90 revocations, some credentials worked for over 10 s | Nodes give their records back one at a time |
| The same | `get` fails on a job that came back from a node's copy | The copy lacks a program or input of over 16 KiB |
| The tester of the workers' fixes | A zygote with little address space makes workers that exit with code 1 | That counts as the job's crash |
