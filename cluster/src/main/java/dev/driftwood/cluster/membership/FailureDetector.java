package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.cluster.balance.SlowDisks;
import dev.driftwood.cluster.membership.wire.SyncReply;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One term's search for lost members, by the map's leader. Each round calls the next few members in turn, and all that
 * were silent, impaired, short of room or receiving replicas, or knew of a group that is not whole. So at rest it costs the same in any cluster, and in a large one a death is first noticed a little later:
 * after 40 s at most among 600 nodes, against the minutes that it takes to be declared lost.
 */
final class FailureDetector {
    static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int CALLED_IN_TURN = 16;

    /**
     * What one round found.
     *
     * @param returned members that were lost and have answered
     * @param unfit members that are silent, starved of CPU or unable to save, and so must be given nothing
     * @param unfitTooLong those that have been any of these for as long as it takes to be declared lost
     */
    record Attendance(
            Set<NodeId> silent,
            Set<NodeId> overdue,
            Set<NodeId> returned,
            Set<NodeId> unfit,
            Set<NodeId> unfitTooLong,
            PlacementExclusions shunned) {
        static final Attendance FULL =
                new Attendance(Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), PlacementExclusions.NONE);
    }

    private final long term;
    private final MapGossip gossip;
    private final MapClient mapLog;
    private final AbsenceTracker absences;

    /** Counts starvation as well as silence, since a starved node often answers too late. */
    private final AbsenceTracker unfitness;

    /** Members whose last answer said that they are starved, that their disks are slow or stalled, or that they wait for their witnesses. */
    private Set<NodeId> impaired = Set.of();

    private Set<NodeId> behind = Set.of();
    private Set<NodeId> lackingEntries = Set.of();
    private Set<NodeId> lackingFiles = Set.of();
    private Map<NodeId, Integer> lostFiles = Map.of();
    private Set<NodeId> leadingSomeBehind = Set.of();
    private Set<NodeId> lackingLeaders = Set.of();
    private Set<NodeId> shortOfRoom = Set.of();
    private final StalledMoveDetector stalls = new StalledMoveDetector();
    private final SlowDiskTracker disks;

    private int turn;
    private boolean hasCalledAll;
    private long lastRoundNanos = System.nanoTime();

    FailureDetector(long term, Duration lostAfter, MapGossip gossip, MapClient mapLog) {
        this.term = term;
        this.gossip = gossip;
        this.mapLog = mapLog;
        this.absences = new AbsenceTracker(lostAfter);
        this.unfitness = new AbsenceTracker(lostAfter);
        this.disks = new SlowDiskTracker(lostAfter);
    }

    long term() {
        return term;
    }

    Set<NodeId> impaired() {
        return impaired;
    }

    Set<NodeId> behind() {
        return behind;
    }

    Set<NodeId> lackingFiles() {
        return lackingFiles;
    }

    Set<NodeId> lackingLeaders() {
        return lackingLeaders;
    }

    Map<NodeId, Integer> lostFiles() {
        return lostFiles;
    }

    /** Whether {@link #behind} is all of them. Only a group's leader knows who is behind in it. */
    boolean isConclusive() {
        return hasCalledAll && lackingLeaders.isEmpty();
    }

    Attendance call() {
        ClusterMap map = mapLog.maps().current();
        List<Member> called = due(map);
        Map<Member, SyncReply> replies = FanOut.ask(called, gossip::call);
        var answered = new HashMap<NodeId, Boolean>();
        var fit = new HashMap<NodeId, Boolean>();
        for (Member member : called) {
            SyncReply reply = replies.get(member);
            answered.put(member.id(), reply != null);
            fit.put(member.id(), reply != null && !reply.getStarved() && !reply.getSavesNothing());
        }
        boolean hasMajority = !fit.containsValue(false) || reachesMajority();
        long now = System.nanoTime();
        Duration length = Duration.ofNanos(now - lastRoundNanos);
        absences.record(map, answered, length, hasMajority);
        unfitness.record(map, fit, length, hasMajority);
        lastRoundNanos = now;
        impaired = saying(replies, reply -> reply.getStarved() || reply.getSlowDisk() || reply.getWaiting());
        noteWhoIsBehind(replies);
        leadingSomeBehind = saying(replies, reply -> reply.getFollowersBehindCount() > 0);
        lackingLeaders = saying(replies, SyncReply::getLacksLeader);
        shortOfRoom = saying(replies, SyncReply::getShortOfRoom);
        stalls.record(map, absences.silent(), saying(replies, SyncReply::getReceiving), length);
        SlowDisks slowDisks = disks.record(map, saying(replies, SyncReply::getSlowDisk), stalls.receivers(), length);
        Set<NodeId> returned =
                replies.keySet().stream().filter(Member::lost).map(Member::id).collect(Collectors.toUnmodifiableSet());
        return new Attendance(
                absences.silent(),
                absences.overdue(),
                returned,
                unfitness.silent(),
                unfitness.overdue(),
                new PlacementExclusions(shortOfRoom, stalls.stalled(), slowDisks));
    }

    /** A node learns which files it has missed only from the entries, so it stays behind until it is asked again after it has those. */
    private void noteWhoIsBehind(Map<Member, SyncReply> replies) {
        Set<NodeId> lackedEntries = lackingEntries;
        lackingEntries = replies.values().stream()
                .flatMap(reply -> reply.getFollowersBehindList().stream())
                .map(NodeId::parse)
                .collect(Collectors.toUnmodifiableSet());
        behind = Stream.of(saying(replies, SyncReply::getBehind), lackingEntries, lackedEntries)
                .flatMap(Set::stream)
                .collect(Collectors.toUnmodifiableSet());
        lackingFiles = saying(replies, SyncReply::getLacksFiles);
        lostFiles = replies.entrySet().stream()
                .filter(each -> each.getValue().getLostFiles() > 0)
                .collect(Collectors.toUnmodifiableMap(
                        each -> each.getKey().id(), each -> each.getValue().getLostFiles()));
    }

    private static Set<NodeId> saying(Map<Member, SyncReply> replies, Predicate<SyncReply> yes) {
        return replies.entrySet().stream()
                .filter(each -> yes.test(each.getValue()))
                .map(each -> each.getKey().id())
                .collect(Collectors.toUnmodifiableSet());
    }

    private List<Member> due(ClusterMap map) {
        List<Member> members = map.members();
        Set<NodeId> watched = Stream.of(
                        unfitness.silent(),
                        impaired,
                        behind,
                        lostFiles.keySet(),
                        leadingSomeBehind,
                        lackingLeaders,
                        shortOfRoom,
                        disks.watched(),
                        stalls.receivers())
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
        var due = new ArrayList<Member>();
        for (int i = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (Math.floorMod(i - turn, members.size()) < CALLED_IN_TURN
                    || member.lost()
                    || watched.contains(member.id())) {
                due.add(member);
            }
        }
        hasCalledAll |= turn + CALLED_IN_TURN >= members.size();
        turn = (turn + CALLED_IN_TURN) % Math.max(1, members.size());
        return due;
    }

    private boolean reachesMajority() {
        try {
            mapLog.latest(Deadline.after(MapClient.PATIENCE));
            return true;
        } catch (NotApplied _) {
            return false;
        }
    }
}
