package dev.driftwood.replication;

/** On all three holders of a {@link TestCluster}. */
class ReadErrorsOnEveryHolderTest extends ReadErrors {
    ReadErrorsOnEveryHolderTest() {
        super(3);
    }
}
