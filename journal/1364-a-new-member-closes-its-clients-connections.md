# A node that becomes a new member closes its clients' connections

> Bug, [clients](areas/clients.md). A node that becomes a new member closes its clients' connections (open).

## How it showed

A tester of the core paused a compute node for longer than `cluster.lost_after`. When it went on, one request's connection was closed without an answer, and the next connection was refused.

## Cause

The cluster has forgotten the node, so its identity retires. The process closes all its parts, the HTTP server among them, and makes them anew. To a client that is a crash and a quick restart.

## Fix

The port outlives the identity (`ClientPort`). When a member ends, each request that is under way is answered in its handler's place: a read with 503, and anything else with 504, since it may have applied.
The handler can then neither read nor send, just as when its connection was closed. Until the next member serves, new requests get 503, and idle connections stay open. A response that has begun has one second to end, and is then cut short.

Two other ways were rejected on paper. The orderly stop refuses new connections for up to 12 s, and would keep a node serving that has retired because its disk is an old copy.
Letting the old handlers run to their own errors would rely on every closed part failing soon and truthfully.

## Test

`ForgottenNodeTest` has real nodes, and failed before. `ClientPortTest` has each kind of request.

## Cost

A write that had not been sent to its shard yet is also told that it may have applied. A long download is still cut short, which its length shows.
