# Profiles of the heap, and of local functions

**Status:** in use.

**Problem.** A job that kept a list by reading it twice failed with "100% evaluated data", and a slow local helper showed as "98.5% Main.score". Neither told its author what to change.

## When to look at the heap

| Option | Verdict |
| --- | --- |
| A request that has every worker survey its heap | Not built. It needs a new message down the job's tree, stops each node for a collection on one thread, and says nothing of a job that has ended |
| Make one major collection in a hundred a survey | Not built. A job that builds its heap and ends would be seen only while small |
| Read marked chunks after a major collection | Not built. Only data that has survived twice is marked, and copied chunks have holes |
| **Send short bursts of slots down the collector's slow path** | Chosen. 32 slots in at least 4,096, and about 128 bursts in all. The inner loop is unchanged. Objects that always take the slow path are counted |

On the list above, the sample and the full survey both gave 53% cells and 47% `Game`. Its cost was not timed.
The slow path had only ever run on one thread, and stored its slot plainly. ThreadSanitizer found that.

## Naming a constructor

An object's header has its constructor's position and its numbers of fields, and no type. A type in each header would make equal values of two programs differ, and there are no spare bits.
So the compiler lists the constructors that the program makes, and a row names all that have its shape. `:` often shares one with some library type.

## Local functions

The first version gave each local function a row of its own. A function whose time lay in 400 local ones then lost its place at the head, which a test forbids. They are now listed below it.

A library loop that was inlined has none of the program's variables. I first named it after the local function around it. That was wrong: the optimiser puts the rest of a
computation inside the function before it, so `dear`'s time went to `cheap`. Such a loop now has the library function's name, which cannot mislead.
