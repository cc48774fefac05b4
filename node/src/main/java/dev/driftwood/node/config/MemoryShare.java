package dev.driftwood.node.config;

import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.InvocationService;

/** A node's budgets: their sizes against one another, and how much of each can be on the JVM's heap, and off it. */
public enum MemoryShare {
    /** Requests from peers. */
    TRANSPORT(56, 1, 0),
    /** The caches and write buffers of RocksDB. */
    CONSENSUS(40, 0, 1),
    /** Look-ups, listings, reading ahead and one chunk of each upload are on the heap. What is being sent is off it. */
    STORE(80, 0.45, 0.55),
    /** Guests could take it all. So could outputs and arguments, which are charged several times over. */
    FUNCTIONS(320, 1.0 / RunSupervisor.HEAP_WEIGHT + 1.0 / InvocationService.MEMORY_OVER_REUSE, 1),
    /** Objects stream through buffers off the heap. Other bodies are parsed on it. */
    BODIES(56, 0.45, 0.75),
    /** Copies of the renditions that this node serves most are on the heap. The cache of their index is off it. */
    RENDITIONS(8, 0.5, 0.5),
    /** Clients' connections, each with its thread. */
    CONNECTIONS(48, 1, 0);

    final int parts;
    final double mostOnHeap;
    final double mostOffHeap;

    MemoryShare(int parts, double mostOnHeap, double mostOffHeap) {
        this.parts = parts;
        this.mostOnHeap = mostOnHeap;
        this.mostOffHeap = mostOffHeap;
    }
}
