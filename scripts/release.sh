#!/usr/bin/env bash
# release.sh VERSION JARS BUILD: packs the built jars and functions into BUILD/driftwood-VERSION.tar.gz, and prints its path.
set -euo pipefail

name=driftwood-$1 jars=$2 build=$3
root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
cp -r "$root/release" "$staging/$name"
mkdir "$staging/$name"/{lib,functions,compiled}
cp -t "$staging/$name/lib" "$jars"/*.jar "$root/jvm.options" "$root/scripts/size_node.sh"
cp -rt "$staging/$name/functions" "$build"/functions/*.{wasm,copyright} "$root"/functions/{sdk,examples}
cp -rt "$staging/$name/functions/sdk" "$build"/sdk/libdriftwood_picture.{a,copyright} "$build"/sdk/javascript*
cp -rt "$staging/$name" "$root"/{LICENSE,NOTICE,CHANGELOG.md,SECURITY.md,CONTRIBUTING.md,docs,journal}
"$JAVA_HOME/bin/java" @"$root/jvm.options" -Ddriftwood.home="$root" -cp "$jars/*" dev.driftwood.lab.cluster.Precompilation \
  "$staging/$name/compiled" "$build"/functions/*.wasm "$build"/sdk/javascript{,-pictures}.wasm
# Whatever else the documents link to.
(cd "$root" && grep -ohP '\]\(\.\./\K(?!journal/|docs/)[^)#]+' docs/*.md journal/*.md | sort -u | grep -vx README.md |
  xargs cp -r --parents -t "$staging/$name")
mkdir "$staging/$name/clients"
cp -rt "$staging/$name/clients" "$root/client/node" "$jars"/driftwood-client-*.jar
tar -C "$staging" --owner=0 --group=0 --mode=go-w,a+rX --sort=name -czf "$build/$name.tar.gz" "$name"
echo "$build/$name.tar.gz"
