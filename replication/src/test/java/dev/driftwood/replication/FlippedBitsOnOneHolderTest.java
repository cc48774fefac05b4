package dev.driftwood.replication;

/** On one holder of a {@link TestCluster}. */
class FlippedBitsOnOneHolderTest extends FlippedBits {
    FlippedBitsOnOneHolderTest() {
        super(1);
    }
}
