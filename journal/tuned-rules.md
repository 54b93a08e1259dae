# The tuned rules

**Status:** a record of findings, from the commits that it names or from its time.

The heuristics of the runtime as they stood at 3511a70c, each with its constants and its reason. None changes a result.

## Scheduling

| Band | Tasks | Among themselves |
| --- | --- | --- |
| Urgent | `main`, whatever it waits for on any node, and thunks that another node has asked for | In turns |
| Ranked | Other sparks | The order in which one processor would need them |
| Long | Any that has run for 100 ms without making a spark, unless `main` waits for it | Least run first. Together they get half of the time that urgent tasks leave |

The order is guessed from the depth of the stack when a spark is made: deeper is sooner, and at equal depth older is
sooner. So the sparks of `parList` run left to right, and those of a recursive `par` innermost first. A task that waits for
another lends it its urgency, for as long as it waits, and its rank.

A long task may be endless, or it may be the largest leaf of the search, and nothing tells them apart. Half of the time bounds
the harm in both cases.

### Started work is bounded

A started task may go on under any thread, but it stays on its node. Whatever a node has started and not finished is therefore a tail
that the whole job may wait for.

| A spark starts while | Only if | So |
| --- | --- | --- |
| Ranked tasks are ready | It is earlier than all of them, and fewer than 16 a thread wait. On a cluster, only in a search that may stop early | A search keeps to its order without piling up tasks |
| Long tasks are ready | It should take under a quarter of what any of them has run, halved again for each further one | An endless task passes any such mark and a finite one ends. Their number is logarithmic in their length |
| A task of its kind waits for an input on every thread, and the job has other nodes | A delay has passed, which grows fourfold, up to a second, until one of them ends | The consumers of an exchange do not all start on one node while their producers run |

A **kind** is a spark's code and the depth of its maker's stack. A node holds at most 65,536 blocked tasks of a job.

Each thread has its own queue of sparks and holds one task. It starts, runs and ends a short spark without touching anything shared.

1. **A spark is private until somebody is idle.** Making one costs three stores. The thread moves its sparks to its queue when its
   run ends, and ends its run early only for an idle thread.
2. **A thief takes the earliest spark that has waited for a while**, and otherwise the shallowest. One that has waited is about as large as
   the siblings that its maker is working on, so it is worth a steal. Busy threads look for earlier sparks too, so all of them work near
   where one processor would be. A thief never waits for a queue: if one is in use it tries another.
3. **Short sparks go in batches** of about 0.2 ms.
4. **Sharing must pay.** Ending a run early, blocking, and starting a spark of under half a microsecond are charged to an allowance. It is paid by the time
   for which threads work side by side, and slowly by the clock. So a wavefront gets all the blocked tasks that it needs, and a chain of
   sparks, or sparks that fizzle, are soon left to one thread.

There are five rules: an idle node steals; a node that waits is idle; a spark goes to its data; shards move only to even out the load;
and loans must pay.

### Stealing

| The thief | Asks | Gets |
| --- | --- | --- |
| Has an idle thread | A few nodes in turn: its last victim, nodes of its machine, then others. Then it sleeps on lifelines | The shallowest sparks |
| Will have one in two round trips | Its last victim | The same |
| Has sparks waiting, in a search that may stop early | The node with the earliest spare spark that it has heard of | The earliest, if they come before its own |
| Has only long tasks | Its last victim, or else any | Sparks that may start beside them |

A request to the last victim **stands** there until it is granted, so a node that makes sparks in rounds divides each round among the
waiting thieves with one message to each.

A search may stop early if nearly all its sparks return `Nothing`, `False`, `[]` or one same number, or if a spark has lately become garbage.

Nodes time their sparks, by code and depth, and their links. Sparks are lent only if their node would not have finished them before a
loan could be back. A batch keeps each of the thief's threads busy for six round trips, or 4 ms if that is more, and is at most half of a
list. In a cluster of over 64 nodes a thief takes at least an eighth of a list, and passes it on.

| For | Mechanism |
| --- | --- |
| A long list of tiny sparks with small, evaluated inputs | They travel as one **bundle** of plain bytes, with no loan for each, and so do their results |
| A `parBuffer` that is too short for the threads or nodes | While its consumer waits and others are idle, a **scout** sparks up to 16 buffers further ahead, unless the node has 32 MiB live |
| Far more nodes than cores on a machine | A node that gets under a third of the processor time that it wants stops stealing for a while |

### A node that waits is idle

A kind whose tasks wait on every thread is **held**. The node starts all other kinds, and after two round trips steals them as if it were idle, and its requests say which
kinds it will not take. So a node whose consumers wait comes by their producers, without anything having to know which is which.

A recursion has a kind for each depth. So a task that has made sparks, and waits for another node within its first millisecond, counts for its whole code,
unless it waits for its own sparks. Otherwise one node would unfold the whole recursion into tasks during one fetch.

A spark that is earlier than a task that can run is never held. A held kind is lent last, and only the root lends it to a node that is new to the job. So a job widens from nodes that are getting on.

### Sparks follow their data

A large result stays where it was made. Only its head comes back, with references that say roughly how many bytes lie behind each.
A spark's **input** is what its variables lead to, through strategies, pairs and short lists, less the variables that other sparks of its code have too.

| A spark | Is | Because |
| --- | --- | --- |
| With more of its input on another node than on any other, or here, and over a third of what is elsewhere | Sent there, and on from there up to eight times if the data has moved | The input is larger than the spark |
| With a large input here, in a structure that is spread | Lent only to a node with idle threads, and only if 400 ns an object is less than its time, or than a 128th of its wait. In a list its time counts once for each turn that the node's threads have left, up to eight. A lone spark's is a sixteenth of what its maker has run since | Copying costs more than reading, and each copy makes more sparks look cheap |
| That is the input of another spark, as in `parMap g (parMap f xs)` | Started or lent last | Its value is best made where it is used |
| In a stolen branch of a recursion | Not sent to its data | The lender has weighed the branch, and would get all of it back |
| Whose input is being evaluated | Not lent, while its list gets on by a spark for each batch's time | The thief would only wait, as in a chain of sparks |

Two things draw no spark: an input that another unfinished spark of its code reads, and an unfinished spark of its code that was itself drawn
by one. Either would make one node the place of all the work. A region counts for its maker even after this node has looked at its top.

A maker that entered such a spark would fetch its whole input. So once sparks of a code have followed their data, a run ends at each of them,
or at the end of each `parList`, at every depth, for as long as that takes a small part of the time. A spark that is sent is an ordinary loan.

### Hands are dealt at home

A program that deals a pool to its sparks, as in `parMap f (transpose (chunksOf n pool))`, gives each a **hand**: a list of which only the first cell has been made.
The thunk for the rest reads what all the other hands read, so a borrower would pay round trips for each cell, and be sent the whole pool. Before such sparks are lent,
a task walks the spines of their hands, and enters no element. A list may be endless, so the task has 4 ms and a sixteenth of the sparks' time, up to 250 ms, a cell for each microsecond of theirs,
and a 64th of the memory limit. If it runs out, that code is tried ever more seldom. A hand draws no spark to another node, and a root in debt lends none that is undealt. A node that is half full deals nothing, and a failure stays in its thunk for whoever reads that far.

### Shards are evened out

A thief seldom gains by taking a shard for one spark. But a shard that has moved stays, and saves as much in every later round. So for lists of
eight or more that `main` waits for, and that are as long each time, the maker counts the shards on each node. If one node needs over an eighth more
turns of its threads than an even deal would, its surplus moves with the next list. If that changes nothing, since the sparks only read their shards, it is tried
ever more seldom.

### Loans must pay

A loan saves the root its sparks' time. It costs the time for which the root's threads move data or collect for other nodes' sake, and that for which they stand idle within 250 ms of it, or 20 ms if its sparks are untimed.
What is not repaid is the root's **debt**, of 8 s at most, and it may save as much for a later phase. A third of the debt is added to the time that a loan is expected to take.
So the root keeps the lists that are too short to repay it, and a search that has grown spreads at once. A spark that is shorter than that surcharge goes only to an input of 8 kB or more,
or if it is in no list and reaches that input only through data here, to one that would take as long to fetch. An untimed spark waits for a quarter of the surcharge.
Debt is forgiven at a 24th of the time that passes, which is what further trials cost. A root that is a third full has none, since it needs the other nodes' memory.

### Stragglers

A node whose share of the processor time that it wants, times the speed of its processor, is under an eighth of a fast one's tells its lenders, once it has lost a second, and as much time as beginning its tasks again would
waste. A lender that is idle, and eight times as fast, takes its sparks back, and the straggler steals nothing for 5 s. That is a fault, and counts among the `repairs`. A healthy node is never raced, and where
all are slow nothing happens.

### Policies

Where a spark goes, what it may take along, which shards move, how long a kind is held and what a loan costs are functions
in `src/policy`, of plain observations. `simulate --policies off` and `--policies random` show that no answer depends on them.

| When placement meets | Then |
| --- | --- |
| A death | Its loans are made again from their recipes. No spark follows data there, and planned moves are dropped |
| A full node | It starts no spark, so others steal them. A spark whose own input has been spilled stays, unless it is long |
| A snapshot | All of this is a hint, which a restore drops |
| A table | Its shards are declared, and are in no queue, so none of these rules moves or keeps them |
| `ST`, `minimise`, a selector or a failure | A spark that is sent is a loan like one that is stolen, and their rules for loans apply |

Sparks and their tasks are weak, and a major collection finds those that are garbage. A node spends about 1% of a job's time on looking for
them, and 5% after it has found some. So the time that they run on grows with the live data:

| Live on each node | None | 240 kB | 2.4 MB | 24 MB |
| --- | --- | --- | --- | --- |
| From garbage until the last node stops | 12 ms | 24 ms | 264 ms | Over 660 ms |

These are medians of three runs of `bench/useless.py` on 16 nodes of one thread.

Scaling has the figures for many nodes, and their limits.

- Sparks of under a microsecond, chains of sparks that each need the one before, and wavefronts whose cells take a few microseconds. On 32 threads they can take up to
  1.7 times as long as on one (`bench/workloads/grain`). Use `parListChunk`, or make each spark a block of cells.
- Between nodes: sparks whose inputs or results take longer to move than to compute, and rounds of sparks that are shorter than a few round
  trips. The root soon keeps them, but **the aim of never under 0.9 times one node is missed**: what is out must still finish and be fetched. So a job of a second or two can take twice as long as on one node, or more (`tardy`, `typable`), and so can a beam search whose results are large (`samegame`).
- Exchanges between all shards, and wavefronts. Every result's head passes through the node that sparked it, and a lazy `transpose` is evaluated there for all
  its readers (`visited`, `bcayley`). `Control.Parallel.Table` has neither cost.
- Walks of a tree that is unevenly spread. It is not rebalanced, so a walk lasts as long as its fullest node takes.
- A memo trie of which every node needs nearly all (`bchomp`). The job ends when the last node has grown it.
- A long list of tiny sparks that cannot be bundled, as when they share a large table. Its one lender spends 1 to 2 µs on each.
- A long lazy list that the root reads, once its spine has been lent. The root is never lent a thunk, so the borrower makes the rest for it, and both collect all of it (`carmichael`, in some runs).
- Chunks of one lazy stream, as in `bench/workloads/typable`. One thread must make them all.
- A long stretch without sparks, wherever it is.

## Regions

A **region** is a value as bytes, in **pieces** of about 512 bytes. A subtree is a range of pieces. A packet only mentions a region, and its reader gets a
**reference**. Entering one decodes one piece on that thread, and what lies below becomes further references. The code is in `src/graph/codec/regions`.

| Step | Rule | Why |
| --- | --- | --- |
| Declaring | Where a packet would have to cut a value, the records at its top are copied, and each large part gets a region's name. So does each large element of a result that is a list of up to 128. A tree or a graph that is an input, or is fetched, is one region | The lender can look at a result without moving it |
| Sealing | When another node first asks for its bytes, in slices of a millisecond or two. A list is sealed 65,536 cells at a time, and once a subtree has taken 1 MB, its siblings are left to regions of their own | Several threads seal a large tree, and only where it is read. Back at its home, a reference is the object itself |
| Declining | At more than a few thunks, or beyond an eighth of the memory limit for all of a node's sealed bytes. The value then moves in the other ways | A thunk may grow into a stream, which every reference would keep |
| Sharing | A shared object gets a piece of its own. What the columns of a short array, list or map share goes in one range, its **commons** | The reader of one column needs two ranges, and later regions mention the commons |
| Graphs | If much is shared, or there is a cycle, the region is one piece that numbers its objects: up to an eighth of the memory limit, or 16,384 cells of a list. One that has nearly all been sent before is declined | Lists that share their tails would have a piece for every fork |
| Open lists | A list of large elements that ends in a thunk is one piece too | A reference to an unread element would keep the stream that the thunk grows into |
| Versions | A piece that is in an earlier region, a **base**, is mentioned and not written. A region whose chain of bases is over four times its own weight is not built on | The next version of a map costs about a piece for each change, and old versions are freed |
| Serving | Ranges of pieces are copied as they lie, in messages of about 256 kB | It needs no stop |
| Relaying | A node serves seven readers, or two if the region takes its link over 10 ms, and sends later ones to earlier ones. In a job of over 64 nodes a common input comes from the lender | It spreads as a tree. A reader whose relay fails, or is silent for 2 s, turns to the home |

### Outboxes

A spark's result that is a short array, list or map, of 32 kB or more, is taken for an **outbox**: each element is a **column**, which one other spark will read once.

| Rule | Why |
| --- | --- |
| It is sealed at once, and references then take the place of an array's elements | Bytes take a quarter of the room, and the collector does not trace them |
| A column stays as objects only once it has been read twice | Otherwise a round's whole exchange would stay live until the round ends |
| Any result of about 4 MB or more is sealed at once too, and smaller ones while the node is idle | A reader of several would wait for each seal in turn |
| All that stops for a kind of spark once more of those have died unasked than have been asked for, and while sealed bytes take over a sixteenth of the limit | A wrong guess costs a few seals |

### What a reader asks for

Regions that are the same part of one kind of spark's results or inputs are a **family**, with one credit (`src/policy/credit.h`): **a wait earns twice what could
have moved meanwhile, and a byte that is decoded earns two.** A wait for the root of a large tree earns nothing, and brings at least 8 kB. A region of up to 16 kB comes whole.

The credit first buys **leads**: the references that a packet has brought, and those that a decoded piece has into other regions. A region to whose root
nothing has led is bought only so. For the others:

| One task has waited | The credit buys |
| --- | --- |
| For one region | The rest of it, and the later elements of its list |
| For two of a family | The others too, in the order in which the node heard of them |
| For two, whose roots are short arrays, lists or maps | Only the element that it waits for, from all of them: its **column** of an exchange |
| For two columns of one, without reading the first in other arrays | All of them again |

A node also buys the columns that it has read lately, as soon as it hears of the next round's outboxes. It takes them whole if it reads many columns of under about 1 kB.

### Regions and the rest

| A region meets | Then |
| --- | --- |
| The collector | It lives while a reference to it, a later region, or a reader's copy of its root does. A reader holds it as it would any value, so a census finds its cycles. Its bytes count against the limit |
| A full node | A reader drops its bytes, and turns decoded roots back into references. A home declares no more above five eighths of the limit |
| The death of its home | Pieces that have arrived are still used. Each other reference becomes a placeholder, with the route to its own place, and is repaired |
| Damaged bytes | A run of pieces is checked as it arrives, and a piece as it is decoded. One that is malformed counts as lost |
| A snapshot | It is written as plain objects |
| A failure, a table's shard, or a placeholder for data | That is an **exit**: it stays at the home, and is fetched like any value |
| `ST` | A mutable reference counts as a thunk. What it holds may be a reference |
| A selector | One whose record is there is sealed as its field |
| `minimise` | Nothing special: an attempt waits for a piece as for a placeholder |

## Fetches

A fetch is answered by one packet, made for that reader. It is small, since nobody knows yet how much will be read.

| The reader enters | It gets | Why |
| --- | --- | --- |
| Anything that is under 32 kB in all, or 8 kB for a probe | All of it | That costs less than another round trip |
| The place where the last packet was cut: a scan | Two to four times as much, depth-first, up to what the link carries in a round trip. From 32 kB on, the next packet is fetched before it is needed | It has read all the rest |
| The end of a list's spine, past its elements | More spine | The elements may be for other readers |
| A thunk | Its value, with up to 32 neighbours that are ready | Listing more costs more than it brings |
| Anything else: a probe | A few levels, breadth-first | A look-up goes one way down |

A spark's input goes with the loan if it is under 64 kB, and otherwise its first 2 kB do. Packets over 32 kB travel as bulk, and urgent
messages overtake them. On a link that is slower than 200 MB/s or longer than 1.2 ms, large messages are compressed with Zstandard.

`LAZULI_PACKET_BYTES=N` in a node's environment fixes every budget at N bytes, for tests.

### Waits buy bytes

The placeholders below one loan, or one fetched value, share a **purse** (`src/graph/hints/reading/purses.h`). Its credit fetches those that nothing waits for yet, up to
1,024 in one request. Their home evaluates their cheap thunks first, so what is large among them then becomes a region.

| Rule | Why |
| --- | --- |
| The second wait for evaluated data earns 32 kB, and each later one four times the last, up to 8 MB | Waits cost a bounded share of the data, and unread data a bounded multiple of the waits |
| Of each task's first four waits, one in sixteen counts | Sparks that each look up one item must not bring the whole table |
| The same part of the results of one kind of spark has a purse too. A reader of two columns of one result earns for all | The reader of one column of an exchange gets that, and no other |
| A packet of 16 kB or more is not cut in a dense graph, up to 1/256 of the memory limit | Any cut would leave a placeholder for each object |

## Thunks

| A thunk is | When | Why |
| --- | --- | --- |
| Lent with a spark | Only that spark seems to reach it | What the spark builds stays with it |
| **Copied** | It is cheap, and no step of a stream | Each node grows its own memo trie or table, and is sent the values that others find |
| Copied, though only one spark reaches it | It grows a cheap tree, and its lender has dropped a loan of its code | Lent, its lender's hold would keep all that the spark has searched |
| Evaluated ahead, at home | It is a cheap step of a stream, or takes under 2 µs | The home does it once for all readers |
| Lent to whoever fetches it | Its code takes over 100 µs, or waits for other work | The asker is idle, and the home is not |

A thunk that is lent leaves a recipe at home, for repair. The root is lent nothing that it fetches, and takes a copy only
if it has nearly all that the copy's variables reach, since those have no route.

Evaluating ahead has 0.5 ms a thunk and 0.5 ms a packet, and more in a scan. It enters a tree only if readers scan it, or ask
for two thirds of what is left out, since a tree may have no end. It follows a stream whichever field holds the tail. Before a spark's result is written back, those of its cheap thunks
are evaluated whose codes readers have wanted. The root is lent nothing, so once it has asked for 16 dearer thunks of one code, its scans are also
given those that take under a round trip, for up to eight round trips a packet.

A thunk that is entered ahead and waits for other work can no longer be lent, so a packet stops guessing at the third.

Nothing may ever read what is evaluated ahead, and no collection can take it back. So its memory is bounded:

| Rule | Why |
| --- | --- |
| The root may use 1/64 of the job's memory limit, and the other nodes share as much again | One reader may come to hold a copy of it all |
| A node is credited only what a collection proves to be gone, and nothing that it has sent away | The copy may live on |
| A thunk that is about to make a larger object than is left stops there, until something needs it | One array can have any size |
| Beyond that allowance a fetch gets 128 bytes of it, 16 for each neighbour that it needs, and twice what its reader has read of the last packet | A long list still takes few round trips |
| In a heap that is half full, a fetch gets only its neighbours and twice what was read, and may allocate a sixteenth of what is free | A lazy table or list must not cost a round trip an entry |

Evaluating ahead stops the node, and ends at the first wait. So once a scan has read 2 kB of a list in one go, a **forerunner** goes on from the end of what is sent. It is
an ordinary speculative task, which enters the spine and those elements that take under 2 µs, while the reader reads.

| When it meets | Then |
| --- | --- |
| Twice what its reader has just read, or 200 ns for each of those bytes | It ends |
| A cell that takes over 8 ms, or 1/64 of the memory limit in all | It sleeps until something needs that cell |
| A half-full node | None is started |
| A failure | That stays in its thunk, for whoever reads so far |
| A snapshot | It ends with the cell that it is in |
| A death, `ST`, `minimise` or a selector | It is a task like any other |

From `main`'s first spark on, in a cluster of several nodes, each evaluator spends about 1% of its time watching thunks. A thunk **costs** its own time,
and that of the thunks that it makes and forces itself. Its **family** is every code that it leaves unevaluated in a result, directly or not. A code is
cheap if it and its family are within these limits in seven of eight samples.

| Part | Limit |
| --- | --- |
| A node of a tree, a thunk that makes an array of thunks, and every code in the family | The round trip, rounded up to 0.75, 1.5, 3 or 6 ms |
| Any thunk whose values are passed on | Twice that |
| Any other thunk | 25 µs, since every reader repeats it and all that it needs |

None in the family may be sparked. One may make sparks only if its values are passed on, since it then leaves no work behind. Each code needs eight
samples, but for those of a tree that its readers hardly ever need. A node that is sent a copy takes the sender's word, until it has samples of its own.

A home grows a memo trie or a game tree faster than it can pack it. So after `main` has made sparks, the root keeps a recipe for the first shared
thunks that are evaluated. If one has made a cheap tree, the recipe is sent in place of the tree, and each reader grows its own. A lazy table of lazy rows counts as a tree.

| Rule | Why |
| --- | --- |
| The thunk must have made the value, and not found it | The recipe stands for the value even among its own variables |
| A recipe that nobody has asked for in 1 s is dropped | The tree may have been much work since. It then moves as data |
| A subtree that a lent thunk takes goes by its path, if it is among the top 2,048 objects | The borrower has the same **branch**, or grows it |
| A reader keeps its tree while the home's own tasks can reach it | One machine would keep it too. Otherwise it is garbage behind the search |

An array of 256 cheap thunks or more travels as one copy, with no address for each. An element takes 5 to 15 bytes, and a run of up to 127 whose numbers rise evenly takes as many in all.
It goes only to a node that asks for it, once its elements have been sampled, which may take 8 ms. Its neighbours of up to 16,384 elements go along, as the rows of a table do.

Each node of a run has its own copy of one table, from 128-bit hashes to values. The cells of lazy arrays, the copies in a `Map` and the values below a
tree's recipe are its **entries**, for the four dearest codes that cost 0.6 µs or more. An evaluator looks such a thunk up as it enters it:

| The entry | The task |
| --- | --- |
| Has a value | Takes it |
| Is **claimed**, since it was under way on another node at the end of a slice | Waits, until the claim lapses: after 50 ms, or an eighth of the run's age if that is less. Other sparks run meanwhile |
| Is absent | Evaluates it, and the node pushes the value to the others |

A code that costs 50 µs or more is **dear**: entering its entry ends the slice, so the claim leaves at once.

Memo tables are tables of the same kind, whose keys the program gives. Every entry is a hint. It may come late or be dropped, and then it is computed again.

A **key** is the hash of the thunk's code and variables, spelt out. What is too large for that goes by its address, or by a name that came with its array. A copy
that is no part of a tree goes by its own address. A variable of up to 256 words that is evaluated throughout goes by its contents, whatever name it has.

A **value** must be evaluated throughout, and hold no function. Each subtree of over 128 bytes is a **part**: an entry of its own, named by its hash. A node
sends and builds each part once, so a parse tree that points into other cells shares them on every node. A value may have a word outside known parts for
each 10 ns that it took, up to 2,048.

| Bound | Rule |
| --- | --- |
| Members | Nodes push straight to each other, in groups of up to 32. The root forms the groups, belongs to the first, and sends its own copy to those who join that late |
| Traffic | At most half of a link, and 128 MB/s. Letters to one node are 0.1 ms apart for each member, and up to 16 times that while few entries are claimed or repeated. Before a loan or a write-back, a quarter of the least will do. What waits beyond 1 MiB is dropped |
| Time | A node stops taking entries once they have cost it 50 ms more than they have saved, and tries again after 2.5 s. One without work keeps taking them. If no member takes any, none is looked up |
| Memory | As for memo tables, up to half of the job's limit, at 32 to 64 bytes an entry, beside a value of over 8 bytes. Beyond that, a sixty-fourth of the table at a time loses half of its entries |

Keys and values are coded by the evaluator that needs them. The loop sends and files letters without a pause. The rules are in `src/policy/pushing.h`.
A letter begins with the byte 0xfe, or 0xfd and a memo table's name. Then come its subject (changes, a greeting, the members of a group or a farewell), and whether its sender wants entries and uses the table. A change is a key, and then 0 for a claim
that is withdrawn, 1 for a claim, or 2 plus the length of the value that follows.

| When it meets | Then |
| --- | --- |
| A death | That node's claims lapse, and what it had not pushed is computed again |
| A full node | The table is dropped, with its names and parts |
| A snapshot | No entry is kept. A task that waits for one enters its thunk again |
| A failure | It is never an entry. The claim is withdrawn, and each node that needs the thunk fails by itself |
| A cycle of waits | The claims lapse, so one node comes to hold the whole cycle, and finds `<<loop>>` |
| `ST` | A value that reaches a reference is not pushed |
| `minimise` | An attempt that is given up leaves its claims to lapse |
| A selector | It is spelt out in a key like any thunk. A value with one in it is not pushed |
| An overrun | An entry that proves expensive overruns like any other copy, so it is evaluated to its end once. A dear one is spared for the first half of its claim's life, unless another node has claimed it too |

## Memo tables

Each node has its own copy of a table, outside the heap. It is a write-once table, in which a lookup takes no lock. A key of one word stands for itself, and any
other goes by a 120-bit hash. The code is in `src/memo` and `src/graph/hints/memo`.

| An entry that is | Is |
| --- | --- |
| Under way on this node | A thunk, for which other threads wait. So a node evaluates it once |
| Absent | Begun at once, with no question to any other node |
| Finished | Pushed to the other nodes that use the table, in batches, unless it is over 256 KiB |
| Under way for four round trips, and at least 3 ms | **Claimed** at the node that its key's hash chooses, its **owner** |

The first claim stands. A node that claims later sets its evaluation aside, and asks the first for the value, as in an overrun. So
500 nodes that need one expensive entry wait for one evaluation. The owner keeps the value if it is under 1 MiB, and answers later claims with it, even when every other copy has been dropped.

A table that only one node uses sends nothing. One that several use stays on all of them while its function is alive on any.

| Bound | Rule |
| --- | --- |
| Memory | A table takes about 300 bytes for as long as its function lives, and 3 kB more from 192 entries on. An entry takes 32 to 64 bytes, and its result's flat form unless that is one word or under 8 bytes. A job's tables together may have half of its limit on each node, and less once they and the live data pass five eighths, down to 1/32 |
| Beyond that | The largest table drops half of the entries of one of its shards, at random, until there is room. What a node keeps as an owner goes last |
| Traffic | As for any write-once table: groups of 32 nodes, half of a link, and none to a node that has stopped gaining by it |

| When it meets | Then |
| --- | --- |
| A death | What that node had not pushed is computed again. Whoever waited for its claim goes on, and claims the entry anew |
| A full node | Entries are dropped before anything is evicted. One that is under way is never dropped |
| A snapshot | No finished entry is kept. Evaluations that were set aside go on |
| A failure | It is never stored or pushed. Those who wait for the entry fail with it |
| A cycle of waits between nodes | An evaluation that was set aside goes on. Each gives way twice at most, so the cycle is found |
| A deep recursion | To set an entry aside copies the stack above it. So a stack of over 8 kB is split at a limited rate, and not again while it is set aside |
| Sparks inside an entry | They stay lent while it is set aside, and are garbage once the value has come |
| `minimise` | An entry that an overdue attempt had begun goes on when something else needs it |
| `ST`, a selector, a table | Nothing special: a result is evaluated throughout, and holds no reference |
