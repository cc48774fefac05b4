package dev.driftwood.replication;

/** Names a machine in logs and on disk, so it never changes. The map is 1, objects are 2, invocations are 3 and the catalog is 4. */
public record MachineId(int value) {
    private static final int GREATEST = 254;

    public MachineId {
        if (value < 1 || value > GREATEST) {
            throw new IllegalArgumentException("A machine's id is between 1 and " + GREATEST + ", not " + value);
        }
    }
}
