# A thunk in a large cyclic graph had no route

Case: region-1. Found by the tester of the global heap, a model.

**How it showed.** The death of a node other than the root sent the whole job back, where one repair should have done.

**Cause.** A graph is written depth-first, and a reference got the route on which it was first met. That wandered through the graph, and was dropped at 4,096 links.

**Fix.** If over 256 objects of a graph lie on those ways, its reader finds the shortest ones, breadth-first.

**Cost.** A hash table of the graph's objects while it is decoded. A graph without thunks or mentions costs nothing more.

**Test.** `LostRegions.AThunkInALargeCyclicGraphIsRepairedByItsShortestWay`.
