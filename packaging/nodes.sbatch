#!/bin/bash
# Lends a Slurm allocation to a Lazuli cluster whose replicas run elsewhere:
#   LAZULI_CLUSTER=$HOME/lab/cluster.toml sbatch --nodes 20 --time 8:00:00 nodes.sbatch [OPTIONS]
# The options are those of `lazuli node`.
#SBATCH --job-name=lazuli
#SBATCH --exclusive
# All of each machine's memory, which --exclusive does not give.
#SBATCH --mem=0
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
#SBATCH --signal=TERM@30

data=${TMPDIR:-/tmp}/lazuli-$SLURM_JOB_ID
shared=$LAZULI_CLUSTER
before=
for word; do
  [[ $before == --cluster ]] && shared=$word
  [[ $word == --cluster=* ]] && shared=${word#*=}
  before=$word
done
# Every machine reads the connection file, so its folder is shared, and outlasts the allocation.
if [[ -n $shared && " $*" != *" --snapshots"* ]]; then
  [[ -d $shared ]] || shared=$(dirname "$shared")
  set -- --snapshots "$shared/snapshots" "$@"
fi
# This takes effect once `srun` has returned. To end sooner would cut the nodes' draining short.
trap exit TERM
srun --no-kill --kill-on-bad-exit=0 --cpu-bind=none --wait=0 lazuli node --data "$data" --temporary "$@"
# For tasks that were killed. A cancelled allocation starts no such step.
srun --no-kill rm -rf "$data"
