package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.deadline;
import static dev.driftwood.store.StoreRig.random;
import static dev.driftwood.store.file.FileFormat.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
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

    private void assertReadFailsAfter(Duration patience) {
        ByteBuffer twoBlocks = ByteBuffer.allocate(2 * BLOCK_BYTES);
        assertThatThrownBy(() -> outsider.store().read(NAME, 1, MIB, twoBlocks, Deadline.after(patience)))
                .isInstanceOf(StoreException.Unavailable.class);
    }
}
