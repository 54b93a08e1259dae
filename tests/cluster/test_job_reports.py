"""`status` and `profile` leave nothing out."""

import json

from harness import wait_for

SEARCH = """
import Control.Parallel.Search
children n = if n == 0 then [-1, 1] else [2 * n, 2 * n + 1 :: Integer]
main = print (minimiseShowing (const "left\\0 \\255right\\0") (\\n -> if n < 0 then 5 else 0) (< 0) children 0)
"""


def test_the_best_solution_is_shown_with_its_null_characters(make_cluster, program):
    cluster = make_cluster(1, "--threads=1", "--node-memory=512M")
    job = cluster.submit("--time-limit=60", program(SEARCH))
    assert wait_for(lambda: cluster.status(job)["progress"]["best"], "a solution") == "left\0 ÿright\0"


def loop(name, factor, indent="", more=""):
    lines = [f"{{-# NOINLINE {name} #-}}", f"{name} :: Int -> Int -> Int", f"{name} 0 a = a",
             f"{name} n a = {name} (n - 1) ((a * {factor + 3} + n{more}) `mod` 1000003)"]
    return "".join(f"{indent}{line}\n" for line in lines)


def test_a_function_whose_time_is_spread_over_many_local_ones_heads_the_profile(make_cluster, program):
    """`big` does 46% of the work, and each other function 0.4%."""
    main = program(
        "".join(loop(f"f{i}", i) for i in range(140)) + "{-# NOINLINE big #-}\nbig :: Int -> Int\n"
        + "big k = " + " + ".join(f"g{i} 600000 1" for i in range(400)) + "\n  where\n"
        + "".join(loop(f"g{i}", i, "    ", " + k") for i in range(400))
        + "main = print (big 1 + " + " + ".join(f"f{i} 2000000 1" for i in range(140)) + ")\n")
    cluster = make_cluster(1, "--threads=1", "--node-memory=256M")
    job = cluster.submit("--time-limit=150", main)
    cluster.ok("result", "--wait", job)
    first, second = json.loads(cluster.ok("profile", "--json", job))[:2]
    assert first["function"] == "Main.big" and first["share"] > 0.15, (first, second)
