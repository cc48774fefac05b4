package dev.driftwood.replication.replica;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ratis.LogParity;
import dev.driftwood.replication.ratis.LogSurvey;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.EntriesRequest;
import dev.driftwood.replication.wire.StoredEntries;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the gap in the log of a replica that cannot be opened: from its parity, with entries from the other holders, or else by cutting the log there.
 *
 * <p>Why a cut is safe: the replica supports no candidate who lacks an entry that its witnesses know it to have counted. So the
 * cut waits until some log is known that it could support. A sole voter asks nobody, and so must have all that it saved.
 */
record LogRepair(ReplicaHost host, LocalReplicas replicas, ReplicaFolder folder, PeerSalvageClient others) {
    private static final Logger log = LoggerFactory.getLogger(LogRepair.class);

    /** Returns whether it has changed the log. */
    boolean run(Applied state) throws IOException {
        var isRestored = new AtomicBoolean();
        var _ = replicas.whileUnreadable(
                folder.group(), () -> isRestored.set(new LogParity(folder.log(), state.getIndex()).restore()));
        LogSurvey survey = folder.log().survey(state);
        boolean hasChanged = false;
        while (survey.gap().isPresent() && fill(survey, !hasChanged)) {
            hasChanged = true;
            EntriesRequest answered = survey.requestForGap();
            survey = folder.log().survey(state);
            if (survey.requestForGap().getFirst() <= answered.getFirst()) {
                break;
            }
        }
        return (survey.gap().isPresent() && mayCut(survey) && cut(survey)) || hasChanged || isRestored.get();
    }

    private boolean fill(LogSurvey survey, boolean isFirstChange) throws IOException {
        EntriesRequest request = survey.requestForGap();
        for (NodeId peer : survey.isPartlyUnread() ? List.<NodeId>of() : others.all()) {
            StoredEntries answer =
                    others.ask(peer, ReplicaSalvageService.ENTRIES, request).orElse(StoredEntries.getDefaultInstance());
            if (answer.getCount() > 0) {
                return replicas.whileUnreadable(folder.group(), () -> {
                    log.warn("Mending the log of {} at entry {}, from {}", folder.group(), request.getFirst(), peer);
                    if (isFirstChange) {
                        folder.setLogAside();
                    }
                    survey.fill(request, answer);
                });
            }
        }
        return false;
    }

    private boolean mayCut(LogSurvey survey) {
        if (survey.fallsShortOfItsMark()) {
            return false;
        } else if (survey.endsWithASoleVoter()) {
            return survey.hasMark() && hasAllThatCounted(survey.end());
        }
        return (!survey.isPartlyUnread() && hasAllThatCounted(survey.end()))
                || others.soundOnes().values().stream()
                        .anyMatch(peer -> hasAllThatCounted(new LogPosition(peer.getLastTerm(), peer.getLastIndex())));
    }

    private boolean hasAllThatCounted(LogPosition end) {
        return host.witnesses().maySupport(folder.group(), end);
    }

    private boolean cut(LogSurvey survey) throws IOException {
        return replicas.whileUnreadable(folder.group(), () -> {
            log.warn(
                    "Cutting the log of {} after entry {}, which loses no saved write",
                    folder.group(),
                    survey.end().index());
            folder.trimLog(survey);
        });
    }
}
