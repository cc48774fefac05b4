package dev.driftwood.store.origin;

import dev.driftwood.store.wire.CopyPass;
import dev.driftwood.store.wire.CopyProgress;
import dev.driftwood.store.wire.FetchReply;
import dev.driftwood.store.wire.FetchReply.Outcome;
import dev.driftwood.store.wire.FetchRequest.Reach;
import java.util.Optional;

/** Counts what has become of each object that a pass has listed. */
final class PassCounts {

    private static final int FAILURES_KEPT = 100;

    private PassCounts() {}

    /** @param here what its key had when it was listed */
    static void add(
            OriginClient.Entry entry, Optional<KnownKey> here, FetchReply reply, CopyProgress.Builder progress) {
        CopyPass.Builder pass = progress.getCurrentBuilder();
        pass.setAfter(entry.key()).setListed(pass.getListed() + 1).setFingerprint(pass.getFingerprint() + entry.hash());

        if (here.filter(known -> known.lacksWhatItDisplaced(Reach.DELETES)).isPresent()) {
            if (isWorthAnotherPass(entry, reply, progress.getLast())) {
                addFailure(entry, reply, pass);
                return;
            } else if (reply.getOutcome() != Outcome.COPIED && reply.getOutcome() != Outcome.CHANGED_HERE) {
                pass.setLacksUntilMillis(Math.max(
                        pass.getLacksUntilMillis(),
                        here.get().newest().getDisplaced().getMillis()));
            }
            pass.setChangedHere(pass.getChangedHere() + 1);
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
                        .setFoundDifferences(pass.getFoundDifferences() || here.isEmpty());
            case ABSENT, ORIGIN_FAILED, STORE_FAILED, OUTCOME_UNSPECIFIED, UNRECOGNIZED ->
                addFailure(entry, reply, pass);
        }
    }

    /** Writing its key here is the remedy for an object that the origin cannot give, so a displaced one must not hold the copy up for good. */
    private static boolean isWorthAnotherPass(OriginClient.Entry entry, FetchReply reply, CopyPass last) {
        return reply.getOutcome() == Outcome.STORE_FAILED
                || (reply.getMayPass()
                        && last.getFailuresList().stream()
                                .noneMatch(failure -> failure.getKey().equals(entry.key())));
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
