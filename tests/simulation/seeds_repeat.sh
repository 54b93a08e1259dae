#!/bin/bash
# A program's seed has the same deliveries, at the same times, in a process of its own and among other programs.
set -euo pipefail
simulate=$1 count=26
traces() { "$simulate" --no-snapshots --verbose --workers 1 "$@" | grep '^seed '; }
together=$(traces --shapes regions --first 1 --seeds $count)
[ "$(wc -l <<<"$together")" = $count ]
diff <(echo "$together") <(sed -E "s/^seed ([0-9]+) of '([^']*)'.*/\1 \2/" <<<"$together" |
  while read -r seed name; do traces --shapes "$name" --first "$seed" --seeds 1; done)
