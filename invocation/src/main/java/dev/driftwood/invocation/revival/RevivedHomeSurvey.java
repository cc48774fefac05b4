package dev.driftwood.invocation.revival;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.home.RevivalLedger;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.ReceiptSurvey;
import dev.driftwood.store.commit.ReceiptSurvey.Answer;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has each revived home that this node leads ask every shard for receipts. {@link RevivalLedger} says why. Every step may be repeated,
 * also by a deposed leader.
 */
public final class RevivedHomeSurvey implements PeriodicTask.Round {
    public static final Duration INTERVAL = Duration.ofMillis(500);

    private static final Logger log = LoggerFactory.getLogger(RevivedHomeSurvey.class);

    private record Subject(ShardId home, int revival) {}

    private final Supplier<List<Replica>> replicas;
    private final Supplier<ClusterMap> maps;
    private final Supplier<List<Long>> subscriptions;
    private final Commits commits;
    private final HomeClient homes;
    private final MonotonicClock clock;
    private final Executor tasks;
    private final Set<GroupId> underWay = ConcurrentHashMap.newKeySet();

    /** For each survey that was cut short, the answers of the shards before the one that was silent, as one. */
    private final Map<Subject, Answer> stoppedAt = new ConcurrentHashMap<>();

    /** @param subscriptions gives the ids of all that there are now, or throws a {@link StoreException} */
    public RevivedHomeSurvey(
            Supplier<List<Replica>> replicas,
            Supplier<ClusterMap> maps,
            Supplier<List<Long>> subscriptions,
            Commits commits,
            HomeClient homes,
            MonotonicClock clock,
            Executor tasks) {
        this.replicas = replicas;
        this.maps = maps;
        this.subscriptions = subscriptions;
        this.commits = commits;
        this.homes = homes;
        this.clock = clock;
        this.tasks = tasks;
    }

    @Override
    public void run() {
        for (Replica replica : replicas.get()) {
            if (RecoveryEpoch.of(replica.context().index()).revival() > 0
                    && replica.isLeader()
                    && underWay.add(replica.group())) {
                tasks.execute(() -> {
                    try {
                        surveyIfDue(replica);
                    } catch (NotApplied | HomeUnreachable | StoreException e) {
                        log.debug("The survey for {} will go on later: {}", replica.group(), e.getMessage());
                    } finally {
                        underWay.remove(replica.group());
                    }
                });
            }
        }
    }

    private void surveyIfDue(Replica replica) throws NotApplied, HomeUnreachable {
        record State(ApplyContext context, boolean isDue, long floor, int lastSurveyed) {}
        State state = replica.read(HomeMachine.ID, (table, context) -> {
            var entries = new LedgerTable(table);
            return new State(
                    context,
                    entries.awaitsSurvey(context),
                    entries.surveyFloor(),
                    entries.counters().getSurveyedRevival());
        });
        if (!state.isDue() || !(replica.group() instanceof ShardId home)) {
            return;
        }
        // A shard that has never split does not know its range, but then the map does.
        Optional<HashRange> range = Optional.of(state.context().range())
                .filter(own -> !own.equals(HashRange.ALL))
                .or(() -> maps.get().foundingRangeOf(home));
        if (range.isPresent()) {
            RecoveryEpoch epoch = RecoveryEpoch.of(state.context().index());
            askEveryShard(
                    new Subject(home, epoch.revival()),
                    new ReceiptSurvey(
                            range.get(),
                            InvocationNumber.firstSeriesSince(RecoveryEpoch.ofRevival(state.lastSurveyed())),
                            InvocationNumber.firstSeriesSince(epoch),
                            state.floor(),
                            () -> Deadline.after(clock, InvocationDeadline.CALL_PATIENCE)));
        }
    }

    private void askEveryShard(Subject subject, ReceiptSurvey survey) throws HomeUnreachable {
        // The least hash follows the greatest.
        Answer all = stoppedAt.getOrDefault(subject, new Answer(Long.MAX_VALUE, Duration.ZERO));
        do {
            var first = new KeyHash(all.lastHash() + 1);
            try {
                commits.fence(survey, first, survey.deadlines().get());
                Answer answer =
                        commits.survey(survey, first, (label, writes) -> restore(subject.revival(), label, writes));
                all = new Answer(
                        Math.min(
                                answer.lastHash(), maps.get().rangeAround(first).last()),
                        Collections.max(List.of(all.expiredLife(), answer.expiredLife())));
            } catch (StoreException silence) {
                if (!all.equals(stoppedAt.put(subject, all))) {
                    log.warn(
                            "{} was revived, and takes no calls until {} has said what earlier ones wrote: {}",
                            subject.home(),
                            maps.get().shardFor(first),
                            silence.getMessage());
                }
                return;
            }
        } while (all.lastHash() < Long.MAX_VALUE);
        homes.endSurvey(
                subject.home(),
                subject.revival(),
                Optional.of(all.expiredLife()).filter(Duration::isPositive).map(this::missingAfter));
        stoppedAt.remove(subject);
    }

    private Command.MissingReceipts missingAfter(Duration expiredLife) {
        boolean hasDeliveries = expiredLife.compareTo(RecordRetention.LEAST_FOR_DELIVERIES) >= 0;
        return Command.MissingReceipts.newBuilder()
                .addAllSubscriptions(hasDeliveries ? subscriptions.get() : List.of())
                .build();
    }

    private void restore(int revival, ByteString label, List<ReceiptSurvey.Written> writes) {
        var restore = Command.Restore.newBuilder().setRevival(revival).setLabel(label);
        writes.forEach(write -> restore.addWrites(listed(write)));
        try {
            homes.restore(restore.build());
        } catch (HomeUnreachable e) {
            throw new StoreException.Unavailable(String.valueOf(e.getMessage()), e);
        }
    }

    static AppliedWrite listed(ReceiptSurvey.Written write) {
        AppliedWrite.Builder listed =
                AppliedWrite.newBuilder().setKey(write.name()).setVersion(write.version());
        write.size().ifPresent(listed::setSize);
        return listed.build();
    }
}
