# A test's missed file was not always missed

> Bug, [testing](areas/testing.md).

**Found by** repeating the fault tests. `LostDiskTest.aRestartedHolderFetchesWhatItMissed…` failed once, and once more in 16 runs by itself.

**Cause.** The test was wrong. It killed a holder, wrote a file, and restarted the holder at once. An uploader tries a failed holder once more after 200 ms, so the upload raced the repair that the test wanted to see.
With upkeep held back for 600 ms, the upload brought the file in 24 of 24 runs.

**Fix.** The dead holder is not in the roster while that file is written, so only a repair can bring it. Held back in the same way, it lacked the file in 12 of 12 runs. The assertions are unchanged.
