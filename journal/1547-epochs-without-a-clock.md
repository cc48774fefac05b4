# Epochs without a clock

> Decision, [replication](areas/replication.md).

## The problem

An epoch was a tick of the clock ([700](700-two-revivals-shared-an-era.md)), so a survivor with a wrong clock could use versions again.

## The choice

The epoch follows the highest that any storage node has saved, or has in a copy or a map. All of them save it before anything is revived, and the named ones are banned. So a second revival that shares one node with the first takes a later epoch.

That leaves a revival from a banned disk, after every node that knew of the ban has been lost. Nothing on that disk depends on the first revival, so no rule can make its epoch later. But it can make it different:

| Option | Result |
|---|---|
| One more than the highest | The same epoch every time |
| Random | A key needs room for 10^12 versions in an epoch, and all versions must stay below 2^53. That leaves 5,360 epochs, too few to draw from and still rise |
| **Lanes** | Epochs are dealt out to eight lanes in turn, and the first storage node in the map that answers picks the lane. Two such revivals have no node in common, so their lanes differ. There is room for 600 revivals |

Lanes tell the two apart for certain only if both go by the same list of storage nodes, and one of the first eight answers in each. The second's versions may be lower than the lost ones. With a right clock they used to be higher, and that is what this costs.

Epochs that V37 took from the clock are just high numbers, and the next follows them.
That was run once by hand on real nodes. The released code revived a cluster of three, and a key got version 476751880000001. All three nodes were then retired and started with today's code,
which revived every group from the old `retired/` folders. The key was read back, and its next version was 481000000000001.
