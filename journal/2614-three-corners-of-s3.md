# Three corners of S3

> Bug, [clients](areas/clients.md).

**Found by** an outside test of the clients, as leads.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| Restoring the current version by its id got 400 | It counted as a copy that changes nothing | A version with an id is kept by the copy, so that is a restore. The id `null` is still refused | `SelfMoveTest` |
| A slow copy or completion had no `x-amz-version-id` | Its early 200 had been sent before the shard gave the id | No early 200 where versioning is enabled, but for parts | `KeepAliveReplyTest` |
| With a certificate for `photos.s3.example.com` alone, `PUT /album/a` went to the bucket `album` | Only a name under a known one counted as a bucket's | A name in the certificate that begins with a bucket's name gets 400, unless it is in `http.domains` | `HostAddressingTest` |

An id cannot be given out beforehand, since it is the version's place in its key's order. Ending an early reply with an error, so that the SDK asks again, would copy again at each further node.

**Cost.** In a versioned bucket a long copy is silent for every client. An SDK that times out and sends it to the same node again joins it. An endpoint that is only in the certificate stops serving S3 once a bucket has its first label as its name.
