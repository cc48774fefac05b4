#!/usr/bin/env bash
# moving-in.sh GUIDE: runs the commands of its section on moving in. MovingInTest provides both stores and an empty folder.
set -euxo pipefail

old() {
  AWS_ACCESS_KEY_ID=$OLD_ACCESS_KEY AWS_SECRET_ACCESS_KEY=$OLD_SECRET_KEY aws --endpoint-url "$OLD_URL" --output text "$@"
}
new() { aws --endpoint-url "$AWS_ENDPOINT_URL" --output text "$@"; }

head -c 9000000 /dev/urandom >clip.mp4
old s3 mb s3://photos
old s3 cp clip.mp4 s3://photos/clip.mp4 --metadata owner=Ada
old s3api put-object-tagging --bucket photos --key clip.mp4 --tagging 'TagSet=[{Key=album,Value=2027}]'
rclone config create old s3 provider=Other "endpoint=$OLD_URL" "access_key_id=$OLD_ACCESS_KEY" "secret_access_key=$OLD_SECRET_KEY"
curl --silent --fail --retry 180 --retry-delay 1 --retry-connrefused --cacert certs/ca.pem "$AWS_ENDPOINT_URL/v1/health"

# shellcheck disable=SC2016
commands=$(sed -n '/^## Moving in from S3/,/^```$/p' "$1" | sed -n '/^```sh/,$p' | grep -v '^```')
eval "$commands"
rclone check --download old:photos new:photos

# What the guide says is kept, and what is not.
new s3 cp s3://photos/clip.mp4 - | cmp - clip.mp4
head=(s3api head-object --bucket photos --key clip.mp4 --query)
[ "$(new "${head[@]}" '[ContentType, Metadata.owner]')" = $'video/mp4\tAda' ]
[ "$(new "${head[@]}" ETag)" != "$(old "${head[@]}" ETag)" ]
[ "$(new s3api get-object-tagging --bucket photos --key clip.mp4 --query 'length(TagSet)')" = 0 ]
