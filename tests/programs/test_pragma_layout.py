"""Layout sees a pragma where GHC does: generated definitions that GHC accepts print the same under both."""

import random
import re
import subprocess

from programs import LAZULI

HEADER = "{-# LANGUAGE LambdaCase, MultiWayIf #-}\nmodule Main where\nimport Control.Monad\n"
ANYWHERE = ["{-# UNKNOWN #-}", "{-# LANGUAGE CPP #-}", "{-# OPTIONS_HUGS -98 #-}", '{-# LINE 7 "A.hs" #-}',
            "{-# COLUMN 9 #-}", "{-# UNKNOWN\n #-}", "{-# UNKNOWN #-} {-# UNKNOWN #-}"]
EXPRESSION = ['{-# SCC "a" #-}', "{-# SCC a #-}", '{-# scc "a" #-}', '{-# GENERATED "a" 1:1 - 1:2 #-}']
ON_A_FUNCTION = ["INLINE @", "NOINLINE @", "INLINABLE @", "INLINE [1] @", "SCC @", "SPECIALISE @ :: Int -> Int"]
AT_THE_TOP = ['DEPRECATED @ "a"', 'WARNING @ "a"', 'RULES "a" forall x. @ (@ x) = x', "ANN @ ()", "COMPLETE D@"]


class Definition:
    """Declarations that end in `name`, whose blocks are so close that a slip of layout changes what is printed."""

    def __init__(self, seed):
        self.random, self.name, self.text, self.blocks = random.Random(seed), f"t{seed}", "", [0]
        self.random.choice([self.statements, self.alternatives, self.guards, self.bindings, self.methods])()

    def pragma(self, more=()):
        return self.random.choice([*ANYWHERE, *more, *more]) + " " if self.random.random() < 0.4 else ""

    def open(self, opener, first, pragmas=()):
        """The pragma and the word after it are both likely places for later items."""
        self.text += opener
        for part in (self.pragma(pragmas), first):
            self.blocks.append(len(self.text) - self.text.rfind("\n") - 1)
            self.text += part

    def line(self, item, pragmas=()):
        pragma = self.pragma(pragmas)
        column = self.random.choice(self.blocks[1:])
        self.text += "\n" + " " * column + pragma
        if pragma and self.random.random() < 0.2:
            self.text += "\n" + " " * self.random.choice(self.blocks[1:])
        elif pragma and self.random.random() < 0.6:
            self.text += " " * (self.random.choice(self.blocks) - column - len(pragma))
        self.text += item

    def statements(self):
        self.open(f"{self.name} = do ", "replicateM_ 2 $ ", EXPRESSION)
        self.open("do           ", "print 0", EXPRESSION)
        for number in (1, 2):
            self.line(self.random.choice([f"print {number}", f"let a = {number} in print a"]), EXPRESSION)

    def alternatives(self):
        self.open(f"{self.name} = forM_ [1, 2] $ \\case ", "1 -> ")
        self.open(self.pragma(EXPRESSION) + "case 5 of    ", "4 -> print 4")
        self.line("5 -> print 5")
        self.line("_ -> print 6")

    def guards(self):
        self.open(f"{self.name} = if ", "| True -> ")
        self.open("if           ", "| False -> print 0")
        self.line("| True -> print 1", EXPRESSION)

    def bindings(self):
        self.text = f"{self.name} = print (f 1, g 1, sum [2])"
        on_g = ["{-# " + pragma.replace("@", "g") + " #-}" + end for pragma in ON_A_FUNCTION for end in ("", ";")]
        self.open(" where ", "g x = x + 1; f x = g x + h ", on_g)
        self.open("where        ", "h = 10; g x = x + 2", on_g)
        self.line("k = 3", on_g)
        self.line("sum _ = 5", on_g)

    def methods(self):
        m, c = f"m{self.name}", self.name.upper()
        top = self.random.choice(AT_THE_TOP + ON_A_FUNCTION).replace("D@", f"D{c}").replace("@", f"f{self.name}")
        self.text = (f"data D{c} = D{c} {self.pragma(['{-# UNPACK #-}', '{-# NOUNPACK #-}'])}!Int\n"
                     f"f{self.name} x = x + 1\n{{-# {top} #-}}\n")
        self.open(f"class {c} a where ", f"{{-# MINIMAL #-}}; {m} :: a -> Int; {m} _ = 1")
        self.text += "\n"
        overlap = self.pragma(["{-# OVERLAPPING #-}", "{-# OVERLAPPABLE #-}", "{-# OVERLAPS #-}", "{-# INCOHERENT #-}"])
        inside = [f"{{-# SPECIALISE instance {c} Bool #-}};", f"{{-# INLINABLE {m} #-}};"]
        self.blocks = [0]
        self.open(f"instance {overlap}{c} Bool where ", f"{m} True = 2 ", inside)
        self.open("where        ", "a = 3")
        self.line(f"{m} _ = 4")
        self.text += f"\n{self.name} = print ({m} True, {m} False)"

    def source(self):
        return f"{self.name} :: IO ()\n{self.text}\n"


def accepted_by_ghc(definitions, folder):
    """Those that compile, and end without an error, with what they print."""
    script = ""
    for definition in definitions:
        (folder / f"{definition.name}.hs").write_text(f"{HEADER}main = {definition.name}\n{definition.source()}")
        script += f':load {definition.name}.hs\nPrelude.putStr "<"\nMain.main Prelude.>> Prelude.putStr "!"\n'
    done = subprocess.run(["ghci", "-v0", "-w", "-ignore-dot-ghci"], input=script, cwd=folder, capture_output=True,
                          text=True, timeout=900)
    outputs = done.stdout.split("<")[1:]
    assert len(outputs) == len(definitions), done.stderr[-2000:]
    return [(definition, output[:-1]) for definition, output in zip(definitions, outputs) if output.endswith("!")]


def test_definitions_with_pragmas_mean_what_they_do_to_ghc(tmp_path):
    # GHC takes all up to a line's last quote for the file name of a LINE pragma.
    definitions = [made for made in map(Definition, range(1500)) if not re.search(r'A\.hs".*"', made.text)]
    accepted = accepted_by_ghc(definitions, tmp_path)
    source = "".join(definition.source() for definition, _ in accepted)
    assert len(accepted) > 200
    every = ANYWHERE + EXPRESSION + ON_A_FUNCTION + AT_THE_TOP
    assert [pragma for pragma in every if re.search(r"[A-Za-z_]+", pragma)[0] not in source] == []

    calls = "".join(f'  putStr "<" >> {definition.name}\n' for definition, _ in accepted)
    (tmp_path / "Main.hs").write_text(f"{HEADER}main = do\n{calls}{source}")
    done = subprocess.run([LAZULI, "eval", tmp_path / "Main.hs"], input="", capture_output=True, text=True, timeout=600)
    assert done.returncode == 0, done.stderr
    for (definition, expected), output in zip(accepted, done.stdout.split("<")[1:], strict=True):
        assert output == expected, definition.text
