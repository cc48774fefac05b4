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
    private final Map<String, Invocation> byId = new HashMap<>();
    private final Map<Long, Map<String, Long>> versionsAtSend = new HashMap<>();
    private final List<Long> refusedSeeds = new ArrayList<>();

    RunRecord(Timeline time, SimulatedStore store) {
        this.time = time;
        this.store = store;
    }

    /** Tells apart the invocations that an id has named, before and after it expired. */
    static String nameOf(Request accepted) {
        return accepted.getId() + "#" + accepted.getSeed();
    }

    /** The ids of the invocations that have ended may now name new ones. */
    void expired() {
        byId.values().removeIf(invocation -> invocation.ended != null);
    }

    void sent(Request request) {
        versionsAtSend.put(request.getSeed(), store.versions());
    }

    void refused(Request request) {
        refusedSeeds.add(request.getSeed());
    }

    void committed(Entry entry) {
        String id = nameOf(entry.getRequest());
        Invocation invocation = invocations.computeIfAbsent(
                id, _ -> new Invocation(time.now(), entry.getRequest().getSeed()));
        assertThat(byId.computeIfAbsent(entry.getRequest().getId(), _ -> invocation))
                .as("the id of %s names one invocation", id)
                .isSameAs(invocation);
        if (invocation.ended != null) {
            assertThat(entry).as("%s has one outcome", id).isEqualTo(invocation.ended);
        } else if (entry.hasEnding()) {
            invocation.ended = entry;
            invocation.endedAt = time.now();
            invocation.appliedAtEnd = store.appliedBy(id);
        }
    }

    boolean hasEnded(Request accepted) {
        Invocation invocation = invocations.get(nameOf(accepted));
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
        return Objects.requireNonNull(invocations.get(nameOf(entry.getRequest())));
    }

    /**
     * Returns each invocation's ended entry.
     *
     * @param calmSince for an ended invocation, the last moment at which a majority that it is owed was missing
     */
    List<Entry> check(ToLongFunction<Entry> calmSince) {
        assertThat(invocations.keySet().containsAll(store.writers()))
                .as("only accepted sends write")
                .isTrue();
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
            // The function was not told the version of a blind write, but must read nothing older afterwards.
            long version = words[0].equals("put") && wrote.size() < ended.getWritesCount()
                    ? ended.getWrites(wrote.size()).getVersion()
                    : Long.parseLong(words[2]);
            assertThat(version).as("fresh: %s", id).isGreaterThanOrEqualTo(atLeast.getOrDefault(words[1], 0L));
            if (!words[0].equals("opened")) {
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
