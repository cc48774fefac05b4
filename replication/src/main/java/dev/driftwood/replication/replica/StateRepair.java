package dev.driftwood.replication.replica;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FileTree;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ratis.LogSurvey;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.StateFolder;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Loan;
import dev.driftwood.replication.wire.Rows;
import dev.driftwood.replication.wire.RowsRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Makes a sound state where no leader has one to send: from the replica's own log if that reaches back to before the damage, and otherwise from
 * the rows that each holder can still read. The replica keeps its log and its vote.
 *
 * <p>Why this is safe. A state stands only at committed entries, and all states at the same entry have the same rows. Each
 * holder brings a copy of its own to the chosen entry, and gives every row from some key on until it meets damage. Another
 * carries on from there, so no row is skipped, and each has passed its checksum.
 */
record StateRepair(ReplicaHost host, ReplicaFolder folder, PeerSalvageClient others) {
    private static final ByteString LEAST_SUFFIX = ByteString.copyFrom(new byte[1]);

    /** Returns whether that folder now has a synced state from which the log carries on, at that entry or a later one. */
    boolean makeIn(Path path, long leastIndex) throws IOException {
        LogSurvey log = folder.log().survey(ReplicaDatabase.NOTHING_APPLIED);
        if (leastIndex < 0 && log.gap().isEmpty() && log.end().index() >= 0) {
            Files.createDirectories(path);
            return true;
        }
        if (leastIndex < 0 && log.firstIndex().isPresent() && rollsBackIn(path)) {
            return true;
        }
        long earliest = Math.max(leastIndex, log.firstIndex().orElse(0) - 1);
        // A holder whose damage keeps it from reaching the latest entry can still help at an earlier one.
        for (long latest = Long.MAX_VALUE; ; ) {
            Loan loan = Loan.newBuilder()
                    .setGroup(folder.group().value())
                    .setId(ThreadLocalRandom.current().nextLong())
                    .build();
            try {
                Optional<Applied> target = borrowUpTo(latest, loan);
                if (target.isEmpty() || target.get().getIndex() < earliest) {
                    return false;
                }
                if (copyRows(RowsRequest.newBuilder().setLoan(loan).setAt(target.get()), path)) {
                    return true;
                }
                latest = target.get().getIndex() - 1;
            } finally {
                holders().forEach(holder -> others.ask(holder, ReplicaSalvageService.GIVE_BACK, loan));
            }
        }
    }

    private boolean rollsBackIn(Path path) {
        try {
            folder.stateIn(host.memory()).copyTo(path);
            Applied earlier = new StateFolder(folder.group(), path, host.memory()).rollBackPastDamage();
            return folder.log().survey(earlier).gap().isEmpty();
        } catch (IOException | DamagedReplicaException _) {
            return false;
        }
    }

    private Optional<Applied> borrowUpTo(long latest, Loan loan) {
        return holders().stream()
                .flatMap(holder -> others.ask(holder, ReplicaSalvageService.BORROW, loan).stream())
                .filter(state -> state.getIndex() >= 0 && state.getIndex() <= latest)
                .max(Comparator.comparingLong(Applied::getIndex));
    }

    private boolean copyRows(RowsRequest.Builder request, Path path) throws IOException {
        FileTree.delete(path);
        var sources = new ArrayList<>(holders());
        try (var state = new StateFolder(folder.group(), Files.createDirectories(path), host.memory()).writer()) {
            for (int failures = 0; failures < sources.size() && !host.reserve().isFull(); ) {
                Rows page = others.ask(sources.getFirst(), ReplicaSalvageService.ROWS, request.build())
                        .orElse(Rows.getDefaultInstance());
                state.add(page);
                if (page.getIsLast()) {
                    return true;
                } else if (page.getRowsCount() > 0) {
                    request.setFirstKey(page.getRowsList().getLast().getKey().concat(LEAST_SUFFIX));
                    failures = 0;
                } else {
                    Collections.rotate(sources, -1);
                    failures++;
                }
            }
            return false;
        }
    }

    private List<NodeId> holders() {
        return Stream.concat(Stream.of(host.self()), others.all().stream()).toList();
    }
}
