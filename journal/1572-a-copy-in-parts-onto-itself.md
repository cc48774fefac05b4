# A copy in parts onto itself

> Bug, [clients](areas/clients.md).

## How it showed

`aws s3 mv --recursive s3://b/album/ s3://b/album` copies each object onto itself and then deletes it. `CopyObject` refuses that, but from 8 MiB the CLI copies in parts, and the object was gone. S3 does the same.

## Options

| Option | Verdict |
|---|---|
| Refuse every part that is copied from the upload's own target | It breaks changing a large object's metadata, and appending to one |
| Refuse a whole copy whose metadata is equal | Enough for version 2 of the CLI. Version 1 sends no metadata, so its move looks like a change |
| **Refuse a whole copy that brings no new metadata** | Chosen |

Each such part notes its source's version and offset in its own metadata, so no stored format changes. The completion is conditional on that version.

My wrong guess was that a new content type is always meant. Version 1's source shows that it guesses one from the extension in every copy, so its move of an object that was stored under another type is, request
for request, a change of type. Only its `User-Agent` tells that the type may be a guess. That case is refused, with a message that says what to do, since the other mistake deletes the object.

## Cost

One more look-up when such an upload completes. Removing all of a large object's metadata, and nothing else, needs `CopyObject`.
