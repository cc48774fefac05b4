# Headers and URLs that tools send were refused

> Bug, [clients](areas/clients.md).

**Terraform** sends `x-amz-transition-default-minimum-object-size` with lifecycle rules, and waits to read it back. A constant reply would leave its other value waiting, so one bit is stored with the rules.

**CreateMultipartUpload** now repeats the checksum's algorithm and type, from the note that the upload keeps anyway.

**imgproxy** undoes `%3A` in options, and `s3:/` for `s3://`, before it checks a signature. So do we. The path as sent is tried first, since URLs that were signed with `%3A` worked before.

`s3://BUCKET/KEY?VERSION` is served if that version is current both before and after the rendition is opened, and otherwise gets 404. Older versions would need functions to open a version by its id, which was not built.
imgproxy cuts at any `?`. We cut only before a version's id, so that other keys with that sign keep working.

**Tests.** Two each in `ObjectApiTest` and `PictureUrlsTest`.
