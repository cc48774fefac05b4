package dev.driftwood.store.erasure;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import dev.driftwood.store.copy.FileCache;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.Leftovers;
import dev.driftwood.store.wire.LeftoversQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One node's part in erasures. Thread-safe.
 *
 * <p>An erasure <b>expires</b> in a shard as a replaced version does, and so after everything that was deleted before it. That is part of the
 * shard's state, so a replica that was away sees it too. Each replica then purges its log and its tables, and the next pass of each sweep takes
 * the files and renditions. Nobody has to ask for any of that. Asking only shows how far it has got.
 */
public final class Erasures {
    private static final Rpc<LeftoversQuery, Leftovers> LEFTOVERS =
            Rpc.of("erasure.leftovers", TrafficClass.BULK, LeftoversQuery.parser(), Leftovers.parser());
    private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(10);

    /** For the rewriting, once an erasure has waited for the one before it and for its own expiry. */
    private static final Duration TIME_TO_PURGE = Duration.ofMinutes(40);

    private final PrefixEraser eraser;
    private final Transport transport;
    private final Groups groups;
    private final Supplier<ClusterMap> maps;
    private final FileCache copies;
    private final Duration keepReplaced;
    private final Map<String, LongSupplier> sweeps = new ConcurrentHashMap<>();

    /**
     * @param leftovers by the name of each node that may still have something, where that is
     * @param away the members that did not answer
     */
    public record Progress(Map<String, List<String>> leftovers, List<String> away) {}

    public Erasures(
            PrefixEraser eraser,
            Transport transport,
            Groups groups,
            Supplier<ClusterMap> maps,
            FileCache copies,
            Duration keepReplaced) {
        this.eraser = eraser;
        this.transport = transport;
        this.groups = groups;
        this.maps = maps;
        this.copies = copies;
        this.keepReplaced = keepReplaced;
        transport.serve(LEFTOVERS, (query, _) -> leftoversHere(query));
        groups.keepNoCopiesOnce(this::hasAny);
    }

    public PrefixEraser eraser() {
        return eraser;
    }

    /** After this, the files are overdue. */
    public Duration timeAllowed() {
        return keepReplaced.multipliedBy(2).plus(TIME_TO_PURGE);
    }

    /** @param swept what {@link #expiredHere} was before the last whole pass over those files */
    public void await(String files, LongSupplier swept) {
        sweeps.put(files, swept);
    }

    /** It is {@link Long#MAX_VALUE} on a node without replicas. */
    public long expiredHere() {
        return eraser.shards().erasureExpiredOn(transport.self());
    }

    public Progress progressOf(long erasure) {
        LeftoversQuery.Builder query = LeftoversQuery.newBuilder().setErasure(erasure);
        Progress progress = askAll(query.build());
        return progress.leftovers().isEmpty()
                ? askAll(query.setDropsCopies(true).build())
                : progress;
    }

    private Progress askAll(LeftoversQuery query) {
        List<NodeId> members = maps.get().members().stream().map(Member::id).toList();
        Deadline deadline = Deadline.after(eraser.clock(), TIME_TO_ANSWER);
        Map<NodeId, Leftovers> answers = ParallelPeerQuery.<NodeId, Leftovers>of(
                        members, node -> transport.call(node, LEFTOVERS, query, deadline))
                .await(_ -> false, deadline);
        var leftovers = new TreeMap<String, List<String>>();
        answers.forEach((node, answer) -> leftovers.put(node.name(), answer.getPlacesList()));
        List<String> away = members.stream()
                .map(NodeId::name)
                .filter(name -> !leftovers.containsKey(name))
                .distinct()
                .sorted()
                .toList();
        leftovers.values().removeIf(List::isEmpty);
        return new Progress(leftovers, away);
    }

    private Leftovers leftoversHere(LeftoversQuery query) {
        Leftovers.Builder left = Leftovers.newBuilder();
        sweeps.forEach((files, sweep) -> {
            long swept = sweep.getAsLong();
            // A pass from when this node had no replica says nothing of the files that it has been given since.
            if (swept < query.getErasure() || swept > expiredHere()) {
                left.addPlaces(files);
            }
        });
        try {
            groups.leftoversOf(query.getErasure()).forEach(folder -> left.addPlaces(folder.toString()));
            if (query.getDropsCopies()) {
                copies.dropWhere(file -> eraser.shards()
                        .fileNamed(file.getTicket(), eraser.patience())
                        .isEmpty());
            }
        } catch (IOException | StoreException failure) {
            left.addPlaces("what it could not check: " + failure.getMessage());
        }
        return left.build();
    }

    private boolean hasAny() {
        try {
            return eraser.lastErasure(Deadline.after(eraser.clock(), TIME_TO_ANSWER)) > 0;
        } catch (StoreException _) {
            return false;
        }
    }
}
