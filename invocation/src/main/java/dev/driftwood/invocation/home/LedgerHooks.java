package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;

/** Whatever has to change in the same command as an invocation's entry. Like the ledger, it must be deterministic. */
public interface LedgerHooks {
    interface Factory {
        /** For one command. */
        LedgerHooks in(Table table, ApplyContext context);
    }

    /** Whether a request that home does not know may be accepted. If so, it will be. */
    boolean begin(Request request);

    /** Returns the entry, which it may have ended. */
    Entry accepted(Entry entry);

    /** The invocation waits for a shard. */
    void park(Entry unfinished);

    /** Returns the ending that the record is to have in place of this one. */
    Ending reword(Request request, Ending ending);

    void ended(Entry unfinished, Entry ended);

    /** A revival has lost some of its writes. */
    void amend(Entry before, Entry amended);

    /** A revived home has found a receipt of work that it knew nothing of. The request has only what a receipt says. */
    default void noteLostWork(Request work) {}

    void expired(Entry entry);

    /** A revived home cannot learn all that the calls of this subscription have written. */
    void noteMissingReceipts(long subscription);
}
