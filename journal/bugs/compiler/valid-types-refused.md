# Valid uses of listed extensions were refused

Cases: compiler-17, reports-10, user-33, user-34, user-36, user-41, user-42, user-43, and parts of reports-9 and user-6. Found by the testers of the compiler and of the language, and by the one who read other compilers' bug reports, models.

**How it showed.** Each got an ordinary error, where GHC runs it. Each had its own cause.

| Form | Fix |
| --- | --- |
| An update of a polymorphic field | If one constructor has the fields, the values go straight into it |
| A given that an instance's dependency contradicts | A given that fits is used before any improvement |
| `via` for a data type | Each method is coerced, in place of comparing the types |
| Standalone deriving for an existential or an empty type | The code is generated and checked |
| A dependency from a superclass, in a signature | The check for ambiguity follows superclasses |
| `@(Maybe _)`; an argument after a block; a builder with fewer arguments | The parser takes them |
| `Proxy Maybe`; a phantom parameter in `coerce`; a default for strings; a field of a qualified constructor | As in GHC |
| An instance that leads back to itself, such as `Show (Fix f)` | A goal that recurs is given the dictionary that is being made. That is a `letrec`, and never counts as known, so a `Coercible` that is taken from it loops and converts nothing |
| An overloaded pattern binding, or local constant under `Strict` | [It is generalised](overloaded-patterns.md) |
| A polymorphic `let` in a parallel comprehension. Where its uses agreed it silently took one type (user-33) | It leaves its branch uninstantiated, and the variable that receives it gets its scheme. On the way its type is made of the scheme's free variables, so none escapes |
| A name that left a branch lost its fixity and closedness, and silently gave other numbers (user-35) | The variable that receives it takes both |
| A method's own `forall` did not reach its default's body, which was refused or silently printed `1` for `1.0` (user-37) | It is in scope there, after the class's parameters |
| A local function whose state only an outer monad fixes (user-34) | A variable that outer types determine by a dependency is left to the outer binding, and not defaulted |
| The first fix for that lifted such a variable before generalising, which refused functions that 0.3.0 ran (user-36) | As in GHC, outer variables also connect a constraint to a function's type, and it is generalised over. Only what is left is lifted |
| `print "a"` under `OverloadedStrings` (user-41) | `String` is among the standard defaults |
| A parameter whose kind only its signature gives (user-42) | A written kind settles what no use has |
| A function of a higher rank in a branch, or as a right section's operator (user-43) | It leaves its branch as a polymorphic one does. The section takes the operator's first parameter |
| `printf` after an existential match, in a monad that is not yet known (user-43) | A predicate that no default settles waits for its outer unknown type |
| Standalone `Functor` for an existential type (user-43) | The code is generated and checked |

**Open.** A type argument follows only a name, and no variable stands for a class (user-43). Both would need types that keep more of what was written.
A variable of existential type cannot leave its branch. Nor can a pattern synonym have over 15 arguments: those two errors
name the limit.

**Tests.** `tests/programs/verdicts/extensions.txt`.

**Cost.** A cyclic dictionary is passed at run time, and so are those of an overloaded `let` that leaves its branch.
