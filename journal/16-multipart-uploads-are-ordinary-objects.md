# A multipart upload is made of ordinary objects

> Decision, [clients](areas/clients.md). Where do the parts of a multipart upload go? In ordinary objects, at the price of a copy. Superseded by [1881](1881-a-completion-links-its-parts.md).

## The problem

The AWS CLI and boto3 upload anything over 8 MiB in parts, so most of the photos and clips that Driftwood is for arrive
that way. The parts come in any order, over several connections, and perhaps to different nodes.

## The options

| Option | Why not |
|---|---|
| The gateway that began the upload keeps the parts on its disk | A load balancer breaks it, and a part that was acknowledged would die with one node |
| The key's shard keeps the parts, and completing links them into one version without copying | The fastest. But uploads become a second kind of state in the shard's log, with their own rules for repair, collection and a change of replicas, which is the code that most needs to stay small |
| **Each part is an object in the system's bucket, and completing streams them into one write** | Chosen |

Only the last was built. It needed one thing of the store: that a write may bring its own ETag.

## What follows

A part is as safe as any saved write. The object appears whole or not at all, under the client's `If-Match` if it sent
one, and afterwards it is one file like any other, so functions and downloads read it at full speed. A completion that
is repeated after its answer was lost finds no upload, but finds the object with the ETag that its parts imply, and
succeeds.

An upload's id starts with its time, so abandoned uploads sort first and a sweep reads only them. Nothing but creating
an upload adds to that area, so creating one is what sets the sweep off, and an idle cluster pays nothing.

## The cost

Every byte is written twice, and the parts stay on disk until replaced versions are collected. Completing takes as long
as a copy, so a client that waits 60 s for an answer may give up on an object of several GiB. If large uploads come to
matter, the second option is the way, and clients would not see the change.
