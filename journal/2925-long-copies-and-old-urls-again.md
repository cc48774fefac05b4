# Silent copies and URLs of Version 2 were tried again

> Bug, [clients](areas/clients.md).

Both stay open.

**A long copy** ([entry 1245](1245-long-copies-outlasted-their-clients.md)). A mock kept clients with a timeout of 3 s waiting for 6 s, and then failed the copy.

| What it sent meanwhile | Python's `http.client` | curl, without a timeout | rclone |
|---|---|---|---|
| `HTTP/1.1 `, which begins every reply, a byte at a time | The true status | The true status | Timed out |
| 200 and a header that goes on, and is broken off at a failure | **200** | **200**, and an exit status of 18 | Timed out |

The second passes a failure off as a success. The first is safe, but has only nine bytes to spend, and Go's timeout covers the whole head. Neither was built.

**A URL that was signed for too long** ([entry 2338](2338-version-2-cannot-show-its-life.md)). We had boto3 sign for a year, and then, on a clock that was almost a year later, for ten minutes up to the same moment.
The two URLs were the same, byte for byte. The cluster sees nothing else of either.
