package dev.driftwood.store.lock;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.RpcCaller;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.Replica;
import dev.driftwood.store.commit.AppendPosition;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.commit.ShardPort;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.AppendReply;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.PlaceRequest;
import dev.driftwood.store.wire.Reservation;
import dev.driftwood.store.wire.TurnReply;
import dev.driftwood.store.wire.TurnReport;
import dev.driftwood.store.wire.TurnRequest;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Both ends of the calls for a {@link KeyLock}. The leader looks the key up itself, so that a turn begins with one message. */
public final class LockService {
    private static final Rpc<TurnRequest, TurnReply> TAKE =
            Rpc.of("turn.take", TrafficClass.CONTROL, TurnRequest.parser(), TurnReply.parser());
    private static final Rpc<PlaceRequest, TurnReply> JOIN =
            Rpc.of("turn.join", TrafficClass.CONTROL, PlaceRequest.parser(), TurnReply.parser());
    private static final Rpc<Write, AppendReply> APPEND =
            Rpc.of("turn.append", TrafficClass.CONTROL, Write.parser(), AppendReply.parser());
    private static final Rpc<TurnReport, Reservation> REPORT =
            Rpc.of("turn.report", TrafficClass.CONTROL, TurnReport.parser(), Reservation.parser());
    private static final Rpc<Reservation, Reservation> END =
            Rpc.of("turn.end", TrafficClass.CONTROL, Reservation.parser(), Reservation.parser());

    /** Well within the shortest lease. Most turns end sooner, and are never renewed. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(250);

    /** Beyond its wait in the queue, a leader gets this long to clear the key's rows. */
    static final Duration LOOK_PATIENCE = Duration.ofSeconds(2);

    private static final int REPORTS_REMEMBERED = 2048;

    private final Groups groups;
    private final KeyLeaderCalls leaders;
    private final ShardClient shards;
    private final ShardPort port;
    private final StagedRowResolver rows;
    private final MonotonicClock clock;
    private final LockTable locks;

    private record Report(ObjectName name, long holder, KeyLock.Activity activity) {}

    private final Set<Report> latelyRenewed = Collections.newSetFromMap(Caffeine.newBuilder()
            .maximumSize(REPORTS_REMEMBERED)
            .expireAfterWrite(RENEWAL_INTERVAL)
            .executor(Runnable::run)
            .<Report, Boolean>build()
            .asMap());

    public LockService(
            Transport transport,
            Groups groups,
            ShardClient shards,
            ShardPort port,
            StagedRowResolver rows,
            MonotonicClock clock) {

        this.groups = groups;
        leaders = new KeyLeaderCalls(transport, groups, shards, clock);
        this.shards = shards;
        this.port = port;
        this.rows = rows;
        this.clock = clock;
        var leases = new LockLeaseClock(clock, transport.lag()::recent);
        locks = new LockTable(
                name -> new LockQueue(() -> lookHere(name), clock, leases, LockQueue.Sleeper.SYSTEM), clock);
    }

    public void serve() {
        leaders.serve(TAKE, TurnRequest::getName, this::grant);
        leaders.serve(JOIN, request -> request.getTurn().getName(), this::place);
        leaders.serve(APPEND, Write::getName, (write, caller) -> appendHere(write, caller.deadline()));
        leaders.serve(REPORT, TurnReport::getName, (report, _) -> reportHere(report));
        leaders.serve(END, Reservation::getName, (turn, caller) -> endHere(turn, caller.deadline()));
        groups.guardWith(locks);
    }

    /** @param lookUp looks the key up without a turn */
    public LockAnswer<KeyState> take(ObjectName name, KeyLock turn, Supplier<KeyState> lookUp) {
        noteRequest(name, turn);
        return ask(name, turn, TAKE, requestFor(name, turn), reply -> KeyState.of(name, reply.getKey()), lookUp);
    }

    public LockAnswer<AppendPosition> joinAppends(
            ObjectName name, KeyLock turn, long length, List<ObjectName> beside, Supplier<KeyState> lookUp) {
        noteRequest(name, turn);
        PlaceRequest request = PlaceRequest.newBuilder()
                .setTurn(requestFor(name, turn))
                .setLength(length)
                .addAllBeside(beside.stream().map(other -> other.hash().value()).toList())
                .build();
        return ask(
                name,
                turn,
                JOIN,
                request,
                reply -> AppendPosition.of(reply.getPlace()),
                () -> AppendPosition.at(lookUp.get()));
    }

    /** The write is numbered, so it may be proposed again by itself if the leader does not answer. */
    public Applied appendInLine(Write write, Deadline deadline) {
        ObjectName name = ObjectName.ofStored(write.getName());
        List<CallFailed> failures = new ArrayList<>();
        Optional<AppendReply> reply =
                leaders.call(name, APPEND, write, deadline.atMost(KeyLock.LONGEST_LEASE), failures::add);
        try {
            return reply.filter(AppendReply::hasApplied)
                    .map(AppendReply::getApplied)
                    .orElseGet(() -> port.propose(name.hash(), commandOf(write), deadline));
        } catch (StoreException.DiskFull full) {
            throw reply.isPresent() || failures.stream().anyMatch(CallFailed::mayHaveRun)
                    ? new StoreException.OutcomeUnknown(String.valueOf(full.getMessage()), full)
                    : full;
        }
    }

    private <Q extends MessageLite, T> LockAnswer<T> ask(
            ObjectName name,
            KeyLock turn,
            Rpc<Q, TurnReply> rpc,
            Q request,
            Function<TurnReply, T> decode,
            Supplier<T> lookUp) {
        LockWaitTimeout.Leader<T> leader = ifShed -> leaders.call(
                        name,
                        rpc,
                        request,
                        Deadline.after(clock, LockQueue.LONGEST_WAIT.plus(LOOK_PATIENCE)),
                        failure -> {
                            if (failure instanceof CallFailed.Refused refusal && refusal.isBusy()) {
                                ifShed.run();
                            }
                        })
                .map(reply -> reply.hasIsNext()
                        ? new LockAnswer.Queued<>(reply.getIsNext())
                        : new LockAnswer.Granted<>(decode.apply(reply)));
        return LockWaitTimeout.ask(turn, leader, lookUp, clock);
    }

    private static TurnRequest requestFor(ObjectName name, KeyLock turn) {
        return TurnRequest.newBuilder()
                .setName(name.toString())
                .setHolder(turn.holder())
                .setRank(turn.rank())
                .setHoldsOthers(turn.holdsOthers())
                .setHasLost(turn.hasLost())
                .setIsShared(turn.isShared())
                .build();
    }

    private void noteRequest(ObjectName name, KeyLock turn) {
        for (KeyLock.Activity activity : KeyLock.Activity.values()) {
            latelyRenewed.add(new Report(name, turn.holder(), activity));
        }
    }

    public void renew(ObjectName name, long holder, KeyLock.Activity activity) {
        var report = new Report(name, holder, activity);
        if (!latelyRenewed.contains(report) && latelyRenewed.add(report)) {
            var wire = TurnReport.newBuilder()
                    .setName(name.toString())
                    .setHolder(holder)
                    .setActivity(activity.name());
            leaders.tell(name, REPORT, wire.build());
        }
    }

    public void end(ObjectName name, long holder) {
        leaders.tell(
                name,
                END,
                Reservation.newBuilder()
                        .setName(name.toString())
                        .setHolder(holder)
                        .build());
    }

    private interface Wait {
        LockAnswer<TurnReply.Builder> at(ObjectName name, KeyLock turn, Supplier<Located> look)
                throws InterruptedException;
    }

    private TurnReply grant(TurnRequest request, RpcCaller caller) throws CallFailed.Refused, InterruptedException {
        return await(
                request,
                (name, turn, look) -> locks.take(name, turn, look).map(TurnReply.newBuilder()::setKey),
                caller);
    }

    private TurnReply place(PlaceRequest request, RpcCaller caller) throws CallFailed.Refused, InterruptedException {
        return await(
                request.getTurn(),
                (name, turn, look) ->
                        locks.queueOf(name).joinAppends(turn, request, look).map(TurnReply.newBuilder()::setPlace),
                caller);
    }

    private TurnReply await(TurnRequest request, Wait wait, RpcCaller caller)
            throws CallFailed.Refused, InterruptedException {
        ObjectName name = ObjectName.ofStored(request.getName());
        if (!shards.isLedHere(shards.of(name.hash()))) {
            throw new CallFailed.Refused("this node does not lead the key's shard");
        }
        var turn = new KeyLock(
                request.getHolder(),
                request.getRank(),
                request.getHoldsOthers(),
                request.getHasLost(),
                request.getIsShared());
        try {
            return switch (wait.at(name, turn, () -> rows.lookAsWriter(name, caller.deadline()))) {
                case LockAnswer.Granted(var reply) -> reply.build();
                case LockAnswer.Queued(var isNext) ->
                    TurnReply.newBuilder().setIsNext(isNext).build();
            };
        } catch (StoreException failure) {
            throw new CallFailed.Refused("the key could not be looked up: " + failure.getMessage());
        }
    }

    private AppendReply appendHere(Write write, Deadline deadline) throws CallFailed.Refused, InterruptedException {
        ObjectName name = ObjectName.ofStored(write.getName());
        if (!groups.replica(shards.of(name.hash()))
                .map(Replica::hasRoomForCommands)
                .orElse(true)) {
            throw new CallFailed.Refused("the disks of the key's shard are full");
        }
        try {
            Applied applied = locks.queueOf(name)
                    .appends()
                    .propose(write, writes -> proposeTogether(name, writes, deadline), deadline)
                    .orElseGet(() -> port.propose(name.hash(), commandOf(write), deadline));
            return AppendReply.newBuilder().setApplied(applied).build();
        } catch (StoreException _) {
            return AppendReply.getDefaultInstance();
        }
    }

    private List<Applied> proposeTogether(ObjectName name, List<Write> writes, Deadline deadline) {
        Command.Builder all = Command.newBuilder();
        writes.forEach(write -> all.getSeveralBuilder().addCommands(commandOf(write)));
        return port.propose(name.hash(), all.build(), deadline).getEachList();
    }

    private static Command commandOf(Write write) {
        return Command.newBuilder().setWrite(write).build();
    }

    private Reservation reportHere(TurnReport report) {
        locks.find(report.getName())
                .ifPresent(queue -> queue.report(report.getHolder(), KeyLock.Activity.valueOf(report.getActivity())));
        return Reservation.getDefaultInstance();
    }

    private Reservation endHere(Reservation turn, Deadline deadline) throws CallFailed.Refused {
        ObjectName name = ObjectName.ofStored(turn.getName());
        locks.find(turn.getName()).ifPresent(queue -> queue.end(turn.getHolder()));
        try {
            if (lookHere(name).getStaged().getReservedFor() == turn.getHolder()) {
                var _ = port.propose(
                        name.hash(), Command.newBuilder().setUnreserve(turn).build(), deadline);
            }
            return Reservation.getDefaultInstance();
        } catch (StoreException failure) {
            throw new CallFailed.Refused("the reservation is left to lapse: " + failure.getMessage());
        }
    }

    private Located lookHere(ObjectName name) {
        return shards.readHere(shards.of(name.hash()), (view, _) -> view.locate(WriteCommands.locateHead(name)))
                .orElseGet(Located::getDefaultInstance);
    }
}
