# Every node of the lab has loopback addresses of its own

> Decision, [testing](areas/testing.md). How do many test clusters share a host? Each node has loopback addresses of its own.

## The problem

Fault tests run many clusters at once, kill a node and start it again much later, and cut nodes off. `up` must work
without rights, `lab cut` should work on any cluster, and benchmarks need racks behind shaped uplinks. Each of these
pulls the addressing another way.

## The options

| Option | Why not |
|---|---|
| `127.0.0.1` and free ports | A killed node's port is free, so another test's cluster can take it. A firewall cannot tell which node made a connection |
| A proxy on every pair of nodes | Needs no rights, but it is a daemon on the data path of every benchmark, and it acknowledges bytes that a real cut would lose |
| Namespaces always, on a private range | Needs root for a plain `up`. Once the lab is gone, a client that is still sending reaches the default route |
| **A block of `127.0.0.0/8` for each lab** | Chosen |

The first three were ruled out on these grounds, and were not built.

Node n has `127.A.B.n` for peers and `127.A+1.B.n` for clients, always on the same two ports. A node connects to its
peers from its own address, so one nftables rule on pairs of addresses cuts a plain cluster. With `route_localnet`, the
kernel carries the same addresses over veth links, so a shaped lab uses them too, and a folder can be started shaped
one day and plain the next. Clients have a bridge of their own, which is why a `url` is never shaped or cut.

## Measured

One TCP stream for 3 s between two namespaces, through `tbf` on both ends of each uplink, with a 20 ms queue and a
bucket of 256 KiB or one millisecond, whichever is more:

| Uplink | Payload, Mbit/s | The kernel's count over the payload |
|---|---|---|
| 100 Mbit/s | 96 | 1.002 |
| 250 Mbit/s | 240 | 1.001 |
| 1 Gbit/s | 957 | 1.001 |
| 10 Gbit/s | 9,293 | 1.003 |
| Inside one rack | 13,893 | 112 bytes in all |

The uplinks have since gained [priorities](26-lanes-reach-the-switch.md). Twelve namespaces in six racks are built in 0.4 s.

## Leaving nothing behind

The folder is the only state, and all that the lab makes is named for its block or recorded before it is made. A node
waits at a pipe until its process id and start time are on disk, so there is no moment at which a crash orphans one. A
test's cluster has a janitor: a shell that waits on a pipe from the test's JVM, and runs `down` when the pipe closes. A
shutdown hook would miss SIGKILL, and a thread in the node that watched its parent would miss a node that is paused.

## The cost

It works on Linux only. A URL is not `localhost`, so forwarding a port takes the address from `cluster.json`. A plain
cut depends on the transport binding its outgoing connections, so `LocalClusterTest` checks that one really separates.
