package dev.driftwood.replication;

/** On two holders of a {@link TestCluster}. */
class ReadErrorsOnTwoHoldersTest extends ReadErrors {
    ReadErrorsOnTwoHoldersTest() {
        super(2);
    }
}
