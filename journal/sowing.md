# Sowing a kept tree

**Status:** in use. Note [Sowing] has the design.

## The problem

The brief's heap, `Uneven.hs 30 18 1 3`, took 19.6 s on 200 machines of two cores, against a limit of 4.3. Thieves take large subtrees, and later walks go where those grew. So the busiest 64th of the tree, which has 15% of the work, lay on
three or four nodes, and each of six later walks waited for them. The machines were idle 65% of the time.

[Gifts](gifts.md) move parts afterwards, and lost on separate machines. A study, by a model, compared the other remedies for one walk on 248 nodes, against a limit of 0.49 s:

| Remedy | Walk | Source |
| --- | --- | --- |
| None | 2.7 | Measured |
| **Plots in turn,** 64 a node | 0.73 to 0.93 | Simulated |
| Plots by hash | 1.09 | Modelled |
| One range a node, by speed | 4.8 | Modelled |
| Idle nodes grow busy subtrees again | 0.54 | A modelled bound. It needs a recipe and a price for every subtree. Not built |

## On separate machines

Each figure is one run, from submit to result. All printed the same answer as the unsown run of their size, where there was one. The builds are earlier than the last, and the first had another rule for when to begin.

| Build | 200 machines, 30 levels | Plots | 100 machines, 29 levels | Plots |
| --- | --- | --- | --- | --- |
| No sowing | 19.6 | | | |
| Sowing | 9.3, 9.8 | 16,206; 9,136 | 9.6, 9.8 | 2,537; 4,072 |
| No plot may be stolen | | | 13.2, 14.0 | 8,200 |
| 256 plots a node | | | 12.6, 12.9 | 29,000; 32,000 |
| Both | | | 25.0, 29.6 | 32,000 |
| No unfolding | 14.6 | 2,153 | | |

So those took about 2.2 times the limit, against 4.6. Growing takes 1.7 to 2.1 s, and a later walk 1.1 to 1.2, where it took 2.7.

The last build ran on 200 other machines, which were noisier. There a27296cf took 16.7, 21.1 and 33.6 s. Two sizes of plots were then timed in turn, against a limit of 4.3 s:

| Plots a node | Seconds |
| --- | --- |
| 64, or 16,384 in all | 12.8, 10.4, 13.1, 11.1 |
| **32, or 8,192** | 10.3, 9.9, 11.0, 10.7 |

That is **2.3 to 2.6 times the limit, so the target of twice is missed.**

- **Stealing during growth is what shares by speed.** Without it the slowest machines were last in every walk, with up to twice the median's work. I had guessed that it only added noise, since a node's work showed no relation to its measured speed. That was the sign that it worked. So turns by measured speed were not built.
- **More plots lose.** 240 more loans a node added about 0.2 s to each node's walk, so a loan costs its two ends most of a millisecond on these machines.
- **What unfolding gains by itself is not known.** The one run without it also had few plots, and a snapshot of 60 GB.
- The few plots mean that the tree's size was guessed about 20 times too low. It was reckoned from how long a spark's maker had run since, and probably the maker was blocked while another thread did that work. It is now reckoned from the spark's wait.

## When to sow

| Rule | Outcome |
| --- | --- |
| A node promotes a quarter of what it allocates | The study's. It would miss a program that makes more garbage. Not built |
| A node's growth outlives a major collection, and others take its word when it sends them a plot | It sowed a tree that is searched once: a thief's part lives until its lender next collects |
| **The root's own tasks keep the growth, and it tells all nodes in the roster** | That also invites all nodes at once |

A list of tiny sparks over a lazy table was sown too, since the list itself grew and was kept: a wavefront took 727 times one node's time, where it takes 17. Sparks that would keep under 16 kB each now count for nothing.

A lazy trie that all sparks share was sown as well, in three of five runs of `bench/blind-6/wordsquares`, whose first timing had one run four times as long as before. Its first sparks grow the trie on the root while the others wait.
Now only a spark that reaches under 256 objects in all counts, and none of five runs was sown. It was not timed again. A tree whose sparks share a large boxed table is therefore not sown, and a shared top-level constant is not seen.

Three tests of full nodes went back or failed for memory when they were sown. So no node begins to sow if its limit is under 128 MB or half used, or if the tree seems to need half of all the nodes' memory. Why sown data spills worse was not found.

The root collects early to find out, once 2 MB of growth suggest a tree of 4 MB a node. What has grown by then stays in a few pieces.

## Other shapes

`tests/simulation/orchard` has them. These are single runs of `predict` on eight nodes.

| Shape | What went wrong | Change | Bytes sent before, after |
| --- | --- | --- | --- |
| A list of numbered shards | A thunk inside a pair was copied, so the root did not know where it grew. Thieves then took grown shards along in each walk | A sown spark lends all its own thunks, and a spark follows the one in its pair. Then, in a sown job, every input has a lazy tree's price | 39 MB, 3.8 by the last |
| A tree with lists of children | Thieves took a node whose children were all lent, since it weighed nothing | Such a spark is begun at once, and is not lent | 9.3 MB, 1.7 with one more walk |
| A tree that is built strictly | A lender has a copy of each result's top, and walks on into the first plot without a spark | The spark goes to the result's maker | 108 MB, 41. **Still much** |

Unfolding at first applied to every job. That changed where a test's rings lay, and it had been measured only on sown trees, so now it applies only to those.
Two bugs came with sowing: [refused plots](bugs/repair/refused-plots.md), and [a tree that moved after a rollback](bugs/snapshots/restored-plots-moved.md).

## Collections that free nothing

| Change | Why |
| --- | --- |
| What plots promote brings on no major collection, up to half of the limit | In `predict`, eight nodes make 8 or 9 in all, the first on each. It counts as live for other jobs and in `status` |
| After a major collection that frees under a tenth, a heap of 32 MB rests eight times as long before a timed one | Among 200 nodes, some node would always be in one |

02546c8f also let any heap grow eightfold after such a collection. That is removed: a job's size is what its last major collection found, so one that had grown far past that still counted as small,
and took memory that its machine lacked (`test_a_job_waits_while_another_program_holds_the_machines_memory`). The runs on separate machines had it.

None was timed by itself. Censuses are unchanged: at 60 GB none is begun.

## What stands in the way

- **The last node has 1.5 times the median's work in each walk:** 0.9 to 1.0 s against 0.63. It is the same nodes each time. The busiest 64th had 256 plots for 200 nodes, so some have two, and speeds drift after the tree has grown. Finer plots would mend the first if a loan were cheaper.
- A snapshot at about half a second halves the workers' share of the cores for 0.4 s. A later one, of the whole heap, stopped a job for 1.5 s.
- **Queries that walk down a shared tree gain nothing.** `bench/blind-6/grove`, which another model wrote, grows 8 GB and then has each spark answer 1,000 queries anywhere in it. On 32 machines it passed a limit of 70 s with or without sowing, and sent 122 GB for 177 s of work.
  Its sparks have no part of their own to follow, so each node fetches all of the tree. That needs a task that moves in the middle of its work, or a program that sorts its queries by subtree.
- **The subtrees below a lost node still grow again.** They are sown, if the job has sown before. A node lies above about 3% of a tree of 14 levels on 248 nodes, by calculation, and one in 248 above half of it. The study's quarter was probably for the root's first thief.
  To keep them, the thunk that grows again must be matched with the orphan's, by its code and variables, and orphans must be kept for a while without a hold. Not built.
- Gifts stay, since sowing gives nothing to a node that joins after the tree has grown.
