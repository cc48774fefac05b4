# A test's addresses could be a lab's

> Bug, [testing](areas/testing.md).

**Found by** a review of the tests that draw fresh random numbers. No failure was seen.

**Cause.** `TestCluster` drew its subnet from `127.1` to `127.249`, and labs draw theirs from `127.16` up. A lab's firewall drops packets by address on all ports, and its racks route its clients' subnet away from the loopback.
So one cluster in 62,000, for each lab that was cut or had racks at that moment, would have lost its network.

**Fix.** It draws from `127.1` to `127.15`, which labs leave alone. Two such clusters share a subnet more often now, which costs nothing unless the kernel also gives one the port of the other's stopped node.
