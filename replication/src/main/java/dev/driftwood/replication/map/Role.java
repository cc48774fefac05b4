package dev.driftwood.replication.map;

/** Every node answers clients and runs functions. Only storage nodes hold replicas. */
public enum Role {
    STORAGE,
    COMPUTE
}
