# A name in the certificate sent requests to another bucket

> Bug, [clients](areas/clients.md).

An outside test of the manual put `thumbs.s3.site.test` in a node's certificate. Puts and deletes of `photos/cat.jpg` in the bucket `thumbs` then hit the bucket `photos`, because every name in the certificate counted as the node's own.

A certificate does not say what a name is for. So S3 requests are refused for a name in it that lies under a domain, under another of its names, or under one of its wildcards. Taking it for a bucket would be the same guess the other way round.
Refusing to start would also stop the JSON API and the node's shards, for a name that perhaps nobody uses.

The hosts of the node's addresses, and a name that begins with the node's, stay its own. Under one of `http.domains` they are refused once a bucket has that name too.

It costs a line in `http.domains` for an endpoint such as `www.example.com` beside `example.com`. A certificate that has only a bucket's name, with no domain set, still looks like one for an endpoint. `HostAddressingTest` shows it.
