# A malformed status line had a POST sent five times

> Bug, [continuations](areas/continuations.md).

The same review as in [5201](5201-a-fetch-without-time-left.md) found it. A service answered `HTTP/1.1 000`, for which Apache HttpClient throws `IllegalArgumentException`. The attempt broke, and so did each of the next four.

The rule of 5201 covers it, and the function now gets `fetch_failed`. Two smaller mismatches went with it: a reply whose header is too long says so, and an `OPTIONS` without a type is sent as `application/octet-stream`.

`FetchSenderTest` shows all three.
