package dev.driftwood.store.shard;

import dev.driftwood.store.wire.MadeFrom;
import dev.driftwood.store.wire.Version;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * What a key's versions were made from. Every version and tombstone takes it over from the last, so no write in between lets an
 * older output in. It is bounded, and what it drops counts as unknown: that costs a writer a check, and never lets one through.
 */
public final class OutputProvenance {
    public static final int MAX_LISTED = 256;

    /** @param output the version of the key that was made from this version of the input */
    private record Use(long version, long output) {}

    /** By the input's hash, the oldest first. */
    private final SequencedMap<Long, Use> uses = new LinkedHashMap<>();

    private long unlistedThrough;

    OutputProvenance(Version last) {
        MadeFrom stored = last.getMadeFrom();
        unlistedThrough = stored.getIsUnlisted() ? last.getNumber() : stored.getUnlistedThrough();
        for (int i = 0; i < stored.getKeyHashesCount(); i++) {
            long output = stored.getOutputsCount() == 0 ? last.getNumber() : stored.getOutputs(i);
            uses.put(stored.getKeyHashes(i), new Use(stored.getVersions(i), output));
        }
    }

    /** Whether some version may have been made from a later state of one of a write's inputs. */
    boolean mayBeNewerThan(MadeFrom write) {
        long cleared = write.getClearedThrough();
        if (unlistedThrough > cleared) {
            return true;
        } else if (write.getIsUnlisted()) {
            return uses.values().stream().anyMatch(use -> use.output() > cleared);
        }
        return !laterInputsThan(write).isEmpty();
    }

    /** The hashes of the write's inputs of which some version was made from a later state. */
    List<Long> laterInputsThan(MadeFrom write) {
        return IntStream.range(0, write.getKeyHashesCount())
                .filter(i -> {
                    Use use = uses.get(write.getKeyHashes(i));
                    return use != null
                            && use.output() > write.getClearedThrough()
                            && use.version() > write.getVersions(i);
                })
                .mapToObj(write::getKeyHashes)
                .toList();
    }

    /** Gives the next version this history, with the inputs of the write that makes it. That write has been judged already. */
    Version.Builder passOnTo(Version.Builder next, MadeFrom write) {
        if (write.getIsUnlisted()) {
            uses.clear();
            unlistedThrough = next.getNumber();
        }
        List<Long> newest =
                write.getNewestVersionsCount() == 0 ? write.getVersionsList() : write.getNewestVersionsList();
        for (int i = 0; i < newest.size(); i++) {
            uses.putLast(write.getKeyHashes(i), new Use(newest.get(i), next.getNumber()));
        }
        while (uses.size() > MAX_LISTED) {
            unlistedThrough =
                    Math.max(unlistedThrough, uses.pollFirstEntry().getValue().output());
        }
        MadeFrom.Builder all = MadeFrom.newBuilder().setUnlistedThrough(unlistedThrough);
        uses.forEach((input, use) ->
                all.addKeyHashes(input).addVersions(use.version()).addOutputs(use.output()));
        return uses.isEmpty() && unlistedThrough == 0 ? next.clearMadeFrom() : next.setMadeFrom(all);
    }
}
