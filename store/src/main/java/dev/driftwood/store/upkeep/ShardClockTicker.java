package dev.driftwood.store.upkeep;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.StoreSettings;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.VersionAges;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Cramped;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.store.wire.Ticket;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tells one shard what its log cannot know: that time has passed, and that this holder's disk is nearly full.
 *
 * <p>The leader moves the shard's clock on by one period only after it has watched the same reading for a whole period
 * on its monotonic clock. So the shard's clock may fall behind real time, but never runs ahead of it.
 */
final class ShardClockTicker implements PeriodicTask.Round {

    private static final int PERIODS_PER_LIFE = 4;
    private static final Duration PROPOSAL_PATIENCE = Duration.ofSeconds(5);

    private final StoreMaintenance.Node node;
    private final ShardClient shards;
    private final HomeLiveness homes;
    private final ShardId shard;
    private final Supplier<Set<Ticket>> lostFiles;
    private final Duration period;
    private final long watchedSinceMillis = InstantSource.system().millis();
    private long reading = -1;
    private Deadline nextTick = Deadline.after(Duration.ZERO);

    ShardClockTicker(StoreMaintenance.Node node, HomeLiveness homes, ShardId shard, Supplier<Set<Ticket>> lostFiles) {
        this.lostFiles = lostFiles;
        this.node = node;
        this.shards = node.shards();
        this.homes = homes;
        this.shard = shard;
        this.period = periodFor(node.settings());
    }

    static Duration periodFor(StoreSettings settings) {
        long shortestLife = Math.min(
                settings.keepReplaced().toMillis(), settings.uploadLife().toMillis());
        return Duration.ofMillis(Math.clamp(shortestLife / PERIODS_PER_LIFE, 1, VersionAges.LONGEST_TICK.toMillis()));
    }

    @Override
    public void run() throws NotApplied, OutcomeUnknown {
        Optional<ShardState> state = shards.readHere(shard, (view, _) -> view.state());
        if (state.isPresent()) {
            reportRoom(state.get());
            noteUnkeptDeletes(state.get());
            tickIfDue(state.get());
        }
    }

    /** No shard remembers when it was upgraded, but that was before this process began to watch it. */
    private void noteUnkeptDeletes(ShardState state) throws NotApplied, OutcomeUnknown {
        if (!state.getKnowsOfUnkeptDeletes() && shards.wereFoundedByV47OrEarlier() && shards.isLedHere(shard)) {
            shards.propose(
                    shard,
                    Command.newBuilder()
                            .setKeptNoDeletesUntil(watchedSinceMillis)
                            .build(),
                    Deadline.after(PROPOSAL_PATIENCE));
        }
    }

    private void watch(ShardState state) {
        if (state.getClock() != reading) {
            reading = state.getClock();
            nextTick = Deadline.after(period);
        }
    }

    private void tickIfDue(ShardState state) throws NotApplied, OutcomeUnknown {
        watch(state);
        // After a split, the other half's rows should be gone before this one is copied or rewritten.
        boolean isDue = nextTick.hasPassed();
        if ((isDue || !state.getStraysFrom().isEmpty()) && shards.isLedHere(shard)) {
            dropLostDeletes(state);
            tick(isDue ? period : Duration.ZERO);
            // Waiting for the next look would lose that time from every period.
            shards.readHere(shard, (view, _) -> view.state()).ifPresent(this::watch);
        }
    }

    private void tick(Duration elapsed) throws NotApplied, OutcomeUnknown {
        // Something stamped with a reading may be up to a period younger than that reading.
        Tick.Builder tick = Tick.newBuilder()
                .setFrom(reading)
                .setStampsVersions(true)
                .setElapsedMillis(elapsed.toMillis())
                .setKeepReplacedMillis(
                        node.settings().keepReplaced().plus(period).toMillis())
                .setKeepDeletedMillis(node.settings().keepDeleted().plus(period).toMillis())
                .setTicketLifeMillis(node.settings().uploadLife().plus(period).toMillis());
        List<KeyHash> due = shards.readHere(
                        shard,
                        (view, _) -> view.homesOfReceiptsDueBy(reading + elapsed.toMillis(), shards::rangeAround))
                .orElse(List.of());
        homes.unheardAfterAsking(due)
                .forEach(range ->
                        tick.addSilentHomesBuilder().setFirst(range.first()).setLast(range.last()));
        Command command = Command.newBuilder().setTick(tick).build();
        // A repeat leaves the clock alone, and collects the next batch.
        boolean more = true;
        while (more) {
            more = shards.propose(shard, command, Deadline.after(PROPOSAL_PATIENCE))
                    .getMore();
        }
    }

    /** They cannot be undone, and would keep the shard from getting other holders for as long as deletes are kept. */
    private void dropLostDeletes(ShardState state) throws NotApplied, OutcomeUnknown {
        Set<Ticket> lost = lostFiles.get();
        for (long next = state.getDeletesDropped() + 1;
                next <= state.getDeletesKept() && (!lost.isEmpty() || shards.hasLostRowsHere(shard));
                next++) {
            long serial = next;
            if (shards.readHere(shard, (view, _) -> view.hasLostBytesOfKeptDelete(serial, lost))
                    .orElse(false)) {
                shards.propose(
                        shard,
                        Command.newBuilder().setDropKeptDelete(serial).build(),
                        Deadline.after(PROPOSAL_PATIENCE));
            }
        }
    }

    private void reportRoom(ShardState state) throws NotApplied, OutcomeUnknown {
        boolean cramped = node.shelf().disks().mainSpace().isCramped() && isVoter();
        if (cramped != state.containsCramped(node.self().name())) {
            Cramped.Builder notice =
                    Cramped.newBuilder().setHolder(node.self().name()).setCramped(cramped);
            shards.propose(shard, Command.newBuilder().setCramped(notice).build(), Deadline.after(PROPOSAL_PATIENCE));
        }
    }

    /** Only a voter's lack of room matters, since a newcomer without room is sent away. */
    private boolean isVoter() {
        return shards.readHere(shard, (_, context) -> context.roster().voters().contains(node.self()))
                .orElse(false);
    }
}
