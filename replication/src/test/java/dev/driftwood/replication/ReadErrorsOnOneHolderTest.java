package dev.driftwood.replication;

/** On one holder of a {@link TestCluster}. */
class ReadErrorsOnOneHolderTest extends ReadErrors {
    ReadErrorsOnOneHolderTest() {
        super(1);
    }
}
