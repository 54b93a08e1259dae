"""Builds kernels from C and from WebAssembly's text form."""

import subprocess

from harness import EXAMPLES

# Prints the exit code and the output of one call, whose arguments follow the most MiB.
CALL = """import Control.Kernel
import qualified Data.ByteString.Char8 as B
import System.Environment
main = do
  memory : arguments <- getArgs
  (code, output) <- run (Kernel "k" (read memory)) arguments <$> B.getContents
  print code >> B.putStr output
"""
# Takes so many MiB, and then walks over them for so many million steps, or for ever if that is negative.
WALK = r"""#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int argc, char **argv) {
  unsigned size = (atoi(argv[1]) << 20) + 1, x = atoi(argv[3]);
  long long steps = atoll(argv[2]) * 1000000;
  volatile unsigned char *bytes = memset(malloc(size), 1, size);
  double half = 0;
  for (long long i = 0; i != steps; ++i) x = x * 1664525 + 1013904223 * bytes[i % size], half += 0.5;
  printf("%u %.0f", x, half);
}
"""


def walked(millions, seed):
    """What WALK prints."""
    steps = millions * 1_000_000
    series = (pow(1664525, steps, 1664524 << 32) - 1) // 1664524
    return f"{(pow(1664525, steps, 1 << 32) * seed + 1013904223 * series) % (1 << 32)} {steps // 2}"


def from_c(folder, text, *options, name="k", ending="c"):
    """Returns the option that attaches it."""
    source, module = folder / f"{name}.{ending}", folder / f"{name}.wasm"
    source.write_text(text)
    compiler = ["clang-19"] if ending == "c" else ["clang++-19", "-fno-exceptions"]
    subprocess.run([*compiler, "--target=wasm32-wasi", "-O2", "-w", *options, source, "-o", module], check=True)
    return f"--kernel={name}={module}"


def from_text(folder, text, name="k"):
    """Likewise. It need not be valid."""
    module = folder / f"{name}.wasm"
    subprocess.run(["wat2wasm", "--enable-all", "--no-check", "-", "-o", module], input=text, text=True, check=True)
    return f"--kernel={name}={module}"


def solver(folder):
    return from_c(folder, (EXAMPLES / "sat.c").read_text(), name="sat")


def pigeons(count, holes):
    """In DIMACS: each has a hole, and no two share one."""
    def variable(pigeon, hole):
        return pigeon * holes + hole + 1

    clauses = [[variable(p, h) for h in range(holes)] for p in range(count)]
    clauses += [[-variable(p, h), -variable(q, h)] for h in range(holes) for p in range(count) for q in range(p)]
    lines = [f"p cnf {count * holes} {len(clauses)}", *(" ".join(map(str, [*clause, 0])) for clause in clauses)]
    return "\n".join([*lines, ""]).encode()
