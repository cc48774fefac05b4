package dev.driftwood.cli.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.driftwood.store.object.CopyMark;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.tooling.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherer;

/** A version of an object or a delete marker, as a cluster describes it. */
record Version(
        String key,
        long versionId,
        long number,
        boolean isDeleteMarker,
        long size,
        String etag,
        long modifiedMillis,
        long noncurrentMillis,
        boolean hadPredecessor,
        long absentFromMillis,
        long absentUntilMillis,
        String contentType,
        Map<String, String> metadata,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<CopyMark> copyOf) {
    /** The same in a cluster that was restored from this one. Tags change in place, so the metadata is no part of it. */
    String identity() {
        return Json.compact(List.of(key, etag, size, modifiedMillis));
    }

    /** Such a version lacks its metadata, and its bytes cannot be read before it has been copied. */
    boolean onlyAtItsOrigin() {
        return number == ObjectVersion.NOT_COPIED;
    }

    /** For a time after it was made. */
    boolean mayHaveGivenWayAt(long millis) {
        return (noncurrentMillis != 0 && noncurrentMillis <= millis)
                || (absentFromMillis <= millis && millis < absentUntilMillis);
    }

    long firstEndAfter(long millis) {
        return absentFromMillis > millis ? absentFromMillis : noncurrentMillis;
    }

    boolean looksLike(Version other) {
        return etag.equals(other.etag) && contentType.equals(other.contentType) && metadata.equals(other.metadata);
    }

    /** Gathers the neighbours that belong to one object. */
    static <T> Gatherer<T, ?, List<T>> byObject(Function<T, String> name) {
        return Gatherer.<T, List<T>, List<T>>ofSequential(
                ArrayList::new,
                (group, next, out) -> {
                    boolean wantsMore = true;
                    if (!group.isEmpty() && !name.apply(group.getFirst()).equals(name.apply(next))) {
                        wantsMore = out.push(List.copyOf(group));
                        group.clear();
                    }
                    group.add(next);
                    return wantsMore;
                },
                (group, out) ->
                        Optional.of(group).filter(last -> !last.isEmpty()).ifPresent(out::push));
    }
}
