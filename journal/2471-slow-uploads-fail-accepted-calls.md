# Slow uploads make accepted calls fail

**Found** by an outside test of overload. With 100 uploads at 80 KB/s on each node of 2 GiB, 20 of 20 calls that write 300 KB failed as `timed_out`. With 40 uploads all succeeded.

**Cause.** Functions' writes and clients' uploads share one budget in `ObjectWriter`, of about 80 places. An upload above 64 KiB/s keeps its place to its end, and admission does not see that budget.

**Open.** No fix was tried, for want of time. Keeping a part for functions would leave fewer places for clients. Holding a step's memory only while it has bytes in it would not.

**Test.** `SlowUploadsTest`, expected to fail.
