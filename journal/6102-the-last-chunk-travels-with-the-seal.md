# A file's last chunk travels with its seal

> Decision, [store](areas/store.md).

A sixth of the mix's outputs are over 256 KiB, and so are files. Each holder was sent 2.3 chunks on average, one after the other, and was then asked to seal. The last chunk of a file of up to 2 MiB is now attached to that request.
The holder stores it as it does any chunk and seals as before, so the call can still be repeated.

| Four nodes on six cores, eight turns of 6 s | Before | After |
|---|---|---|
| Pushes and seals for each call of the mix | 0.9 and 0.4 | 0.5 and 0.4 |
| An upload, on loopback | 14.8 ms | 13.2 ms |

An earlier series on full cores gave the same counts, and 15.3 against 17.5 ms. So on loopback the time is within the noise, as is the CPU. On 240 machines it removes 0.47 of a call's 15.7 requests, and from such an upload a round trip of 6 to 10 ms.

**What a review found.** At first all files did this. But a long one earns time with each chunk, and its last then shared a standstill with the seal. And a repeat after a lost reply was refused by a full disk, though the file was there.

**Tests.** `ReplicaUploaderTest.theLastChunkOfAFinishedFileTakesNoCallOfItsOwn` and `aRepeatedSealNeedsNoRoomForItsChunk`.
