"""The kernel kills a job's nodes for memory. SIGKILL, and a counter over /proc/vmstat, stand for the kernel."""

import pytest
from harness import REPOSITORY
from test_own_machine import script  # noqa: F401

COUNTER = """
echo oom_kill 0 > vmstat
mount --bind vmstat /proc/vmstat
[ ! -d /sys/fs/cgroup ] || mount -t tmpfs none /sys/fs/cgroup  # Or the real group's counter would be believed.
"""
KILLS = COUNTER + f"""
lazuli cluster up lab --nodes 1 --threads 1 --node-memory 256M
job=$(lazuli submit --time-limit 100 {REPOSITORY}/tests/cluster/open/programs/Hold.hs -- 48 1000000)
has_failed() {{ lazuli status $job | grep 'killed by the kernel' > error; }}
is_blamed() {{ [ -s lab/data/node0/crash ] || has_failed; }}
pid() {{ lazuli cluster ps lab | awk '$1 == "node0" {{ print $3 }}'; }}
is_dead() {{ [ "$(pid)" = - ]; }}
for kills in {{1..11}}; do
  until_true is_blamed
  if has_failed; then exit $((kills <= 10)); fi
  kill -9 $(pid)
  until_true is_dead
  echo oom_kill $kills > vmstat
  $KEEPS_FOLDER || rm -r lab/data/node0
  lazuli cluster up lab
done
has_failed
"""


@pytest.mark.parametrize("keeps_folder", ["true", "false"])
def test_a_job_for_which_the_kernel_kills_ten_nodes_is_given_up(script, keeps_folder):  # noqa: F811
    script(f"KEEPS_FOLDER={keeps_folder}" + KILLS)


@pytest.mark.parametrize("available_kib, state", [(1_900_000, "failed"), (400_000, "running")])
def test_kills_of_a_worker_count_against_its_job_unless_other_programs_took_the_memory(
        script, available_kib, state):  # noqa: F811
    script(COUNTER + f"""
available() {{ printf 'MemTotal: 2000000 kB\\nMemAvailable: %7d kB\\n' $1 1<> meminfo; }}
available 1900000
mount --bind meminfo /proc/meminfo
lazuli cluster up lab --nodes 1 --threads 1 --node-memory 256M
available {available_kib}
job=$(lazuli submit --time-limit 100 {REPOSITORY}/tests/cluster/open/programs/Hold.hs -- 48 1000000)
child_of() {{ cat /proc/$1/task/$1/children | tr -d ' '; }}
node=$(lazuli cluster ps lab | awk '$1 == "node0" {{ print $3 }}')
zygote=$(child_of $node)
is_large() {{ worker=$(child_of $zygote); [ $(cut -d ' ' -f 2 /proc/$worker/statm) -gt 12000 ]; }}
field() {{ lazuli status --json $job | grep -oP "\\"$1\\": *\\"?\\K[\\w.]+" | head -1; }}
has_changed() {{ [ "$(field $1)" != "$2" ] || [ $(field state) = failed ]; }}
await_reports() {{ for _ in 1 2 3; do until_true has_changed cpu_seconds $(field cpu_seconds); done; }}
has_logged() {{ [ $(grep -c 'killed by the kernel' lab/logs/node0.log) = $1 ] && [ ! -e /proc/$worker ]; }}
for kills in {{1..10}}; do
  until_true is_large
  await_reports  # Its node has then seen it so.
  kill -STOP $zygote  # So that the death and the count come to the node together.
  until_true grep -q 'State:.T' /proc/$zygote/status
  kill -9 $worker
  until_true grep -q 'State:.Z' /proc/$worker/status
  echo oom_kill $kills 1<> vmstat
  kill -CONT $zygote
  until_true has_logged $kills
done
await_reports
[ $(field state) = {state} ]
""")
