"""The values of the packages in the library cross between nodes."""

from pathlib import Path

PROGRAM = Path(__file__).parent / "programs/Packages.hs"


def test_vectors_hash_maps_texts_and_generators_give_evals_answer(make_cluster):
    cluster = make_cluster(3, "--threads=2", "--node-memory=1G")
    assert cluster.ok("run", "--time-limit=120", PROGRAM, "--", 200) == cluster.ok("eval", PROGRAM, "--", 200)
