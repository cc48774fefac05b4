# imgproxy's empty paddings and doubled slashes

> Bug, [media](areas/media.md).

An outside test of the media functions compared URLs with imgproxy 3.31. On a picture of 300 x 200, `pd:20/pd::5` gave 310 x 200 in place of 310 x 240, and `s3://photos//cat.jpg` got 404.

**Cause.** We took a padding for one value in four parts, which replaces all of an earlier one. imgproxy's source sets the sides one argument at a time, and skips the empty ones. It also trims the slashes before a key.

**Fix.** Each argument of `pd` sets its sides as it is read, like every other option's. An S3 source loses the slashes between its bucket and its key, and keeps later ones.

**Test.** `ImgproxySettingsTest`.

**Cost.** An object whose key begins with a slash cannot be named as `s3://BUCKET//KEY`, as in imgproxy.
