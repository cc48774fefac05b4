#!/usr/bin/env bash
# lint.sh [--without-codecs]: lints every shell script and all C, Python and JavaScript, and checks the types of what is
# not a test. Maven lints the Java. The option leaves out the C that includes a codec's headers, which must be built first.
set -euo pipefail

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
tools=build/lint
cd "$root"

# files PATTERN...: the project's own files whose names match, each followed by a NUL.
files() {
  local pattern
  for pattern; do
    find . \( -name '.?*' -o -name build -o -name target -o -name node_modules \) -type d -prune -o -type f -name "$pattern" -print0
  done
}

files '*.sh' | xargs -0 shellcheck -x driftwood .ci/run release/bin/driftwood functions/sdk/{cc,js,rustc,javac} functions/codecs/build

files '*.py' | xargs -0 /usr/bin/flake8
files '*.py' | grep -zv /src/test/ | xargs -0 /usr/bin/mypy --strict --no-error-summary --cache-dir="$tools/mypy"
scripts/journal_index.py --check

# A node serves the console's scripts as one, so they are checked as one.
console=gateway/src/main/resources/dev/driftwood/gateway/console
cat "$console"/*.js >"$tools/console.js"
cp scripts/lint/eslint.config.js "$tools"
files '*.js' '*.[cm]js' | grep -zv "$console" | xargs -0 "$tools/node_modules/.bin/eslint" -c "$tools/eslint.config.js" "$tools/console.js"
"$tools/node_modules/.bin/tsc" -p scripts/lint

flags=(-std=gnu2x --target=wasm32-wasi -msimd128 -mrelaxed-simd -D_WASI_EMULATED_{SIGNAL,PROCESS_CLOCKS,GETPID} -DSTACK_BYTES=1048576 -DWITH_PICTURES
  '-DMEMBERS=EACH(probe)' -DCHOSEN=probe -Ifunctions/{media,sdk} -isystem functions/sdk/include -isystem /usr/include/stb)
left_out='^$'
if [ "${1:-}" = --without-codecs ]; then
  left_out='^./functions/(media|shipped|javascript|codecs|checks)/|/sql\.c$'
else
  for prefix in $(make --silent --no-print-directory -C functions prefixes); do flags+=(-isystem "$prefix/include"); done
fi
files '*.c' | grep -zvE "$left_out|^./functions/native/" | xargs -0 -P "$(nproc)" -I {} clang-tidy-19 --quiet {} -- -fno-caret-diagnostics "${flags[@]}"
clang-tidy-19 --quiet functions/native/*.c -- -fno-caret-diagnostics -std=gnu2x -Wall -Wextra -Ifunctions/sdk
