"""Faults of a replica's machine that need namespaces: a damaged disk that is also full, and a snapshot."""

import pytest
from test_own_machine import NOISE, script  # noqa: F401


@pytest.mark.parametrize("restart", [False, True], ids=["running", "restarted"])
def test_damage_on_a_full_disk_ends_no_replica(script, restart):  # noqa: F811
    script(f"""
disks 120m 120m 120m
lazuli cluster up lab --nodes 1 --node-memory 256M
lazuli run -q --id big --time-limit 60 {NOISE} -- 8000000 > expected
disk=lab/data/replica0 log=lab/logs/replica0.log
fill() {{ cat /dev/zero >> $disk/filler || true; }}
is_large() {{ [ "$(stat -c %s $disk/store.db)" -gt 8000000 ]; }}
until_true is_large
lazuli cluster down lab
fill
lazuli cluster up lab
fill
pid_of_replica0() {{ lazuli cluster ps lab | awk '$1 == "replica0" {{ print $3 }}'; }}
tr '\\0' '\\377' < /dev/zero | dd of=$disk/store.db bs=16384 seek=8 count=400 conv=notrunc iflag=fullblock || true
reads_and_meets_damage() {{ lazuli result big | cmp - expected || exit 1; grep -q 'is damaged' $log; }}
until_true reads_and_meets_damage
is_waiting() {{ [ "$(pid_of_replica0)" != - ] || exit 1; grep -q -e 'no room' -e 'yet: .*full' -e 'yet: .*I/O' $log; }}
until_true is_waiting
if {str(restart).lower()}; then
  kill -9 "$(pid_of_replica0)"
  is_dead() {{ [ "$(pid_of_replica0)" = - ]; }}
  until_true is_dead
  : > $log
  lazuli cluster up lab --only replica0
  until_true grep -q 'listens at' $log
fi
for _ in 1 2 3 4; do lazuli result big | cmp - expected; done
: > $log
rm $disk/filler
until_true grep -qa 'merged from both peers' $log
""")


# Each replica has a machine of its own. The snapshot is the first one's process, stopped, and that machine goes on
# as a later process at the same address, on a copy of the folder.
SNAPSHOT = """
ip link add switch type bridge
ip link set switch up
ip address add 10.1.0.9/24 dev switch
declare -A pids
has_its_own() { [ "$(readlink /proc/$1/ns/net)" != "$(readlink /proc/self/ns/net)" ]; }
start() {
  unshare --net sleep infinity &
  until_true has_its_own $!
  local enter="nsenter --net=/proc/$!/ns/net"
  ip link add $1 type veth peer name wire address 02:00:00:00:00:0$2 netns $!
  ip link set $1 master switch up
  $enter sh -c "ip link set lo up; ip link set wire up; ip address add 10.1.0.$2/24 dev wire"
  $enter lazuli replica --data $1 --listen 10.1.0.$2:7400 2> $1.log &
  pids[$1]=$!
}
cut_off() { ip link set $1 nomaster; }
join() { ip link set $1 master switch; }
merged() { for name in "$@"; do until_true grep -q 'merged from both peers' $name.log; done; }
lazuli cluster init lab --replicas 10.1.0.1:7400,10.1.0.2:7400,10.1.0.3:7400
start first 1; start second 2; start third 3
merged first second third

kill -STOP ${pids[first]}
cut_off first
mkdir later
cp -a first/store.db first/store.db-wal later
$EARLY && cut_off second
start later 1
$EARLY || { merged later; cut_off second; }
submit_precious() { precious=$(lazuli submit Length.hs); }
until_true submit_precious
cut_off later; cut_off third
kill -9 ${pids[later]} ${pids[third]}
join first; join second
kill -CONT ${pids[first]}
# Only an answer from both counts, and it must not be that there is no such job.
is_answered() { lazuli status "$precious" 2> error || grep -q -e 'cannot be sure' -e 'no job' error; }
until_true is_answered
if grep 'no job' error; then exit 1; fi
"""


def test_a_replica_that_is_resumed_from_a_snapshot_denies_no_job(script):  # noqa: F811
    script("EARLY=false" + SNAPSHOT)


RESTART = """
restart() {
  exec {machine}< /proc/${pids[$1]}/ns/net
  kill -9 ${pids[$1]}; wait ${pids[$1]} || true
  : > $1.log
  nsenter --net=/proc/self/fd/$machine lazuli replica --data $1 --listen 10.1.0.$2:7400 2> $1.log &
  pids[$1]=$!
  merged $1
}
"""


@pytest.mark.parametrize("steps", ["for _ in {1..20}; do restart later 1; done", "restart second 2"],
                         ids=["twenty_starts", "peer_restarted"])
def test_nor_does_it_if_the_peer_that_remains_has_forgotten_its_old_run(script, steps):  # noqa: F811
    script("EARLY=false" + RESTART + SNAPSHOT.replace("merged later;", f"merged later; {steps};"))


def test_nor_does_it_if_the_peer_that_remains_was_cut_off_throughout(script):  # noqa: F811
    script("EARLY=true" + SNAPSHOT)
