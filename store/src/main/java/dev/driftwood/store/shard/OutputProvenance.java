package dev.driftwood.store.shard;

import dev.driftwood.store.wire.MadeFrom;
import dev.driftwood.store.wire.ReadRange;
import dev.driftwood.store.wire.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * What a key's versions were made from. Every version and tombstone takes it over from the last, so no write in between lets an
 * older output in. It is bounded, and what it drops counts as unknown: that costs a writer a check, and never lets one through.
 */
public final class OutputProvenance {
    public static final int MAX_LISTED = 256;
    private static final int MAX_RANGES = 32;

    /**
     * @param output the version of the key that was made from this version of the input
     * @param readBy when that version had first been read, or 0 if it was before format V52
     * @param workflow 0 unless just one workflow has used it
     */
    public record Use(long version, long output, long readBy, long workflow) {}

    /** By the input's hash, the oldest first. */
    private final SequencedMap<Long, Use> uses = new LinkedHashMap<>();

    private final List<ReadRange> ranges;
    private Optional<ReadRange> forgotten;
    private long unlistedThrough;

    OutputProvenance(Version last) {
        this(last.getMadeFrom(), last.getNumber());
    }

    /** From a shard's refusal. */
    public OutputProvenance(MadeFrom stored) {
        this(stored, 0);
    }

    private OutputProvenance(MadeFrom stored, long number) {
        unlistedThrough = stored.getIsUnlisted() ? number : stored.getUnlistedThrough();
        for (int i = 0; i < stored.getKeyHashesCount(); i++) {
            uses.put(
                    stored.getKeyHashes(i),
                    new Use(
                            stored.getVersions(i),
                            stored.getOutputsCount() == 0 ? number : stored.getOutputs(i),
                            stored.getTimesCount() == 0 ? 0 : stored.getTimes(i),
                            stored.getWorkflowsCount() == 0 ? 0 : stored.getWorkflows(i)));
        }
        ranges = new ArrayList<>(stored.getRangesList());
        forgotten = stored.hasForgotten() ? Optional.of(stored.getForgotten()) : Optional.empty();
    }

    public Map<Long, Use> uses() {
        return Collections.unmodifiableMap(uses);
    }

    /** They cover the inputs that are not among its uses, and those that were missing. */
    public List<ReadRange> ranges() {
        return Collections.unmodifiableList(ranges);
    }

    /** It has an empty prefix, and stands for the uses and ranges that have been dropped. */
    public Optional<ReadRange> forgotten() {
        return forgotten;
    }

    /** Whether some version may have been made from a later state of one of a write's inputs. */
    boolean mayBeNewerThan(MadeFrom write) {
        long cleared = write.getClearedThrough();
        if (unlistedThrough > cleared) {
            return true;
        } else if (write.getIsUnlisted()) {
            return uses.values().stream().anyMatch(use -> use.output() > cleared);
        }
        return IntStream.range(0, write.getKeyHashesCount()).anyMatch(i -> {
            Use use = uses.get(write.getKeyHashes(i));
            return use != null && use.output() > cleared && use.version() > write.getVersions(i);
        });
    }

    /** Gives the next version this history, with the inputs of the write that makes it. That write has been judged already. */
    Version.Builder passOnTo(Version.Builder next, MadeFrom write) {
        if (write.getIsUnlisted()) {
            unlistedThrough = next.getNumber();
            // Up to format V51 a write had no time, and no ranges.
            if (write.getReadBy() == 0) {
                uses.clear();
            }
        }
        List<Long> newest =
                write.getNewestVersionsCount() == 0 ? write.getVersionsList() : write.getNewestVersionsList();
        for (int i = 0; i < newest.size(); i++) {
            add(
                    write.getKeyHashes(i),
                    new Use(newest.get(i), next.getNumber(), write.getReadBy(), write.getWorkflow()));
        }
        write.getRangesList().forEach(range -> add(range.toBuilder().setWorkflow(write.getWorkflow())));
        while (uses.size() > MAX_LISTED) {
            Use oldest = uses.pollFirstEntry().getValue();
            unlistedThrough = Math.max(unlistedThrough, oldest.output());
            forget(oldest.readBy(), oldest.workflow());
        }
        while (ranges.size() > MAX_RANGES) {
            ReadRange oldest = ranges.removeFirst();
            forget(oldest.getReadBy(), oldest.getWorkflow());
        }
        return uses.isEmpty() && unlistedThrough == 0 ? next.clearMadeFrom() : next.setMadeFrom(encode());
    }

    private void add(long input, Use use) {
        Use earlier = uses.get(input);
        uses.putLast(
                input,
                earlier == null || earlier.version() != use.version()
                        ? use
                        : new Use(
                                use.version(),
                                use.output(),
                                earlier.readBy(),
                                earlier.workflow() == use.workflow() ? use.workflow() : 0));
    }

    private void add(ReadRange.Builder range) {
        for (var each = ranges.iterator(); each.hasNext(); ) {
            ReadRange earlier = each.next();
            if (earlier.getPrefix().equals(range.getPrefix()) && earlier.getWorkflow() == range.getWorkflow()) {
                range.setReadBy(Math.max(range.getReadBy(), earlier.getReadBy()));
                each.remove();
            }
        }
        ranges.add(range.build());
    }

    private void forget(long readBy, long workflow) {
        if (readBy > forgotten.map(ReadRange::getReadBy).orElse(0L)) {
            forgotten = Optional.of(ReadRange.newBuilder()
                    .setReadBy(readBy)
                    .setWorkflow(workflow)
                    .build());
        }
    }

    private MadeFrom.Builder encode() {
        MadeFrom.Builder all =
                MadeFrom.newBuilder().setUnlistedThrough(unlistedThrough).addAllRanges(ranges);
        forgotten.ifPresent(all::setForgotten);
        boolean hasTimes = false;
        boolean hasWorkflows = false;
        for (var each : uses.entrySet()) {
            Use use = each.getValue();
            all.addKeyHashes(each.getKey()).addVersions(use.version()).addOutputs(use.output());
            all.addTimes(use.readBy()).addWorkflows(use.workflow());
            hasTimes |= use.readBy() != 0;
            hasWorkflows |= use.workflow() != 0;
        }
        if (!hasTimes) {
            all.clearTimes();
        }
        return hasWorkflows ? all : all.clearWorkflows();
    }
}
