#!/usr/bin/env bash
# release.sh JARS BUILD: packs the built jars and functions into BUILD/driftwood-VERSION.tar.gz, and prints its path.
set -euo pipefail

jars=$1 build=$2
root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
name=$(basename "$jars"/driftwood-cli-*.jar .jar)
name=${name/-cli/}

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
cp -r "$root/release" "$staging/$name"
mkdir "$staging/$name"/{lib,functions}
cp -t "$staging/$name/lib" "$jars"/*.jar "$root/jvm.options" "$root/scripts/size_node.sh"
cp -t "$staging/$name/functions" "$build"/functions/*.wasm
cp -rt "$staging/$name" "$root"/{LICENSE,SECURITY.md,docs}
tar -C "$staging" --owner=0 --group=0 --mode=go-w,a+rX --sort=name -czf "$build/$name.tar.gz" "$name"
echo "$build/$name.tar.gz"
