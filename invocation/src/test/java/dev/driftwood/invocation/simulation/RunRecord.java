package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.simulation.SimulatedStore.Applied;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What happened in one run, and the promises that it is held to. */
final class RunRecord {
    private static final Duration ANSWER_TIME = Duration.ofSeconds(30);

    private static final class Invocation {
        final long acceptedAt;
        final long seed;

        @Nullable
        Entry ended;

        long endedAt;
        List<Applied> appliedAtEnd = List.of();

        Invocation(long acceptedAt, long seed) {
            this.acceptedAt = acceptedAt;
            this.seed = seed;
        }
    }

    private final Timeline time;
    private final SimulatedStore store;
    private final Map<String, Invocation> invocations = new TreeMap<>();
    private final Map<Long, Map<String, Long>> versionsAtSend = new HashMap<>();
    private final List<Long> refusedSeeds = new ArrayList<>();

    RunRecord(Timeline time, SimulatedStore store) {
        this.time = time;
        this.store = store;
    }

    void sent(Request request) {
        versionsAtSend.put(request.getSeed(), store.versions());
    }

    void refused(Request request) {
        refusedSeeds.add(request.getSeed());
    }

    void committed(Entry entry) {
        String id = entry.getRequest().getId();
        Invocation invocation = invocations.computeIfAbsent(
                id, _ -> new Invocation(time.now(), entry.getRequest().getSeed()));
        if (invocation.ended != null) {
            assertThat(entry).as("%s has one outcome", id).isEqualTo(invocation.ended);
        } else if (entry.hasEnding()) {
            invocation.ended = entry;
            invocation.endedAt = time.now();
            invocation.appliedAtEnd = store.appliedBy(id);
        }
    }

    boolean hasEnded(String id) {
        Invocation invocation = invocations.get(id);
        return invocation != null && invocation.ended != null;
    }

    long unfinishedCount() {
        return invocations.values().stream()
                .filter(invocation -> invocation.ended == null)
                .count();
    }

    long acceptedAt(Entry entry) {
        return invocationOf(entry).acceptedAt;
    }

    long endedAt(Entry entry) {
        return invocationOf(entry).endedAt;
    }

    private Invocation invocationOf(Entry entry) {
        return Objects.requireNonNull(invocations.get(entry.getRequest().getId()));
    }

    /**
     * Returns each invocation's ended entry.
     *
     * @param calmSince for an ended invocation, the last moment at which a majority that it is owed was missing
     */
    List<Entry> check(ToLongFunction<Entry> calmSince) {
        List<Entry> entries = new ArrayList<>();
        invocations.forEach((id, invocation) -> {
            assertThat(invocation.ended).as("an answer: %s ends", id).isNotNull();
            Entry ended = Objects.requireNonNull(invocation.ended);
            assertThat(Duration.ofNanos(
                            invocation.endedAt - Math.max(calmSince.applyAsLong(ended), invocation.acceptedAt)))
                    .as("an answer: %s ends in time", id)
                    .isLessThan(ANSWER_TIME);
            assertThat(refusedSeeds).as("a refused send of %s never runs", id).doesNotContain(invocation.seed);
            checkOnce(id, invocation, ended);
            if (!ended.getEnding().hasFault()) {
                checkDiary(id, ended, Objects.requireNonNull(versionsAtSend.get(invocation.seed)));
            }
            entries.add(ended);
        });
        return entries;
    }

    private void checkOnce(String id, Invocation invocation, Entry ended) {
        List<Applied> applied = store.appliedBy(id);
        assertThat(applied).as("nothing of %s appears after its end", id).isEqualTo(invocation.appliedAtEnd);
        assertThat(applied).extracting(Applied::text).as("once: %s", id).doesNotHaveDuplicates();
        assertThat(ended.getWritesList().stream().map(write -> write.getKey() + " " + write.getVersion()))
                .as("%s lists the writes that applied", id)
                .isEqualTo(applied.stream()
                        .map(write -> write.key() + " " + write.version())
                        .toList());
    }

    private void checkDiary(String id, Entry ended, Map<String, Long> atSend) {
        Map<String, Long> atLeast = new HashMap<>(atSend);
        List<String> wrote = new ArrayList<>();
        ended.getEnding().getResult().lines().map(line -> line.split(" ")).forEach(words -> {
            long version = Long.parseLong(words[2]);
            assertThat(version).as("fresh: %s", id).isGreaterThanOrEqualTo(atLeast.getOrDefault(words[1], 0L));
            if (words[0].equals("wrote")) {
                wrote.add(words[1] + " " + version);
                atLeast.put(words[1], version);
            }
        });
        assertThat(wrote)
                .as("%s was told of the writes that applied", id)
                .isEqualTo(store.appliedBy(id).stream()
                        .map(write -> write.key() + " " + write.version())
                        .toList());
    }
}
