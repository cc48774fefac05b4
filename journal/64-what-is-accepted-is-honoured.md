# 64. What is accepted is honoured, or the request is refused

> Decision, [clients](areas/clients.md). How is nothing that an S3 client asks for ignored? Each operation lists what it acts on, and the rest is refused. So is a host name that we do not know.

**Problem.** Outside use with the AWS SDK for JavaScript found three ways to get 200 for something that had not happened: a
host-style request was read as path-style, `x-amz-*` parameters in presigned URLs were dropped, and a part was copied from a
range that ran past its source. The three clients in our tests did none of these things. The cause was common to all three. The gateway
had a list of headers to refuse, and passed over everything else.

**Choice.** Each operation lists what it acts on (`AcceptedInputs`), and everything else that asks for something is refused.
The JSON API uses the same class. The test does not trust our list either: it reads the SDK's model of S3, and sends every
other operation, and every header and parameter of the supported ones with a nonsensical value. [docs/s3.md](../docs/s3.md) has the table.

The sweep found more than the three reports. These were accepted and ignored too: the checksums and the size in a
completion, `fetch-owner`, `key-marker`, a condition on CreateMultipartUpload, metadata on a copy without its directive, unknown
and repeated XML elements, the root element's name, unannounced trailers, `x-amz-expected-bucket-owner`, and almost any
parameter of the JSON API. Completing an upload whose id did not exist succeeded if the object happened to have that ETag.

## A host that we do not know

`photos.s3.example.com/thumbs/cat.jpg` and `node.example.com/thumbs/cat.jpg` look alike, and the signature does not help.

| Option | Why not |
|---|---|
| Take it for path-style | This was the defect. It moves to whoever forgets the setting |
| Refuse it only if its first label is an existing bucket | A mistyped bucket is still misread, and creating a bucket named `node` would break other people's clients |
| Refuse only writes | A misread listing looks like an empty bucket, and `sync --delete` then empties the local folder |
| **Refuse every S3 request for an unknown name with a dot** | Chosen. Whoever puts a name before the cluster must set `http.domains`, and the first request tells them so |

These were weighed by argument, and only the last was built.

## The checksum of nothing

The SDK for JavaScript puts the CRC of an empty body in every presigned upload. Honouring it would break them all, and
dropping every checksum of that value would pass a wrong one. The SDK adds `x-amz-sdk-checksum-algorithm` beside a checksum
that it computed itself, so only that pair is dropped.

Checksums are still not stored. A trailer's value arrives after the store has been given the object's metadata, and storing only
those that come in headers would make the answer depend on how a client happened to frame its upload.

## Stored pages

Every response now has `Content-Security-Policy: sandbox` unless it asks otherwise, so that the next endpoint that serves a
user's bytes is safe without anyone remembering. A list of dangerous types would have missed two of the seven pages in
`StoredPagesTest`, which ran their scripts in Chromium under the types `unknown/unknown` and `video/mp4;a=b, text/html`.

We guessed that the sandbox would break Chromium's PDF viewer and leave clips alone. It was the other way round: a clip or a
sound that was opened on its own never loaded. So a plain audio or video type keeps its origin, though still without scripts.
The console holds its token in a variable, at the price of asking again after a reload.

## Guessing at an ETag

A condition on an ETag now needs the right to read. Looking for siblings found three more routes: an unsigned `If-Match` on a
presigned upload borrowed its signer's rights, ListParts showed the MD5s of other people's parts, and a repeated completion
compared ETags. Functions have no condition on content. `If-None-Match: *` stays open to writers, because it is how they avoid
overwriting.
