# Browsers use S3's own means

> Decision, [clients](areas/clients.md). How does a page upload and read directly? With S3's CORS rules, forms and policies, honoured whole or refused.

A page could not upload, because its preflight got 403. CORS rules, upload forms and public prefixes are all S3's, so that existing
clients and tutorials work. boto3, the SDK for JavaScript and Chromium test them.

**The rules live in the bucket's own entry of the catalog.** A section of their own would have been simpler to write. But a node renews its
lease before it says that a name is absent, so every request to a bucket without rules would have cost a message. Rules that outlive their
bucket would also open its namesake.

**A policy is honoured whole or refused.** Only statements that allow anybody to read are understood. Passing over a `Deny` or a
`Condition` would publish more than its author meant, so they get 501. ACLs stay refused, as on new buckets at AWS.

**A form becomes a put.** Its fields are turned into headers and given to PutObject's own checks, so the two cannot drift apart.
The signature is inside the body, so the first 52 KiB come from a stranger. That memory has a small budget of its own: strangers who send slowly can
hold up other forms, and nothing else.

**The parser is Apache Commons FileUpload 2,** although it has only milestone releases. Version 1.6 does not offer a part as a stream
without the servlet API, and Netty's decoder keeps the file itself, in memory or on disk.
