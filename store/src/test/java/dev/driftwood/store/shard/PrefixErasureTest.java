package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.MemoryShard.KEEP_REPLACED;
import static dev.driftwood.store.shard.MemoryShard.appending;
import static dev.driftwood.store.shard.MemoryShard.deleting;
import static dev.driftwood.store.shard.MemoryShard.putting;
import static dev.driftwood.store.shard.MemoryShard.puttingBack;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Erase;
import dev.driftwood.store.wire.Erased;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.StageRows;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixErasureTest {
    private static final long DAY = 1000;
    private static final String SECRET = "secret";
    private static final List<String> ERASED = List.of("u/1/", "u/1/a", "u/1/b", "u/1/\u0000", "u/1/long/é");
    private static final List<String> KEPT = List.of("u", "u/1", "u/10/a", "u/0/a", "u/2/a", "u/1.", "v/1/a/longer");

    private final MemoryShard shard = new MemoryShard();
    private Versioning versioning = Versioning.UNVERSIONED;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void noRowOrFileOfAnyHistoryIsLeftInEitherHalfOfASplitAndNoNeighbourChanges(int seed) {
        var random = new Random(seed);
        var last = new HashMap<String, Long>();
        for (int i = 0; i < 5000; i++) {
            boolean isErased = random.nextBoolean();
            List<String> keys = isErased ? ERASED : KEPT;
            versioning = Versioning.forNumber(i / 100 * seed % 3);
            change(keys.get(random.nextInt(keys.size())), isErased ? SECRET : "kept" + i, random, last);
        }

        for (MemoryShard half : List.of(shard, shard.split())) {
            List<Optional<String>> before = KEPT.stream().map(half::read).toList();
            erase(half);
            assertThat(half.table.scanPrefix(ByteString.EMPTY))
                    .noneMatch(row -> row.value().toStringUtf8().contains(SECRET));
            assertThat(ERASED).allMatch(key -> half.read(key).isEmpty());

            note(half, 1);
            half.age(KEEP_REPLACED, DAY);
            half.sweep();
            assertThat(half.files.entrySet())
                    .noneMatch(file -> file.getValue().contains(SECRET)
                            && half.range().contains(new KeyHash(file.getKey().getKeyHash())));
            half.age(DAY, DAY);
            half.age(DAY, DAY);
            assertThat(KEPT.stream().map(half::read)).containsExactlyElementsOf(before);
        }
    }

    @Test
    void aKeyThatIsWrittenBetweenStepsIsWholeOrAbsent() {
        versioning = Versioning.ENABLED;
        IntStream.range(0, 1500).forEach(_ -> send(putting("u/1/a", SECRET, Condition.ALWAYS)));

        Erased step = Erased.getDefaultInstance();
        long lastVersion = 0;
        while (!step.hasLastHash()) {
            long version = send(appending("u/1/a", "new"));
            assertThat(version).isGreaterThan(lastVersion);
            lastVersion = version;
            step = step(shard, step);
            assertThat(shard.read("u/1/a")).isIn(Optional.empty(), Optional.of("new"));
        }
    }

    @Test
    void aLateRepeatOfAStepLeavesWhatWasWrittenAfterTheErasure() {
        erase(shard);
        send(putting("u/1/a", "later", Condition.ALWAYS));

        step(shard, Erased.getDefaultInstance());

        assertThat(shard.read("u/1/a")).contains("later");
    }

    @Test
    void itDoesNotEndWhileAWriteToANewKeyIsStaged() {
        StageRows.Builder stage = StageRows.newBuilder();
        stage.getChangesBuilder().addWrites(putting("u/1/a", SECRET, Condition.ALWAYS));
        shard.apply(Command.newBuilder().setStage(stage).build());

        Erased step = step(shard, Erased.getDefaultInstance());

        assertThat(step.getIsBlocked()).isTrue();
        assertThat(step.hasLastHash()).isFalse();
    }

    @Test
    void anErasureThatFollowsAnotherWaitsItsOwnTimeAndNeverHoldsThatUp() {
        note(shard, 1);
        shard.age(KEEP_REPLACED - 1);
        note(shard, 3);
        note(shard, 2);

        shard.age(1);
        assertThat(shard.view().state().getErasureExpired()).isOne();
        shard.age(KEEP_REPLACED);
        assertThat(shard.view().state().getErasureExpired()).isEqualTo(3);
    }

    private void change(String key, String text, Random random, Map<String, Long> last) {
        Write.Builder write = switch (random.nextInt(8)) {
            case 0 -> putting(key, text, Condition.ALWAYS);
            case 1 -> shard.uploaded(putting(key, text, Condition.ALWAYS));
            case 2 -> putting(key, "", Condition.ALWAYS).putUserMetadata("place", text);
            case 3 -> appending(key, text);
            case 4 -> shard.uploaded(appending(key, text));
            case 5 -> puttingBack(key, last.getOrDefault(key, 1L));
            case 6 -> deleting(key, Condition.ALWAYS).setVersionId(last.getOrDefault(key, 0L));
            default -> deleting(key, Condition.ALWAYS);
        };
        long version = send(write);
        if (!write.hasDelete() && version != 0) {
            last.put(key, version);
        }
    }

    private long send(Write.Builder write) {
        return shard.result(admitted(write).setTicket(shard.ticket()).setVersioning(versioning))
                        instanceof WriteResult.Written written
                ? written.version()
                : 0;
    }

    private static Write.Builder admitted(Write.Builder write) {
        return write.setBucketId(7).setAdmittedBy(SegmentRevision.newBuilder().setRevision(1));
    }

    private static int erase(MemoryShard holder) {
        int steps = 0;
        for (Erased step = Erased.getDefaultInstance(); !step.hasLastHash(); step = step(holder, step)) {
            steps++;
        }
        return steps;
    }

    private static Erased step(MemoryShard holder, Erased last) {
        Erase.Builder erase = Erase.newBuilder()
                .setSteps(last.getSteps())
                .setFrom(last.getFrom())
                .setDelete(admitted(deleting("u/1/", Condition.ALWAYS)).setIsRestored(true));
        return holder.apply(Command.newBuilder().setErase(erase).build()).getErased();
    }

    private static void note(MemoryShard holder, long erasure) {
        holder.apply(Command.newBuilder().setNoteErasure(erasure).build());
    }
}
