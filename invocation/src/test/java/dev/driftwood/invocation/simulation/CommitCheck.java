package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.simulation.Diary.Kind;
import dev.driftwood.invocation.simulation.Diary.Line;
import dev.driftwood.invocation.simulation.Moments.Moment;
import dev.driftwood.invocation.simulation.ObjectHistory.Version;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Holds the shards' versions to "all or nothing". It knows nothing of transactions or rows.
 *
 * <ul>
 *   <li>Each version is one plain put, or one listed write of a success, and has exactly the content that this gives it. So nothing
 *       applies twice, and nothing comes from a failure or from a rival run.
 *   <li>Whatever a run learnt of a key that it wrote is true of the version that it replaced, so no update is lost.
 *   <li>Each commit has one moment. No read that began later misses it, and all that it read under a lock was current then.
 *   <li>No output replaces one that was made from a later version of its input.
 * </ul>
 */
final class CommitCheck {
    /** @param inputs the first version that its run opened of each key */
    private record Maker(Moment moment, boolean replaces, Map<String, Long> inputs) {}

    /** @param lines those of one key */
    private record Use(String id, String key, List<Line> lines) {
        List<Line> beforeItsWrites() {
            return lines.stream().takeWhile(line -> !line.isWrite()).toList();
        }
    }

    private final ObjectHistory history;
    private final Moments moments = new Moments();
    private final Map<String, Map<Long, Integer>> positions = new HashMap<>();
    private final Map<String, Map<Integer, Maker>> makers = new HashMap<>();

    /** These need every version's maker. */
    private final List<Runnable> orderings = new ArrayList<>();

    CommitCheck(ObjectHistory history) {
        this.history = history;
        Set<String> unseenPuts = new HashSet<>(history.plainPuts());
        history.versions().forEach((key, versions) -> {
            for (int at = 0; at < versions.size(); at++) {
                Version version = versions.get(at);
                positions.computeIfAbsent(key, _ -> new HashMap<>()).put(version.number(), at);
                if (unseenPuts.remove(version.content())) {
                    Moment moment = moments.add(version.content(), version.madeAt(), version.madeAt());
                    makersOf(key).put(at, new Maker(moment, true, Map.of()));
                }
            }
        });
    }

    void addSuccess(String id, Entry ended, long sentAt, long endedAt) {
        List<Line> lines = new Diary(ended.getEnding().getResult()).lines();
        assertThat(ended.getWritesList().stream().map(AppliedWrite::getKey))
                .as("all: %s lists each key that it wrote", id)
                .containsExactlyElementsOf(lines.stream()
                        .filter(Line::isWrite)
                        .map(Line::key)
                        .distinct()
                        .toList());
        Map<String, Use> uses = new LinkedHashMap<>();
        lines.stream()
                .filter(line -> line.kind() != Kind.LOCKED)
                .forEach(line -> uses.computeIfAbsent(line.key(), key -> new Use(id, key, new ArrayList<>()))
                        .lines()
                        .add(line));
        Map<String, Long> inputs = new HashMap<>();
        uses.forEach((key, use) -> use.beforeItsWrites().forEach(line -> inputs.merge(key, line.version(), Math::min)));

        Moment moment = moments.add(id, sentAt, endedAt);
        for (AppliedWrite write : ended.getWritesList()) {
            addWrite(Objects.requireNonNull(uses.remove(write.getKey())), write, moment, inputs, endedAt);
        }
        boolean hasLocked = lines.stream().anyMatch(line -> line.kind() == Kind.LOCKED);
        for (Use use : uses.values()) {
            use.lines()
                    .forEach(line ->
                            addLook(id, line, sentAt, Optional.of(moment).filter(_ -> hasLocked)));
        }
    }

    void check() {
        history.versions().forEach((key, versions) -> {
            for (int at = 0; at < versions.size(); at++) {
                assertThat(makersOf(key).get(at))
                        .as("nothing: %s of %s is a write that succeeded", versions.get(at), key)
                        .isNotNull();
            }
        });
        history.versions().keySet().forEach(this::orderVersionsOf);
        history.reads().forEach(read -> missedBy(read.key(), read.version(), read.beganAt()));
        orderings.forEach(Runnable::run);
        moments.check();
    }

    private void addWrite(Use use, AppliedWrite write, Moment moment, Map<String, Long> inputs, long endedAt) {
        int at = positionOf(use.key(), write.getVersion());
        Version made = versionAt(use.key(), at);
        Version replaced = versionAt(use.key(), at - 1);
        assertThat(made.madeAt())
                .as("nothing of %s appears after its end", use.id())
                .isLessThanOrEqualTo(endedAt);
        assertThat(made.content())
                .as("once: %s makes version %d of %s", use.id(), made.number(), use.key())
                .isEqualTo(replay(use, replaced, made.number()));
        if (write.hasSize()) {
            assertThat(write.getSize())
                    .as("%s lists a true size", use.id())
                    .isEqualTo(made.content().length());
        }
        moment.notAfter(made.madeAt());
        var maker = new Maker(moment, use.lines().stream().anyMatch(line -> line.kind() == Kind.PUT), inputs);
        assertThat(makersOf(use.key()).put(at, maker))
                .as("version %d of %s has one maker", made.number(), use.key())
                .isNull();
    }

    /** Returns what the run makes of the version that it replaced, and checks all that it was told on the way. */
    private static String replay(Use use, Version replaced, long lastNumber) {
        long writes = use.lines().stream().filter(Line::isWrite).count();
        long written = 0;
        String content = replaced.content();
        for (Line line : use.lines()) {
            if (line.isWrite()) {
                content = (line.kind() == Kind.PUT ? "" : content) + line.content();
                written++;
            }
            if (line.version() != 0) {
                long number = written == 0 ? replaced.number() : lastNumber - writes + written;
                assertThat(List.of(line.version(), line.size(), line.kind() == Kind.READ ? line.content() : content))
                        .as("no lost update: %s replaced %s, having been told %s", use.id(), replaced, line)
                        .isEqualTo(List.of(number, (long) content.length(), content));
            }
        }
        return content;
    }

    /** @param locked the moment at which the version must still be current, if it must */
    private void addLook(String id, Line line, long sentAt, Optional<Moment> locked) {
        int at = positionOf(line.key(), line.version());
        if (line.kind() == Kind.READ) {
            assertThat(line.content())
                    .as("%s reads what it opened of %s", id, line.key())
                    .isEqualTo(versionAt(line.key(), at).content());
        }
        orderings.add(() -> missedBy(line.key(), line.version(), sentAt));
        locked.ifPresent(moment -> orderings.add(() -> {
            makerOf(line.key(), at).moment().precedes(moment);
            successorsOf(line.key(), at).forEach(next -> moment.precedes(next.moment()));
        }));
    }

    private void missedBy(String key, long version, long readBeganAt) {
        for (Maker next : successorsOf(key, positionOf(key, version))) {
            next.moment()
                    .notBefore(readBeganAt, () -> "a read began that still found version " + version + " of " + key);
        }
    }

    private void orderVersionsOf(String key) {
        Maker lastOutput = makerOf(key, 0);
        for (int at = 0; at < makersOf(key).size(); at++) {
            Maker maker = makerOf(key, at);
            successorsOf(key, at).forEach(next -> maker.moment().precedes(next.moment()));
            if (maker.replaces()) {
                Map<String, Long> earlier = lastOutput.inputs();
                maker.inputs()
                        .forEach((input, version) -> assertThat(version)
                                .as("an output never goes back in time: %s made %s from %s", maker.moment(), key, input)
                                .isGreaterThanOrEqualTo(earlier.getOrDefault(input, 0L)));
                lastOutput = maker;
            }
        }
    }

    /** The last version has none. */
    private List<Maker> successorsOf(String key, int at) {
        return at + 1 < makersOf(key).size() ? List.of(makerOf(key, at + 1)) : List.of();
    }

    private int positionOf(String key, long version) {
        Integer at = positions.getOrDefault(key, Map.of()).get(version);
        assertThat(at).as("all: %s has had version %d", key, version).isNotNull();
        return at;
    }

    private Version versionAt(String key, int at) {
        return Objects.requireNonNull(history.versions().get(key)).get(at);
    }

    private Maker makerOf(String key, int at) {
        return Objects.requireNonNull(makersOf(key).get(at));
    }

    private Map<Integer, Maker> makersOf(String key) {
        return makers.computeIfAbsent(key, _ -> new HashMap<>());
    }
}
