# The files of a disk that was away counted as lost

> Bug, [store](areas/store.md).

**Found by** two outside tests, of the core and of the operator's tools. One holder had missed some files, another had lost its further disk, and the third's was unmounted for 25 s.
All three gave those files up. The disk came back, and the cluster was "whole" with one copy of them. The next planned replacement lost 18 of 60 objects.

**Cause.** A node answered "absent, for certain" after looking only at its disks in service. So asking every node ([2282](2282-a-drained-node-had-the-last-files.md)) did not help.

**Fix.** The answer to a search says whether a disk is away. While any storage node's is, the asker's included, a file that nobody gives stays wanted, is sought every 10 s, and keeps the cluster unsettled.
A draining node with a disk away is drained only while no other node lacks a file.

Answering "cannot tell" to every pull would be simpler, but would hold up promotions for as long as a dead disk stays in the settings.

**Tests.** `LastFilesTest.aFileIsNotLostWhileAVotersDiskIsAway`, and `FileCensusTest.soIsOneThatCannotReachOneOfItsDisks`.

**Cost.** A cluster with a lost file and a dead disk settles only once that disk is replaced or taken out of `store.disks`. `FileReply` has a new field.
