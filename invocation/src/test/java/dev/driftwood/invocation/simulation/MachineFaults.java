package dev.driftwood.invocation.simulation;

import dev.driftwood.invocation.simulation.SimulatedMachine.Disk;
import dev.driftwood.invocation.simulation.SimulatedMachine.State;
import dev.driftwood.replication.map.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** A seeded series of faults for a {@link SimulatedCluster}. Some overlap, and some begin the moment that the last ends. */
final class MachineFaults {
    static final Duration LONGEST_FAULT = Duration.ofSeconds(16);

    /** More than a lease is sure to cover, but it lapses only if four syncs in a row take nearly this long. */
    private static final Duration SLOWEST_SYNC = Duration.ofSeconds(1);

    /** Long enough for absent witnesses to be left out. Such a fault ends no later than any other could. */
    private static final Duration LONG_ABSENCE = Duration.ofSeconds(36);

    private static final Duration LONGEST_GAP = Duration.ofSeconds(8);
    private static final Duration OLDEST_COPY = Duration.ofSeconds(8);
    private static final Duration A_FEW_ROUNDS = Duration.ofMillis(40);

    /** Told of a machine whose process stops or is cut off, and again when it is back. */
    interface Observer {
        void left(SimulatedMachine machine, boolean hasDied, Duration length);

        void returned(SimulatedMachine machine);
    }

    private enum Way {
        KILL,
        POWER_OFF,
        PAUSE,
        CUT_OFF
    }

    private final Timeline time;
    private final Random random;
    private final SimulatedCluster cluster;
    private final Observer observer;
    private final long lastBeginning;
    private boolean hasCopiedADisk;

    MachineFaults(Timeline time, Random random, SimulatedCluster cluster, Observer observer, Duration lastBeginning) {
        this.time = time;
        this.random = random;
        this.cluster = cluster;
        this.observer = observer;
        this.lastBeginning = lastBeginning.toNanos();
    }

    /** Begins a fault now, and others after it. Only a cluster that has been calm shows whether one witness can clear a disk. */
    void begin() {
        if (random.nextInt(4) == 0) {
            restoreWhileOneWitnessIsCutOff(anyOf(cluster.machines));
            time.after(LONGEST_GAP, this::strike);
        } else {
            strike();
        }
    }

    private void strike() {
        if (time.nanos() > lastBeginning) {
            return;
        }
        Duration length = cluster.upTo(LONGEST_FAULT);
        Way way = Way.values()[random.nextInt(Way.values().length)];
        SimulatedMachine any = anyOf(cluster.machines);
        if (random.nextInt(8) == 0 && time.nanos() + LONG_ABSENCE.toNanos() < lastBeginning + LONGEST_FAULT.toNanos()) {
            length = LONG_ABSENCE;
        }
        switch (random.nextInt(20)) {
            case 0, 1 -> takeAway(List.of(any), way, length);
            case 2, 3, 4, 5 -> takeAway(rackOf(any), way, length);
            case 6, 7 -> takeAway(asManyAsLeaveEveryShardAMajority(), way, length);
            case 8 -> takeAway(cluster.holdersOf(anyGroup()), way, length);
            case 9 -> cutPower(length);
            case 10 -> slowDisks(length);
            case 11 -> cutOffFromAllBut(any, anyOf(cluster.machines), length);
            case 12 -> cluster.join();
            case 13 -> cluster.drain(any);
            case 14, 15 -> takeAway(anyHalf(), Way.CUT_OFF, length);
            case 16 -> takeAway(anyHalf(), way, length);
            default -> restoreFromACopy(any);
        }
        Duration next = switch (random.nextInt(4)) {
            case 0 -> cluster.upTo(LONGEST_GAP);
            case 1 -> length;
            default -> length.plus(cluster.upTo(LONGEST_GAP));
        };
        time.after(next, this::strike);
    }

    private void takeAway(List<SimulatedMachine> chosen, Way way, Duration length) {
        List<SimulatedMachine> victims =
                chosen.stream().filter(cluster::isReachable).toList();
        cluster.noteFault();
        for (SimulatedMachine victim : victims) {
            switch (way) {
                case KILL -> victim.stop(State.KILLED);
                case POWER_OFF -> victim.stop(State.POWERED_OFF);
                case PAUSE -> victim.state = State.PAUSED;
                case CUT_OFF -> cluster.cuts.put(victim, victims);
            }
            observer.left(victim, way == Way.KILL || way == Way.POWER_OFF, length);
            time.after(length, () -> bringBack(victim, way));
        }
    }

    private void bringBack(SimulatedMachine machine, Way way) {
        cluster.noteFault();
        switch (way) {
            case KILL, POWER_OFF -> machine.start();
            case PAUSE -> machine.resume();
            case CUT_OFF -> cluster.cuts.remove(machine);
        }
        observer.returned(machine);
    }

    private void cutPower(Duration length) {
        cluster.machines.forEach(
                machine -> takeAway(List.of(machine), Way.POWER_OFF, cluster.upTo(length.plusNanos(1))));
    }

    private void slowDisks(Duration length) {
        for (SimulatedMachine machine : cluster.machines) {
            if (random.nextBoolean()) {
                machine.longestSync = SLOWEST_SYNC;
                time.after(length, () -> machine.longestSync = SimulatedMachine.USUAL_SYNC);
            }
        }
    }

    private void cutOffFromAllBut(SimulatedMachine victim, SimulatedMachine peer, Duration length) {
        if (cluster.isReachable(victim)) {
            takeAway(List.of(victim), Way.CUT_OFF, length);
            cluster.cuts.put(victim, List.of(peer));
        }
    }

    /**
     * Only one disk is restored in a run, since the protocol assumes that the witness who knows still has its own. The
     * others may lose touch with it first, and may be away when it starts, so that the wrong ones are left to judge it.
     */
    private void restoreFromACopy(SimulatedMachine machine) {
        if (hasCopiedADisk) {
            return;
        }
        hasCopiedADisk = true;
        if (random.nextInt(4) == 0) {
            takeAway(someOthers(machine, 4), random.nextBoolean() ? Way.PAUSE : Way.CUT_OFF, cluster.upTo(OLDEST_COPY));
        }
        time.after(cluster.upTo(Duration.ofSeconds(2)), () -> {
            Disk copy = machine.copyDisk();
            machine.tick(true);
            time.after(cluster.upTo(random.nextBoolean() ? OLDEST_COPY : Duration.ofSeconds(1)), () -> {
                if (cluster.isReachable(machine)) {
                    restart(machine, copy);
                }
            });
        });
    }

    /** A witness that was up to date misses some last rounds. When the copy starts, only it and the least informed other answer. */
    private void restoreWhileOneWitnessIsCutOff(SimulatedMachine machine) {
        hasCopiedADisk = true;
        var others = new ArrayList<>(cluster.machines);
        others.remove(machine);
        Comparator<SimulatedMachine> byKnowledge = Comparator.comparingLong(other -> other.counterKnownOf(machine));
        SimulatedMachine cutOff = Collections.max(others, byKnowledge);
        others.remove(cutOff);
        Duration lastRounds = Duration.ofSeconds(1).plus(cluster.upTo(Duration.ofSeconds(4)));
        takeAway(List.of(cutOff), Way.CUT_OFF, cluster.upTo(lastRounds.plusSeconds(1)));
        time.after(lastRounds, () -> {
            Disk copy = machine.copyDisk();
            machine.tick(true);
            time.after(cluster.upTo(A_FEW_ROUNDS), () -> {
                if (cluster.isReachable(machine)) {
                    takeAway(List.of(machine), withOrWithoutAReboot(), cluster.upTo(OLDEST_COPY));
                    machine.restore(copy);
                    takeAway(
                            others.stream().sorted(byKnowledge).skip(1).toList(),
                            Way.PAUSE,
                            cluster.upTo(LONGEST_FAULT));
                }
            });
        });
    }

    private void restart(SimulatedMachine machine, Disk copy) {
        takeAway(List.of(machine), withOrWithoutAReboot(), cluster.upTo(OLDEST_COPY));
        machine.restore(copy);
        takeAway(someOthers(machine, 2), Way.PAUSE, LONGEST_FAULT);
        takeAway(someOthers(machine, 2), Way.PAUSE, cluster.upTo(LONGEST_FAULT));
    }

    private Way withOrWithoutAReboot() {
        return random.nextBoolean() ? Way.POWER_OFF : Way.KILL;
    }

    private List<SimulatedMachine> someOthers(SimulatedMachine machine, int oneIn) {
        return cluster.machines.stream()
                .filter(other -> other != machine && random.nextInt(oneIn) == 0)
                .toList();
    }

    private List<SimulatedMachine> asManyAsLeaveEveryShardAMajority() {
        var candidates = new ArrayList<>(cluster.machines);
        Collections.shuffle(candidates, random);
        var chosen = new ArrayList<SimulatedMachine>();
        for (SimulatedMachine candidate : candidates) {
            chosen.add(candidate);
            if (!cluster.everyShardHasMajorityWithout(chosen)) {
                chosen.removeLast();
            }
        }
        return chosen;
    }

    private List<SimulatedMachine> anyHalf() {
        var shuffled = new ArrayList<>(cluster.machines);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, (shuffled.size() + random.nextInt(2)) / 2);
    }

    private List<SimulatedMachine> rackOf(SimulatedMachine machine) {
        return cluster.machines.stream()
                .filter(other -> other.member.rack().equals(machine.member.rack()))
                .toList();
    }

    private GroupId anyGroup() {
        return anyOf(cluster.map().groups()).id();
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
