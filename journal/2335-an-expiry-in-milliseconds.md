# An expiry in milliseconds never came

> Bug, [clients](areas/clients.md).

An outside test of the manual signed a rendition's URL with `Date.now()` as `expires`. That is a time in 55,000 years, and 15 digits were allowed.

More than 11 digits now get 400. Presigned URLs are bounded by `auth.max_url_life` already. `RenditionUrlTest` shows it.
