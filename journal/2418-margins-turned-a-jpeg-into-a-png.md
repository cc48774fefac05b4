# Margins turned a JPEG into a PNG at imgproxy's URLs

> Bug, [media](areas/media.md).

**Found** by an outside test of the clients: 510 kB in place of 33.

**Cause.** A JPEG fell under the rule for formats that cannot be written, which become PNG if the result has transparency. Margins are transparent.

**Fix.** A JPEG keeps its format, as PNG, WebP and AVIF do. An opaque HEIC with margins still becomes a PNG.

**Test.** `ImgproxySettingsTest`. **Cost.** None.
