package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.wire.Content;
import dev.driftwood.invocation.wire.Origin;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Makes the commit of a trigger's or a job's call require that its object has not been deleted since its event.
 *
 * <p><b>Why there is no window.</b> The object is one of the commit's keys. Its shard judges it in the entry that commits, or stages a
 * row that a delete must wait for or abort. Writes to the object do not fail the check, so a busy key causes no reruns.
 *
 * @param version the event's, or the one that a call for a delete has found, or 0 if nothing is checked
 */
record SourceNotDeletedCheck(String object, long version) {
    private static final SourceNotDeletedCheck NONE = new SourceNotDeletedCheck("", 0);

    /** A run that found the object missing may still delete what was made from it. So may a workflow, for which the object's next event waits. */
    static SourceNotDeletedCheck of(Attempt attempt, List<KeyCommit> commits) {
        Origin origin = attempt.origin();
        if (origin.getObject().isEmpty()) {
            return NONE;
        }
        List<Content> writes =
                commits.stream().flatMap(commit -> commit.content().stream()).toList();
        boolean cleansUp = writes.stream().allMatch(write -> write.getStart() == Content.Start.DELETED)
                && (attempt.request().hasStep()
                        || attempt.overlay()
                                .lastFound(origin.getObject())
                                .filter(EffectAnswer.Missing.class::isInstance)
                                .isPresent());
        boolean commitsNothing = writes.isEmpty() && attempt.outside().getAfterCommitCount() == 0;
        return commitsNothing || cleansUp
                ? NONE
                : new SourceNotDeletedCheck(origin.getObject(), versionUsedBy(attempt));
    }

    /** A call for a delete has no version of its own, but may find that the key has been written again. */
    private static long versionUsedBy(Attempt attempt) {
        Origin origin = attempt.origin();
        if (!origin.getIsDelete()) {
            return origin.getVersion();
        }
        return attempt.overlay().lastFound(origin.getObject()).orElse(null) instanceof EffectAnswer.Found found
                ? found.version()
                : 0;
    }

    /** Adds the object to the keys of a commit, unless the run already writes or checks it. */
    List<KeyCommit> addTo(List<KeyCommit> commits) {
        if (version == 0 || commits.stream().anyMatch(commit -> commit.key().equals(object))) {
            return commits;
        }
        var check = new KeyCommit(object, Optional.empty(), Optional.empty(), 0, false);
        return Stream.concat(commits.stream(), Stream.of(check)).toList();
    }

    long versionAt(String key) {
        return key.equals(object) ? version : 0;
    }
}
