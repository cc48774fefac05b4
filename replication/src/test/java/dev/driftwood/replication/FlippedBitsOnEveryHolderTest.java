package dev.driftwood.replication;

/** On all three holders of a {@link TestCluster}. */
class FlippedBitsOnEveryHolderTest extends FlippedBits {
    FlippedBitsOnEveryHolderTest() {
        super(3);
    }
}
