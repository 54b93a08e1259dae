# A given equality on a family is forgotten once its argument is refined

Case: types-2. Found by the tester of types and kernels, a model.

**How it shows.** Under `Elem c ~ Int`, a match says `c ~ [b]`. Nothing then says `b ~ Int`, so an overlappable instance is taken, or a valid program is refused.

**Cause.** An assumption was stored once, and never looked at again. One that would loop, such as `c ~ [Elem c]`, was dropped in silence. The choice of an instance took a rigid variable to differ from every type.

**Fix.** After each equality, every stored assumption is reduced without itself, and what follows is assumed, for a bounded number of rounds. That is still less than GHC finds. So under any assumption on a family, or with a family that is stuck,
an instance is refused if a narrower one could come to match.

**Tests.** The cases on given families in `tests/programs/verdicts/choices.txt`.

**Cost.** Under such a given, a valid choice of the general instance for an existential type is refused.
