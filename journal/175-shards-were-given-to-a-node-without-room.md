# A lost node's shards were given to a node without room

> Bug, [replication](areas/replication.md).

## How it showed

One of five nodes was below its reserve, and another died. The shards that were to be repaired on the first stayed at two copies for good, and refused
uploads that both of their holders had synced.

## Cause

The planner knew nothing of disks, and called a move off only if its newcomer was lost or draining. An upload needs the newcomer while a voter is missing.

## Fix

Each node tells the roll call whether it is below its reserve, and whether it has just taken in some of a state or a file (`Holding`). One without room is given nothing, and its moves
are called off. So are those of a newcomer that takes nothing in for a minute, for whatever reason (`Stalls`). It is tried again after two minutes, and
keeps a repair that nobody else can take. A newcomer no longer makes its shard store small values as files.

## Test

`PoorReceiversTest` drives the real map and planner, and fails if no move is called off. Both first reproductions now pass. The minute's wait is tested only there, and not on real nodes.

## Cost

A shard stays at two copies while every node that could take it is below its reserve, even one that still has the shard's files. Uploads can fail until the roll call has noticed,
and the map's group must be up for that. A newcomer that is sent the same state again and again counts as making progress. The roll call's messages have new fields.

## What was tried against it

A second reader looked for a move whose calling off loses a copy, and found none, since the voters stay. Nothing was run.
