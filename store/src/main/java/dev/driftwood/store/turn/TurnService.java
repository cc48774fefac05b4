package dev.driftwood.store.turn;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.RowResolver;
import dev.driftwood.store.commit.ShardPort;
import dev.driftwood.store.commit.Turn;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Reservation;
import dev.driftwood.store.wire.TurnRequest;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both ends of the calls for a {@link Turn}. The leader looks the key up itself, so that a turn begins with one message. */
public final class TurnService {
    private static final Logger log = LoggerFactory.getLogger(TurnService.class);
    private static final Rpc<TurnRequest, Located> TAKE =
            Rpc.of("turn.take", TrafficClass.CONTROL, TurnRequest.parser(), Located.parser());
    private static final Rpc<Reservation, Reservation> END =
            Rpc.of("turn.end", TrafficClass.CONTROL, Reservation.parser(), Reservation.parser());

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
    private final RowResolver rows;
    private final MonotonicClock clock;
    private final LoadingCache<ObjectName, TurnQueue> queues = Caffeine.newBuilder()
            .maximumSize(MAX_QUEUES)
            .expireAfterAccess(IDLE_QUEUE_MEMORY)
            .executor(Runnable::run)
            .build(name -> new TurnQueue(() -> lookHere(name).getLastNumber()));

    public TurnService(
            Transport transport,
            Groups groups,
            ShardClient shards,
            ShardPort port,
            RowResolver rows,
            MonotonicClock clock) {
        this.transport = transport;
        this.groups = groups;
        this.shards = shards;
        this.port = port;
        this.rows = rows;
        this.clock = clock;
    }

    public void serve() {
        transport.serve(TAKE, (request, caller) -> grant(request, caller.deadline()));
        transport.serve(END, (turn, caller) -> endHere(turn, caller.deadline()));
    }

    /**
     * Returns nothing if no leader answered. It outlasts a change of leader, or all who were waiting would go ahead at once, and all
     * but one of them in vain.
     */
    public Optional<KeyState> take(ObjectName name, Turn turn, Deadline deadline) {
        Deadline wait = deadline.atMost(turn.maxWait());
        TurnRequest.Builder request = TurnRequest.newBuilder()
                .setName(name.toString())
                .setHolder(turn.holder())
                .setLeaseMillis(turn.lease().toMillis())
                .setBarsOthers(turn.barsOthers());
        for (int calls = 1; ; calls++) {
            request.setMaxWaitMillis(wait.remaining().toMillis());
            Optional<Located> key = callLeader(
                    name,
                    TAKE,
                    request.build(),
                    deadline.atMost(wait.remaining().plus(LOOK_PATIENCE)));
            if (key.isPresent() || calls == MAX_CALLS || !wait.pause(FIRST_PAUSE.multipliedBy(calls))) {
                return key.map(located -> KeyState.of(name, located));
            }
        }
    }

    public void end(ObjectName name, long holder) {
        Thread.startVirtualThread(() -> {
            var _ = callLeader(name, END, reservation(name, holder), Deadline.after(clock, Turn.LONGEST_LEASE));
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

    private Located grant(TurnRequest request, Deadline deadline) throws CallFailed.Refused, InterruptedException {
        ObjectName name = ObjectName.ofStored(request.getName());
        if (!shards.isLedHere(shards.of(name.hash()))) {
            throw new CallFailed.Refused("this node does not lead the key's shard");
        }
        var turn = new Turn(
                request.getHolder(),
                Duration.ofMillis(request.getLeaseMillis()),
                Duration.ofMillis(request.getMaxWaitMillis()),
                request.getBarsOthers());
        try {
            return queues.get(name)
                    .take(turn, () -> lookAsWriter(name, turn, deadline), deadline.atMost(turn.maxWait()))
                    .orElseGet(() -> rows.look(name, deadline));
        } catch (StoreException failure) {
            throw new CallFailed.Refused("the key could not be looked up: " + failure.getMessage());
        }
    }

    private Located lookAsWriter(ObjectName name, Turn turn, Deadline deadline) {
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
