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

# It sends back the count of an object's tags, and a directive with each part of a copy.
s3 put --add-header 'x-amz-tagging: kind=empty' album/empty s3://s3cmd/tagged
s3 modify --add-header 'Cache-Control: max-age=60' s3://s3cmd/tagged
printf '[default]\nmultipart_copy_chunk_size_mb = 5\naccess_key = %s\nsecret_key = %s\n' \
  "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY" >in-parts
s3 --config in-parts mv s3://s3cmd/copy/clip.mp4 s3://s3cmd/moved.mp4

s3 get s3://s3cmd/moved.mp4 - | cmp - album/clip.mp4

refused=$(s3 expire s3://s3cmd --expiry-date=2099-01-31 2>&1 || true)
[[ $refused == *'midnight in UTC'* ]]

s3 rb --recursive --force s3://s3cmd
