# Restoring the current version in parts was refused

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the clients, as a lead. boto3's `copy` of a large object's current version, named by its id, got 400.

**Cause.** [The rule for single copies](2614-three-corners-of-s3.md) had not reached `SelfCopyInParts`, whose parts did not remember how their source was named.

**Fix.** Each part notes the id. If all have one, no new metadata is needed. The id `null`, and a part from an earlier release, count as none.
The completion still replaces only the version that it copied, and still guards against a move's delete.

**Test.** `test_the_current_version_is_restored_by_its_id` in `boto3_client.py`.
