#!/bin/bash
# A seed has the same deliveries, at the same times, in a process of its own and after other seeds.
set -euo pipefail
simulate=$1 first=34 count=12
traces() { "$simulate" --shapes regions --no-snapshots --verbose --workers 1 "$@" | grep '^seed '; }
together=$(traces --first $first --seeds $count)
[ "$(wc -l <<<"$together")" = $count ]
diff <(echo "$together") <(for ((seed = first; seed < first + count; seed++)); do traces --first $seed --seeds 1; done)
