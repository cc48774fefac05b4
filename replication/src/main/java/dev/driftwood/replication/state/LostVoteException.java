package dev.driftwood.replication.state;

/** A replica's files were read, and no longer say what it has promised. No peer can give that back, so its member must retire. */
public final class LostVoteException extends DamagedReplicaException {
    public LostVoteException(String what) {
        super(what);
    }
}
