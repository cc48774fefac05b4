package dev.driftwood.replication;

/** Which replica a query goes to first. Its answer is as fresh either way. */
public enum QueryTarget {
    /** The one on this node, or else the leader, which need not catch up first. */
    QUICKEST,
    /** One drawn at random, for more queries than a leader should answer alone. */
    ANY_REPLICA
}
