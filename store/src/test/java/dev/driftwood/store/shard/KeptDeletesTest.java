package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.MemoryShard.KEEP_REPLACED;
import static dev.driftwood.store.shard.MemoryShard.appending;
import static dev.driftwood.store.shard.MemoryShard.deleting;
import static dev.driftwood.store.shard.MemoryShard.putting;
import static dev.driftwood.store.shard.MemoryShard.puttingBack;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.DeletedAfter;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

class KeptDeletesTest {
    private static final long DAY = 1000;

    private final MemoryShard shard = new MemoryShard();
    private long bucket = 7;
    private long date = 100;
    private Versioning versioning = Versioning.UNVERSIONED;

    @Test
    void aDeletedFileIsHiddenAndKeptForADayAndThenLeavesNothing() {
        send(shard.uploaded(putting("a", "overwritten", Condition.ALWAYS)));
        send(shard.uploaded(putting("a", "photo", Condition.ALWAYS)));
        delete("a");

        age(shard, DAY - 1);
        assertThat(kept(shard, "a", 0)).contains("photo");
        assertThat(shard.files.values()).containsExactly("photo");
        assertThat(shard.view().arrivals(0, 10)).as("to repair and to move").hasSize(1);
        assertThat(shard.read("a")).isEmpty();
        assertThat(shard.view().scan(scanOf("").setWithHistory(true).build()).getEntriesList())
                .isEmpty();
        assertThat(shard.view().state().getDroppedDeleteMillis()).isZero();

        age(shard, 1);
        assertThat(shard.view().state().getDroppedDeleteMillis()).isEqualTo(date);
        assertNothingIsLeft(shard);
    }

    @Test
    void theFirstDeleteAfterATimeIsFoundAmongMany() {
        for (int i = 0; i < 40; i++) {
            put("a", "v" + i);
            delete("a");
        }

        for (int i = 0; i < 40; i++) {
            assertThat(kept(shard, "a", 101 + 2 * i)).contains("v" + i);
        }
        assertThat(kept(shard, "a", date)).as("or else the last").contains("v39");
    }

    @Test
    void aBucketThatIsMadeAgainHasOnlyItsOwnDeletes() {
        put("a", "of the old bucket");
        delete("a");
        bucket++;
        assertThat(kept(shard, "a", 0)).isEmpty();

        put("a", "of the new one");
        delete("a");
        assertThat(kept(shard, "a", 0)).contains("of the new one");
    }

    @Test
    void aHolderThatIsShortOfRoomEndsTheDayOfEarlierDeletesButNotTheirReaders() {
        put("a", "early");
        delete("a");
        put("b", "late");
        delete("b");
        long freed = shard.view().keptDeletes(0, 1).getFirst().bytes();
        shard.apply(Command.newBuilder().setReleaseDeletesThrough(1).build());

        age(shard, KEEP_REPLACED - 1);
        assertThat(kept(shard, "a", 0)).contains("early");
        age(shard, 1);
        assertThat(kept(shard, "a", 0)).isEmpty();
        assertThat(kept(shard, "b", 0)).contains("late");
        assertThat(shard.view().state().getDroppedInlineBytes())
                .as("until they are compacted")
                .isEqualTo(freed);
    }

    @Test
    void theRowsOfAnEmptyObjectCountAsRoomThatItFrees() {
        put("a", "");
        delete("a");
        age(shard, KEEP_REPLACED);
        long reckoned = shard.view().keptDeletes(0, 1).getFirst().bytes();
        long before = bytesOfRows();

        age(shard, DAY);

        assertThat(reckoned).isBetween(before - bytesOfRows(), 4 * (before - bytesOfRows()));
    }

    private long bytesOfRows() {
        return StreamSupport.stream(shard.table.scanPrefix(ByteString.EMPTY).spliterator(), false)
                .mapToLong(row -> row.key().size() + row.value().size())
                .sum();
    }

    @Test
    void whatIsPutBackIsNotCopiedAndOutlivesItsKeptDelete() {
        String text = "x".repeat(200_000);
        put("a", text);
        long last = send(shard.uploaded(appending("a", " file")));
        delete("a");
        age(shard, DAY - 1);

        send(puttingBack("a", last));

        assertThat(shard.table.scanPrefix(ByteString.EMPTY))
                .filteredOn(row -> row.value().size() > 1000)
                .hasSize(4);
        assertThat(shard.view().keptDeletes(0, 9))
                .map(ShardView.KeptDelete::bytes)
                .as("what dropping it frees")
                .containsExactly(0L);
        age(shard, DAY);
        send(appending("a", " more"));
        assertThat(shard.read("a")).contains(text + " file more");
        delete("a");
        age(shard, DAY);
        assertNothingIsLeft(shard);
    }

    @Test
    void oneWhoseBytesAreLostGoesBeforeItsTurnAndAlone() {
        for (String key : List.of("a", "b")) {
            send(shard.uploaded(putting(key, key, Condition.ALWAYS)));
            delete(key);
        }
        age(shard, KEEP_REPLACED);

        for (int sends = 0; sends < 2; sends++) {
            shard.apply(Command.newBuilder().setDropKeptDelete(2).build());
        }

        age(shard, MemoryShard.TICKET_LIFE + 1);
        assertThat(kept(shard, "b", 0)).isEmpty();
        assertThat(shard.files.values()).containsExactly("a");
        age(shard, DAY);
        assertNothingIsLeft(shard);
    }

    @Test
    void whatIsNoLongerKeptIsNotPutBack() {
        long number = put("a", "old");
        delete("a");
        age(shard, DAY);

        assertThat(shard.result(puttingBack("a", number).setTicket(shard.ticket())))
                .isEqualTo(new WriteResult.ConditionFailed(false));
    }

    @Test
    void aDeleteKeepsTheVersionWithoutAnIdThatItRemovesFromUnderAMarker() {
        put("a", "old");
        versioning = Versioning.ENABLED;
        delete("a");
        versioning = Versioning.SUSPENDED;
        delete("a");

        age(shard, DAY - 1);
        assertThat(kept(shard, "a", 0)).contains("old");
    }

    @Test
    void eachHalfOfASplitKeepsItsOwn() {
        List<String> keys = IntStream.range(0, ExpiredRowCollector.MAX_ROWS_PER_TICK)
                .mapToObj(i -> "key" + i)
                .toList();
        keys.forEach(key -> {
            put(key, key);
            send(appending(key, "+"));
            delete(key);
        });

        for (MemoryShard half : List.of(shard, shard.split())) {
            age(half, DAY - 1);
            assertThat(keys)
                    .allMatch(key ->
                            kept(half, key, 0).equals(Optional.of(key + "+").filter(_ -> half.owns(key))));
            assertThat(half.table.scanPrefix(RowKeys.DELETED))
                    .hasSize((int) keys.stream().filter(half::owns).count());
            age(half, 1);
            assertNothingIsLeft(half);
        }
    }

    @Test
    void anOldVersionThatGoesForGoodLeavesTheBytesThatAKeptDeleteShares() {
        long old = deleteALogThatExtendsAnOldVersion();
        send(deleting("log", Condition.ALWAYS).setVersionId(old));

        age(shard, DAY - 1);
        assertThat(shard.read("log", old, 0)).isEmpty();
        assertThat(kept(shard, "log", 0)).contains("one two");

        age(shard, 1);
        send(deleting("log", Condition.ALWAYS).setVersionId(0));
        assertNothingIsLeft(shard);
    }

    @Test
    void aKeptDeleteThatGoesLeavesTheBytesThatAnOldVersionShares() {
        long old = deleteALogThatExtendsAnOldVersion();

        age(shard, DAY);
        age(shard, DAY);

        assertThat(kept(shard, "log", 0)).isEmpty();
        assertThat(shard.read("log", old, 0)).contains("one");
    }

    @Test
    void anAppendToAVersionThatCameBackLeavesAKeptDeleteWhole() {
        deleteALogThatExtendsAnOldVersion();
        send(deleting("log", Condition.ALWAYS).setVersionId(0));
        send(appending("log", " six"));

        age(shard, DAY - 1);
        assertThat(kept(shard, "log", 0)).contains("one two");
        age(shard, DAY);
        age(shard, DAY);
        assertThat(shard.read("log")).contains("one six");
    }

    @Test
    void aDeleteFromTheLastReleaseAndOneOfTheSystemsOwnKeepNothing() {
        shard.put("part", "the system's");
        shard.delete("part");
        shard.table.takeCommandsFrom(FormatVersion.V47);
        put("a", "old");
        delete("a");

        assertThat(shard.view().state().getDeletesKept()).isZero();
        assertNothingIsLeft(shard);
    }

    private long deleteALogThatExtendsAnOldVersion() {
        versioning = Versioning.ENABLED;
        long old = put("log", "one");
        versioning = Versioning.SUSPENDED;
        send(appending("log", " two"));
        delete("log");
        return old;
    }

    private long put(String key, String text) {
        return send(putting(key, text, Condition.ALWAYS));
    }

    private void delete(String key) {
        send(deleting(key, Condition.ALWAYS));
    }

    private long send(Write.Builder write) {
        return ((WriteResult.Written) shard.result(write.setTicket(shard.ticket())
                        .setBucketId(bucket)
                        .setAdmittedBy(SegmentRevision.newBuilder().setRevision(1))
                        .setVersioning(versioning)
                        .setModifiedMillis(++date)))
                .version();
    }

    private Optional<String> kept(MemoryShard holder, String key, long after) {
        Scan scan = scanOf(key)
                .setDeleted(DeletedAfter.newBuilder().setBucketId(bucket).setMillis(after))
                .build();
        return holder.view().scan(scan).getEntriesList().stream()
                .filter(entry -> entry.getName().toStringUtf8().equals("box/" + key)
                        && entry.getVersion().getNumber() != 0)
                .findAny()
                .map(entry ->
                        holder.read(key, entry.getVersion().getNumber(), 0).orElseThrow());
    }

    private Scan.Builder scanOf(String prefix) {
        return Scan.newBuilder().setPrefix("box/" + prefix).setLimit(1).setPresumedBucketId(bucket);
    }

    private static void age(MemoryShard holder, long millis) {
        holder.age(millis, DAY);
        holder.sweep();
    }

    private static void assertNothingIsLeft(MemoryShard holder) {
        age(holder, MemoryShard.TICKET_LIFE + 1);
        assertThat(holder.files).isEmpty();
        assertThat(holder.table.size()
                        - holder.table.get(RowKeys.fence(0)).stream().count())
                .as("only the state")
                .isOne();
    }
}
