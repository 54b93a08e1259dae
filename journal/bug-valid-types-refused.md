# Valid uses of listed extensions were refused

Cases: compiler-17, reports-10, and parts of reports-9 and user-6. Found by the testers of the compiler and of the language, and by the one who read other compilers' bug reports, models.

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
| An overloaded pattern binding, or local constant under `Strict` | [It is generalised](bug-overloaded-patterns.md) |

**Open.** A polymorphic `let` in a parallel comprehension (user-6). A branch's variables travel in tuples, which cannot hold a polymorphic type. Nor can the `Maybe` of
a pattern synonym's matcher hold an existential one, or over 15 arguments: those two errors now name the limit.

**Tests.** `tests/programs/verdicts/extensions.txt`.

**Cost.** A cyclic dictionary is passed at run time.
