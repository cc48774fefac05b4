package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.wire.EarlyRun;
import dev.driftwood.invocation.wire.EarlyRunNotes;
import dev.driftwood.invocation.wire.EarlyRunNotes.Note;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.KeyHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The notes that {@link EarlyRunCounter} has had to log, of ids whose function was started before any send of theirs was accepted.
 * While an id has a note, its other sends are accepted before they run, and so count among its attempts.
 *
 * <pre>
 *   'r' | the lowest bits of the id's hash:2    EarlyRunNotes
 * </pre>
 *
 * The table's size is bounded, so a note that has expired is dropped only when its row is next written.
 */
record EarlyRuns(Table table) {
    private static final int MAX_NOTES_IN_A_ROW = 16;

    /** Returns whether the send may run early. It may be repeated. */
    boolean begin(EarlyRun run) {
        long idHash = KeyHash.of(run.getId()).value();
        List<Note> notes = notesBeside(table, idHash);
        Optional<Note> earlier =
                notes.stream().filter(note -> note.getIdHash() == idHash).findFirst();
        if (earlier.isPresent() || notes.size() == MAX_NOTES_IN_A_ROW) {
            return earlier.filter(note -> note.getSeed() == run.getSeed()).isPresent();
        }
        notes.add(Note.newBuilder()
                .setIdHash(idHash)
                .setSeed(run.getSeed())
                .setLastPeriod(periodOf(table) + run.getPeriodsKept())
                .build());
        save(idHash, notes);
        return true;
    }

    /** Removes only that send's own note. */
    void end(EarlyRun run) {
        remove(run.getId(), note -> note.getSeed() == run.getSeed());
    }

    /** For an id that now has an entry. */
    void forget(String id) {
        remove(id, _ -> true);
    }

    private void remove(String id, Predicate<Note> which) {
        long idHash = KeyHash.of(id).value();
        List<Note> notes = notesBeside(table, idHash);
        if (notes.removeIf(which.and(note -> note.getIdHash() == idHash))) {
            save(idHash, notes);
        }
    }

    static boolean isNoted(TableView table, String id) {
        long idHash = KeyHash.of(id).value();
        return notesBeside(table, idHash).stream().anyMatch(note -> note.getIdHash() == idHash);
    }

    private static List<Note> notesBeside(TableView table, long idHash) {
        return table.get(keyOf(idHash)).stream()
                .flatMap(row -> LedgerTable.parse(EarlyRunNotes.parser(), row).getNotesList().stream())
                .filter(note -> note.getLastPeriod() >= periodOf(table))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private void save(long idHash, List<Note> notes) {
        if (notes.isEmpty()) {
            table.delete(keyOf(idHash));
        } else {
            table.put(
                    keyOf(idHash),
                    EarlyRunNotes.newBuilder().addAllNotes(notes).build().toByteString());
        }
    }

    private static long periodOf(TableView table) {
        return new LedgerTable(table).counters().getPeriod();
    }

    private static ByteString keyOf(long idHash) {
        return ByteString.copyFrom(ByteBuffer.allocate(1 + Short.BYTES)
                .put((byte) 'r')
                .putShort((short) idHash)
                .flip());
    }
}
