# Seeds that were all empty founded a second cluster

> Bug, [invocations](areas/invocations.md).

## How it showed

The documents admitted it. In a test, three seeds returned with empty disks and their old settings while the only other member was down, and founded a new cluster.

## Cause

They had the same disks and settings, and heard the same, as at the first founding.

## Fix

While the map has storage nodes besides the seeds, each node keeps a `FoundingMark` outside its data folder: beside its settings, or in a folder that systemd provides. If any seed has one, none founds.
They wait for a member's call, and their logs name the file. Seeds that were the whole cluster keep no mark, since emptying them all is how one starts afresh.

Machines that are replaced whole, and given the same settings, have and hear exactly what the first ones did. So either both found or neither does, and that stays open: it would take a founding
that needs an operator's command, which `cluster.founding_nodes=0` comes to.

## Test

`DiscoveryTest.seedsThatAreAllEmptiedWaitForAMemberWithTheSettingsThatTheyHad` was seen to fail when the mark is ignored. `seedsThatKeepNothingButTheirSettingsWaitForAMember` shows the remainder,
and is expected to fail. The unit was not run under systemd.

## Cost

One small file, and one field in a knock's reply. To reuse the seeds of a larger cluster for a new one, delete that file too. A node that cannot write it logs a warning.

## What was tried against it

A second reader checked by reading that a read-only folder gives only the warning, and that the lab keeps the mark in the node's own folder, which goes with the cluster's. A lab of four whose data folders alone were all deleted does wait at the next `up`, and its logs name the file. The lab's page now says so.
