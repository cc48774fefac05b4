# Strangers who kept asking shut out the owner

> Bug, [clients](areas/clients.md).

## How it showed

Strangers held all 3,707 connections of a node of 1 GiB, and asked for `/v1/health` on each once a second. None of the owner's 12 requests in the next 12 s was answered.

## Cause

A stranger gives up its connection only once it is overdue, and each request starts that clock again.

## Fix

With less than an eighth of the connections free, the answer to a stranger is its connection's last.

## Test

`ClientMemoryTest.strangersWhoKeepAskingCannotKeepTheLastConnections` failed without the fix. Beside the same strangers, the owner is now answered from the third second on.
Strangers who open thousands of new connections every two seconds can still fill them, which is the flood that SECURITY.md leaves to a proxy.

## Cost

On a node that is nearly full, visitors connect again for each request.

## What was tried against it

A second reader looked, by reading, for a way to keep a connection after its last answer. One that lingers becomes overdue and gives way.
