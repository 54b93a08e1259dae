"""Nodes that come, go and damage their own disks while a search runs."""

import signal

import pytest
from catalogue import workloads
from harness import REPAIRS_ONLY, Lazuli, wait_for

QUEENS = workloads()["queens"]


def start_search(cluster, size="medium"):
    return cluster.submit(QUEENS.main, "--", *QUEENS.sizes[size].args)


def finish_search(cluster, job, size="medium"):
    assert cluster.ok("result", "--wait", job) == QUEENS.sizes[size].expected
    return cluster.status(job)["stats"]


def nodes_of(cluster):
    return [name for name, member in cluster.members().items() if member["role"] == "node"]


def files_in(cluster, name, folder):
    return list(cluster.folder.joinpath(cluster.members()[name]["data_dir"], folder).iterdir())


def test_a_changed_byte_in_the_block_cache_is_never_mapped(make_cluster):
    cluster = make_cluster(3)
    finish_search(cluster, start_search(cluster))
    cluster.down()
    cluster.up()
    assert finish_search(cluster, start_search(cluster))["code_bytes_sent"] == 0

    cluster.down()
    for name in nodes_of(cluster):
        for file in files_in(cluster, name, "blocks"):
            contents = bytearray(file.read_bytes())
            contents[-1] ^= 1
            file.write_bytes(contents)
    cluster.up()
    stats = finish_search(cluster, start_search(cluster))
    assert (stats["nodes_used"], stats["later_runs"]) == (3, 0)
    assert all("does not match its hash" in cluster.log(name) for name in nodes_of(cluster))


def test_nodes_join_and_leave_during_a_job(make_cluster):
    cluster = make_cluster(2, **REPAIRS_ONLY)
    job = start_search(cluster, "large")
    wait_for(lambda: cluster.status(job)["stats"]["nodes_used"] == 2, "both nodes to work")
    leaver, = set(nodes_of(cluster)) - {cluster.status(job)["root"]}
    cluster.up("--nodes", 5)
    cluster.signal(signal.SIGTERM, leaver)
    stats = finish_search(cluster, job, "large")
    assert (stats["nodes_used"], stats["later_runs"]) == (5, 0)
    wait_for(lambda: cluster.members()[leaver]["pid"] is None, "the node to exit")


@pytest.mark.parametrize("victims", ["the root", "every process"])
def test_finished_work_outlives(make_cluster, victims):
    cluster = make_cluster(3)
    job = start_search(cluster, "large")
    wait_for(lambda: cluster.status(job)["stats"].get("snapshots", 0) >= 2, "snapshots")
    cluster.kill(*([cluster.status(job)["root"]] if victims == "the root" else cluster.members()))
    wait_for(lambda: any(member["pid"] is None for member in cluster.members().values()), "the kill")
    cluster.up()
    stats = finish_search(cluster, job, "large")
    assert (stats["rollbacks"], stats["restarts"]) == (1, 0)


def test_results_made_ahead_of_their_reader_stay_within_the_memory_limit(cluster, program):
    source = program("import Control.Parallel.Strategies\n"
                     "main = print (sum (map (sum . map (`gcd` 360)) lists))\n"
                     "  where lists = parMap rdeepseq (\\i -> [i .. i + 99999 :: Int]) [1, 100001 .. 9000000]\n")
    assert cluster.ok("run", "--memory=40M", source) == "94500000\n"


@pytest.mark.parametrize("setting, words", [("MaxProtocol = TLSv1.2", "MaxProtocol in openssl.cnf"),
                                            ("CipherString = DEFAULT@SECLEVEL=4", "security level 4 in openssl.cnf")])
def test_a_policy_that_forbids_the_clusters_tls_is_named(cluster, tmp_path, setting, words):
    policy = tmp_path / "openssl.cnf"
    policy.write_text(f"openssl_conf = all\n[all]\nssl_conf = ssl\n[ssl]\nsystem_default = it\n[it]\n{setting}\n")
    done = Lazuli(LAZULI_CLUSTER=cluster.folder, OPENSSL_CONF=policy).call("jobs")
    assert done.returncode != 0 and words in done.stderr.decode()
