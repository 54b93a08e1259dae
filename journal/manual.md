# A manual of a third the length

**Status:** in use, since 047dcad2.

## The problem

The manual had 59,000 words beside its reference, in 46 pages. They were compressed rather than plain: rare cases stood in tables' cells, before the rule that they qualified. The target was about 22,000.

## The options

| Option | Verdict |
| --- | --- |
| Tighten the sentences | No. That is how it had become hard to read |
| Move the pages on internals to the source folders, as they were | No. It changes the count, and nothing for a reader |
| **Write each page anew, and leave rare cases out** | Chosen. 21,000 words, with the README |

A case was left out of a user's page if the product refuses it with a message that says what to do. Formats, and the rules and limits of each mechanism, went to its header, about 650 lines in all.
We expected to move far more, but the source already had 150 notes that said what the pages on internals said. Old figures went to [an entry of their own](earlier-figures.md).

## A newcomer's trial

A model that had not seen the product followed the tutorial and the operator's steps, and tried one thing of its own from each of nine pages. It noted 32 stumbles. The worst were ones that no test of the pages' commands could show:

- After two lost disks, an operator was told to wait for a line that the surviving replica never logs.
- The examples left `LAZULI_CLUSTER` naming a stopped cluster.
- "Node" meant both a machine and a node of the search tree, and "snapshot" both a job's and a virtual machine's.

It also picked 50 public programs from 17 repositories, by subject, among those that the installed GHC could build. 48 printed GHC's bytes, under `eval` and on two nodes, and none differed.
One was refused for an unused import of `System.CPUTime`, and one for `Text.PrettyPrint`. The sample leans to small programs with few dependencies, and ten came from repositories that had guided earlier work.
