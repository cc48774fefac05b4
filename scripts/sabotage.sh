#!/usr/bin/env bash
# Shows that `./driftwood chaos` can fail: breaks the nodes on purpose, one way at a time, and expects the checker to
# name a broken promise. It needs root, and takes a few minutes for each breakage.
#
#   scripts/sabotage.sh [BREAKAGE...]
set -euo pipefail

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
build=$root/build
# shellcheck source=scripts/setup.sh
. "$root/scripts/setup.sh"

# A campaign that gives each breakage its chance. The journal says which ones did not.
declare -A campaigns=(
  [acknowledge-at-one-replica]="--faults cut_leader --storage 4 --seed 1 --rate 30 --minutes 0.6"
  [skip-the-sync]="--faults power_loss_everywhere --storage 4 --seed 1 --rate 30 --minutes 0.6"
  [forget-applied-writes]="--faults churn --storage 4 --seed 1 --rate 80 --minutes 1"
  [forget-applied-rounds]="--traffic accounts --faults pause --storage 4 --seed 1 --rate 20 --minutes 0.3"
  [read-past-rows]="--traffic accounts --faults pause --storage 4 --seed 1 --rate 20 --minutes 0.3"
  [write-past-rows]="--traffic accounts --faults pause --storage 4 --seed 1 --rate 20 --minutes 0.3"
  [commit-without-checking]="--traffic accounts --faults pause --storage 4 --seed 1 --rate 20 --minutes 0.3"
  [lock-without-checking]="--traffic accounts --faults pause --storage 4 --seed 1 --rate 20 --minutes 0.3"
  [read-without-the-look-up]="--faults pause --storage 4 --seed 1 --rate 30 --minutes 0.3"
  [trust-an-old-disk]="--faults forgotten_write --storage 3 --seed 2 --rate 20 --minutes 0.3"
  [trigger-without-the-lease-wait]="--traffic triggers --faults pause --storage 4 --seed 1 --rate 30 --minutes 0.5"
)
# A node that dies or is slow proves nothing. The history itself must be wrong.
wrong_answer='^BROKEN x[0-9]+ +(SAVED|ONCE|ATOMIC|LINEARIZABLE|FRESH|ONE_OUTCOME|RIGHT_RESULT|TRIGGERED)'

breakages=("$@")
[ $# -gt 0 ] || breakages=("${!campaigns[@]}")
for breakage in "${breakages[@]}"; do
  [ -n "${campaigns[$breakage]:-}" ] || die "choose among: ${!campaigns[*]}"
done

need_jdk
mkdir -p "$build/sabotage"
work=$(mktemp -d "$build/sabotage/XXXXXX")
package=dev/driftwood/lab/sabotage
"$JAVA_HOME/bin/javac" -d "$work/classes" "$root/lab/src/test/java/$package/Sabotage.java"
echo "Premain-Class: ${package//\//.}.Sabotage" >"$work/manifest"
"$JAVA_HOME/bin/jar" --create --file "$work/agent.jar" --manifest "$work/manifest" -C "$work/classes" .

missed=0
for breakage in "${breakages[@]}"; do
  report=$work/$breakage.txt
  read -ra options <<<"${campaigns[$breakage]}"
  "$root/driftwood" chaos "${options[@]}" --compute 0 --dir "$work/$breakage" \
    --jvm-option="-javaagent:$work/agent.jar=$breakage" >"$report" 2>&1 || true
  if grep -qE "$wrong_answer" "$report"; then
    echo "caught  $breakage: $(grep -oE "$wrong_answer" "$report" | awk '{print $3, $2}' | paste -sd ' ')"
  else
    echo "MISSED  $breakage: see $report"
    missed=1
  fi
done
exit $missed
