# Hot thunks and constants

**Status:** in use. The manual has the present details.

**Problem.** On 1,000 processes the busiest node sent 11.5 copies of a let-bound table and 88 of a top-level one, and the home
opened a connection to 404 of 437 readers. The simulator showed 6 copies. There a reader is never far behind its relay.

## Redirects, or links that are open

A redirect spares the home the bytes, but every reader must ask it first, and every relay that fails sends a reader back for the
whole value. A relay can fail without any fault, if it has dropped the value between two sparks: only inputs that came evaluated were
cached. I changed that and the tree together, so I do not know how much of the 88 each explains.

| Design | Contacts of the busiest node | Copies from the home; from any node |
| --- | --- | --- |
| Everyone asks the home, and is redirected (real processes) | 404 | Not counted; 11.5 and 88 |
| An input is asked of its lender, a constant of the parent in the job's tree; then redirects | 31 and 25 | 3; 7 and 5 |

The chain of lenders is also the chain of holds, so it has no dead ends. It costs a private input one more copy for each time that
its spark was passed on, so only jobs of over 64 nodes use it. A relay passes a loan on to whoever asked, or the root's six
children would evaluate every thunk in a top-level table.

## Where a constant lives

The starting design chose the home by rendezvous hashing. I built that (107198e, removed in 6081c27) and expected it to lose. On
64 top-level tables of 30 ms each, read by 800 sparks, it won by six to fifteen times. The root was supposed to lend a slow
constant, but it learns cost by code, and a constant's code runs once. So it began all 64 itself.

| Simulated, 0.3 ms | 64 tables, 32 nodes | 200 nodes | One table, 560 nodes: time, contacts |
| --- | --- | --- | --- |
| The root | 1.9 s | 2.1 s | 0.25 s, 24 |
| Rendezvous hashing | 0.32 s | 0.13 s | 0.29 s, 474 |
| The root, which lends all constants after one slow one (875ecbf) | 0.21 s | 0.25 s | 0.21 s, 24 |

The last is kept, though hashing is twice as fast on 200 nodes. A hashed home has no tree of open links below it. And the root
starts alone, before it has a roster, so a constant that it has begun would be evaluated a second time at its home.

My first version of it still took 2 s now and then: the attempts were interrupted before they overran, so all began before any was
known to be slow.

## Within a second

Not on one machine. 585 readers took 2.9 s and 561 took 1.9 s on 16 cores, which encrypt 1 GB and fault in 4 GB of heap meanwhile.
That is 55 to 80 ms of processor time a reader, of which the kernel has about 40% and packing and unpacking a sixth. With a core
a node the simulator gives 0.16 to 0.2 s for either design.

Waiters did burn processor time: kept work woke each every few milliseconds. What is left is heartbeats and the job's counters.

## Beside a stream

A test that holds back all bulk messages found that a small reply went as bulk if it named anything that the reader had been
sent, while any bulk was on its way. It now does so only if that bulk brings the very object (98b26ab).
