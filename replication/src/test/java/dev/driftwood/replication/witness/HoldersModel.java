package dev.driftwood.replication.witness;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One entry of one shard, under the rule of rounds and under that of {@link HoldersAsWitnesses}. Nodes 0 to 2 are the holders,
 * of which 0 leads, and a set of nodes is a bit mask. The entry is written, each node then meets a {@link Fate}, the holders
 * that rebooted are checked, and any two holders try to elect a leader. An old disk is from just before the entry, and so
 * has the latest counter.
 *
 * @param holdersAreWitnesses false in a cluster so large that a disk's witnesses do not include its peers
 */
record HoldersModel(int nodes, int writeQuorum, boolean holdersAreWitnesses, Rule rule) {
    static final int HOLDERS = 0b111;

    enum Rule {
        ROUNDS,
        HOLDERS,
        // The others are HOLDERS with one part left out.
        LOGS_ARE_NOT_ASKED,
        NOTHING_IN_THE_BOOT_RECORD,
        A_HOLDER_DOES_NOT_TELL_OF_ITS_BOOT_RECORD,
        A_HOLDER_ANSWERS_BEFORE_IT_HAS_OPENED_ITS_LOG,
        A_LEARNER_COUNTS_AS_THE_THIRD_HOLDER,
        NO_FURTHER_WITNESS,
        ONLY_THE_LEADER_HAS_A_FURTHER_WITNESS,
        THE_FURTHER_WITNESS_MAY_BE_A_HOLDER,
        A_COPY_DOES_WITHOUT_A_PEER
    }

    enum Fate {
        RUNS_ON,
        REBOOTS,
        RESTARTS_ON_AN_OLD_DISK,
        REBOOTS_ON_A_COPY,
        /** Nothing shows that the disk is old. A lost end of a file is the same. */
        REBOOTS_ON_AN_IMAGE;

        boolean forgets() {
            return this != RUNS_ON && this != REBOOTS;
        }

        boolean reboots() {
            return this != RUNS_ON && this != RESTARTS_ON_AN_OLD_DISK;
        }
    }

    /** Who has synced the entry, who has acknowledged it, and which witnesses each holder has told. */
    record Write(int synced, int acknowledged, List<Integer> told) {}

    /** @param silent those that answer no check. They may still vote afterwards */
    record Faults(List<Fate> fates, int silent) {
        int that(Predicate<Fate> condition) {
            int set = 0;
            for (int node = 0; node < fates.size(); node++) {
                set |= condition.test(fates.get(node)) ? 1 << node : 0;
            }
            return set;
        }
    }

    private enum Standing {
        WAITS,
        SUPPORTS_ANYBODY,
        DEMANDS_THE_ENTRY
    }

    HoldersModel under(Rule other) {
        return new HoldersModel(nodes, writeQuorum, holdersAreWitnesses, other);
    }

    Stream<Faults> everyFault() {
        Stream<List<Fate>> fates = Stream.of(List.of());
        for (int node = 0; node < nodes; node++) {
            // A reboot changes nothing for a node that is only a witness.
            List<Fate> choices = Stream.of(Fate.values())
                    .filter(node < 3 ? _ -> true : fate -> fate != Fate.REBOOTS)
                    .toList();
            fates = fates.flatMap(earlier -> choices.stream()
                    .map(next ->
                            Stream.concat(earlier.stream(), Stream.of(next)).toList()));
        }
        return fates.flatMap(each -> subsetsOf(everybody()).mapToObj(silent -> new Faults(each, silent)));
    }

    /** Every way in which the rule saves the entry with the least that it allows. More would only make it safer. */
    List<Write> savedWrites() {
        var writes = new ArrayList<Write>();
        if (rule == Rule.ROUNDS) {
            for (int own : choices(witnessesOf(0), writeQuorum)) {
                choices(witnessesOf(1), writeQuorum).forEach(one -> writes.add(saved(0b011, own, one, 0)));
                choices(witnessesOf(2), writeQuorum).forEach(two -> writes.add(saved(0b101, own, 0, two)));
            }
            return writes;
        }
        int further = rule == Rule.NO_FURTHER_WITNESS ? 0 : Math.max(0, writeQuorum - 2);
        int excluded = rule == Rule.THE_FURTHER_WITNESS_MAY_BE_A_HOLDER ? 0 : HOLDERS;
        for (int one : choices(witnessesOf(1) & ~excluded, further)) {
            for (int two : choices(witnessesOf(2) & ~excluded, further)) {
                writes.add(
                        switch (rule) {
                            case ONLY_THE_LEADER_HAS_A_FURTHER_WITNESS -> saved(HOLDERS, one, 0, 0);
                            case A_LEARNER_COUNTS_AS_THE_THIRD_HOLDER -> saved(0b1011, 0, one, 0);
                            default -> saved(HOLDERS, 0, one, two);
                        });
            }
        }
        return writes;
    }

    /** Every point that the entry can have reached with slow followers or a slow leader, before any witness is told. */
    static List<Write> unfinishedWrites() {
        return subsetsOf(HOLDERS)
                .boxed()
                .flatMap(synced -> subsetsOf(synced).mapToObj(acked -> new Write(synced, acked, List.of(0, 0, 0))))
                .toList();
    }

    boolean loses(Write write, Faults faults) {
        int lacking = HOLDERS & ~logs(write, faults);
        return Integer.bitCount(lacking) >= 2 && canElect(lacking, write, faults);
    }

    /** Whether two of these holders can elect one of them. */
    boolean canElect(int holders, Write write, Faults faults) {
        int cleared = 0;
        int undemanding = 0;
        for (int holder = 0; holder < 3; holder++) {
            Standing standing = has(holders, holder) ? check(holder, write, faults) : Standing.WAITS;
            cleared |= standing != Standing.WAITS ? 1 << holder : 0;
            undemanding |= standing == Standing.SUPPORTS_ANYBODY ? 1 << holder : 0;
        }
        return Integer.bitCount((cleared & logs(write, faults)) != 0 ? cleared : undemanding) >= 2;
    }

    static int logs(Write write, Faults faults) {
        return write.synced() & HOLDERS & ~faults.that(Fate::forgets);
    }

    private Standing check(int holder, Write write, Faults faults) {
        Fate fate = faults.fates().get(holder);
        if (!fate.reboots()) {
            boolean remembers = has(write.acknowledged(), holder)
                    && (fate == Fate.RUNS_ON || rule != Rule.NOTHING_IN_THE_BOOT_RECORD);
            return remembers ? Standing.DEMANDS_THE_ENTRY : Standing.SUPPORTS_ANYBODY;
        }
        int toldByAnybody =
                write.told().get(0) | write.told().get(1) | write.told().get(2);
        int knowToBeOld = faults.that(each -> each == Fate.RESTARTS_ON_AN_OLD_DISK) & toldByAnybody;
        int answers = everybody() & ~faults.silent() & ~knowToBeOld & ~(1 << holder);
        int originals = answers & ~faults.that(each -> each == Fate.REBOOTS_ON_A_COPY);
        int peers = HOLDERS & ~(1 << holder);
        boolean needsItsPeers = fate == Fate.REBOOTS_ON_A_COPY
                && writeQuorum > 2
                && rule != Rule.ROUNDS
                && rule != Rule.A_COPY_DOES_WITHOUT_A_PEER;
        boolean byWitnesses = Integer.bitCount(witnessesOf(holder) & ~originals) < writeQuorum && !needsItsPeers;
        if (!byWitnesses && (peers & ~answers) != 0) {
            return Standing.WAITS;
        }
        int records = write.told().get(holder) & ~faults.that(Fate::forgets);
        int logs = logs(write, faults) & (byWitnesses ? speakForTheirLogs(write, faults) : HOLDERS);
        int bootRecords = rule == Rule.ROUNDS || rule == Rule.A_HOLDER_DOES_NOT_TELL_OF_ITS_BOOT_RECORD
                ? 0
                : write.acknowledged() & HOLDERS & faults.that(each -> each == Fate.RESTARTS_ON_AN_OLD_DISK);
        return (answers & (records | logs | bootRecords)) != 0 ? Standing.DEMANDS_THE_ENTRY : Standing.SUPPORTS_ANYBODY;
    }

    /** A process tells of what it has acknowledged, and of the whole log that it found when it started. */
    private int speakForTheirLogs(Write write, Faults faults) {
        int restarted = faults.that(fate -> fate != Fate.RUNS_ON);
        return switch (rule) {
            case ROUNDS, LOGS_ARE_NOT_ASKED -> 0;
            case A_HOLDER_ANSWERS_BEFORE_IT_HAS_OPENED_ITS_LOG -> write.acknowledged() & ~restarted;
            default -> write.acknowledged() | restarted;
        };
    }

    private static Write saved(int synced, int toldByLeader, int toldByOne, int toldByTwo) {
        return new Write(synced, synced, List.of(toldByLeader, toldByOne, toldByTwo));
    }

    private int everybody() {
        return (1 << nodes) - 1;
    }

    private int witnessesOf(int holder) {
        return everybody() & ~(holdersAreWitnesses ? 1 << holder : HOLDERS);
    }

    private static List<Integer> choices(int from, int count) {
        return subsetsOf(from)
                .filter(set -> Integer.bitCount(set) == count)
                .boxed()
                .toList();
    }

    static IntStream subsetsOf(int set) {
        return IntStream.rangeClosed(0, set).filter(subset -> (subset & ~set) == 0);
    }

    static boolean has(int set, int node) {
        return (set & (1 << node)) != 0;
    }
}
