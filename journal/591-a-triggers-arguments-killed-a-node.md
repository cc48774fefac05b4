# A trigger that repeats its placeholder killed a node

> Bug, [clients](areas/clients.md).

## How it showed

A key that is not the owner's made eight triggers whose arguments hold `{key}` 1,620 times, and wrote 40 objects whose keys are 1 KB of control characters. A node of 1 GiB with 8 processors
died within seconds. The events are saved, so by reading they would have done the same to each next leader of their shards.

## Cause

The arguments were filled in whole and only then compared with their limit of 64 KiB. A control character takes six in JSON, so each send built ten million characters, several times over and in no budget.

## Fix

Filling in stops once the text has passed the limit. The event is listed as `arguments_too_large`, as before.

## Test

`TriggerTest.argumentsThatAreTooLongAreNotBuiltInFull` found 9,830,400 characters without the fix. With it the same writes leave a node with 32 processors alive, and the trigger that was looked at has all 40 events as failures.

## Cost

None.

## What was tried against it

A second reader checked that a text whose filling in stops is always over the limit, so that none is sent half filled. It is.
