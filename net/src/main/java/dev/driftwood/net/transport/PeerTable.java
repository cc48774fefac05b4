package dev.driftwood.net.transport;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.wire.Condition;
import dev.driftwood.net.transport.wire.Head;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How each peer is: for how long it has been silent, and what it last said of itself. Every other opinion of a peer or of a
 * shard is derived from this table. Thread-safe, and never blocks.
 *
 * <p>Every frame from a peer is a sign of life, and every reply carries its report. A <em>heartbeat</em> is sent only when those
 * do not suffice: to a peer that owes an answer and has sent nothing, to one that is in trouble, and to one that is {@linkplain
 * #watch watched}. Those that only ask for news take turns, so a cluster whose nodes are all in trouble sends few. Heartbeats are sent and
 * answered on the event loops, and wait for no thread, budget or disk, so a peer whose replies are slow is not silent.
 *
 * <p>Time is counted in ticks, so that this process's own pause is not held against its peers. Only connections that this node
 * dialled count, so a peer that can be heard but not reached is silent too.
 */
final class PeerTable {
    static final Duration TICK = Duration.ofMillis(100);

    /** From then on, work that has a choice goes elsewhere. */
    static final Duration LATE = Duration.ofMillis(500);

    /** From then on, no majority counts on the peer. */
    static final Duration UNRESPONSIVE = Duration.ofMillis(1500);

    /** A link that flaps is trusted again at its first word, so a node that has been cut off asks to be avoided for this long. */
    static final Duration HOLD_DOWN = Duration.ofSeconds(15);

    /** Enough to follow a lost rack of 40 at the full rate. */
    static final int INQUIRIES_IN_A_TICK = 10;

    private static final long FIRST_HEARTBEAT = ticks(Duration.ofMillis(200));
    private static final long HEARTBEAT_INTERVAL = ticks(LATE);
    private static final long CUT_OFF = ticks(Duration.ofMillis(700));

    /** A starved peer can be silent for seconds, and a disk that has been relieved looks quick for that very reason. */
    private static final long REPORT_LIFE = ticks(Duration.ofSeconds(8));

    private static final long HEARTBEATS_AFTER_USE = ticks(Duration.ofSeconds(30));
    private static final long ROW_LIFE = ticks(Duration.ofMinutes(1));
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final Logger log = LoggerFactory.getLogger(PeerTable.class);

    private final MonotonicClock clock;
    private final Consumer<NodeId> sendHeartbeat;
    private final List<Consumer<NodeId>> lateListeners = new CopyOnWriteArrayList<>();
    private final Map<NodeId, Row> rows = new ConcurrentHashMap<>();

    /** The rows whose peers owe an answer, are in trouble or are watched. A tick looks at no other. */
    private final Set<Row> attended = ConcurrentHashMap.newKeySet();

    private final SlowMachineDetector slowness = new SlowMachineDetector();

    private long tickedAtNanos;

    private volatile long now;
    private volatile LagOfPeers lagOfPeers = new LagOfPeers(NEVER, 0);
    private volatile long anyHeardAt;
    private volatile long cutOffAt = NEVER;

    /** @param sendHeartbeat must not block */
    PeerTable(MonotonicClock clock, Consumer<NodeId> sendHeartbeat) {
        this.clock = clock;
        this.sendHeartbeat = sendHeartbeat;
        tickedAtNanos = clock.nanos();
    }

    /** Tells the listener of each peer that has just turned late on an open connection. It must not block. */
    void onLate(Consumer<NodeId> listener) {
        lateListeners.add(listener);
    }

    /** A peer that this node has not called lately is taken to be well. Asking costs no message. */
    PeerState of(NodeId peer) {
        Row row = rows.get(peer);
        return row == null ? PeerState.UNKNOWN : row.state();
    }

    /** The same, but it also keeps the peer's row current for the next moment. */
    PeerState watch(NodeId peer) {
        Row row = rowOf(peer);
        row.watchedAt = now;
        row.attend();
        return row.state();
    }

    /** The peers that are unresponsive, or report any trouble. */
    List<NodeId> inTrouble() {
        return attended.stream().filter(Row::isInTrouble).map(row -> row.peer).toList();
    }

    /** Whether this node has lately been cut off: several peers fell silent together, and nobody else was heard either. */
    boolean wasCutOff() {
        return now - cutOffAt < ticks(HOLD_DOWN);
    }

    /**
     * The mean of the lags that peers have just reported. One that is swamped counts for little, or a few such nodes would excuse each
     * other. Those that are returning count in full, since after a restart all are.
     */
    long lagOfPeersNanos() {
        LagOfPeers known = lagOfPeers;
        if (known.tick() != now) {
            double mean = currentReports()
                    .mapToLong(said -> switch (said.getCondition()) {
                        case AVOID, STARVED -> SchedulingDelayMonitor.SWAMPED_NANOS;
                        default -> said.getLagNanos();
                    })
                    .average()
                    .orElse(0);
            known = new LagOfPeers(now, (long) mean);
            lagOfPeers = known;
        }
        return known.nanos();
    }

    private Stream<Head> currentReports() {
        return rows.values().stream().filter(Row::isCurrent).map(Row::head);
    }

    SlowMachineDetector slowness() {
        return slowness;
    }

    Optional<PeerCpuBacklog> backlogOf(NodeId peer) {
        return lastReportOf(peer)
                .filter(last -> last.head().hasBacklogMicros())
                .map(last ->
                        new PeerCpuBacklog(Duration.ofNanos(1000 * last.head().getBacklogMicros()), last.atNanos()));
    }

    DiskLoad diskLoadOf(NodeId peer) {
        return lastReportOf(peer)
                .map(last -> new DiskLoad(
                                Duration.ofNanos(1000 * last.head().getDiskBacklogMicros()),
                                last.head().getDiskNanosPerByte())
                        .after(clock.nanos() - last.atNanos()))
                .orElse(DiskLoad.IDLE);
    }

    private Optional<Report> lastReportOf(NodeId peer) {
        return Optional.ofNullable(rows.get(peer)).map(row -> row.report);
    }

    /** A handshake takes a cold node long, so by itself it makes the peer late at most. */
    void dialling(NodeId peer) {
        rowOf(peer).owe(Debt.HANDSHAKE);
    }

    void expectAnswer(NodeId peer) {
        rowOf(peer).owe(Debt.ANSWER);
    }

    void connectionFailed(NodeId peer) {
        rowOf(peer).owe(Debt.CONNECTION);
    }

    void heard(NodeId peer) {
        anyHeardAt = now;
        rowOf(peer).settle();
    }

    void reported(NodeId peer, Head head) {
        heard(peer);
        rowOf(peer).take(new Report(head, clock.nanos()));
    }

    /** Call it from one thread, once in each {@link #TICK}. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    void tick() {
        now++;
        timeThisNode();
        if (now % ROW_LIFE == 0) {
            rows.values().removeIf(Row::isForgotten);
        }
        attended.stream().filter(Row::isForgotten).forEach(this::forget);
        int fallenSilent = 0;
        boolean isNews = false;
        List<Row> inquiries = new ArrayList<>();
        for (Row row : attended) {
            long silence = row.silenceSince(anyHeardAt);
            fallenSilent += silence >= CUT_OFF ? 1 : 0;
            isNews |= silence == CUT_OFF;
            if (row.silenceSince(NEVER) == ticks(LATE)) {
                lateListeners.forEach(listener -> listener.accept(row.peer));
            }
            if (row.isHeartbeatDue()) {
                if (row.isTurningSilent()) {
                    row.ping();
                } else {
                    inquiries.add(row);
                }
            }
            row.leaveIfWell();
        }
        inquiries.sort(Comparator.comparingLong(row -> row.heartbeatAt));
        inquiries.stream().limit(INQUIRIES_IN_A_TICK).forEach(Row::ping);
        if (isNews && fallenSilent > 1) {
            if (!wasCutOff()) {
                log.warn("This node has lost touch with its peers, so it leads nothing until its link has been steady");
            }
            cutOffAt = now;
        }
    }

    private void timeThisNode() {
        long nanos = clock.nanos();
        slowness.confirmations().addWakeUp(Duration.ofNanos(Math.max(0, nanos - tickedAtNanos - TICK.toNanos())));
        tickedAtNanos = nanos;
        if (now % ticks(ConfirmationTimes.PERIOD) == 0) {
            slowness.endPeriod(currentReports().mapToLong(Head::getConfirmationMicros));
        }
    }

    private void forget(Row row) {
        rows.remove(row.peer, row);
        attended.remove(row);
    }

    int attendedRows() {
        return attended.size();
    }

    private Row rowOf(NodeId peer) {
        Row row = rows.get(peer);
        return row != null ? row : rows.computeIfAbsent(peer, Row::new);
    }

    private static long ticks(Duration time) {
        return time.toNanos() / TICK.toNanos();
    }

    private record LagOfPeers(long tick, long nanos) {}

    private record Report(Head head, long atNanos) {}

    /** What a peer owes, from the least grave. */
    private enum Debt {
        NONE,
        HANDSHAKE,
        ANSWER,
        CONNECTION
    }

    private final class Row {
        private final NodeId peer;
        private volatile Debt debt = Debt.NONE;
        private volatile long owedSince;
        private volatile @Nullable Report report;
        private volatile long reportedAt = NEVER;
        private volatile long slowDiskAt = NEVER;
        private volatile long watchedAt = NEVER;
        private volatile long usedAt = now;
        private volatile long heartbeatAt = NEVER;
        private volatile boolean isAttended;

        Row(NodeId peer) {
            this.peer = peer;
        }

        PeerState state() {
            use();
            long silence = silence();
            boolean isUnresponsive = isUnresponsive();
            return new PeerState(
                    Duration.ofNanos(silence * TICK.toNanos()),
                    isUnresponsive,
                    head(),
                    isCurrent(),
                    now - slowDiskAt < REPORT_LIFE);
        }

        void owe(Debt more) {
            if (more.compareTo(debt) > 0) {
                synchronized (this) {
                    if (more.compareTo(debt) > 0) {
                        if (debt == Debt.NONE) {
                            owedSince = now;
                            usedAt = heartbeatAt == now ? usedAt : now;
                        }
                        debt = more;
                        attend();
                    }
                }
            }
        }

        /** A peer that returns may be another process, and has yet to say how it is. */
        void settle() {
            if (debt != Debt.NONE) {
                synchronized (this) {
                    reportedAt = isUnresponsive() ? NEVER : reportedAt;
                    debt = Debt.NONE;
                }
            }
        }

        void take(Report latest) {
            report = latest;
            reportedAt = now;
            if (latest.head().getSlowSyncMillis() > 0) {
                slowDiskAt = now;
            }
            if (!isAttended && isInTrouble()) {
                attend();
            }
        }

        /** Call it after the change that is its reason, which {@link #leaveIfWell} then either sees or is followed by. */
        void attend() {
            if (!isAttended) {
                synchronized (this) {
                    isAttended = true;
                    attended.add(this);
                }
            }
        }

        synchronized void leaveIfWell() {
            isAttended = false;
            if (debt != Debt.NONE || now - watchedAt <= HEARTBEAT_INTERVAL || isInTrouble()) {
                isAttended = true;
            } else {
                attended.remove(this);
            }
        }

        boolean isCurrent() {
            return !isUnresponsive() && now - reportedAt < ticks(UNRESPONSIVE);
        }

        boolean isForgotten() {
            return now - usedAt > ROW_LIFE;
        }

        boolean isInTrouble() {
            Head said = head();
            return isUnresponsive()
                    || said.getCondition() != Condition.WELL
                    || said.getSlowSyncMillis() > 0
                    || said.getReplicas().getLeaderlessMillisCount() > 0;
        }

        /** Zero unless it has been silent on an open connection, and only since that moment. */
        long silenceSince(long moment) {
            return debt == Debt.ANSWER && owedSince >= moment ? silence() : 0;
        }

        boolean isHeartbeatDue() {
            boolean isWanted = silence() >= FIRST_HEARTBEAT
                    || debt == Debt.CONNECTION
                    || (now - reportedAt >= HEARTBEAT_INTERVAL
                            && (now - watchedAt <= HEARTBEAT_INTERVAL || isInTrouble()));
            return isWanted
                    && now - usedAt < HEARTBEATS_AFTER_USE
                    && (now - heartbeatAt >= HEARTBEAT_INTERVAL || silence() == FIRST_HEARTBEAT);
        }

        /** Without a heartbeat, a peer whose reply is only slow would be taken for silent. */
        boolean isTurningSilent() {
            return debt == Debt.ANSWER && !isUnresponsive();
        }

        void ping() {
            heartbeatAt = now;
            sendHeartbeat.accept(peer);
        }

        private void use() {
            if (usedAt != now) {
                usedAt = now;
            }
        }

        private long silence() {
            return debt == Debt.NONE ? 0 : now - owedSince;
        }

        private boolean isUnresponsive() {
            return debt == Debt.CONNECTION || (debt == Debt.ANSWER && silence() >= ticks(UNRESPONSIVE));
        }

        private Head head() {
            Report last = report;
            return last == null || now - reportedAt >= REPORT_LIFE ? Head.getDefaultInstance() : last.head();
        }
    }
}
