"""A sweep has too many records to erase in one commit, which a full disk would have no room for."""

import json
import tempfile
from pathlib import Path

from harness import wait_for
from replica_set import sql
from stage import in_lab, start
from test_full_disks import fill_wholly

NOISE = """import System.Environment
main = getArgs >>= \\[n] -> putStr (concatMap show (take 1500 (iterate (\\x -> x * 48271 `mod` 2147483647) (read n))))
"""


@in_lab(nodes=1, disk_mb=300)
def test_a_sweep_can_be_read_cancelled_and_deleted_on_full_disks(lab):
    start(lab)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "Noise.hs").write_text(NOISE)
        (folder / "rows").write_text("".join(f"{row}\n" for row in range(1, 100_001)))
        sweep = lab.operator.submit("--each", folder / "rows", folder / "Noise.hs")
    wait_for(lambda: lab.operator.status(sweep)["rows"]["saved"] > 3000, "40 MB of results")
    lab.nodes[0].drain()
    for replica in lab.replicas:
        fill_wholly(replica)
    lines = lab.operator.call("result", "--json", sweep).stdout.splitlines()
    assert len(lines) == 100_000 and json.loads(lines[0])["output"].startswith("148271")
    for command in ("hold", "cancel", "delete"):
        lab.operator.ok(command, sweep)
    for replica in lab.replicas:
        wait_for(lambda: len(sql(replica.data / "store.db", "SELECT key FROM records")) < 10, "the rows to be erased")
