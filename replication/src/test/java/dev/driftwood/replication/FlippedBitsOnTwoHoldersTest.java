package dev.driftwood.replication;

/** On two holders of a {@link TestCluster}. */
class FlippedBitsOnTwoHoldersTest extends FlippedBits {
    FlippedBitsOnTwoHoldersTest() {
        super(2);
    }
}
