# A node that becomes a new member closes its clients' connections (open)

## How it showed

A tester of the core paused a compute node for longer than `cluster.lost_after`. When it went on, one request's connection was closed without an answer, and the next connection was refused.

## Cause

The cluster has forgotten the node, so its identity retires. The process closes all its parts, the HTTP server among them, and makes them anew. To a client that is a crash and a quick restart.

## Fix

None. The orderly stop would answer what is under way, but it refuses new connections for up to 12 s. It would also keep a node serving that has retired because its disk is an old copy. A cure needs a server that outlives the
identity, and fails each request of the old one with an error that says whether it may still apply. That was too large a change to test in time.

## Test

`ForgottenNodeTest` has real nodes, and is expected to fail.

## Cost

Clients send again, as after a crash.
