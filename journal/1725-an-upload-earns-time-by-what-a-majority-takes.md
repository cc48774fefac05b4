# An upload earns time by what a majority takes

> Decision, [store](areas/store.md).

[Journal 1047](1047-uploads-starve-on-a-thin-link.md) feared that more time for slow steps would delay the error of a shard without a majority. That holds only while the steps of any
one holder count. Now a body of over 4 MiB earns a second for each 64 KiB that a *majority* has taken, and never has more than 10 s in hand.

Ten puts of 8 MiB at once, over uplinks of 30 Mbit/s, without retries: 9bf91d57 saved five and answered five with 503 after 28 s. Now all ten are saved, in 46 s.

A queue before the link was not built, since the later parts would still have run out of time in it.
My first version gave nothing to a file whose chunks a holder had dropped, which `ReplicaUploaderTest` caught.
