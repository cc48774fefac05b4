# The main job at full size, before the work on speed

> Decision, [load](areas/load.md).

## The questions

One machine holds four nodes of 8 cores, so it has no slowest machine in a hundred, and no node with hundreds of peers. Media last ran on [240 machines](3801-where-the-time-goes-on-240-machines.md) at ea82c902.

1. On the largest cluster that can be borrowed, how far is 2b368238 from the limit in the mix of phones, while 2% of nodes crash each minute?
2. Where does a call's time go there, and why are the last ones last?
3. Does a recorded history keep the promises?

Four machines come first, to show that the scripts work.
