#!/usr/bin/env bash
# build_old_release.sh COMMIT: builds an earlier release from this clone's history, for the tests of upgrades.
#
# It leaves that commit's tree in build/releases/COMMIT. There jars/ has its classes, and modules/ has its `append` and the
# functions of lab/src/test/resources/upgrade as its own SDK builds them. Only those last are built again by a later run.
# The functions in its folders since-COMMIT are for that release and later ones.
set -euo pipefail

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
release=$root/build/releases/$1

mkdir -p "$release/modules"
exec 9>"$release.lock"
flock 9
cd "$release"

if [ ! -d jars ]; then
  git -C "$root" archive "$1" | tar -x
  # Its launcher builds what is missing before any command.
  ./driftwood --help >/dev/null
  make --silent -C functions BUILD="$PWD/build" "$PWD/build/functions/append.wasm"
  cp build/functions/append.wasm modules
  mv build/jars/* jars
  rm -rf ./*/target
fi

sources=("$root"/lab/src/test/resources/upgrade/*.*)
for folder in "$root"/lab/src/test/resources/upgrade/since-*; do
  if git -C "$root" merge-base --is-ancestor "${folder##*-}" "$1"; then sources+=("$folder"/*); fi
done

for source in "${sources[@]}"; do
  name=$(basename "$source")
  compiler=functions/sdk/cc
  [[ $name != *.js ]] || compiler=functions/sdk/js
  "$compiler" "$source" -o "modules/${name%.*}.wasm"
done
