"""Seeded programs that aim at single rules of the optimiser, with numbers, constructors and bounds of every kind.

Each traces its results, and then fails, so that one run shows both. `loops SEED` or `terms SEED` prints one.
"""

import random
import sys

WHOLE = ["Int", "Word", "Int8", "Int16", "Int32", "Int64", "Word8", "Word16", "Word32", "Word64"]
HEADER = """\
{-# LANGUAGE BangPatterns, FlexibleContexts #-}
import Control.Monad
import Control.Monad.ST
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array.ST
import Data.Bits
import Data.IORef
import Data.Int
import Data.List
import qualified Data.Vector.Unboxed as U
import qualified Data.Vector.Unboxed.Mutable as M
import Data.Word
import Debug.Trace

data Colour = Red | Green | Blue | Grey deriving (Eq, Enum)
data Shape = Dot | Line !Int | Box !Shape Int

{-# NOINLINE opaque #-}
opaque :: a -> a
opaque x = x

digest :: Show a => a -> Int
digest = foldl' (\\h c -> 31 * h + fromEnum c) 0 . show
"""
# A type, its value for each small number `z`, and its patterns.
SUBJECTS = [
    ("Int", "z - 2", ["0", "1", "2", "(-1)", "3"]),
    ("Int", "[minBound, maxBound, 0, 1, 2 ^ 32, 2 ^ 32 + 1] !! mod z 6", ["0", "1", "4294967296"]),
    ("Word", "fromIntegral (z - 1)", ["0", "1", "2", "18446744073709551615"]),
    ("Word8", "fromIntegral (z + 254)", ["0", "1", "255"]),
    ("Integer", "toInteger (z - 1) * 2 ^ (64 * div z 4)", ["0", "1", "2"]),
    ("Double", "[0, -0, 1, 0 / 0, 2] !! mod z 5", ["0", "1"]),
    ("Char", "toEnum (mod z 4)", ["'\\0'", "'\\1'", "'\\2'"]),
    ("Bool", "odd z", ["True", "False"]),
    ("Ordering", "toEnum (mod z 3)", ["LT", "EQ", "GT"]),
    ("Colour", "toEnum (mod z 4)", ["Red", "Green", "Blue", "Grey"]),
    ("Maybe Int", "if even z then Nothing else Just (div z 2)", ["Nothing", "(Just _)", "(Just 1)"]),
    ("Either Int Int", "(if even z then Left else Right) (div z 2)", ["(Left _)", "(Right _)", "(Right 0)"]),
    ("[Int]", "[1 .. mod z 3]", ["[]", "(_ : _)", "[_]"]),
    ("Shape", "[Dot, Line 1, Box Dot undefined, Line 0] !! mod z 4", ["Dot", "(Line _)", "(Line 1)", "(Box _ _)"]),
]
NUMBERS = ["0", "1", "2", "3", "7", "(-1)", "63", "255", "4294967296", "minBound", "maxBound"]
RELATIONS = ["<", "<=", "==", "/=", ">", ">="]


class Writer(random.Random):
    def number(self, names: list[str], size: int = 2) -> str:
        """An Int."""
        if size <= 0:
            return self.choice(names) if self.random() < 0.75 else f"({self.choice(NUMBERS)} :: Int)"
        a, b, narrow = self.number(names, size - 1), self.number(names, size - 2), self.choice(WHOLE)
        return self.choice([
            f"({a} + {b})", f"({a} - {b})", f"({a} * {b})", f"xor {a} {b}", f"({a} .&. {b})", f"({a} .|. {b})",
            f"min {a} {b}", f"max {a} {b}", f"popCount {a}", f"shiftR {a} {self.choice([1, 8, 56, 63])}",
            f"shiftL {a} {self.choice([1, 32, 56])}", f"fromIntegral (fromIntegral {a} * 3 :: {narrow}) :: Int", a,
        ]).join("()")

    def test(self, names: list[str]) -> str:
        a, b, kind = self.choice(names), self.number(names, 0), self.choice(["Int"] * 6 + WHOLE)
        return f"(fromIntegral {a} :: {kind}) {self.choice(RELATIONS)} fromIntegral {b}"

    def match(self, subject: str, patterns: list[str], bodies: list[str]) -> str:
        chosen = self.sample(patterns, len(bodies) - 1) + ["_"]
        return f"(case {subject} of {{ {'; '.join(f'{p} -> {body}' for p, body in zip(chosen, bodies))} }})"


class Loop:
    """It counts `i` through `n` rounds from `from`, over two stores that may overlap. Only `k` = 77 makes it fail."""

    def __init__(self, writer: Writer, name: str):
        self.w, self.name = writer, name
        self.subjects = [writer.choice(SUBJECTS[:4]), writer.choice(SUBJECTS)]
        self.sign = writer.choice("++-")
        self.totals = [writer.choice(["+", "+", "-", "`xor`", ".|.", ".&.", "`min`", "`max`"]) for _ in range(2)]
        self.is_array = writer.random() < 0.5
        self.reads = 0

    def place(self) -> str:
        """Within its store for up to 40 rounds, and for `k` from -9 to 9."""
        rounds = f"fromIntegral ({'i - from' if self.sign == '+' else 'from - i'})"
        index = self.w.choice([f"10 + {rounds}", f"10 + k + {rounds}", f"50 - {rounds}", f"j - k * {2 ** 40} + 10"])
        return f"{self.w.choice('ab')} ({'low + ' * self.is_array}{index})"

    def write(self, names: list[str]) -> str:
        return f"{'writeArray' if self.is_array else 'M.write'} {self.place()} (fromIntegral {self.w.number(names)})"

    def choice(self, names: list[str], bodies: list[str]) -> str:
        w = self.w
        return w.choice([
            w.match("p", self.subjects[0][2], bodies), w.match("q", self.subjects[1][2], bodies),
            w.match("p", ["0", "1"], bodies), w.match("q", self.subjects[1][2][:2], bodies),
            f"(if {w.test(['j', 'k'])} then {bodies[0]} else {bodies[1]})",
            w.match(w.choice(["k", "(j - k)", f"({names[-1]} .&. 31)"]), ["0", "1", "2", "17"], bodies),
            f"(if {w.test(names)} then {bodies[0]} else {bodies[1]})"])

    def body(self, names: list[str], size: int) -> str:
        w, action = self.w, self.w.random()
        if size <= 0:
            totals = [f"({t} {op} {w.number(names, 1)})" for t, op in zip("tu", self.totals)]
            totals[1] = w.choice([totals[1]] * 6 + [f"(if {w.test(names)} then {totals[1]} else u)"] * 3 + ["t"])
            return f"go (i {self.sign} 1) (j + 1) {' '.join(totals)}"
        if action < 0.3 or len(names) == 2:
            self.reads += 1
            x = f"x{self.reads}"
            read = f"{'readArray' if self.is_array else 'M.read'} {self.place()}"
            return f"({read} >>= \\y -> let {x} = fromIntegral y :: Int in {self.body(names + [x], size - 1)})"
        rest = self.body(names, size - 1)
        if action < 0.5:
            write = w.choice([self.write(names), self.choice(names, w.sample([self.write(names), "return ()"], 2))])
            return f"({write} >> {rest})"
        if action < 0.58:
            return f'(if k == 77 then error "{self.name}" else {rest})'
        other = w.choice([f"return (t - u + j + {size})"] * 3 + [self.body(names, 0)])
        return self.choice(names, w.sample([rest, other], 2))

    def text(self) -> str:
        w, name, is_up = self.w, self.name, self.sign == "+"
        counter, item = w.choice(["Int"] * 12 + ["Word"] * 6 + WHOLE), w.choice(WHOLE)
        far, near = ("maxBound", "minBound") if is_up else ("minBound", "maxBound")
        before = "-" if is_up else "+"
        # It ends at `to`, or just after it.
        stop, is_after = w.choice([("i == to", 0), (f"i {'>=' if is_up else '<='} to", 0), ("to - i == 0", 0),
                                   (f"i {'>' if is_up else '<'} to", 1), (f"not (to {'>=' if is_up else '<='} i)", 1)])
        start = w.choice(["45", f"{far} {before} fromIntegral n", f"{near} {self.sign} 1",
                          f"fromIntegral (maxBound :: Int) {before} 9" if counter == "Word" else "50"])
        store = f"STUArray s Int {item}" if self.is_array else f"M.MVector s {item}"
        types = " -> ".join([store, store, "Int", "Int", counter, counter, *(kind for kind, _, _ in self.subjects)])
        noise = "[fromIntegral (shiftR x 40) | x <- take 80 (iterate (\\x -> x * 6364136223846793005 + 1) {})]"
        first, second = noise.format("(n + z)"), noise.format("k")
        if self.is_array:
            stores = f"""low = {w.choice(['0', '-20', 'minBound', 'maxBound - 69'])}
  a <- newListArray (low, low + 69) {first}
  b <- if z < 3 then return a else newListArray (low, low + 69) {second}"""
            items = "(++) <$> getElems a <*> getElems b"
        else:
            stores = f"""low = 0
  whole <- U.thaw (U.fromList {first})
  other <- if z < 5 then return whole else U.thaw (U.fromList {second})
  let (a, b) = (M.slice 4 70 whole, M.slice (2 * mod z 5) 70 other)"""
            items = "(\\x y -> U.toList (x U.++ y)) <$> U.freeze whole <*> U.freeze other"
        body = self.body(["k", "j"], w.randint(2, 4))
        if w.random() < 0.5:
            subject, patterns = w.choice([("p", ["0", "1"]), ("q", self.subjects[1][2][:2])])
            body = w.match(subject, patterns, w.choice([[body, "return j"]] * 2 + [["return j", body]]))
        return f"""
{{-# NOINLINE {name} #-}}
{name} :: {types} -> ST s Int
{name} !a !b !low !k !from !to {w.choice(['p', '!p'])} q = go from (k * {2 ** 40}) 5 (k - 3)
  where
    go !i !j !t !u | {stop} = return (31 * t + u + j + fromIntegral i)
                   | otherwise = {body}

try{name} :: Int -> Int -> Int -> Int
try{name} n k z = runST $ do
  let from = {start} :: {counter}
      {stores}
  result <- {name} a b low k from (from {self.sign} fromIntegral (n - {is_after})) ({self.subjects[0][1]})
              ((\\z -> {self.subjects[1][1]}) (div z 2 + n))
  foldl' (\\h x -> 31 * h + fromIntegral x) result <$> ({items})
"""


def loops(seed: int) -> str:
    """For vector loops."""
    writer = Writer(seed)
    names = [f"loop{i}" for i in range(10)]
    trials = "".join(f'  traceIO (show ("{name}", trials try{name}))\n' for name in names)
    return HEADER + "".join(Loop(writer, name).text() for name in names) + f"""
{{-# NOINLINE trials #-}}
trials :: (Int -> Int -> Int -> Int) -> [Int]
trials try = [digest [try n (mod (5 * z + n + e) 19 - 9) z | z <- [0 .. 7], e <- [0, 7]]
             | n <- [0, 7, 8, 9, 16, 23, 40]]

main :: IO ()
main = do
{trials}  forM_ [{', '.join('try' + name for name in writer.sample(names, len(names)))}] $ \\try ->
    forM_ [0 .. 7] $ \\z -> traceIO (show (try {writer.choice(['72 0', '72 1', '16 77'])} z))
"""


class Terms:
    """Each method gives a function `name` of two Ints, of which the first is small."""

    def __init__(self, seed: int):
        self.w = Writer(seed)

    def range(self, kind: str, names: list[str]) -> str:
        """Of at most 300 items."""
        w = self.w
        if kind == "Double":
            return w.choice(["[0.5 .. 200 :: Double]", "[9, 8.25 .. -40 :: Double]", "[1 .. 0 :: Double]"])
        ends = ["maxBound", "minBound", "maxBound - 90", "minBound + 70", "0", "100"]
        a, b, c = (w.choice(ends + [f"fromIntegral {name}" for name in names]) for _ in range(3))
        return w.choice([f"[{a} - 99 .. {a} :: {kind}]", f"[{a} .. {a} + 120 :: {kind}]", f"[1 .. 127 :: {kind}]",
                         f"(take 300 [{a}, {b} .. {c} :: {kind}])"])

    def ints(self, names: list[str]) -> str:
        w = self.w
        source = f"(map fromIntegral {self.range(w.choice(WHOLE), names)} :: [Int])"
        item, test = w.number(names + ["v"]), w.test(names + ["v", "v"])
        return w.choice([source, f"(filter (\\v -> {test}) {source})", f"[{item} | v <- {source}, {test}]",
                         f"(take 9 (iterate (\\v -> {item}) 3))", f"[{w.number(names)}, {w.number(names)}]", "[]"])

    def early_exit(self, name: str) -> str:
        w = self.w
        kind, value, patterns = w.choice(SUBJECTS)
        pattern = w.choice(patterns)
        step = w.number(["a", "n", "y"], 3)
        lazy = f'(case s of {{ {pattern} -> error "{name}"; _ -> if z == 0 then error "{name}" else digest y }})'
        tests = [f"{pattern} -> 7; _ -> ", "_ | n <= 0 -> n | otherwise -> "]
        nested = "case s of { " + "case s of { ".join(w.sample(tests, 2))
        if w.random() < 0.5:
            return f"""{name} z y = go s z
  where s = {value} :: {kind}
        a = {lazy}
        go s n = {nested}a `seq` {step} + go s (n - 1) }} }}"""
        return f"""{name} z y = let s = {value} in {name}s y {lazy} s z + {name}s z (digest z) s y'
  where y' = y .&. 3
{name}s :: Int -> Int -> {kind} -> Int -> Int
{name}s y a s n = {nested}a `seq` y + {name}s {step} (if n == 1 then error "{name}" else digest a) s (n - 1) }} }}"""

    def chosen_search(self, name: str) -> str:
        w = self.w
        _, value, patterns = subject = w.choice(SUBJECTS)
        kind = w.choice(WHOLE + ["Int"] * 6 + ["Double"] * 3)
        wanted = f"(\\x -> let v = {'truncate' if kind == 'Double' else 'fromIntegral'} x :: Int in " \
                 f"{w.number(['v'])} .&. 7 {w.choice(RELATIONS)} 3)"
        limits = [w.choice(["0", "1", "50", "127", "90"]) for _ in range(2)]
        chosen = w.choice([f"[1 .. {w.match('s', patterns, limits)} :: {kind}]",
                           w.match("s", patterns, [self.range(kind, []) for _ in range(2)])])
        search = w.choice(['maybe "none" show (find {} {})', "show (length (filter {} {}))",
                           "show (y, sum (filter {} {}))", 'if any {} {} then "yes" else show z',
                           "show (foldl' (\\(!a, !b) x -> (a + x, b + 1 :: Int)) (0, 0) (filter {} {}))"])
        return f"""{name} z y = digest ({name}s z y ({value}))
{{-# NOINLINE {name}s #-}}
{name}s :: Int -> Int -> {subject[0]} -> String
{name}s z y s = {search.format(wanted, chosen)} ++ show y"""

    def drop_while(self, name: str) -> str:
        w, names = self.w, ["z", "y"]
        items = f'({self.ints(names)} ++ [1, 0, 2, 3] ++ error "{name}")'
        made = w.choice([f"map (\\v -> {w.number(['v'])} * v) {items}", f"filter (/= y .|. 64) {items}",
                         f"take 400 {items}", f"zipWith const {items} [z ..]", f"[v | v <- {items}, v /= 9]"])
        return f"{name} z y = sum (take 2 (dropWhile (\\v -> v /= 0 && {w.test(names + ['v'])}) ({made})))"

    def cut_off(self, name: str) -> str:
        w = self.w
        spark = w.choice(["sum (tries `using` parList rseq)", "sum (withStrategy (parList r0) tries)",
                          "tries `par` (spare `par` sum tries)"])
        tries = f"[{name} (z - 2) (score v) | v <- take 3 {self.ints(['z', 'y'])}]"
        sides = w.sample([f"{spark} + score z", "sum tries - score y"], 2)
        return f"""{name} z y | z <= 0 = y
           | z {w.choice(['<', '>'])} 3 = {sides[0]}
           | otherwise = {sides[1]}
  where tries = {w.choice([tries, f"let !next = z - 2 in [{name} next v | v <- [y .&. 3 .. 3]]"])}
        score v = {w.number(['v', 'y'], 3)}
        spare = if y == y then error "{name}" else z"""

    def folded_branches(self, name: str) -> str:
        w, names = self.w, ["z", "y"]
        kind, value, patterns = w.choice(SUBJECTS)
        lists = w.match(f"({value} :: {kind})", patterns, [self.ints(names) for _ in range(w.randint(2, 3))])
        step = f"if {w.test(['v', 'a'])} then {w.number(['a', 'v', 'y'], 4)} else {w.number(['a', 'v'], 4)}"
        fold = w.choice([f"foldl' (\\a v -> {step}) z", f"foldr (\\v a -> {step}) z",
                         f"(\\vs -> sum [{step} | v <- vs, a <- [z .. 3]])"])
        return f"{name} z y = {fold} {lists}"

    def count(self, name: str) -> str:
        w, items = self.w, self.ints(["z"])
        counted = w.choice([f'{items} ++ [y, error "{name}"]', f"concatMap (\\v -> [v, y]) {items}",
                            f"{items} >>= \\v -> y : replicate (v .&. y .&. 3) v", f"(y : {items}) ++ {items}"])
        return f"{name} z y = sum [length ({counted}) | y <- [y, y + 1]]"

    def ranges(self, name: str) -> str:
        """In thunks, where some have paths that only LLVM finds dead."""
        w, kind = self.w, self.w.choice(WHOLE[:2] * 3 + WHOLE)
        limits = w.sample(["a", "b", w.choice(["minBound", "maxBound"])], 3)
        items = f"[{limits[0]}, {limits[1]} .. {limits[2]} :: {kind}]"
        return f"""{name} z y = digest [sum {items} | a <- ends, b <- ends, isShort {' '.join(limits)}]
  where ends = [fromIntegral y, maxBound - fromIntegral z, minBound + fromIntegral z]
        isShort :: {kind} -> {kind} -> {kind} -> Bool
        isShort a b c = abs (toInteger c - toInteger a) < 99 * abs (toInteger b - toInteger a)"""

    def action(self) -> str:
        """Its effects follow a choice of constants."""
        w = self.w
        effect = w.choice(["modifyIORef' total (+ v)", "traceIO (show v)", "when (v == 2) (traceIO \"two\")"])
        return f"forM_ [1 .. if z {w.choice(RELATIONS)} 1 then 2 else 3] (\\v -> {effect})"

    def program(self) -> str:
        kinds = [self.early_exit, self.chosen_search] * 3 + [self.folded_branches, self.ranges] * 2
        kinds += [self.drop_while, self.cut_off, self.count]
        names = [f"{kind.__name__}{i}" for i, kind in enumerate(kinds)]
        text = "".join(f"\n{{-# NOINLINE {name} #-}}\n{name} :: Int -> Int -> Int\n{kind(name)}\n"
                       for kind, name in zip(kinds, names))
        return HEADER + text + f"""
main :: IO ()
main = do
  forM_ [{', '.join(f'("{name}", {name})' for name in names)}] $ \\(name, f) ->
    traceIO (show (name, [digest [f z y | y <- opaque [0, 1, -3, 100, minBound, maxBound]] | z <- opaque [0 .. 7]]))
  total <- newIORef (0 :: Int)
  forM_ (opaque [0 .. 3 :: Int]) $ \\z -> {self.action()} >> {self.action()}
  readIORef total >>= error . ("the end, with " ++) . show
"""


def terms(seed: int) -> str:
    """For the rules on Core: first tests, shared starts, cut-offs, and folds of branches."""
    return Terms(seed).program()


if __name__ == "__main__":
    sys.stdout.write({"loops": loops, "terms": terms}[sys.argv[1]](int(sys.argv[2])))
