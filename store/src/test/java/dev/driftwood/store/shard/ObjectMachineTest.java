package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.MemoryShard.KEEP_REPLACED;
import static dev.driftwood.store.shard.MemoryShard.TICKET_LIFE;
import static dev.driftwood.store.shard.MemoryShard.appending;
import static dev.driftwood.store.shard.MemoryShard.putting;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.object.WriteResult.ConditionFailed;
import dev.driftwood.store.object.WriteResult.Written;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Cramped;
import dev.driftwood.store.wire.Refusal;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ObjectMachineTest {
    private static final String MD5_OF_HELLO = "5d41402abc4b2a76b9719d911017c592";

    private final MemoryShard shard = new MemoryShard();

    @Test
    void aKeysFirstVersionIsOneAndItsEtagIsItsMd5() {
        shard.put("other", "x");

        assertThat(shard.put("key", "hello")).isEqualTo(new Written(1, 5, MD5_OF_HELLO));
    }

    @Test
    void aVersionIsNotReusedEvenOnceItsKeyHasBeenForgotten() {
        shard.put("key", "a");
        shard.delete("key");
        shard.age(TICKET_LIFE + 1);
        assertThat(shard.table.size()).as("only the shard's own state").isOne();

        assertThat(((Written) shard.put("key", "b")).version()).isEqualTo(3);
    }

    @Test
    void aRevivedShardUsesNoVersionThatItsLostWritesMayHaveHad() {
        shard.put("key", "kept");
        shard.index = new RecoveryEpoch(0).next(0).firstIndex();

        assertThat(((Written) shard.put("key", "next")).version()).isEqualTo(1_000_000_000_001L);
        assertThat(((Written) shard.put("key", "last")).version()).isEqualTo(1_000_000_000_002L);
        assertThat(((Written) shard.put("new", "first")).version()).isEqualTo(1_000_000_000_001L);
        assertThat(shard.read("key", 1, 0)).contains("kept");
    }

    @Test
    void aWriteAppliesOnlyIfItsConditionHolds() {
        assertThat(putIf(Condition.PRESENT)).isEqualTo(new ConditionFailed(false));
        assertThat(putIf(new Condition.EtagIs(MD5_OF_HELLO))).isEqualTo(new ConditionFailed(false));
        assertThat(putIf(new Condition.VersionIs(0))).isEqualTo(new ConditionFailed(false));
        assertThat(putIf(Condition.ABSENT)).isInstanceOf(Written.class);

        assertThat(putIf(Condition.ABSENT)).isEqualTo(new ConditionFailed(true));
        assertThat(putIf(new Condition.VersionIs(2))).isEqualTo(new ConditionFailed(true));
        assertThat(putIf(new Condition.EtagIs("other"))).isEqualTo(new ConditionFailed(true));
        assertThat(putIf(new Condition.EtagIsNot(MD5_OF_HELLO))).isEqualTo(new ConditionFailed(true));

        assertThat(putIf(new Condition.VersionIs(1))).isInstanceOf(Written.class);
        assertThat(putIf(new Condition.EtagIs(MD5_OF_HELLO))).isInstanceOf(Written.class);
        assertThat(putIf(new Condition.EtagIsNot("other"))).isInstanceOf(Written.class);
        assertThat(putIf(Condition.PRESENT)).isEqualTo(new Written(5, 5, MD5_OF_HELLO));
    }

    @Test
    void aReplacedVersionIsReadableForTheStatedTimeAndNoLonger() {
        shard.put("key", "old");
        shard.put("key", "new");

        shard.age(KEEP_REPLACED - 1);
        assertThat(shard.read("key", 1, 0)).contains("old");
        shard.age(1);
        assertThat(shard.read("key", 1, 0)).isEmpty();
        assertThat(shard.read("key")).contains("new");
    }

    @Test
    void writesThatTravelTogetherStopWhenTheirEntryIsFull() {
        var several = Command.newBuilder();
        for (String line : new String[] {"one", "two"}) {
            several.getSeveralBuilder()
                    .addCommandsBuilder()
                    .setWrite(appending("log", line).setTicket(shard.ticket()));
        }
        shard.table.fillEveryEntry();

        assertThat(shard.apply(several.build()).getEachList()).hasSize(1);
        assertThat(shard.read("log")).contains("one");
    }

    @Test
    void twoLeadersThatTimedTheSameStretchMoveTheClockOnce() {
        shard.apply(MemoryShard.tick(0, 7));
        shard.apply(MemoryShard.tick(0, 7));

        assertThat(shard.clock()).isEqualTo(7);
    }

    @Test
    void aTicketIsRememberedUntilItIsRefused() {
        Write.Builder append = appending("log", "line").setTicket(shard.ticket());
        WriteResult first = shard.result(append);

        shard.age(TICKET_LIFE);
        assertThat(shard.result(append)).isEqualTo(first);
        shard.age(1);
        assertThat(shard.send(append).getRefusal()).isEqualTo(Refusal.TICKET_RETIRED);
        assertThat(shard.read("log")).contains("line");
    }

    @Test
    void aFileThatTheCollectorMayDeleteCanNoLongerBeCommitted() {
        Write.Builder slow = shard.uploaded(putting("key", "slow", Condition.ALWAYS));

        shard.age(TICKET_LIFE);
        shard.sweep();
        assertThat(shard.files).hasSize(1);
        shard.age(1);
        shard.sweep();

        assertThat(shard.files).isEmpty();
        assertThat(shard.send(slow.setTicket(shard.ticket())).getRefusal()).isEqualTo(Refusal.UPLOAD_RETIRED);
    }

    @Test
    void aFileThatWasSyncedToAnEarlierRosterIsRefusedButNotRemembered() {
        Write.Builder write =
                shard.uploaded(putting("key", "text", Condition.ALWAYS)).setTicket(shard.ticket());
        shard.rosterIndex = 9;
        assertThat(shard.send(write).getRefusal()).isEqualTo(Refusal.ROSTER_RETIRED);

        write.getPutBuilder().setSyncedTo(9);
        assertThat(shard.result(write)).isInstanceOf(Written.class);
    }

    @Test
    void aRepeatGetsItsResultAlthoughItsRosterHasSinceBeenRetired() {
        Write.Builder write = shard.uploaded(appending("key", "text")).setTicket(shard.ticket());
        WriteResult first = shard.result(write);
        shard.rosterIndex = 9;

        assertThat(shard.result(write)).isEqualTo(first);
    }

    @Test
    void aRejectionIsRememberedLikeAnyOtherResult() {
        Write.Builder write = appending("key", "text").setNumbered(WriteCommands.numbered(new WriteId(1, 1, 0), 0));
        WriteResult rejected = shard.result(write.clone().setNoSuchBucket(true));

        assertThat(rejected).isEqualTo(new WriteResult.Rejected(WriteResult.Reason.NO_SUCH_BUCKET));
        assertThat(shard.result(write)).isEqualTo(rejected);
        assertThat(shard.read("key")).isEmpty();
    }

    @Test
    void anAppendCannotGrowAnObjectPastTheLimit() {
        Write.Builder huge = shard.uploaded(putting("key", "x", Condition.ALWAYS));
        huge.getPutBuilder().getFileBuilder().setSize(ObjectMachine.MAX_OBJECT_BYTES);
        shard.result(huge.setTicket(shard.ticket()));

        assertThat(shard.append("key", "x")).isEqualTo(new WriteResult.Rejected(WriteResult.Reason.TOO_LARGE));
    }

    @Test
    void aLongRunOfSmallAppendsEndsUpInFewRowsAndIsCollectedInBatches() {
        StringBuilder expected = new StringBuilder();
        for (int i = 0; i < 10_000; i++) {
            String line = "this is line " + i + "\n";
            shard.append("log", line);
            expected.append(line);
        }

        assertThat(shard.age(TICKET_LIFE + 1)).isGreaterThanOrEqualTo(20_000 / ExpiredRowCollector.MAX_ROWS_PER_TICK);
        assertThat(shard.read("log")).contains(expected.toString());
        assertThat(shard.table.size()).isLessThan(expected.length() / 2048);
    }

    @Test
    void aCrampedHolderKeepsBytesOutOfTheLogButNotFilesOrDeletes() {
        noteCramped(true);
        Write.Builder small = putting("key", "text", Condition.ALWAYS).setTicket(shard.ticket());

        assertThat(shard.send(small).getRefusal()).isEqualTo(Refusal.NO_ROOM_INLINE);
        assertThat(shard.result(shard.uploaded(small))).isInstanceOf(Written.class);
        assertThat(shard.delete("key")).isInstanceOf(Written.class);

        noteCramped(false);
        assertThat(shard.put("key", "text")).isInstanceOf(Written.class);
    }

    /** An invocation's writes may use the reserve, and a home on other disks can go on accepting invocations for ever. */
    @Test
    void writesThatCarryNoBytesCannotUseUpTheReserveOfAMajority() {
        noteCramped("s0", true);
        noteCramped("no-longer-a-holder", true);
        assertThat(shard.put("empty", "")).isInstanceOf(Written.class);

        noteCramped("s1", true);
        Write.Builder empty = putting("another", "", Condition.ALWAYS).setTicket(shard.ticket());

        assertThat(shard.send(empty).getRefusal()).isEqualTo(Refusal.NO_ROOM);
        assertThat(shard.delete("empty")).isInstanceOf(Written.class);
    }

    @Test
    void aCrampedHolderThatDiedIsForgotten() {
        noteCramped(true);
        shard.age(Duration.ofMinutes(6).toMillis());

        assertThat(shard.put("key", "text")).isInstanceOf(Written.class);
    }

    @Test
    void aPutTakesAKeptAttributeFromTheVersionThatItReplacesEvenIfThatLacksIt() {
        shard.result(MemoryShard.putting("k", "old", Condition.ALWAYS)
                .putUserMetadata("@changed", "since")
                .setTicket(shard.ticket()));
        var rewrite = MemoryShard.putting("k", "new", Condition.ALWAYS)
                .putAllUserMetadata(Map.of("@changed", "stale", "@removed", "stale", "own", "new"))
                .addKeptAttributes("@changed")
                .addKeptAttributes("@removed");

        shard.result(rewrite.setTicket(shard.ticket()));

        assertThat(shard.view()
                        .locate(WriteCommands.locateTargetOf(rewrite))
                        .getVersion()
                        .getUserMetadataMap())
                .isEqualTo(Map.of("@changed", "since", "own", "new"));
    }

    private WriteResult putIf(Condition condition) {
        return shard.result(putting("key", "hello", condition).setTicket(shard.ticket()));
    }

    private void noteCramped(boolean cramped) {
        noteCramped("s0", cramped);
    }

    private void noteCramped(String holder, boolean cramped) {
        shard.apply(Command.newBuilder()
                .setCramped(Cramped.newBuilder().setHolder(holder).setCramped(cramped))
                .build());
    }
}
