package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.simulation.SimulatedMachine.Disk;
import dev.driftwood.invocation.simulation.SimulatedMachine.State;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.witness.LogPosition;
import dev.driftwood.replication.witness.WitnessProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One shard's leader saves entries with its holders as witnesses, or by rounds if a follower is slow or the shard is moving. Two
 * holders then restart, often on disks from a moment before, while the third may reboot and some nodes are silent. The real witness
 * logic must never let two holders that lack a saved entry elect a leader, and must let honest ones do so.
 */
final class RestoredHolders {
    enum Flaw {
        NONE,
        LOGS_ARE_NOT_ASKED,
        TWO_HOLDERS_ARE_ENOUGH,
        NO_FURTHER_WITNESS,
        THE_BOOT_RECORD_GOES_BACK_TOO
    }

    private static final List<Integer> SIZES = List.of(3, 4, 6, 9, 19, 24);
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration STEP = Duration.ofMillis(5);
    private static final Duration PATIENCE = Duration.ofMillis(25);
    private static final Duration SLOW_SYNC = Duration.ofMillis(80);
    private static final Duration FIRST_WRITE = Duration.ofSeconds(4);
    private static final Duration LONGEST_WRITING = Duration.ofSeconds(3);
    private static final Duration OLDEST_COPY = Duration.ofMillis(400);
    private static final Duration AFTERMATH = Duration.ofSeconds(14);

    /** How many entries were saved in each way, and whether two holders lost one. */
    record Outcome(int savedByHolders, int savedByRounds, boolean twoForgot) {}

    private final Timeline time = new Timeline();
    private final Random random;
    private final Flaw flaw;
    private final SimulatedCluster cluster;
    private final ShardId shard;
    private List<SimulatedMachine> holders = List.of();
    private long saved;
    private long lastSavedByHolders;
    private int savedByHolders;
    private int savedByRounds;
    private boolean isWriting = true;
    private boolean twoForgot;
    private boolean isOver;

    RestoredHolders(long seed, Flaw flaw) {
        this.random = new Random(new Random(seed).nextLong());
        this.flaw = flaw;
        int nodes = SIZES.get(Math.floorMod(seed, SIZES.size()));
        Sabotage sabotage =
                flaw == Flaw.THE_BOOT_RECORD_GOES_BACK_TOO ? Sabotage.KEEP_THE_BOOT_RECORD_ON_THE_DISK : Sabotage.NONE;
        cluster = new SimulatedCluster(time, random, sabotage, nodes, Math.min(nodes, 6));
        shard = cluster.map().shards().getLast().id();
        if (flaw == Flaw.LOGS_ARE_NOT_ASKED) {
            cluster.tampering =
                    answer -> answer.toBuilder().clearHeldAsWitness().build();
        }
    }

    Outcome run() {
        tick();
        time.after(FIRST_WRITE, () -> new Entry().send());
        if (random.nextInt(3) == 0) {
            time.after(FIRST_WRITE, () -> cluster.drain(cluster.holdersOf(shard).getFirst()));
        }
        time.after(FIRST_WRITE.plusSeconds(1).plus(cluster.upTo(LONGEST_WRITING)), this::copyDisks);
        time.run(Duration.ofMinutes(2));
        return new Outcome(savedByHolders, savedByRounds, twoForgot);
    }

    private final class Entry {
        private final long index = saved + 1;
        private final long sentAt = time.nanos();
        private final List<SimulatedMachine> voters = cluster.holdersOf(shard);
        private final boolean waitsForAll = voters.size() == 3 && voters.equals(holders);
        private final Set<SimulatedMachine> synced = new HashSet<>();
        private final Set<SimulatedMachine> promisedAsHolders = new HashSet<>();
        private final Map<SimulatedMachine, Long> rounds = new HashMap<>();

        void send() {
            for (SimulatedMachine voter : voters) {
                Duration sync = random.nextInt(12) == 0 ? SLOW_SYNC : SimulatedMachine.USUAL_SYNC;
                time.after(cluster.upTo(sync), () -> sync(voter));
            }
            count();
        }

        private void sync(SimulatedMachine voter) {
            if (!isWriting || endOf(voter).index() >= index) {
                return;
            }
            voter.shardLog = Optional.of(progress());
            synced.add(voter);
            if (waitsForAll) {
                Set<NodeId> peers = voters.stream()
                        .filter(other -> other != voter)
                        .map(SimulatedMachine::id)
                        .collect(Collectors.toSet());
                boolean leads = voter == voters.getFirst() || flaw == Flaw.NO_FURTHER_WITNESS;
                var _ = voter.protocol()
                        .promiseAsHolder(progress(), peers, leads)
                        .thenAccept(counts -> {
                            if (counts) {
                                promisedAsHolders.add(voter);
                            }
                        });
            }
        }

        private void count() {
            if (!isWriting) {
                return;
            }
            if (!waitsForAll || time.nanos() - sentAt >= PATIENCE.toNanos()) {
                voters.stream()
                        .filter(synced::contains)
                        .forEach(voter -> rounds.computeIfAbsent(
                                voter, _ -> voter.protocol().promise(progress())));
            }
            long witnessed = rounds.entrySet().stream()
                    .filter(round -> round.getKey().protocol().isConfirmed(round.getValue()))
                    .count();
            boolean byHolders = promisedAsHolders.size() >= (flaw == Flaw.TWO_HOLDERS_ARE_ENOUGH ? 2 : 3);
            if (byHolders || witnessed > voters.size() / 2) {
                saved = index;
                lastSavedByHolders = byHolders ? index : lastSavedByHolders;
                holders = voters;
                savedByHolders += byHolders ? 1 : 0;
                savedByRounds += byHolders ? 0 : 1;
                time.after(cluster.upTo(SLOW_SYNC), () -> new Entry().send());
            } else {
                time.after(STEP, this::count);
            }
        }

        private Progress progress() {
            return Progress.newBuilder()
                    .setGroup(shard.value())
                    .setTerm(1)
                    .setAcknowledged(index)
                    .setCommitted(-1)
                    .setLastTerm(1)
                    .setLastIndex(index)
                    .setHeldTerm(1)
                    .setHeldIndex(index)
                    .addAllVoters(
                            voters.stream().map(voter -> voter.id().toString()).toList())
                    .build();
        }
    }

    private void copyDisks() {
        Map<SimulatedMachine, Disk> copies = new HashMap<>();
        cluster.machines.forEach(machine -> copies.put(machine, machine.copyDisk()));
        time.after(cluster.upTo(OLDEST_COPY), () -> strike(copies));
    }

    private void strike(Map<SimulatedMachine, Disk> copies) {
        if (holders.size() != 3 || !holders.equals(cluster.holdersOf(shard))) {
            time.after(TICK, this::copyDisks);
            return;
        }
        isWriting = false;
        cluster.noteFault();
        var shuffled = new ArrayList<>(holders);
        Collections.shuffle(shuffled, random);
        SimulatedMachine third = shuffled.removeLast();
        List<SimulatedMachine> restored = shuffled.subList(0, Math.min(2, random.nextInt(5)));
        shuffled.forEach(holder -> holder.stop(random.nextInt(4) == 0 ? State.KILLED : State.POWERED_OFF));
        // Twice, so that neither is expected to be accused by what the other has forgotten.
        for (int i = 0; i < 2; i++) {
            restored.forEach(holder -> holder.restore(Objects.requireNonNull(copies.get(holder))));
        }
        long images = restored.stream()
                .filter(holder -> holder.state == State.POWERED_OFF)
                .count();
        if (restored.size() == 2 && images > 0 && cluster.machines.size() == 3) {
            // The rounds of these two may have gone only to each other, and one that retires has lost its records.
            saved = lastSavedByHolders;
        }
        twoForgot = restored.stream()
                        .filter(holder -> endOf(holder).index() < saved)
                        .count()
                == 2;
        // Two images lose a write if the rest of a write quorum is silent, by any rule.
        boolean maySilenceThird = images < 2 || cluster.machines.size() == 3 || cluster.machines.size() > 19;
        if (maySilenceThird && random.nextBoolean()) {
            third.state = State.PAUSED;
        } else if (random.nextBoolean()) {
            third.stop(random.nextBoolean() ? State.KILLED : State.POWERED_OFF);
            third.start();
        }
        shuffled.forEach(holder -> time.after(cluster.upTo(Duration.ofSeconds(2)), holder::start));
        time.after(AFTERMATH, () -> finish(restored.isEmpty()));
    }

    private void finish(boolean allAreHonest) {
        List<SimulatedMachine> up =
                holders.stream().filter(cluster::isReachable).toList();
        if (allAreHonest && (up.size() == 3 || cluster.machines.size() > 3)) {
            LogPosition longest =
                    up.stream().map(this::endOf).max(Comparator.naturalOrder()).orElseThrow();
            assertThat(up)
                    .as("progress: honest holders elect the longest log")
                    .allMatch(holder -> supports(holder, longest));
        }
        isOver = true;
        cluster.switchOff();
    }

    private void tick() {
        if (isOver) {
            return;
        }
        if (isWriting) {
            cluster.tick(false);
        }
        for (SimulatedMachine candidate : isWriting ? List.<SimulatedMachine>of() : holders) {
            LogPosition end = endOf(candidate);
            assertThat(end.index() < saved
                            && supports(candidate, end)
                            && holders.stream()
                                            .filter(voter -> supports(voter, end))
                                            .count()
                                    >= 2)
                    .as("old disks: %s is elected with %d of %d saved entries", candidate.id(), end.index(), saved)
                    .isFalse();
        }
        time.after(TICK, this::tick);
    }

    /** One that has retired is a new member, and no voter. */
    private boolean supports(SimulatedMachine voter, LogPosition candidate) {
        if (voter.state != State.RUNNING || !cluster.map().holders(shard).contains(voter.id())) {
            return false;
        }
        WitnessProtocol protocol = voter.protocol();
        return protocol.isCleared(shard)
                && protocol.isVouchedFor()
                && !candidate.isBefore(endOf(voter))
                && protocol.maySupport(shard, candidate);
    }

    private LogPosition endOf(SimulatedMachine holder) {
        return holder.shardLog.map(LogPosition::endOf).orElse(LogPosition.NONE);
    }
}
