package dev.driftwood.store.origin;

import dev.driftwood.store.wire.CopyPass;
import dev.driftwood.store.wire.FetchReply;
import dev.driftwood.store.wire.FetchReply.Outcome;
import java.util.Optional;

/** Counts what has become of each object that a pass has listed. */
final class PassCounts {

    private static final int FAILURES_KEPT = 100;

    private PassCounts() {}

    /**
     * All that counting needs of a listed object. Thousands of these can wait behind a slow one.
     *
     * @param wasKnown whether its key had anything here when it was listed
     * @param displacedMillis when a write displaced it, if it has yet to be copied, or 0
     */
    record Listed(OriginClient.Entry entry, boolean wasKnown, long displacedMillis) {
        Listed(OriginClient.Entry entry, Optional<KnownKey> here) {
            this(
                    entry,
                    here.isPresent(),
                    here.map(known -> known.newest().getDisplaced().getMillis()).orElse(0L));
        }
    }

    static void add(Listed listed, FetchReply reply, CopyPass.Builder pass) {
        OriginClient.Entry entry = listed.entry();
        pass.setAfter(entry.key()).setListed(pass.getListed() + 1).setFingerprint(pass.getFingerprint() + entry.hash());
        // Writing its key here is the remedy for an object that the origin will never give.
        if (listed.displacedMillis() != 0 && !reply.getMayPass()) {
            boolean isLeft = reply.getOutcome() != Outcome.COPIED && reply.getOutcome() != Outcome.CHANGED_HERE;
            pass.setChangedHere(pass.getChangedHere() + 1)
                    .setLacksUntilMillis(Math.max(pass.getLacksUntilMillis(), isLeft ? listed.displacedMillis() : 0));
            return;
        }
        switch (reply.getOutcome()) {
            case COPIED, ALREADY_COPIED ->
                pass.setCopied(pass.getCopied() + 1)
                        .setCopiedBytes(pass.getCopiedBytes() + entry.size())
                        .setFoundDifferences(pass.getFoundDifferences() || reply.getOutcome() == Outcome.COPIED);
            // A write that came after the listing may have displaced it, which the next pass sees.
            case CHANGED_HERE ->
                pass.setChangedHere(pass.getChangedHere() + 1)
                        .setFoundDifferences(pass.getFoundDifferences() || !listed.wasKnown());
            case ABSENT, ORIGIN_FAILED, STORE_FAILED, OUTCOME_UNSPECIFIED, UNRECOGNIZED ->
                addFailure(entry, reply, pass);
        }
    }

    private static void addFailure(OriginClient.Entry entry, FetchReply reply, CopyPass.Builder pass) {
        if (pass.getFailuresCount() < FAILURES_KEPT) {
            pass.addFailuresBuilder()
                    .setKey(entry.key())
                    .setReason(
                            reply.getOutcome() == Outcome.ABSENT
                                    ? "it lists the object, but does not have it"
                                    : reply.getFailure());
        }
        pass.setFailed(pass.getFailed() + 1);
    }
}
