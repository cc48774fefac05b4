package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.deadline;
import static dev.driftwood.store.StoreRig.random;
import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Relay;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.FileReply;
import dev.driftwood.store.wire.PullRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadingTest extends StoreScenario {
    private static final byte[] CONTENT = random(2 * MIB + 17);

    @Test
    void anyRangeOfAnyVersionOfAnAppendedObjectReadsBack() {
        List<ByteString> versions = new ArrayList<>(List.of(ByteString.EMPTY));
        for (int size : new int[] {0, 10, 300_000, 20, 30, 60_000, 60_001, 0, 70_000, 5}) {
            ByteString piece = ByteString.copyFrom(random(size));
            outsider.store().write(new Mutation.Append(NAME, piece), deadline());
            versions.add(versions.getLast().concat(piece));
        }
        Random random = new Random(1);

        for (int i = 0; i < 300; i++) {
            int version = random.nextInt(1, versions.size());
            ByteString whole = versions.get(version);
            int from = random.nextInt(whole.size() + 1);
            ByteBuffer into = ByteBuffer.allocate(random.nextInt(400_000));
            int read = (i % 2 == 0 ? a : outsider).store().read(NAME, version, from, into, deadline());

            assertThat(read).isEqualTo(Math.min(into.capacity(), whole.size() - from));
            assertThat(ByteString.copyFrom(into.flip())).isEqualTo(whole.substring(from, from + read));
        }
    }

    /** Their text takes 1 MiB in all, and their entries on the heap twice the 8 MiB that the cache has. */
    @Test
    void layoutsWithManyShortMetadataNamesAreNotAllKept() {
        a.store().createBucket("box", deadline());
        var fields = new HashMap<String, String>();
        IntStream.range(0, 1000).forEach(i -> fields.put(Integer.toString(i, 36), ""));
        var metadata = new Metadata("text/plain", fields);
        List<ObjectName> names = IntStream.range(0, 100)
                .mapToObj(i -> ObjectName.of("box", "k" + i))
                .toList();
        for (ObjectName name : names) {
            a.store()
                    .write(
                            new Mutation.Put(name, ByteString.copyFromUtf8("x"), metadata, Condition.ALWAYS),
                            deadline());
            assertThat(outsider.store().open(name, deadline())).isPresent();
        }
        int before = rig.log.queries();

        names.forEach(name -> outsider.store().read(name, 1, 0, ByteBuffer.allocate(1), deadline()));

        assertThat(rig.log.queries() - before).isGreaterThan(names.size() / 3);
    }

    @Test
    void aHolderReadsAPinnedVersionWithNoQueryAndNoTraffic() {
        putOnAllThree(CONTENT);
        int queries = rig.log.queries();

        a.store().read(NAME, 1, 0, ByteBuffer.allocate(CONTENT.length), deadline());

        assertThat(rig.log.queries()).isEqualTo(queries);
        assertThat(a.count("read.bytes", "from", "peer")).isZero();
    }

    @Test
    void theFirstBytesArePulledFromTheSameRack() {
        putOnAllThree(CONTENT);

        outsider.store().read(NAME, 1, 0, ByteBuffer.allocate(1000), deadline());

        assertThat(List.of(a, b, c))
                .extracting(node -> node.count("served.bytes"))
                .containsExactly(0.0, 0.0, 1000.0);
    }

    @Test
    void copiesThatAreAllDamagedInDifferentPlacesStillReadRight() throws IOException {
        putOnAllThree(CONTENT);
        a.flipBit(0);
        b.flipBit(MIB);
        c.flipBit(2 * MIB);

        for (Node node : List.of(a, b, c, outsider)) {
            assertThat(node.read(NAME)).isEqualTo(CONTENT);
        }
    }

    @Test
    void whenNoCopyIsSoundAReadFailsRatherThanLie() throws IOException {
        putOnAllThree(CONTENT);
        for (Node holder : List.of(a, b, c)) {
            holder.flipBit(5);
        }

        assertThatThrownBy(() ->
                        a.store().read(NAME, 1, 0, ByteBuffer.allocate(1), Deadline.after(Duration.ofMillis(300))))
                .isInstanceOf(StoreException.Unavailable.class);
    }

    @Test
    void aCollectedVersionIsReportedGoneEvenByANodeThatRemembersWhereItWas() {
        putOnAllThree(CONTENT);
        outsider.read(NAME);
        put(random(10));
        rig.ageEverything();
        List.of(a, b, c).forEach(holder -> holder.store().start());
        eventually().until(() -> a.files().size() + b.files().size() + c.files().size() == 0);

        assertThatThrownBy(() -> outsider.store().read(NAME, 1, 0, ByteBuffer.allocate(1), deadline()))
                .isInstanceOf(StoreException.VersionGone.class);
    }

    @Test
    void copiesThatAreAllDamagedInDifferentBlocksOfOneChunkStillReadRight() throws IOException {
        putOnAllThree(CONTENT);
        a.flipBit(0);
        b.flipBit(BLOCK_BYTES);
        c.flipBit(2 * BLOCK_BYTES);

        for (Node node : List.of(a, b, c, outsider)) {
            assertThat(node.read(NAME)).isEqualTo(CONTENT);
        }
    }

    /** Only the shard can say that it is down. Asking three silent holders twice first would take six seconds. */
    @Test
    void aReadWhoseHoldersAreAllSilentAsksItsShardAfterOneRoundOfThem() throws IOException {
        putOnAllThree(CONTENT);
        outsider.store().read(NAME, 1, 0, ByteBuffer.allocate(1), deadline());
        var paused = List.of(rig.addPaused("r1"), rig.addPaused("r2"), rig.addPaused("r3"));
        rig.setRoster(paused);
        while (!paused.stream().allMatch(outsider.transport()::isUnresponsive)) {
            assertReadFailsAfter(Duration.ofSeconds(3));
        }
        int lookUps = rig.log.queries();

        assertReadFailsAfter(Duration.ofMillis(5900));

        assertThat(rig.log.queries()).isGreaterThan(lookUps);
    }

    /** The last of them has not been silent for long enough to be a suspect when the reader gives up on it. */
    @Test
    void aReadWhoseHoldersFallSilentTogetherFailsSoonAfterItsPatience() throws IOException {
        putOnAllThree(CONTENT);
        try (var toA = rig.putBehindRelay(a);
                var toB = rig.putBehindRelay(b);
                var toC = rig.putBehindRelay(c)) {
            rig.setRoster(ids(a, b, c));
            outsider.store().read(NAME, 1, 0, ByteBuffer.allocate(1), deadline());
            ids(a, b, c).forEach(this::openBulkConnectionTo);
            List.of(toA, toB, toC).forEach(Relay::cut);

            assertReadGivesUpOnASilentShard();
        }
    }

    /** Each wait makes the reader more patient with that holder, and no holder is ever a suspect. */
    @Test
    void soDoesOneWhoseHoldersAnswerNothingButPings() throws IOException {
        putOnAllThree(CONTENT);
        outsider.store().read(NAME, 1, 0, ByteBuffer.allocate(1), deadline());
        var pull = Rpc.of("file.pull", TrafficClass.BULK, PullRange.parser(), FileReply.parser());
        try (var first = rig.addScripted("r1");
                var second = rig.addScripted("r2");
                var third = rig.addScripted("r3")) {
            for (Transport holder : List.of(first, second, third)) {
                holder.serve(pull, (_, caller) -> {
                    caller.deadline().pause(StoreRig.PATIENCE);
                    return FileReply.getDefaultInstance();
                });
            }
            rig.setRoster(List.of(first.self(), second.self(), third.self()));

            assertReadGivesUpOnASilentShard();
        }
    }

    @Test
    void holdersThatAreSlowerThanItsPatienceAreStillWaitedForWhileTheShardAnswers() throws IOException {
        putOnAllThree(CONTENT);
        try (var toA = rig.putBehindRelay(a);
                var toB = rig.putBehindRelay(b);
                var toC = rig.putBehindRelay(c)) {
            rig.setRoster(ids(a, b, c));
            outsider.store().read(NAME, 1, 0, ByteBuffer.allocate(1), deadline());
            List.of(toA, toB, toC).forEach(Relay::cut);
            Deadline outage = Deadline.after(Duration.ofSeconds(5));
            outsider.groups().intercept((_, _, _) -> {
                if (outage.hasPassed()) {
                    List.of(toA, toB, toC).forEach(Relay::heal);
                }
            });
            ByteBuffer into = ByteBuffer.allocate(MIB);

            try (var reader = outsider.store().reader(NAME, 1)) {
                reader.read(MIB, into, Deadline.after(Duration.ZERO), deadline());
            }

            assertThat(into.flip()).isEqualTo(ByteBuffer.wrap(CONTENT, MIB, MIB));
        }
    }

    private void openBulkConnectionTo(NodeId holder) {
        var unknown = Rpc.of("unknown", TrafficClass.BULK, Empty.parser(), Empty.parser());
        assertThatThrownBy(() -> outsider.transport().call(holder, unknown, Empty.getDefaultInstance(), deadline()))
                .isInstanceOf(CallFailed.Refused.class);
    }

    /** The times are a download's: 7 s of patience, 30 s for slow holders, and 10 s that its client was promised. */
    private void assertReadGivesUpOnASilentShard() {
        outsider.groups().intercept((_, _, _) -> {
            throw new NotApplied("it has no majority");
        });
        Deadline promised = Deadline.after(Duration.ofSeconds(10));
        try (var reader = outsider.store().reader(NAME, 1)) {
            assertThatThrownBy(() -> reader.read(
                            MIB,
                            ByteBuffer.allocate(MIB),
                            Deadline.after(Duration.ofSeconds(7)),
                            Deadline.after(Duration.ofSeconds(30))))
                    .isInstanceOf(StoreException.Unavailable.class);
        }
        assertThat(promised.hasPassed()).as("it took over 10 s").isFalse();
    }

    private void assertReadFailsAfter(Duration patience) {
        ByteBuffer twoBlocks = ByteBuffer.allocate(2 * BLOCK_BYTES);
        assertThatThrownBy(() -> outsider.store().read(NAME, 1, MIB, twoBlocks, Deadline.after(patience)))
                .isInstanceOf(StoreException.Unavailable.class);
    }
}
