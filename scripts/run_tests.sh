#!/usr/bin/env bash
# run_tests.sh [PATTERN]: runs the test classes whose MODULE/CLASS matches, after Maven's profile `suite` has built them.
#
# Maven would finish one module's tests before it began the next one's, and most cores would wait for each module's
# slowest class. Here all the classes share one queue. Each gets its own JVM, and its module's class path and folder.
set -euo pipefail

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
reports=$root/build/test-reports
# A cluster of real processes passes on two cores. Twice that leaves room for the moments when all of them start.
readonly CORES_FOR_EACH_CLASS=4

# The last modules have the slowest tests, so they go first, and the quick ones fill the gaps at the end.
list_classes() {
  local module
  for module in $(sed -nE 's|.*<module>(.*)</module>.*|\1|p' "$root/pom.xml" | tac); do
    [ -d "$root/$module/src/test/java" ] || continue
    find "$root/$module/src/test/java" -name '*Test.java' -printf '%P\n' | sort | sed -E "s|/|.|g; s|(.*)\.java|$module/\1|"
  done
}

run_class() {
  local module=${1%/*} class=${1#*/} status=0
  local log=$reports/$class.log target=$root/$module/target
  cd "$root/$module"
  SECONDS=0
  "$JAVA_HOME/bin/java" @"$root/jvm.options" -ea -Ddriftwood.home="$root" \
    -cp "$target/test-classes:$target/classes:$(<"$target/test-classpath")" org.junit.platform.console.ConsoleLauncher \
    execute --select-class="$class" --fail-if-no-tests --disable-banner --disable-ansi-colors --details=tree \
    --reports-dir="$reports/$class" >"$log" 2>&1 || status=$?
  # Code under test that exits with 0 leaves no summary.
  if [ "$status" -eq 0 ] && grep -q '^Test run finished' "$log"; then
    printf 'ok      %4d s  %s\n' "$SECONDS" "$class"
  else
    printf 'FAILED  %4d s  %s\n' "$SECONDS" "$class"
    echo "$log" >>"$reports/failed"
  fi
}

total() { sed -nE "s/^\[ +([0-9]+) $1 +\]$/\1/p" "$reports"/*.log | awk '{ sum += $1 } END { print sum + 0 }'; }

classes=$(list_classes | grep -E -e "${1:-.}") || { echo "No test class matches '$1'." >&2; exit 2; }
rm -rf "$reports" && mkdir -p "$reports" && touch "$reports/failed"
at_once=$(($(nproc) / CORES_FOR_EACH_CLASS))
export root reports
export -f run_class
# shellcheck disable=SC2016
xargs -n 1 -P "$((at_once > 0 ? at_once : 1))" bash -c 'run_class "$1"' run_class <<<"$classes"

unexplained=0
while read -r log; do
  printf '\n%s\n' "$log"
  if grep -q '^Failures (' "$log"; then sed -n '/^Failures (/,/^Test run finished/p' "$log"; else tail -n 30 "$log"; fi
  grep -qE '^\[ +[1-9][0-9]* tests failed' "$log" || unexplained=$((unexplained + 1))
done <"$reports/failed"
# JUnit reports a test that is marked ExpectedToFail as aborted, with these words.
sed -nE 's/.* Failed as expected: //p' "$reports"/*.log | sort >"$reports/known-issues"
expected=$(wc -l <"$reports/known-issues")
printf '\n%d failed as expected, each for a known issue in the README\n' "$expected"
uniq -c "$reports/known-issues"
printf '%d passed, %d failed, %d skipped\n' "$(total 'tests successful')" \
  "$(($(total 'tests failed') + unexplained))" "$(($(total '(tests|containers) (skipped|aborted)') - expected))"
[ ! -s "$reports/failed" ]
