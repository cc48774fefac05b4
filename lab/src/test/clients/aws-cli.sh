#!/usr/bin/env bash
# The AWS CLI against a running cluster. RealClientsTest provides the addresses, the keys and an empty folder.
set -euxo pipefail

one() { aws --endpoint-url "$STORAGE_NODE" "$@"; }
other() { aws --endpoint-url "$COMPUTE_NODE" "$@"; }

mkdir -p album/2027
head -c 20000000 /dev/urandom >album/clip.mp4 # Three parts.
head -c 300000 /dev/urandom >'album/2027/café + crème (1).jpg'
: >album/empty
echo draft >album/draft.txt

one s3 mb s3://cli
one s3 sync album s3://cli/album --only-show-errors
again=$(other s3 sync album s3://cli/album)
[ -z "$again" ]

rm album/draft.txt
other s3 sync album s3://cli/album --delete
one s3 cp s3://cli/album s3://cli/copy --recursive --only-show-errors
other s3 sync s3://cli/copy fetched --only-show-errors
diff -r album fetched

listing=$(one s3 ls s3://cli/copy/)
[[ $listing == *'PRE 2027/'*'20000000 clip.mp4'*'0 empty' ]]
described=$(one s3api head-object --bucket cli --key copy/clip.mp4 --query '[ContentType,ETag]' --output text)
[[ $described == video/mp4*'-3"' ]]

# A plain move onto itself deletes nothing, though the clip is copied in parts. A change of its metadata passes.
refused=$(one s3 mv s3://cli/copy/ s3://cli/copy --recursive 2>&1 || true)
[[ $refused == *'in parts needs new metadata'* ]]
one s3 cp s3://cli/copy/clip.mp4 s3://cli/copy/clip.mp4 --metadata by=me --metadata-directive REPLACE --only-show-errors
[ "$(other s3api head-object --bucket cli --key copy/clip.mp4 --query Metadata.by --output text)" = me ]

curl --fail --silent --show-error "$(other s3 presign s3://cli/album/clip.mp4)" | cmp - album/clip.mp4

denied=$(AWS_SECRET_ACCESS_KEY=wrong one s3 ls s3://cli 2>&1 || true)
[[ $denied == *SignatureDoesNotMatch* ]]

one s3 rb s3://cli --force
