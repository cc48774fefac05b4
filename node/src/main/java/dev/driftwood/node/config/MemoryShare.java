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
    /** The index of this node's renditions, and copies of those that it serves most. */
    RENDITIONS(8, 1, 0),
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
