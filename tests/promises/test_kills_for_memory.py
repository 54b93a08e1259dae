"""The kernel kills a job's nodes for memory. SIGKILL, and a counter over /proc/vmstat, stand for the kernel."""

import pytest
from harness import REPOSITORY
from test_own_machine import script  # noqa: F401

KILLS = f"""
echo oom_kill 0 > vmstat
mount --bind vmstat /proc/vmstat
[ ! -d /sys/fs/cgroup ] || mount -t tmpfs none /sys/fs/cgroup  # Or the real group's counter would be believed.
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
