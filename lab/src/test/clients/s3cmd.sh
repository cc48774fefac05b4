#!/usr/bin/env bash
# s3cmd against a running cluster. RealClientsTest provides the addresses, the keys and an empty folder.
set -euxo pipefail

host=${COMPUTE_NODE#http://}
s3() { s3cmd --no-ssl --host "$host" --host-bucket "$host" --no-progress --stop-on-error "$@"; }

mkdir -p album/2027
head -c 12000000 /dev/urandom >album/clip.mp4 # Three parts.
head -c 300000 /dev/urandom >'album/2027/café + crème (1).jpg'
: >album/empty

s3 mb s3://s3cmd
s3 sync --multipart-chunk-size-mb 5 album/ s3://s3cmd/album/
s3 cp --recursive --multipart-chunk-size-mb 5 s3://s3cmd/album/ s3://s3cmd/copy/
s3 sync s3://s3cmd/copy/ fetched/
diff -r album fetched

s3 modify --add-header 'Cache-Control: max-age=60' s3://s3cmd/album/empty
url=$(s3 signurl s3://s3cmd/album/empty +600)
[[ $(curl --fail --silent --show-error --include "$url") == *'max-age=60'* ]]

s3 rb --recursive --force s3://s3cmd
