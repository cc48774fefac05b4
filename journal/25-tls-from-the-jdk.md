# TLS comes from the JDK, and peers are known by name

> Decision, [clients](areas/clients.md). The JDK's TLS, or BoringSSL? The JDK's, for 5% to 20% more on bulk bytes.

## The problem

Everything between nodes, consensus included, uses one transport, so TLS goes in one place. The questions were which
engine to use, and what a peer's certificate should prove.

## The engine

Netty can use the JDK's engine or BoringSSL, and picks the second if its jar is present, so both ran on the same code. Two
transports in one JVM on two cores, four callers, after warm-up. The figures are the CPU of both ends together, as the range
of four rounds in two alternating runs. The machine was busy with other work.

| | For each GiB, in 256 KiB attachments | For each small call |
|---|---|---|
| Plain | 1.9 to 2.3 s | 65 to 77 µs |
| The JDK's engine | 3.0 to 3.9 s | 72 to 90 µs |
| BoringSSL (`netty-tcnative` 2.0.86) | 2.8 to 3.3 s | 76 to 80 µs |

So TLS adds 1 to 2 ms to each MiB that is pulled, beside the 11 ms that decoding a MiB of JPEG takes, and about 10 µs to a
call. Under TLS the client port also cannot use `sendfile`, which [has since gone anyway](14-large-reads-are-checked-and-then-sent-by-the-kernel.md).

A first try, with `curl` against four real nodes, showed nothing. Two plain runs differed by more (2.6 and 3.9 s a GiB) than
any run with TLS did from either, and the object that was meant to cross between nodes was small enough to be cached.

## The choice, and its cost

The JDK's. BoringSSL was 5 to 20% cheaper on bulk bytes, which shipping continuations is meant to avoid moving, and would be
one more native library to keep patched.

A peer's certificate must bear its node's name, and its host is not checked. Addresses may change, and the name is what the
map and the logs trust. The secret's handshake still runs inside TLS, since it carries the disk's identity, so a stolen
certificate alone is not enough either. A cluster cannot turn TLS on one node at a time.

Revocation is a standard list in a file on each node, so any authority can write one. The JDK's own check was not used: it
runs only at a handshake, while peers stay connected for months, and it fails closed once a list is stale. The cluster's map
was not used either, since a stolen node can write to it. The cost is a file to copy to every node.
