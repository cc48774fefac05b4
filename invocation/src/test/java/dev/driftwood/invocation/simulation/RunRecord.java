package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.InvocationRecord;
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

        @Nullable
        Entry answer;

        Invocation(long acceptedAt, long seed) {
            this.acceptedAt = acceptedAt;
            this.seed = seed;
        }
    }

    private final Timeline time;
    private final ObjectHistory history;
    private final Map<String, Invocation> invocations = new TreeMap<>();
    private final Map<String, Invocation> byId = new HashMap<>();
    private final Map<Long, Long> sentAtBySeed = new HashMap<>();
    private final List<Long> refusedSeeds = new ArrayList<>();

    RunRecord(Timeline time, ObjectHistory history) {
        this.time = time;
        this.history = history;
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
        sentAtBySeed.put(request.getSeed(), time.nanos());
    }

    void refused(Request request) {
        refusedSeeds.add(request.getSeed());
    }

    /** Its client may have been told this, even before its home has it. */
    void answered(Entry answer) {
        invocationOf(answer).answer = answer;
    }

    void committed(Entry entry) {
        String id = nameOf(entry.getRequest());
        Invocation invocation = invocations.computeIfAbsent(
                id, _ -> new Invocation(time.nanos(), entry.getRequest().getSeed()));
        assertThat(byId.computeIfAbsent(entry.getRequest().getId(), _ -> invocation))
                .as("the id of %s names one invocation", id)
                .isSameAs(invocation);
        assertThat(invocation.answer == null
                        || entry.hasEnding()
                        || entry.getRound().getIsAnsweredAtWrite())
                .as("%s is not called pending after its answer", id)
                .isTrue();
        if (invocation.ended != null) {
            assertThat(entry).as("%s has one outcome", id).isEqualTo(invocation.ended);
        } else if (entry.hasEnding()) {
            invocation.ended = entry;
            invocation.endedAt = time.nanos();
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
        var commits = new CommitCheck(history);
        List<Entry> entries = new ArrayList<>();
        invocations.forEach((id, invocation) -> {
            assertThat(invocation.ended).as("an answer: %s ends", id).isNotNull();
            Entry ended = Objects.requireNonNull(invocation.ended);
            assertThat(Duration.ofNanos(
                            invocation.endedAt - Math.max(calmSince.applyAsLong(ended), invocation.acceptedAt)))
                    .as("an answer: %s ends in time", id)
                    .isLessThan(ANSWER_TIME);
            if (invocation.answer != null) {
                assertThat(InvocationRecord.of(ended))
                        .as("%s ends as it was answered", id)
                        .isEqualTo(InvocationRecord.of(invocation.answer));
            }
            assertThat(refusedSeeds).as("a refused send of %s never runs", id).doesNotContain(invocation.seed);
            if (ended.getEnding().hasFault()) {
                assertThat(ended.getWritesList()).as("nothing: %s failed", id).isEmpty();
            } else {
                long sentAt = Objects.requireNonNull(sentAtBySeed.get(invocation.seed));
                commits.addSuccess(id, ended, sentAt, invocation.endedAt);
            }
            entries.add(ended);
        });
        commits.check();
        return entries;
    }
}
