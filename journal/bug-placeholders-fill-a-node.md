# Placeholders fill a small node

Open. It has no case. Found by CI, in `Spilling.OrSpillsThemIfTheyOutgrowIt`, a test that came with 454cc2a3.

**How it shows.** Sparks read a shared lazy array of 45,000 lists, on three nodes of 16 MiB. In 4 of 52 runs a node ran out of memory beside a free disk, and the job started again without sparks. Its answer was right.
With 70,000 lists that is 6 runs of 12. Runs with one seed differ; why was not found.

**Cause.** At the failure the node had 44,000 to 51,000 placeholders, about one for each element. Their records of 176 bytes and the directory took 12 MB, and neither can spill.

**Fix.** None was attempted.

**Tests.** `Spilling.PlaceholdersDoNotFillANode` is expected to fail. The check of restarts moved to it from the first test, which is weaker until this is mended.
