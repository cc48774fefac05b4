package dev.driftwood.store.turn;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.RpcCaller;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.AppendPlace;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.KeyTurn;
import dev.driftwood.store.commit.ShardPort;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Place;
import dev.driftwood.store.wire.PlaceRequest;
import dev.driftwood.store.wire.Reservation;
import dev.driftwood.store.wire.TurnRequest;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both ends of the calls for a {@link KeyTurn}. The leader looks the key up itself, so that a turn begins with one message. */
public final class TurnService {
    private static final Logger log = LoggerFactory.getLogger(TurnService.class);
    private static final Rpc<TurnRequest, Located> TAKE =
            Rpc.of("turn.take", TrafficClass.CONTROL, TurnRequest.parser(), Located.parser());
    private static final Rpc<PlaceRequest, Place> JOIN =
            Rpc.of("turn.join", TrafficClass.CONTROL, PlaceRequest.parser(), Place.parser());
    private static final Rpc<Write, Applied> APPEND =
            Rpc.of("turn.append", TrafficClass.CONTROL, Write.parser(), Applied.parser());
    private static final Rpc<Reservation, Reservation> END =
            Rpc.of("turn.end", TrafficClass.CONTROL, Reservation.parser(), Reservation.parser());

    private static final Rpc<Reservation, Reservation> RENEW =
            Rpc.of("turn.renew", TrafficClass.CONTROL, Reservation.parser(), Reservation.parser());

    /** Well within the shortest lease that a writer asks for. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(300);

    /** Beyond its wait in the queue, a leader gets this long to clear the key's rows. */
    private static final Duration LOOK_PATIENCE = Duration.ofSeconds(2);

    /** The pauses between so many calls add up to a few seconds. */
    private static final int MAX_CALLS = 8;

    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
    private static final Duration IDLE_QUEUE_MEMORY = Duration.ofSeconds(30);
    private static final int MAX_QUEUES = 2048;

    private final Transport transport;
    private final Groups groups;
    private final ShardClient shards;
    private final ShardPort port;
    private final StagedRowResolver rows;
    private final MonotonicClock clock;
    private final LoadingCache<ObjectName, TurnQueue> queues = Caffeine.newBuilder()
            .maximumSize(MAX_QUEUES)
            .expireAfterAccess(IDLE_QUEUE_MEMORY)
            .executor(Runnable::run)
            .build(name -> new TurnQueue(() -> lookHere(name).getLastNumber()));

    /** The keys whose turns each holder has taken from this node. */
    private final Cache<Long, Set<ObjectName>> taken = Caffeine.newBuilder()
            .maximumSize(MAX_QUEUES)
            .expireAfterAccess(IDLE_QUEUE_MEMORY)
            .executor(Runnable::run)
            .build();

    public TurnService(
            Transport transport,
            Groups groups,
            ShardClient shards,
            ShardPort port,
            StagedRowResolver rows,
            MonotonicClock clock) {
        this.transport = transport;
        this.groups = groups;
        this.shards = shards;
        this.port = port;
        this.rows = rows;
        this.clock = clock;
    }

    public void serve() {
        transport.serve(TAKE, (request, caller) -> grant(request, caller));
        transport.serve(JOIN, (request, caller) -> place(request, caller));
        transport.serve(APPEND, (write, caller) -> appendHere(write, caller.deadline()));
        transport.serve(RENEW, (turn, _) -> renewHere(turn));
        transport.serve(END, (turn, caller) -> endHere(turn, caller.deadline()));
    }

    /** Returns nothing if no leader answered. The holder's other turns last for as long as it waits for this one. */
    public Optional<KeyState> take(ObjectName name, KeyTurn turn, Deadline deadline) {
        Set<ObjectName> held = taken.get(turn.holder(), _ -> ConcurrentHashMap.newKeySet());
        List<Thread> renewals = held.stream()
                .map(other -> Thread.startVirtualThread(() -> keepRenewing(other, turn.holder(), deadline)))
                .toList();
        try {
            return queueAtLeader(name, turn, TAKE, request -> request, deadline).map(key -> KeyState.of(name, key));
        } finally {
            renewals.forEach(Thread::interrupt);
            held.add(name);
        }
    }

    private void keepRenewing(ObjectName name, long holder, Deadline deadline) {
        while (deadline.pause(RENEWAL_INTERVAL)) {
            var _ = callLeader(name, RENEW, reservation(name, holder), deadline.atMost(KeyTurn.LONGEST_LEASE));
        }
    }

    private Reservation renewHere(Reservation turn) {
        Optional.ofNullable(queues.getIfPresent(ObjectName.ofStored(turn.getName())))
                .ifPresent(queue -> queue.renew(turn.getHolder(), Deadline.after(clock, KeyTurn.LONGEST_LEASE)));
        return Reservation.getDefaultInstance();
    }

    /** Returns nothing if no leader answered. */
    public Optional<AppendPlace> joinAppends(
            ObjectName name, KeyTurn turn, long length, List<ObjectName> beside, Deadline deadline) {
        PlaceRequest.Builder request = PlaceRequest.newBuilder()
                .setLength(length)
                .addAllBeside(beside.stream().map(other -> other.hash().value()).toList());
        return queueAtLeader(name, turn, JOIN, each -> request.setTurn(each).build(), deadline)
                .map(place -> new AppendPlace(
                        new KeyStamp(
                                place.getStamp().getVersion(), place.getStamp().getExists(), place.getNextVersion()),
                        place.getSize(),
                        place.getIsPredicted()));
    }

    /** The write is numbered, so it may be proposed again by itself if the leader does not answer. */
    public Applied appendInLine(Write write, Deadline deadline) {
        ObjectName name = ObjectName.ofStored(write.getName());
        return callLeader(name, APPEND, write, deadline.atMost(KeyTurn.LONGEST_LEASE))
                .orElseGet(() -> port.propose(name.hash(), commandOf(write), deadline));
    }

    /** It outlasts a change of leader, or all who were waiting would go ahead at once, and all but one of them in vain. */
    private <Q extends MessageLite, R extends MessageLite> Optional<R> queueAtLeader(
            ObjectName name, KeyTurn turn, Rpc<Q, R> rpc, Function<TurnRequest, Q> wrap, Deadline deadline) {
        Deadline wait = deadline.atMost(turn.maxWait());
        TurnRequest.Builder request = TurnRequest.newBuilder()
                .setName(name.toString())
                .setHolder(turn.holder())
                .setLeaseMillis(turn.lease().toMillis())
                .setBarsOthers(turn.barsOthers());
        for (int calls = 1; ; calls++) {
            request.setMaxWaitMillis(wait.remaining().toMillis());
            Optional<R> answer = callLeader(
                    name,
                    rpc,
                    wrap.apply(request.build()),
                    deadline.atMost(wait.remaining().plus(LOOK_PATIENCE)));
            if (answer.isPresent() || calls == MAX_CALLS || !wait.pause(FIRST_PAUSE.multipliedBy(calls))) {
                return answer;
            }
        }
    }

    public void end(ObjectName name, long holder) {
        taken.invalidate(holder);
        Thread.startVirtualThread(() -> {
            var _ = callLeader(name, END, reservation(name, holder), Deadline.after(clock, KeyTurn.LONGEST_LEASE));
        });
    }

    private <Q extends MessageLite, R extends MessageLite> Optional<R> callLeader(
            ObjectName name, Rpc<Q, R> rpc, Q request, Deadline deadline) {
        ShardId shard = shards.of(name.hash());
        Optional<NodeId> known = groups.leader(shard);
        return known.flatMap(leader -> call(leader, rpc, request, deadline))
                .or(() -> groups.askForLeader(shard, deadline.atMost(LOOK_PATIENCE))
                        .filter(leader -> !known.equals(Optional.of(leader)))
                        .flatMap(leader -> call(leader, rpc, request, deadline)));
    }

    private <Q extends MessageLite, R extends MessageLite> Optional<R> call(
            NodeId leader, Rpc<Q, R> rpc, Q request, Deadline deadline) {
        try {
            return Optional.of(transport.call(leader, rpc, request, deadline));
        } catch (CallFailed failure) {
            log.debug("{} failed at {}: {}", rpc.name(), leader, failure.getMessage());
            return Optional.empty();
        }
    }

    private interface Wait<T> {
        Optional<T> at(TurnQueue queue, KeyTurn turn, Supplier<Located> look, Deadline wait)
                throws InterruptedException;
    }

    private Located grant(TurnRequest request, RpcCaller caller) throws CallFailed.Refused, InterruptedException {
        return await(
                request,
                TurnQueue::take,
                key -> key.toBuilder().setIsOutOfTurn(true).build(),
                caller);
    }

    private Place place(PlaceRequest request, RpcCaller caller) throws CallFailed.Refused, InterruptedException {
        return await(
                request.getTurn(),
                (queue, turn, look, wait) -> queue.joinAppends(turn, request, look, wait),
                AppendLine::placeAt,
                caller);
    }

    private <T> T await(TurnRequest request, Wait<T> wait, Function<Located, T> outOfTurn, RpcCaller caller)
            throws CallFailed.Refused, InterruptedException {
        Deadline deadline = caller.deadline();
        ObjectName name = ObjectName.ofStored(request.getName());
        if (!shards.isLedHere(shards.of(name.hash()))) {
            throw new CallFailed.Refused("this node does not lead the key's shard");
        }
        var turn = new KeyTurn(
                request.getHolder(),
                Duration.ofMillis(request.getLeaseMillis()),
                Duration.ofMillis(request.getMaxWaitMillis()),
                request.getBarsOthers());
        try {
            return wait.at(
                            queues.get(name),
                            turn,
                            () -> lookAsWriter(name, turn, caller),
                            deadline.atMost(turn.maxWait()))
                    .orElseGet(() -> outOfTurn.apply(rows.look(name, deadline)));
        } catch (StoreException failure) {
            throw new CallFailed.Refused("the key could not be looked up: " + failure.getMessage());
        }
    }

    private Applied appendHere(Write write, Deadline deadline) throws CallFailed.Refused, InterruptedException {
        ObjectName name = ObjectName.ofStored(write.getName());
        try {
            return queues.get(name)
                    .appends()
                    .propose(write, writes -> proposeTogether(name, writes, deadline), deadline)
                    .orElseGet(() -> port.propose(name.hash(), commandOf(write), deadline));
        } catch (StoreException failure) {
            throw new CallFailed.Refused("the append could not be proposed: " + failure.getMessage());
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

    private Located lookAsWriter(ObjectName name, KeyTurn turn, RpcCaller caller) {
        // Each waiter of a node that has been paused or killed would hold up the queue for a whole lease.
        if (transport.isUnresponsive(caller.node())) {
            throw new StoreException.Unavailable("the caller's node has fallen silent", null);
        }
        Deadline deadline = caller.deadline();
        if (!shards.isLedHere(shards.of(name.hash()))) {
            throw new StoreException.Unavailable("its queue has moved to another leader", null);
        }
        if (turn.barsOthers()) {
            propose(name, Command.newBuilder().setReserve(reservation(name, turn.holder())), deadline);
        }
        return rows.lookAsWriter(name, deadline);
    }

    private Reservation endHere(Reservation turn, Deadline deadline) throws CallFailed.Refused {
        ObjectName name = ObjectName.ofStored(turn.getName());
        Optional.ofNullable(queues.getIfPresent(name)).ifPresent(queue -> queue.end(turn.getHolder()));
        try {
            if (lookHere(name).getStaged().getReservedFor() == turn.getHolder()) {
                propose(name, Command.newBuilder().setUnreserve(turn), deadline);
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

    private void propose(ObjectName name, Command.Builder command, Deadline deadline) {
        var _ = port.propose(name.hash(), command.build(), deadline);
    }

    private static Reservation reservation(ObjectName name, long holder) {
        return Reservation.newBuilder()
                .setName(name.toString())
                .setHolder(holder)
                .build();
    }
}
