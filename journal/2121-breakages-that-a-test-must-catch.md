# Breakages that a test must catch

> Decision, [testing](areas/testing.md).

Walks, notices, indexes, versions, expiry, formats, opened renditions and transfers of state had no breakage. Most of their rules matter only in one order of events, which a short campaign
would seldom meet. So each of 17 new breakages names a test, which runs under the same agent. All 28 ran, and five were missed at first:

| Breakage | Why | Change, after which it was caught |
|---|---|---|
| `forget-applied-writes` | Twelve restarts gave no wrong answer, presumably since no applied write was sent again | Routed calls under `kill_all` broke ONCE 42 times. `cut_one_way` gave 68, and `stalled_disk` 17 |
| `read-without-the-look-up` | Its 200 honest reads ended during the set-up | Reads are honest until the first fault |
| `append-over-a-deleted-version` | The test's reader spun for ever | It asserts its progress |
| `apply-a-late-notice-result` | The test failed by an exception, and the script counted only assertions | It counts both |
| `prune-without-the-fence` | Our rewritten class was invalid | Rewritten otherwise |

Each campaign ran once in its final form. `skip-the-sync` was caught by a single lost write, so it may be missed on another day.
