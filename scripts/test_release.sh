#!/usr/bin/env bash
# test_release.sh ARCHIVE: builds a function with the archive, and follows docs/install.md on three loopback addresses.
set -euo pipefail

work=$(mktemp -d)
pids=()
finish() {
  local status=$?
  { kill -KILL "${pids[@]}"; wait; } 2>/dev/null || true
  [ "$status" -eq 0 ] || tail -n 20 "$work"/s?/log >&2
  rm -rf "$work"
}
trap finish EXIT
tar -C "$work" --strip-components=1 -xzf "$1"
cd "$work"

[ "driftwood-$(bin/driftwood --version | cut -d' ' -f2).tar.gz" = "$(basename "$1")" ]
[ -s functions/thumbnail.copyright ]
grep -oP '\]\(\K(?!https?:)[^)#]+' ./*.md docs/*.md | while IFS=: read -r page target; do
  [ -e "$(dirname "$page")/$target" ] || { echo "$page links to $target, which the archive lacks" >&2; exit 1; }
done

mkdir -p local/books && printf 'one\ntwo\n' >local/books/short && echo /books/short >local/books/index
bin/driftwood build functions/examples/count.c -o count.wasm
bin/driftwood run count.wasm --objects local '{"argv": ["count", "/books/index", "/books/total"]}' >/dev/null
[ -s local/books/total ]
echo 'console.log(new URL("b", "https://a").href)' >url.js
bin/driftwood build url.js -o url.wasm
bin/driftwood run url.wasm --objects local '{}' | grep -x https://a/b >/dev/null
bin/driftwood build functions/examples/count.js -o script.wasm
bin/driftwood run script.wasm --objects local '{"prefix": "books/index"}' | grep '"lines":' >/dev/null
bin/driftwood build functions/examples/banner.c -o banner.wasm
cp docs/console.png local/books/cover
bin/driftwood run banner.wasm --objects local '{"source": "books/cover", "banner": "books/b.jpg", "icon": "books/i.png"}'
djpeg -strict local/books/b.jpg >/dev/null

subnet=127.254.$((RANDOM % 256))
bin/driftwood certs "s1=$subnet.1" "s2=$subnet.2" "s3=$subnet.3" >/dev/null
for secret in secret token secret_key; do head -c 32 /dev/urandom | base64 >"$secret"; done
mkdir no-compiler && ln -st no-compiler /usr/bin/* && rm no-compiler/{clang*,*lld*}
for n in 1 2 3; do
  mkdir "s$n" && cp -t "s$n" secret token secret_key certs/{ca,revoked}.pem "certs/nodes/s$n".{pem,key}
  sed -E "s/s0/s$n/; s/r0/r$n/; s#/var/lib/driftwood#data#; /^cluster.seeds/d; /^peer/s/10.0.0.1/$subnet.$n/" etc/node.properties >"s$n/node.properties"
  echo "cluster.seeds = $subnet.1:7401, $subnet.2:7401, $subnet.3:7401" >>"s$n/node.properties"
  DRIFTWOOD_LOG_JSON=on PATH=$work/no-compiler bin/driftwood node --config "s$n/node.properties" >"s$n/log" 2>&1 &
  pids+=($!)
done

# ask NODE PATH CURL_ARGS...
ask() {
  curl --silent --fail --noproxy '*' --retry 180 --retry-delay 1 --retry-max-time 180 --retry-connrefused \
    --cacert certs/ca.pem --header "Authorization: Bearer $(cat token)" "${@:3}" "https://$subnet.$1:7400$2"
}

DRIFTWOOD_TOKEN=$(cat token) && export DRIFTWOOD_TOKEN
DRIFTWOOD_CA=certs/ca.pem bin/driftwood init --url "https://$subnet.2:7400" --wait 180 >/dev/null
if DRIFTWOOD_CA=certs/ca.pem bin/driftwood init --url "https://$subnet.1:7400" 2>refusal; then exit 1; fi
grep -q 'a cluster already' refusal

head -c 3000000 /dev/urandom >original
ask 1 /photos -X PUT
ask 2 /photos/original -T original

export DRIFTWOOD_URL=https://$subnet.3:7400
if bin/driftwood status 2>refusal; then exit 1; fi
grep -q DRIFTWOOD_CA refusal
ask 1 /photos/cover -T docs/console.png
ask 3 /v1/functions/thumbnail/invocations -o reply -d '{"source": "photos/cover", "output": "photos/small.jpg", "width": 64}'
ask 2 /photos/small.jpg | djpeg -strict >/dev/null
bin/driftwood build functions/examples/meme.js -o meme.wasm
ask 1 /v1/functions/meme -o reply -T meme.wasm
ask 2 /v1/functions/meme/invocations -o reply -d '{"source": "photos/cover", "output": "photos/meme.jpg", "text": "no compiler"}'
ask 3 /photos/meme.jpg | djpeg -strict >/dev/null
ask 1 /v1/engines -o engines
grep -q '"cannot_compile":"' engines
if grep -q '"fallback_modules":[^0]' engines; then exit 1; fi

kill -TERM "${pids[0]}"
wait "${pids[0]}" || [ $? -eq 143 ]
grep -q '"Stopped"' s1/log

ask 3 /photos/original -o copy
cmp original copy
crc=$(head -c 1000 original | gzip | tail -c 8 | od -An -tx4 -N4 | tr -d ' ')
ask 2 /v1/functions/sample/invocations -H 'Idempotency-Key: release' -o reply \
  -d '{"source": "photos/original", "offset": 0, "length": 1000}'
grep -q "$crc" reply
if DRIFTWOOD_CA=certs/ca.pem bin/driftwood invoke sample --key forgetful 2>/dev/null; then exit 1; fi
grep -q '"invocation": *"forgetful".*bad_arguments' s?/log

bin/driftwood certs --revoke s3 >/dev/null
cp certs/revoked.pem s2
timeout 60 sh -c 'until grep -q "Hanging up on CN=s3" s2/log; do sleep 0.2; done'
echo "The release builds a function, makes a thumbnail and a script's picture over TLS without a compiler, stops in good order, and hangs up on a revoked node."
