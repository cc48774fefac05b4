package dev.driftwood.replication;

/** The request had no effect, and never will have. */
public sealed class NotApplied extends GroupFailure {
    public NotApplied(String why) {
        super(why);
    }

    /** The command needs a row that the leader has lost, and has not got back from its peers. */
    public static final class Damaged extends NotApplied {
        public Damaged(String why) {
            super(why);
        }
    }

    /** The group's disks have no room for this command. A leader whose own disk is full hands over if it can. */
    public static final class NoRoom extends NotApplied {
        public NoRoom(String why) {
            super(why);
        }
    }
}
