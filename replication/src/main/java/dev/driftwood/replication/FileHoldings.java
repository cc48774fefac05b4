package dev.driftwood.replication;

/**
 * What a node says of the files that its replicas name, which no log shows.
 *
 * @param lacksSome it may lack files that may yet be had. A drained node does while one of its disks is away
 * @param lost how many it lacks, whole or in part, that no storage node has
 * @param areAllSpare it is being drained, no group names it, and the shards can do without each file on its disks in service
 */
public record FileHoldings(boolean lacksSome, int lost, boolean areAllSpare) {
    public static final FileHoldings NO_FILES = new FileHoldings(false, 0, true);
}
