#!/usr/bin/env bash
# Shows that `./driftwood chaos` and the tests can fail: breaks the nodes on purpose, one way at a time, and expects the
# checker to name a broken promise, or a test to fail. Run `./driftwood test` first, and see it pass.
# A campaign needs root, and takes a few minutes.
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
  [forget-applied-writes]="--traffic routed --faults kill_all --storage 4 --seed 1 --rate 80 --minutes 1"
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

# These breakages show only in an order of events, or with a request, that a test must arrange.
declare -A tests=(
  [walk-without-moving-the-cursor]=BackfillScansTest
  [walk-without-a-generation]=BackfillScansTest
  [drop-a-refused-notice]=NoticeDispatcherTest
  [apply-a-late-notice-result]=NoticeDispatcherTest
  [prune-without-the-fence]=IndexedListingTest
  [prune-a-rewritten-name]=IndexedListingTest
  [version-without-the-fence]=VersionHistoryModelTest
  [reinstate-under-the-old-number]=VersionHistoryModelTest
  [append-over-a-deleted-version]=VersionHistoryModelTest
  [expire-a-later-version]=store.LifecycleTest
  [expire-by-a-removed-rule]=store.LifecycleTest
  [expire-by-one-clock]=ExpiryTimesTest
  [switch-formats-without-sealing]=FormatUpgradeTest
  [switch-formats-outside-the-log]=RollingUpgradeCampaignTest
  [forget-what-a-rendition-read]=OpenedRenditionsTest
  [open-beyond-the-callers-rights]=OpenedRenditionsTest
  [take-state-without-its-hash]=ReceivedFilesTest
)
# Any other error comes from a class that was rewritten wrongly.
failed_test='^ +=> [a-zA-Z0-9.$]*(Assertion(Failed)?Error|Exception)'

known=("${!tests[@]}" "${!campaigns[@]}")
breakages=("$@")
[ $# -gt 0 ] || breakages=("${known[@]}")
for breakage in "${breakages[@]}"; do
  [ -n "${campaigns[$breakage]:-}${tests[$breakage]:-}" ] || die "choose among: ${known[*]}"
done

need_jdk
mkdir -p "$build/sabotage"
work=$(mktemp -d "$build/sabotage/XXXXXX")
package=dev/driftwood/lab/sabotage
"$JAVA_HOME/bin/javac" -d "$work/classes" "$root/lab/src/test/java/$package"/{Sabotage,Edit}.java
echo "Premain-Class: ${package//\//.}.Sabotage" >"$work/manifest"
"$JAVA_HOME/bin/jar" --create --file "$work/agent.jar" --manifest "$work/manifest" -C "$work/classes" .

# Each of these takes BREAKAGE AGENT REPORT, and prints what caught the breakage, if anything did.
run_campaign() {
  local options
  read -ra options <<<"${campaigns[$1]}"
  "$root/driftwood" chaos "${options[@]}" --compute 0 --dir "$work/$1" --jvm-option="$2" \
    --jvm-option="-Dsabotage.faults=$work/$1/faults.jsonl" >"$3" 2>&1 || true
  grep -oE "$wrong_answer" "$3" | awk '{print $3, $2}' | paste -sd ' '
}

run_test() {
  JAVA_TOOL_OPTIONS="'$2'" "$root/scripts/run_tests.sh" "[.]${tests[$1]}\$" >"$3" 2>&1 || true
  echo -n "${tests[$1]} x" && grep -cE "$failed_test" "$3"
}

missed=0
for breakage in "${breakages[@]}"; do
  report=$work/$breakage.txt
  if [ -n "${tests[$breakage]:-}" ]; then run=run_test; else run=run_campaign; fi
  if catcher=$($run "$breakage" "-javaagent:$work/agent.jar=$breakage" "$report"); then
    echo "caught  $breakage: $catcher"
  else
    echo "MISSED  $breakage: see $report"
    missed=1
  fi
done
[ $missed -eq 0 ]
