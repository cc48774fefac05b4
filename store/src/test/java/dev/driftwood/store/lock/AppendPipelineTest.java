package dev.driftwood.store.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Place;
import dev.driftwood.store.wire.PlaceRequest;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The key has version 4 and 40 bytes, and every append has 10. */
@Timeout(60)
class AppendPipelineTest {
    private static final Duration LEASE = Duration.ofSeconds(1);

    private final VirtualClock clock = new VirtualClock(0);
    private final AppendPipeline line = new AppendPipeline(clock);
    private final List<List<Long>> entries = new ArrayList<>();
    private long version = 4;

    @Test
    void eachIsToldWhatThoseBeforeItWillLeave() {
        assertThat(Stream.of(1, 2, 3).map(this::join))
                .map(place -> place.getNextVersion() + " " + place.getSize() + " " + place.getIsPredicted())
                .containsExactly("5 40 false", "6 50 true", "7 60 true");
    }

    @Test
    void writesThatComeOutOfOrderAreProposedInOrderAndTogether() throws Exception {
        Stream.of(1, 2, 3).forEach(this::join);
        var third = new FutureTask<>(() -> propose(3));
        var second = new FutureTask<>(() -> propose(2));
        for (Runnable early : List.of(third, second)) {
            Thread waiter = Thread.ofPlatform().start(early);
            while (waiter.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
        }

        assertThat(List.of(propose(1), second.get(), third.get())).allMatch(Optional::isPresent);
        assertThat(entries).containsExactly(List.of(1L, 2L, 3L));
    }

    @Test
    void thoseBehindOneThatLeavesLoseTheirPlaces() throws Exception {
        Stream.of(1, 2, 3).forEach(this::join);

        line.leave(2);

        assertThat(propose(3)).isEmpty();
        assertThat(join(4).getNextVersion()).isEqualTo(6);
    }

    @Test
    void oneThatIsCommittingKeepsItsPlace() {
        join(1);
        for (int beat = 0; beat < 8; beat++) {
            clock.sleep(LEASE.dividedBy(2));
            line.extend(1);
        }

        assertThat(join(2).getIsPredicted()).isTrue();
    }

    @Test
    void aSilentHolderKeepsItsPlaceOnlyForItsLease() {
        join(1);
        clock.sleep(LEASE.multipliedBy(2));

        assertThat(join(2).getIsPredicted()).isFalse();
    }

    @Test
    void aWriteThatMakesAnotherVersionThanItWasToldEndsTheLine() throws Exception {
        Stream.of(1, 2).forEach(this::join);
        version++;

        assertThat(propose(1)).isPresent();

        assertThat(line.isBusy()).isFalse();
    }

    @Test
    void aHedgeNeitherTakesASecondPlaceNorGivesUpTheFirst() throws Exception {
        assertThat(join(1)).isEqualTo(join(1));
        line.leave(1);
        assertThat(propose(1)).isPresent();

        join(1);

        assertThat(line.isBusy()).isFalse();
    }

    @Test
    void aCommitThatHasAnotherKeyInCommonWithOneInLineWaitsForThat() throws Exception {
        var second = new KeyLock(2, 2, false, false);
        join(1);
        assertThat(line.isInTheWayOf(second, beside(2))).isFalse();
        assertThat(line.isInTheWayOf(second, beside(1))).isTrue();

        assertThat(propose(1)).isPresent();

        assertThat(line.isInTheWayOf(second, beside(1))).isFalse();
    }

    private static PlaceRequest beside(long key) {
        return PlaceRequest.newBuilder().setLength(10).addBeside(key).build();
    }

    private Place join(long holder) {
        Located key = Located.newBuilder()
                .setVersion(Version.newBuilder().setSize(10 * version))
                .setLastNumber(version)
                .setNextNumber(version + 1)
                .build();
        return line.join(new KeyLock(holder, holder, false, false), beside(holder), () -> key);
    }

    private Optional<Applied> propose(long holder) throws InterruptedException {
        return line.propose(
                Write.newBuilder().setTurnHolder(holder).build(),
                writes -> {
                    entries.add(writes.stream().map(Write::getTurnHolder).toList());
                    return writes.stream()
                            .map(_ -> WriteResultCodec.answer(new WriteResult.Written(++version, 10 * version, ""))
                                    .build())
                            .toList();
                },
                deadline());
    }

    private Deadline deadline() {
        return Deadline.after(clock, Duration.ofSeconds(30));
    }
}
