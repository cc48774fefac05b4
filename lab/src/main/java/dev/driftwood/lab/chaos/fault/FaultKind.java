package dev.driftwood.lab.chaos.fault;

import dev.driftwood.lab.chaos.Recording;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** Every fault that a campaign on one host can make. */
public enum FaultKind {
    KILL(Family.PROCESS),
    KILL_LEADER_AFTER_WRITE(Family.PROCESS),
    TERMINATE(Family.PROCESS),
    PAUSE(Family.PROCESS),
    LONG_PAUSE_AFTER_WRITE(Family.PROCESS),
    LONG_ABSENCE(Family.PROCESS),
    CHURN(Family.WHOLE),
    KILL_ALL(Family.WHOLE),
    JOIN_AND_DRAIN(Family.MEMBERS),
    CUT_LEADER(Family.NETWORK),
    CUT_RACK(Family.NETWORK),
    CUT_ONE_WAY(Family.NETWORK),
    CUT_PARTLY(Family.NETWORK),
    CUT_FLAPPING(Family.NETWORK),
    CUT_IN_HALVES(Family.NETWORK),
    CUT_MAP_MAJORITY(Family.NETWORK),
    POWER_LOSS(Family.DISK),
    POWER_LOSS_EVERYWHERE(Family.WHOLE),
    NEARLY_FULL_DISK(Family.DISK),
    FULL_DISK(Family.DISK),
    SLOW_DISK(Family.DISK),
    STALLED_DISK(Family.DISK),
    EMPTY_DISK(Family.DATA),
    OLD_DISK(Family.DATA),
    FLIPPED_OBJECTS(Family.DATA),
    FLIPPED_LOGS(Family.DATA),
    FORGETFUL_MAJORITY(Family.WHOLE),
    /** Faults that are aimed at splits. With it, a shard also splits in the midst of every other round. */
    SPLIT(Family.WHOLE),
    CUT_LEADER_DURING_MOVE(Family.WHOLE),
    ELECTION_ON_FULL_DISK(Family.WHOLE),
    TWO_SLOW_DISKS(Family.WHOLE),
    OLDEST_DISK(Family.DATA),
    /** A forgetful majority that has forgotten only the last moment. */
    FORGOTTEN_MOMENT(Family.WHOLE),
    RESTART_WITHOUT_SOME(Family.WHOLE),
    POWER_LOSS_WITHOUT_SOME(Family.WHOLE),
    MEMORY_PRESSURE(Family.WHOLE),
    /**
     * Meant for a large cluster, in which a few slow nodes can hide among the rest. They can barely idle. It is not
     * among the {@link #usual} faults, so name it after a change to admission. It has shown outcomes of 49 s (journal
     * 510).
     */
    STARVE(Family.WHOLE),
    /** They can do some of their work. It is off, and worth naming, as {@link #STARVE} is (journal 33). */
    STARVE_MILDLY(Family.WHOLE),
    /**
     * A forgetful majority that waits for its events and not for the clock, so that a slow host hides no loss. It is
     * off because sound nodes rightly serve nothing for 90 s in it. Name it after a change to witnesses. In one run it
     * caught a sabotage that the timed fault had missed (journal 996).
     */
    FORGOTTEN_WRITE(Family.WHOLE);

    /** What a fault acts on, which decides what it can be mixed with. */
    enum Family {
        PROCESS,
        DISK,
        NETWORK,
        DATA,
        MEMBERS,
        WHOLE
    }

    private final Family family;

    FaultKind(Family family) {
        this.family = family;
    }

    /** What a campaign makes unless it is told otherwise. Adding to these would change what their seeds mean. */
    public static Set<FaultKind> usual(long seed) {
        return EnumSet.range(KILL, Recording.isShort(seed) ? SPLIT : MEMORY_PRESSURE);
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean mixesWith(FaultKind other) {
        return family != Family.WHOLE
                && other.family != Family.WHOLE
                && (family != other.family || family == Family.PROCESS || family == Family.DISK);
    }

    boolean destroysACopy() {
        return family == Family.DATA
                || EnumSet.of(FORGETFUL_MAJORITY, FORGOTTEN_MOMENT, FORGOTTEN_WRITE, SPLIT)
                        .contains(this);
    }

    boolean needsRoot() {
        return family == Family.NETWORK || this == CUT_LEADER_DURING_MOVE || this == STARVE || this == STARVE_MILDLY;
    }

    boolean needsOwnDisks() {
        return family == Family.DISK
                || EnumSet.of(POWER_LOSS_EVERYWHERE, POWER_LOSS_WITHOUT_SOME, ELECTION_ON_FULL_DISK, TWO_SLOW_DISKS)
                        .contains(this);
    }

    void make(FaultContext scene) {
        switch (this) {
            case KILL -> ProcessFaults.kill(scene);
            case KILL_LEADER_AFTER_WRITE -> ProcessFaults.killLeaderAfterWrite(scene);
            case TERMINATE -> ProcessFaults.terminate(scene);
            case PAUSE -> ProcessFaults.pause(scene);
            case LONG_PAUSE_AFTER_WRITE -> ProcessFaults.longPauseAfterWrite(scene);
            case LONG_ABSENCE -> ProcessFaults.longAbsence(scene);
            case CHURN -> ProcessFaults.churn(scene);
            case KILL_ALL -> ProcessFaults.killAll(scene);
            case JOIN_AND_DRAIN -> ProcessFaults.joinAndDrain(scene);
            case CUT_LEADER -> NetworkFaults.cutLeader(scene);
            case CUT_RACK -> NetworkFaults.cutRack(scene);
            case CUT_ONE_WAY -> NetworkFaults.cutOneWay(scene);
            case CUT_PARTLY -> NetworkFaults.cutPartly(scene);
            case CUT_FLAPPING -> NetworkFaults.flap(scene);
            case CUT_IN_HALVES -> NetworkFaults.cutInHalves(scene);
            case CUT_MAP_MAJORITY -> NetworkFaults.cutMapMajority(scene);
            case POWER_LOSS -> DiskFaults.losePower(scene);
            case POWER_LOSS_EVERYWHERE -> DiskFaults.losePowerEverywhere(scene);
            case NEARLY_FULL_DISK -> DiskFaults.nearlyFill(scene);
            case FULL_DISK -> DiskFaults.fill(scene);
            case SLOW_DISK -> DiskFaults.slow(scene);
            case STALLED_DISK -> DiskFaults.stall(scene);
            case EMPTY_DISK -> DataFaults.emptyDisk(scene);
            case OLD_DISK -> DataFaults.oldDisk(scene);
            case FLIPPED_OBJECTS -> DataFaults.flipBitsInObjects(scene);
            case FLIPPED_LOGS -> DataFaults.flipBitsInLogs(scene);
            case FORGETFUL_MAJORITY -> DataFaults.forgetfulMajority(scene, 6, 8);
            case SPLIT -> SplitFaults.strikeSplits(scene);
            case CUT_LEADER_DURING_MOVE -> NetworkFaults.cutLeadersDuringMoves(scene);
            case ELECTION_ON_FULL_DISK -> DiskFaults.electOnAFullDisk(scene);
            case TWO_SLOW_DISKS -> DiskFaults.slowTwo(scene);
            case OLDEST_DISK -> DataFaults.oldestDisk(scene);
            case FORGOTTEN_MOMENT -> DataFaults.forgetfulMajority(scene, 0, 2);
            case RESTART_WITHOUT_SOME -> ProcessFaults.restartWithoutSome(scene, scene.stage()::kill);
            case POWER_LOSS_WITHOUT_SOME ->
                ProcessFaults.restartWithoutSome(scene, node -> DiskFaults.cutPower(scene.stage(), node));
            case MEMORY_PRESSURE -> ProcessFaults.pressMemory(scene);
            case STARVE -> ProcessFaults.starve(scene, 0.04, 0.15);
            case STARVE_MILDLY -> ProcessFaults.starve(scene, 0.2, 0.35);
            case FORGOTTEN_WRITE -> DataFaults.forgottenWrite(scene);
        }
    }
}
