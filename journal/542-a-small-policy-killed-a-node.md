# A small bucket policy killed a node

> Bug, [clients](areas/clients.md).

## How it showed

The owner sent 200 copies at once of a policy of 20 KB to a node of 1 GiB with 32 carrier threads, and it ran out of heap. The policy named `s3:GetObject` 600 times, for one resource of 10 KB.

## Cause

A statement's resources were kept once for each of its actions, which made 6 MB of that policy. The request was charged four times its length.

## Fix

They are kept once for the statement, so what is parsed is no larger than what was sent.

## Test

`BucketPoliciesTest.anActionThatIsRepeatedDoesNotRepeatItsResources` failed without the fix. With it, the same requests get 204, 503 or 504, and the node lives.

## Cost

None.

## What was tried against it

A second reader looked for other small texts that grow. [A form's key](590-a-forms-key-killed-a-node.md) and [a trigger's arguments](591-a-triggers-arguments-killed-a-node.md) each killed a node. [A rendition's options and a
preflight's headers](593-waiting-requests-kept-what-they-had-parsed.md) were kept parsed while their requests waited. By reading, stored CORS rules, grants and a function's limits do not multiply.
