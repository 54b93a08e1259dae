"""Generates programs of loops over arrays and references, from a seed.

A program takes a size and a number, and prints a checksum for each kernel. The kernel of that number, if there is one,
oversteps an array's bounds at one place, so that only one message is right.
"""

import random
from dataclasses import dataclass

PRELUDE = """{-# LANGUAGE BangPatterns, FlexibleContexts, ScopedTypeVariables #-}
import Control.Monad
import Control.Monad.ST
import Data.Array.Base (unsafeAt, unsafeRead, unsafeWrite)
import Data.Array.ST
import Data.Array.Unboxed
import Data.Int
import Data.STRef
import Data.Word
import System.Environment

data Lazy a = Lazy { lazily :: a, _other :: Int }
data Strict a = Strict { _first :: !Int, strictly :: !a }

data Some = Table (UArray Int Int) | Number Int | Pair (Int, Int)

loop :: Monad m => Int -> Int -> (Int -> m ()) -> m ()
loop from to f = when (from <= to) (f from >> loop (from + 1) to f)

while :: Monad m => m Bool -> m () -> m ()
while test body = test >>= \\going -> when going (body >> while test body)

hide :: a -> a
{-# NOINLINE hide #-}
hide x = x

litter :: Int -> Int
{-# NOINLINE litter #-}
litter k = length (hide (reverse [k .. k + 3000]))

some :: Int -> Some
{-# NOINLINE some #-}
some k = case k `mod` 3 of { 0 -> Table (listArray (0, 2) [k ..]); 1 -> Number k; _ -> Pair (k, k) }

-- Its result comes back in registers, of which one holds no array if it is Nothing.
perhaps :: Int -> Maybe (UArray Int Int)
{-# NOINLINE perhaps #-}
perhaps k = if even k then Nothing else Just (hide (listArray (0, 2) [k ..]))

squares, many :: UArray Int Int
squares = listArray (0, 9) [i * i | i <- [0 ..]]
many = listArray (-3, 20000) [i * 7 `mod` 1001 | i <- [0 ..]]
"""

# For each type: how an Int becomes one, and how it becomes an Int.
ITEMS = {
    "Int": ("id", "id"), "Int32": ("fromIntegral", "fromIntegral"), "Word8": ("fromIntegral", "fromIntegral"),
    "Int16": ("fromIntegral", "fromIntegral"), "Word64": ("fromIntegral", "fromIntegral"), "Bool": ("odd", "fromEnum"),
    "Double": ("(fromIntegral . (`mod` 4096))", "truncate"), "Char": ("(toEnum . (`mod` 4096))", "fromEnum"),
}


def tuple_of(parts: list[str]) -> str:
    return "(" + ", ".join(parts) + ")"


@dataclass(frozen=True)
class Array:
    text: str  # An expression for it, or else the name of a reference that holds it.
    item: str
    spans: list[tuple[int, str]]  # The first index and the length of each dimension.
    is_mutable: bool
    is_held: bool = False

    def bounds(self) -> str:
        return tuple_of([tuple_of([f"({low})" for low, _ in self.spans]),
                         tuple_of([f"({low}) + {count} - 1" for low, count in self.spans])])

    def size(self) -> str:
        return "(" + " * ".join(count for _, count in self.spans) + ")"


class Kernel:
    def __init__(self, rng: random.Random, number: int) -> None:
        self.rng = rng
        self.name = f"kernel{number}"
        self.names = 0
        self.setup: list[str] = []
        self.arrays = [self.new_array() for _ in range(rng.randint(2, 4))]

    def fresh(self, prefix: str) -> str:
        self.names += 1
        return f"{prefix}{self.names}"

    def new_array(self) -> Array:
        rng = self.rng
        name, item, is_mutable = self.fresh("a"), rng.choice(list(ITEMS)), rng.random() < 0.7
        spans = [(rng.choice([0, 0, 1, -2]), rng.choice(["n", "(n + 1)", "3", "(2 * n)", "65"][:5 if d == 0 else 3]))
                 for d in range(rng.choice([1, 1, 1, 2, 2, 3]))]
        array = Array(name, item, spans, is_mutable)
        index = tuple_of(["Int"] * len(spans))
        kind = rng.choice(["U", "U", "U", ""]) + "Array"
        contents = f"{array.bounds()} (map {ITEMS[item][0]} [n, 3 * n + 1 ..])"
        new = f"(newListArray {contents} :: ST s (ST{kind} s {index} {item}))"
        frozen = f"listArray {contents} :: {kind} {index} {item}"
        self.setup.append(f"{name} <- {new}" if is_mutable else f"let {name} = {frozen}")
        holder = rng.choice(["plain", "plain", "hidden", "lazy", "strict", "nested", "reference"])
        if holder == "reference" and is_mutable:
            self.setup += [f"{name}r <- newSTRef {name}", f"let {name}new = {new}"]
            return Array(name, item, spans, True, True)
        made, taken = {"hidden": ("{}", "{}"), "lazy": ("Lazy (hide {}) n", "lazily {}"),
                       "strict": ("Strict n {}", "strictly {}"),
                       "nested": ("Strict n (Lazy {} n)", "lazily (strictly {})")}.get(holder, ("", ""))
        if not made:
            return array
        self.setup.append(f"let {name}h = hide ({made.format(name)})")
        return Array("(" + taken.format(name + "h") + ")", item, spans, is_mutable)

    def number(self, known: list[str]) -> str:
        a, b = self.rng.choice(known), self.rng.choice(known + ["n", "late", "5"])
        return self.rng.choice([a, f"({a} + {b})", f"({a} * 3 - {b})", f"(max {a} {b})", f"(min {a} ({b} - 2))"])

    def index(self, array: Array, known: list[str]) -> list[str]:
        return [f"({low}) + " + self.rng.choice([f"{self.number(known)} `mod` {count}"] * 3 + ["0", f"{count} - 1"])
                for low, count in array.spans]

    def access(self, array: Array, index: list[str] | None, known: list[str]) -> list[str]:
        """Reads or writes at the index, or else anywhere. It adds what it reads to `known`."""
        name, before = array.text, []
        if array.is_held:
            name = self.fresh("held")
            before = [f"{name} <- readSTRef {array.text}r"]
        is_flat = index is None and self.rng.random() < 0.25
        anywhere = [f"{self.number(known)} `mod` {array.size()}"]
        place = tuple_of(anywhere if is_flat else index or self.index(array, known))
        into, out_of = ITEMS[array.item]
        if array.is_mutable and self.rng.random() < 0.4:
            write = "unsafeWrite" if is_flat else "writeArray"
            return before + [f"{write} {name} {place} $! {into} {self.number(known)}"]
        known.append(self.fresh("x"))
        if array.is_mutable:
            read = f"{out_of} <$> {'unsafeRead' if is_flat else 'readArray'} {name} {place}"
        else:
            read = f"return ({out_of} ({name} {'`unsafeAt`' if is_flat else '!'} {place}))"
        return before + [f"!({known[-1]} :: Int) <- {read}", f"note {known[-1]}"]

    def statement(self, known: list[str], depth: int) -> list[str]:
        rng = self.rng
        x, array, roll = self.number(known), rng.choice(self.arrays), rng.random()
        if roll < 0.5:
            return self.access(array, None, known)
        if roll < 0.65 and depth < 3:
            return [f"if {x} `mod` 3 == 0 then {self.block(known, depth)} else {self.block(known, depth)}"]
        if roll < 0.75 and depth < 2:
            i = self.fresh("i")
            return [self.loop(i, "1", rng.choice(["3", f"({x} `mod` 4)"]), self.block(known + [i], depth))]
        if array.is_held and roll < 0.85:
            return [f"when ({x} `mod` 5 == 0) ({array.text}new >>= writeSTRef {array.text}r)"]
        return [rng.choice([
            f"when ({x} `mod` 4 == 0) (note (litter {known[0]}))", f"note (squares ! ({x} `mod` 10))",
            f"note (many ! ({x} `mod` 20000))", f"when ({known[0]} == 12345) (note (broken ! {x}))",
            f"when ({known[0]} == 12345) (readArray empty {x} >>= note)",
            f"when ({known[0]} == 12345) (note (squares ! n))", f"when ({known[0]} == 12345) (note never)",
            f"forM_ optional (\\t -> note (t ! ({x} `mod` 3)))",
            f"case thing of {{ Table t -> note (t ! ({x} `mod` 3)); Number k -> note k; Pair (_, k) -> note k }}"])]

    def block(self, known: list[str], depth: int, middle: list[str] | None = None) -> str:
        known = list(known)
        lines = [line for _ in range(self.rng.randint(0, 2)) for line in self.statement(known, depth + 1)]
        lines += middle or []
        return "(do { " + "; ".join(lines + self.statement(known, depth + 1) + ["return ()"]) + " })"

    def loop(self, i: str, low: str, high: str, body: str) -> str:
        go = self.fresh("go")
        return self.rng.choice([
            f"forM_ [{low} .. {high}] (\\{i} -> {body})", f"forM_ [{high}, {high} - 1 .. {low}] (\\{i} -> {body})",
            f"forM_ (hide [{low} .. {high}]) (\\{i} -> {body})", f"loop ({low}) ({high}) (\\{i} -> {body})",
            f"(let {{ {go} !{i} = if {i} > {high} then return () else {body} >> {go} ({i} + 1) }} in {go} ({low}))",
            f"(let {{ {go} !{i} = unless ({i} == {high} + 1) ({body} >> {go} ({i} + 1)) }} in {go} ({low}))",
            f"(let {{ {go} !{i} = when ({i} < {high} + 1) ({body} >> {go} ({i} + 1)) }} in {go} ({low}))",
            f"(let {{ {go} !{i} = when ({i} >= {low}) ({body} >> {go} ({i} - 1)) }} in {go} ({high}))",
            f"(let {{ {go} !{i} = {body} >> when ({low} < {i}) ({go} ({i} - 1)) }} in {go} (max {low} {high}))",
            f"(let {{ {go} !{i} = {body} >> when ({high} >= {i} + 1) ({go} ({i} + 1)) }} in {go} ({low}))",
            f"(let {{ {go} !{i} = {body} >> when ({i} <= {high} - 1) ({go} ({i} + 1)) }} in {go} ({low}))",
            f"foldM (\\ !t {i} -> {body} >> return (t + {i})) 0 [{low} .. {high}] >>= note",
            f"newSTRef ({low}) >>= \\{go} -> while ((<= {high}) <$> readSTRef {go}) "
            f"(readSTRef {go} >>= \\{i} -> {body} >> writeSTRef {go} ({i} + 1))"])

    def sweep(self, over: str) -> str:
        """A loop along one dimension of an array. Its index, or another, goes `over` places too far."""
        rng = self.rng
        array, i = rng.choice(self.arrays), self.fresh("i")
        along, wrong = rng.randrange(len(array.spans)), rng.randrange(len(array.spans))
        ends = [[f"({low})", f"(({low}) + {count} - 1)"] for low, count in array.spans]
        side = rng.randrange(2)
        ends[wrong][side] = f"({ends[wrong][side]} {'-+'[side]} {over})"
        shift = rng.choice([0, 0, 1, -1])
        index = [f"{i} - ({shift})" if d == along else pair[side] for d, pair in enumerate(ends)]
        low, high = (f"({end} + ({shift}))" for end in ends[along])
        return self.loop(i, low, high, self.block([i], 0, self.access(array, index, [i])))

    def text(self) -> str:
        sweeps = [self.sweep("0") for _ in range(self.rng.randint(0, 1))] + [self.sweep("over")]
        dumps = [f"readSTRef {array.text}r >>= getElems" if array.is_held else f"getElems {array.text}"
                 for array in self.arrays]
        lines = ["total <- newSTRef (0 :: Int)", "let note k = modifySTRef' total (\\t -> t * 31 + k)",
                 "empty <- newArray (1, n - n) 0 :: ST s (STUArray s Int Int)",
                 'let { broken = hide (error "broken") :: UArray Int Int; never = hide (error "never") :: Int }',
                 "let late = litter n", *self.setup,
                 f"let {{ thing = some (n + {self.rng.randrange(3)}); !optional = perhaps n }}", *sweeps]
        lines += [f"{dump} >>= mapM_ (note . {ITEMS[array.item][1]})"
                  for dump, array in zip(dumps, self.arrays) if array.is_mutable]
        head = [f"{self.name} :: forall s. Int -> Int -> ST s Int", f"{{-# NOINLINE {self.name} #-}}",
                f"{self.name} n over = do"]
        return "\n".join(head + ["  " + line for line in lines + ["readSTRef total"]])


def program(seed: int, kernels: int) -> str:
    rng = random.Random(seed)
    main = ["main :: IO ()", "main = do", "  [n, wrong] <- map read <$> getArgs"]
    main += [f"  print (runST (kernel{k} n (fromEnum (wrong == {k}))))" for k in range(kernels)]
    return "\n\n".join([PRELUDE, *(Kernel(rng, k).text() for k in range(kernels)), "\n".join(main)]) + "\n"
