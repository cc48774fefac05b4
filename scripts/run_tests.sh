#!/usr/bin/env bash
# run_tests.sh [--quick | PATTERN]: runs the test classes, after Maven's profile `suite` has built them: all, those that
# need no cluster and no codec, or those whose MODULE/CLASS matches. `--list PATTERN` only prints what each needs.
#
# Maven would finish one module's tests before it began the next one's, and most cores would wait for each module's
# slowest class. Here the classes of all modules share two queues, and each runs with its module's class path and folder.
# A JVM that depends on real time has cores of its own. Those that only compute get the time that the others leave.
set -euo pipefail

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
reports=$root/build/test-reports

# What a class needs is told by the fixtures that it names, or that its superclasses name.
readonly NEEDS_CAMPAIGN='\bCampaign\b'
readonly NEEDS_PROCESSES='\b(ClusterFixture|LocalCluster|Terminal|lab\.invocation)\b'
readonly NEEDS_CLUSTER='\b(TestCluster|StoreRig|StoreScenario)\b'
readonly NEEDS_CODEC_OR_SIMULATOR='\b(Workbench|Corpus|Scripts|[A-Za-z]*Simulation(Test)?|RealCodecTest)\b|build/(examples|functions|tools)'
# It measures its JVM, which other classes would disturb.
readonly NEEDS_OWN_JVM='\b(Heap|ManagementFactory|System\.gc|totalMemory|FifoVirtualThreadScheduler|SpareCarriers|Logging)\b|/proc/self'

# A campaign starts many nodes at once, again and again, under load.
readonly CORES_FOR_A_CAMPAIGN=8
readonly CORES_FOR_PROCESSES=4
readonly CORES_FOR_A_JVM=2
# One core in so many is given to no JVM alone, so that those which only compute never stand still.
readonly CORES_OVER_SPARE=8
readonly CORES_OVER_COMPUTING_JVMS=4
readonly CLASSES_IN_A_JVM=6
readonly LINES_OF_A_FAILURE=6

# lineage SOURCE: prints it and the sources of its superclasses, as far as those are under the current folder.
lineage() {
  local name=${1##*/} parent source
  name=${name%.java}
  echo "$1"
  parent=$(tr '\n' ' ' <"$1" | sed -nE "s/.*\bclass $name(<[^{]*>)? +extends +(\w+).*/\2/p")
  [ -n "$parent" ] || return 0
  find dev -name "$parent.java" | while read -r source; do lineage "$source"; done
}

# Prints KIND MODULE CLASS. The last modules have the slowest tests, so they go first.
list_classes() {
  local module source sources kind
  for module in $(sed -nE 's|.*<module>(.*)</module>.*|\1|p' "$root/pom.xml" | tac); do
    [ -d "$root/$module/src/test/java" ] || continue
    cd "$root/$module/src/test/java"
    find dev -name '*Test.java' | sort | while read -r source; do
      local class=${source%.java} && class=${class//\//.}
      [[ $module/$class =~ $1 ]] || continue
      mapfile -t sources < <(lineage "$source")
      if grep -qE "$NEEDS_CAMPAIGN" "${sources[@]}"; then kind=campaign
      elif grep -qE "$NEEDS_PROCESSES" "${sources[@]}"; then kind=processes
      elif grep -qE "$NEEDS_CLUSTER" "${sources[@]}"; then kind=cluster
      elif grep -qE "$NEEDS_CODEC_OR_SIMULATOR" "${sources[@]}"; then kind=computing
      elif grep -qE "$NEEDS_OWN_JVM" "${sources[@]}"; then kind=alone
      else kind=shared
      fi
      echo "$kind $module $class"
    done
  done
}

# jvms KINDS: prints MODULE CLASS... for each JVM that the classes of those kinds need.
jvms() {
  awk -v kinds="^($1)$" -v most="$CLASSES_IN_A_JVM" '
    function flush() { if (count) print module batch; batch = ""; count = 0 }
    $1 !~ kinds { next }
    $1 != "shared" { print $2, $3; next }
    $2 != module || count == most { flush() }
    { module = $2; batch = batch " " $3; count++ }
    END { flush() }' <<<"$classes"
}

# run_jvm MODULE CLASS...
run_jvm() {
  local target=$root/$1/target name=$2 status=0 verdict=ok TIMEFORMAT='%0R %0U %0S' wall user system
  cd "$root/$1" && shift
  [ $# -eq 1 ] || name+=+$(($# - 1))
  local log=$reports/$name.log
  { time "$JAVA_HOME/bin/java" @"$root/jvm.options" -ea -Ddriftwood.home="$root" -Ddriftwood.test.seed="$seed" \
    -cp "$target/test-classes:$target/classes:$(<"$target/test-classpath")" org.junit.platform.console.ConsoleLauncher \
    execute "${@/#/--select-class=}" --fail-if-no-tests --disable-banner --disable-ansi-colors --details=tree \
    --reports-dir="$reports/$name" >"$log" 2>&1; } 2>"$log.time" || status=$?
  # Code under test that exits with 0 leaves no summary.
  if [ "$status" -ne 0 ] || ! grep -q '^Test run finished' "$log"; then
    verdict=FAILED
    echo "$log" >>"$reports/failed"
  fi
  read -r wall user system < <(tail -n 1 "$log.time")
  printf '%-6s %4d s %5d s of CPU  %s\n' "$verdict" "$wall" "$((user + system))" "$name"
}

# with_cores COUNT: puts that before each line.
with_cores() { sed "s/^/$1 /"; }

# on_own_cores SPARE_CORES: runs the JVMs that are named on its input, each after its number of cores.
on_own_cores() { "$root/scripts/on_own_cores.py" --spare "$1" bash -c 'run_jvm "$@"' run_jvm; }

# in_idle_time: runs the JVMs that are named on its input, on whichever cores have nothing else to do.
in_idle_time() {
  xargs -r -L 1 -P "$((($(nproc) - 1) / CORES_OVER_COMPUTING_JVMS + 1))" chrt --idle 0 bash -c 'run_jvm "$@"' run_jvm
}

quick_jvms() { jvms 'alone|shared' | tac | with_cores "$CORES_FOR_A_JVM"; }

total() { sed -nE "s/^\[ +([0-9]+) $1 +\]$/\1/p" "$reports"/*.log | awk '{ sum += $1 } END { print sum + 0 }'; }

# digest LOG: each failed test with the start of its message. It comes last, since CI may keep only the end of the output.
digest() {
  if grep -q '^Failures (' "$1"; then
    sed -n '/^Failures (/,/^Test run finished/p' "$1" | awk -v most="$LINES_OF_A_FAILURE" '
      /^  [^ ]/ { test = $0 }
      /^    => / { print "\nFAILED" test; left = most }
      NF && left-- > 0'
  else
    printf '\nFAILED  %s\n' "$(basename "$1" .log)" && tail -n "$LINES_OF_A_FAILURE" "$1"
  fi | cut -c -300
}

if [ "${1:-}" = --list ]; then list_classes "${2:-.}"; exit; fi
pattern=${1:-.}
[ "$pattern" != --quick ] || pattern=.
classes=$(list_classes "$pattern")
[ -n "$classes" ] || { echo "No test class matches '$1'." >&2; exit 2; }
rm -rf "$reports" && mkdir -p "$reports" && touch "$reports/failed"
# Random inputs change with each commit, and are the same wherever one commit is tested.
seed=$((16#$({ git -C "$root" rev-parse --short=15 'HEAD^{tree}' || echo 0; } 2>/dev/null)))
export root reports seed
export -f run_jvm
if [ "${1:-}" = --quick ]; then
  quick_jvms | on_own_cores 0
else
  spare=$(($(nproc) / CORES_OVER_SPARE))
  jvms computing | in_idle_time &
  [ "$spare" -gt 0 ] || wait $!
  {
    jvms campaign | with_cores "$CORES_FOR_A_CAMPAIGN"
    jvms processes | with_cores "$CORES_FOR_PROCESSES"
    jvms cluster | with_cores "$CORES_FOR_A_JVM"
    quick_jvms
  } | on_own_cores "$spare"
  wait $!
fi

unexplained=0
while read -r log; do
  printf '\n%s\n' "$log"
  if grep -q '^Failures (' "$log"; then sed -n '/^Failures (/,/^Test run finished/p' "$log"; else tail -n 30 "$log"; fi
  grep -qE '^\[ +[1-9][0-9]* tests failed' "$log" || unexplained=$((unexplained + 1))
done <"$reports/failed"
# JUnit reports a test that is marked ExpectedToFail as aborted, with these words.
sed -nE 's/.* Failed as expected: //p' "$reports"/*.log | sort >"$reports/known-issues"
expected=$(wc -l <"$reports/known-issues")
printf '\n%d failed as expected, each for an entry of docs/known-issues.md\n' "$expected"
uniq -c "$reports/known-issues"
while read -r log; do digest "$log"; done <"$reports/failed"
printf '%d passed, %d failed, %d skipped\n' "$(total 'tests successful')" \
  "$(($(total 'tests failed') + unexplained))" "$(($(total '(tests|containers) (skipped|aborted)') - expected))"
[ ! -s "$reports/failed" ]
