# The old bugs and the old guides, again

> Decision, [testing](areas/testing.md).

The 83 cases for the bugs of a3979d73 had not run since the commit was redesigned. They ran on 95771f2f, on busy cores. Nodes that they start by hand got an `init`.

| Cases | Result |
|---|---|
| 76 | Passed, some after classes were renamed in them |
| An empty write from a view, and a restart without a rack | Ran out of time on saturated cores, the first in its control too and the second in its set-up. Each passed in a second run |
| A newcomer with a later term, after a revival | Stuck, since it restarts disks that a revival now bans. It passes once they retire, as real nodes do |
| A late append, and a recent copy of a disk | No longer reach their set-up. `LateMessagesTest` forces the first history |
| Two for an island of two nodes | Still fail. That limit is documented |

## Following the guides

- 0.2.0's tutorial, its examples, its site and both of its clients work against 95771f2f.
- A user without root ran `demo` and `release` from a fresh clone of ddef4dc8, with empty caches. That archive passed `scripts/test_release.sh`.
- With it we upgraded from 0.2.0, restarted node by node, undeleted, and moved 302 objects in from SeaweedFS. Signals stood in for systemd.
- Ceph's s3-tests for lifecycle rules: 17 passed, 12 were skipped and 19 failed. Eight need Ceph's shortened days, six filters by tag, two `x-amz-expiration`, two a filter without `And`, and one transitions.
  Their clean-up sends `x-amz-bypass-governance-retention: true`, which gets 501, so we removed that from it.
- **The container image did not run.** The machine refused Podman's `setrlimit`. The Compose file parses, and Debian 13 has the image's packages.

## Eased tests

Five were made strict again. One showed a fault: a cluster of one trusted its clock for good, also after it had grown. It now compares it again each minute.
