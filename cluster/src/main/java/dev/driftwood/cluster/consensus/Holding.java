package dev.driftwood.cluster.consensus;

/**
 * How a node's replicas are faring, as it tells the map's leader.
 *
 * @param isShortOfRoom it takes no files, and so could not become a shard's holder
 * @param isBehind it lacks some of what its groups have saved, and has not been able to get it at once
 * @param isReceiving it has just taken in some of a state or a file that it lacked
 */
public record Holding(boolean isShortOfRoom, boolean isBehind, boolean isReceiving) {
    public static final Holding WELL = new Holding(false, false, false);
}
