package dev.driftwood.invocation.function;

/** What runs functions on a node. Nodes of one cluster may differ, since the engines exchange continuations. */
public enum EngineChoice {
    JVM,
    /** Native code, and the JVM engine only for a module that could not be compiled for this node. */
    NATIVE
}
