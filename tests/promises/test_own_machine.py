"""Disks that really fill, and addresses that come late, in namespaces of the test's own."""

import os
import subprocess

import pytest
from harness import REPOSITORY, TIMEOUT_SECONDS
from known_bugs import machine_lacks
from lab import ISOLATE
from programs import LAZULI

PRELUDE = """set -eux
ip link set lo up
until_true() { until "$@"; do sleep 0.05; done; }
disks() { for at in lab/data/replica{0,1,2}; do mkdir -p $at; mount -t tmpfs -o "size=$1" none $at; shift; done; }
free_mb() { df -m --output=avail "lab/data/replica$1" | tail -1; }
has_free() { [ "$(free_mb "$1")" -ge "$2" ]; }
export LAZULI_CLUSTER=$PWD/lab
echo 'main = getContents >>= print . length' > Length.hs
"""
NOISE = REPOSITORY / "tests/promises/Noise.hs"


@pytest.fixture
def script(tmp_path):
    """Every process ends with the script, which is the first in its namespace."""
    probe = subprocess.run([*ISOLATE, "true"], capture_output=True, text=True)
    if probe.returncode != 0:
        machine_lacks(f"namespaces: {probe.stderr}")

    def run(text):
        done = subprocess.run([*ISOLATE, "bash", "-c", PRELUDE + text], cwd=tmp_path, stdin=subprocess.DEVNULL,
                              env=os.environ | {"PATH": f"{LAZULI.parent}:{os.environ['PATH']}"},
                              capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert done.returncode == 0, done.stderr[-3000:]

    return run


def test_a_small_disk_keeps_its_reserve_and_gets_everything_back(script):
    script(f"""
disks 120m 500m 500m
lazuli cluster up lab --nodes 1
lazuli run -q {NOISE} -- 130000000 > /dev/null
sleep 1
has_free 0 16
lazuli cluster down lab && lazuli cluster up lab
lazuli prune --older-than 0
until_true has_free 0 95
until_true has_free 1 475
""")


def test_replicas_start_read_and_delete_on_disks_that_something_else_has_filled(script):
    script(f"""
disks 150m 150m 150m
lazuli cluster up lab --nodes 1
for key in first second; do lazuli run -q --id $key {NOISE} -- 20000000 > expected; done
fill() {{ for r in 0 1 2; do cat /dev/zero >> lab/data/replica$r/filler || true; done; }}
lazuli cluster down lab
fill
lazuli cluster up lab
lazuli result first | cmp - expected
lazuli submit Length.hs || [ $? = 69 ]
lazuli delete first
# The start has not given the ballast away, so its 16 MiB are not among those that the deletion frees.
[ "$(du -m lab/data/replica0/ballast | cut -f1)" -ge 15 ]
has_free_or_held() {{ has_free 0 $((30 - $(du -m lab/data/replica0/ballast | cut -f1))); }}
until_true has_free_or_held
fill
lazuli result second | cmp - expected
lazuli delete second
until_true has_free 0 15
""")


def test_a_user_deletes_the_input_of_a_client_that_was_killed(script):
    script("""
disks 200m 200m 200m
lazuli cluster up lab --nodes 1
lazuli user add ada --output ada.toml
mkfifo pipe
lazuli submit --cluster ada.toml Length.hs < pipe &
{ seq 6000000; kill -KILL $!; } > pipe
if has_free 0 160; then exit 1; fi
lazuli prune --cluster ada.toml --uploads
until_true has_free 0 175
""")


def test_a_replica_knows_a_secondary_address_and_a_node_waits_for_a_route(script):
    script("""
lazuli cluster init lab --replicas 10.1.0.2:7400,10.2.0.1:7400,10.3.0.1:7400
lazuli node --data node --nodes 1 2> node.log &
until_true grep -q 'waiting for the network' node.log
ip link add first type veth peer name second
ip link set first up
ip link set second up
for host in 1 2; do ip address add 10.1.0.$host/24 dev first; done
lazuli replica --data replica0 2> replica.log &
until_true grep -q 'listens at 10.1.0.2:7400' replica.log
ip address add 10.2.0.1/24 dev first
lazuli replica --data replica1 --listen 10.2.0.1:7400 &
[ "$(until_true lazuli run -q Length.hs)" = 0 ]
""")


NAMED = """
hosts() { printf '%s r0.test\\n%s r1.test\\n%s r2.test\\n' "$@" > hosts; }
replica() { : > r$1.log; lazuli replica --data r$1 --listen r$1.test:7400 2> r$1.log & pids[$1]=$!; }
merged() { for i in "$@"; do until_true grep -q 'merged from both' r$i.log; done; }
stop() { kill -KILL ${pids[$1]}; wait ${pids[$1]} || true; }
hosts 127.1.0.1 127.1.0.2 127.1.0.3
mount --bind hosts /etc/hosts
lazuli cluster init lab --replicas r0.test:7400,r1.test:7400,r2.test:7400
"""


def test_replicas_that_are_listed_by_name_move_one_by_one(script):
    script(NAMED + """
for i in 0 1 2; do replica $i; done
lazuli node --data node --nodes 1 --threads 1 --node-memory 256M &
merged 0 1 2
lazuli user add ada --output ada.toml
[ "$(echo abc | lazuli run -q --id first Length.hs)" = 4 ]
stop 0; hosts 127.2.0.1 127.1.0.2 127.1.0.3; replica 0; merged 0
stop 1; hosts 127.2.0.1 127.1.0.1 127.1.0.3; replica 1; merged 1
stop 2; hosts 127.2.0.1 127.1.0.1 127.1.0.2; replica 2; merged 2
[ "$(lazuli result first)" = 4 ]
stop 0; sed 1d hosts > rest; cat rest > hosts
[ "$(echo ab | lazuli run -q --cluster ada.toml --time-limit 60 Length.hs)" = 3 ]
""")


def test_a_replica_at_the_address_of_another_does_not_count_as_both(script):
    script(NAMED + """
hosts 127.1.0.1 127.1.0.2 127.1.0.2
replica 0; replica 1
sleep 3
if grep 'merged from both' r0.log r1.log; then exit 1; fi
hosts 127.1.0.1 127.1.0.2 127.1.0.3
replica 2; merged 0 1 2
""")


def test_a_machine_may_have_a_loopback_address_for_its_own_name(script):
    script(NAMED + """
ip link add first type veth peer name second
ip link set first up
ip link set second up
for host in 2 3; do ip address add 10.1.0.$host/24 dev first; done
sed -i 's/r0.test:7400/r0.test:7401/' lab/cluster.toml
hosts 127.0.1.1 10.1.0.2 10.1.0.3
lazuli replica --data r0 --listen 0.0.0.0:7401 2> r0.log &
replica 1; replica 2; merged 0 1 2
lazuli node --data node --nodes 1 --threads 1 --node-memory 256M 2> node.log &
until_true grep -q 'has joined' node.log
grep 'has joined, at 10.1.0' node.log
""")


@pytest.mark.parametrize("layout", ["--single", "--nodes 1 --listen 127.0.0.1:0"])
def test_a_node_starts_on_a_disk_that_has_no_room_for_its_folder(script, layout):
    script(f"""
lazuli cluster init lab --replicas 127.0.0.1:7400,127.0.0.2:7400,127.0.0.3:7400
for i in 1 2 3; do lazuli replica --data replica$i --listen 127.0.0.$i:7400 & done
mkdir full
mount -t tmpfs -o size=4k,nr_inodes=1 none full
lazuli node {layout} --threads 1 --node-memory 256M --data full/node 2> node.log &
node=$!
has_joined() {{ kill -0 $node || exit 1; grep -q 'has joined' node.log; }}
until_true has_joined
works() {{ [ "$(echo abc | lazuli run -q --time-limit 60 Length.hs)" = 4 ]; }}
until_true works
""")


@pytest.mark.parametrize("disk", ["0", "4M"])
def test_a_job_waits_while_another_program_holds_the_machines_memory(script, disk):
    script(f"""
available() {{ printf 'MemTotal: 2000000 kB\\nMemAvailable: %7d kB\\n' $1 1<> meminfo; }}
available 2000000
mount --bind meminfo /proc/meminfo
lazuli cluster up lab --nodes 1 --node-memory 1G --node-disk {disk}
available 20000
job=$(lazuli submit --time-limit 60 {REPOSITORY}/tests/cluster/open/programs/Walker.hs -- 3000000 3 0)
waits() {{ ! lazuli status $job | grep 'out of memory' || exit 1; grep -q 'attempt [1-9][0-9]' lab/logs/node0.log; }}
until_true waits
available 2000000
lazuli result --wait $job
""")


def test_a_job_with_a_disk_ends_while_another_program_holds_the_machines_memory(script):
    walker = f"{REPOSITORY}/tests/cluster/open/programs/Walker.hs -- 3000000 3 0"
    script(f"""
printf 'MemTotal: 2000000 kB\\nMemAvailable: 20000 kB\\n' > meminfo
expected=$(lazuli eval {walker})
mount --bind meminfo /proc/meminfo
lazuli cluster up lab --nodes 1 --node-memory 1G
[ "$(lazuli run -q --time-limit 150 {walker})" = "$expected" ]
""")


def test_a_job_that_has_spilled_still_keeps_to_the_machines_free_memory(script):
    script("""
cat > Chunks.hs <<END
import qualified Data.Vector.Unboxed as U
main = do
  n <- length <$> getContents
  let chunks = [U.generate 8192 (+ i) | i <- [n .. 6000]]
  print (sum (map U.sum chunks))
  print (sum (map U.head chunks))
END
printf 'MemTotal: 2000000 kB\\nMemAvailable: 60000 kB\\n' > meminfo
expected=$(lazuli eval Chunks.hs)
mount --bind meminfo /proc/meminfo
lazuli cluster up lab --nodes 1 --threads 1
job=$(lazuli submit --time-limit 150 Chunks.hs)
[ "$(lazuli result --wait $job)" = "$expected" ]
lazuli status --json $job | python3 -c 'import json, sys; assert json.load(sys.stdin)["stats"]["spilled_bytes"] > 2e8'
""")


def test_a_job_does_not_fail_at_whatever_moment_the_machines_memory_comes_back(script):
    script(f"""
available() {{ printf 'MemTotal: 2000000 kB\\nMemAvailable: %7d kB\\n' $1 1<> meminfo; }}
available 2000000
mount --bind meminfo /proc/meminfo
lazuli cluster up lab --nodes 1 --node-memory 1G
for delay in $(seq 0 0.007 0.28); do
  available 20000
  job=$(lazuli submit --time-limit 60 {REPOSITORY}/tests/cluster/open/programs/Walker.hs -- 3000000 3 0)
  sleep $delay
  available 2000000
  lazuli result --wait $job
done
""")


@pytest.mark.parametrize("disk", ["0", "4M"])
def test_a_job_on_two_nodes_waits_while_another_program_holds_their_machines_memory(script, disk):
    """Its list of 96 MB needs both, and each may have only about 32 MiB of it meanwhile."""
    script(f"""
available() {{ printf 'MemTotal: 2000000 kB\\nMemAvailable: %7d kB\\n' $1 1<> meminfo; }}
available 2000000
mount --bind meminfo /proc/meminfo
lazuli cluster up lab --nodes 2 --threads 1 --node-memory 80M --node-disk {disk}
available 20000
job=$(lazuli submit --time-limit 60 {REPOSITORY}/tests/simulation/Late.hs -- 20000000 4000000)
waits() {{ ! lazuli status $job | grep 'out of memory' || exit 1; grep -q 'attempt [1-9][0-9]' lab/logs/node?.log; }}
until_true waits
available 2000000
lazuli result --wait $job
lazuli log $job > log
[ -z "$(grep -v 'the job has .*, because .* left it only' log)" ]  # It has kept its sparks.
""")
