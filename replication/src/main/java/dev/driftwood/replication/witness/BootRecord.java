package dev.driftwood.replication.witness;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.replication.wire.BootMemory;
import dev.driftwood.replication.wire.Ledger;
import dev.driftwood.replication.wire.Testimony;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * What this machine remembers of its disk since it booted. Thread-safe.
 *
 * <p>Why this is safe. Everything is noted here after it has been synced, and before anybody is told of it. So an honest
 * disk is never behind this record, at whatever instant the process died, and a disk that has forgotten anything which
 * others rely on is. A record from an earlier generation says nothing, since the disk has been started without it since.
 */
final class BootRecord {
    /** Any older copy of the folder lacks the latest write too, so this need cover only writes that overlap. */
    private static final int MOST_SUBJECTS = 32;

    private final WitnessEnvironment node;
    private final SequencedMap<String, Long> witnessed = new LinkedHashMap<>();
    private Testimony own;

    BootRecord(WitnessEnvironment node) {
        this.node = node;
        BootMemory found = node.readBootFile().map(BootRecord::parse).orElseGet(BootMemory::getDefaultInstance);
        own = found.getOwn();
        witnessed.putAll(new TreeMap<>(found.getWitnessedMap()));
    }

    /** The last round of this disk, unless the machine has rebooted or the disk has been started elsewhere since. */
    synchronized Optional<Testimony> lastRound(Ledger ledger) {
        return own.getIsComplete() && own.getGeneration() >= ledger.getGeneration()
                ? Optional.of(own)
                : Optional.empty();
    }

    /** The ledger, with a note if its file is a copy of which this machine cannot say whether it is current. */
    Ledger notingCopy(Ledger found) {
        boolean isCopy = found.getCounter() > 0
                && lastRound(found).isEmpty()
                && (node.isCopy(DiskGenerationFile.FILE, found.getBirthmark())
                        || found.getCounter() < node.counterOutside());
        return isCopy
                ? found.toBuilder()
                        .clearBirthmark()
                        .setCopies(found.getCopies() + 1)
                        .build()
                : found.toBuilder()
                        .setBirthmark(node.birthmarkOf(DiskGenerationFile.FILE))
                        .build();
    }

    /** Whether the ledger, or a record that this node keeps as a witness, has gone back in time. */
    synchronized boolean isAheadOf(Ledger ledger, ToLongFunction<String> writesOf) {
        return lastRound(ledger)
                        .filter(last -> last.getGeneration() > ledger.getGeneration()
                                || last.getCounter() > ledger.getCounter())
                        .isPresent()
                || witnessed.entrySet().stream()
                        .anyMatch(each -> each.getValue() > writesOf.applyAsLong(each.getKey()));
    }

    synchronized void noteRound(Testimony round) {
        own = round;
        write();
    }

    synchronized void noteWitnessed(String subject, long writes) {
        witnessed.putLast(subject, writes);
        if (witnessed.size() > MOST_SUBJECTS) {
            witnessed.pollFirstEntry();
        }
        write();
    }

    synchronized void forget() {
        own = Testimony.getDefaultInstance();
        witnessed.clear();
        write();
    }

    private void write() {
        node.writeBootFile(BootMemory.newBuilder()
                .setOwn(own)
                .putAllWitnessed(witnessed)
                .build()
                .toByteArray());
    }

    private static BootMemory parse(byte[] bytes) {
        try {
            return BootMemory.parseFrom(bytes);
        } catch (InvalidProtocolBufferException _) {
            return BootMemory.getDefaultInstance();
        }
    }
}
