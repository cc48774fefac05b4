# A test of revivals stopped a node before its first entry

> Bug, [testing](areas/testing.md).

**Found** by the suite. `RebootsTest` once found a second shard without a copy.

**Cause.** Most likely the test. It waited for one shard's write, and stopped the only survivor of two other shards, which elect their first leaders in their own time. An empty log is rightly no copy.
The disks were not kept. In 14 more runs the failure did not return, but in one the node had applied nothing of such a shard when it was stopped.

**Fix.** The test first waits until that node has an entry of both. Its assertions are unchanged. **Cost.** None.
