# GADTs and `~`

**Status:** in use. The manual has the present details.

Proof searches are written with GADTs, and the type checker had none. It unifies eagerly, and Core has no types.

## Checking

| Option | Outcome |
| --- | --- |
| Generate constraints and solve implications, as GHC does | Not built: it replaces the whole checker |
| Link rigid variables for the length of a branch, and forbid it to touch outer unknowns | Refuses every `where` binding that matches a GADT and learns its type from a later use, which GHC accepts |
| The same, but outer unknowns get temporary links, which are checked again later | Chosen. About 130 lines |

Of the first 32 programs with GHC's verdicts, four failed, each for a wrong guess:

- We took the subject's type to be known at the match. A local function without a signature does not know it, so there even outer rigid variables get temporary links (two programs).
- We lifted a branch's own unknowns as a lasting link would. Then `[]` could not be a list of the branch's hidden type.
- An equality that is a superclass of a wanted class must settle types. Giving `~` a functional dependency did that with no further code.

## Optimising

The optimiser takes a variable to have one representation. With GADTs `x :: a` is an `Int` in one branch and a pair in the next, and a copy for `a = Bool`
has dead branches that are ill-typed. Demand analysis, result analysis, arity, floating, speculation and the compile-time interpreter could each go wrong.

We did not audit those six, since the next pass would break the audit. Instead whatever crosses a branch's border goes through the identity function in the
equality's dictionary, as `coerce` under a given `Coercible` already did. It costs an unknown call for each crossing. A result crosses as a function, so tail calls stay.

## What an attack found

111 further programs, with GHC's verdicts, gave no way to convert one type to another. Two gave another value than GHC's. Derived `Foldable` missed a field when a constructor repeats a variable.
And promoted kinds, which are all `*` here, can decide between overlapping instances, so such a choice is now refused. Real kinds would lift that, and `PolyKinds` too.
