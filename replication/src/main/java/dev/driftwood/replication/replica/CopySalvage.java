package dev.driftwood.replication.replica;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FileTree;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.LostValues;
import dev.driftwood.replication.state.LostValues.Loss;
import dev.driftwood.replication.state.StateFolder;
import dev.driftwood.replication.wire.CopyEntry;
import dev.driftwood.replication.wire.Row;
import dev.driftwood.replication.wire.Rows;
import dev.driftwood.replication.wire.Salvage;
import dev.driftwood.replication.wire.ValuesRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the values that a copy has lost to damage back from an older, sound one, so that a revival gives up neither. Thread-safe.
 *
 * <p>Why this is safe. The damaged copy has all of its keys, and a value is taken only if its machine can show that it has not changed
 * since. If the older copy has any other value for a lost one's key, nothing is salvaged. So the result lacks nothing that the older has.
 */
final class CopySalvage {
    private static final Logger log = LoggerFactory.getLogger(CopySalvage.class);
    private static final Rpc<ValuesRequest, Rows> VALUES =
            Rpc.of("revival.values", TrafficClass.BULK, ValuesRequest.parser(), Rows.parser());

    /** They are held in memory. Both limits allow for the loss of a whole blob file. */
    private static final int MAX_BYTES = 24 << 20;

    private static final int MAX_VALUES = 24 << 10;
    private static final int VALUES_PER_CALL = 16;
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(5);

    private final ReplicaHost host;
    private final StoredCopies copies;
    private final MonotonicClock clock;
    private final Cache<Salvage, Optional<Rows>> results = Caffeine.newBuilder()
            .expireAfterWrite(CopyVerifier.VERDICT_LIFE)
            .softValues()
            .executor(Runnable::run)
            .build();

    CopySalvage(ReplicaHost host, StoredCopies copies, MonotonicClock clock) {
        this.host = host;
        this.copies = copies;
        this.clock = clock;
    }

    void serve() {
        host.transport()
                .serve(
                        Revival.SALVAGE,
                        (order, _) -> BoolValue.of(valuesFor(order).isPresent()));
        host.transport().serve(VALUES, (request, _) -> donate(request));
    }

    /** Empty if the older copy is the better. It may take long, and a repeat of the revival finds the result. */
    synchronized Optional<Rows> valuesFor(Salvage order) throws IOException, NotApplied, CallFailed {
        Optional<Rows> values = results.getIfPresent(order);
        if (values == null) {
            values = collect(order);
            results.put(order, values);
        }
        return values;
    }

    private Optional<Rows> collect(Salvage order) throws IOException, NotApplied, CallFailed {
        StateFolder own =
                scratchFor(order.getDamaged(), ThreadLocalRandom.current().nextLong());
        try {
            synchronized (copies.replicas()) {
                var _ = copies.linkState(order.getDamaged(), own.path());
            }
            var state = new LostValues(own);
            Optional<List<Loss>> losses = state.find(host.machines(), MAX_VALUES);
            return losses.isPresent() ? fetch(losses.get(), state, order) : Optional.empty();
        } catch (DamagedReplicaException e) {
            log.warn("{} cannot be salvaged: {}", order.getDamaged().getFolder(), e.getMessage());
            return Optional.empty();
        } finally {
            FileTree.delete(own.path());
        }
    }

    private Optional<Rows> fetch(List<Loss> losses, LostValues own, Salvage order) throws CallFailed {
        long id = ThreadLocalRandom.current().nextLong();
        Rows.Builder values = Rows.newBuilder();
        long bytes = 0;
        try {
            for (List<Loss> batch : losses.stream()
                    .gather(Gatherers.windowFixed(VALUES_PER_CALL))
                    .toList()) {
                List<ByteString> identifying = batch.stream()
                        .flatMap(loss -> loss.identifiedBy().stream())
                        .toList();
                List<ByteString> alike = ask(order, id, identifying).stream()
                        .filter(own.read(identifying).getRowsList()::contains)
                        .map(Row::getKey)
                        .toList();
                for (Row older : ask(order, id, batch.stream().map(Loss::key).toList())) {
                    bytes += older.getSerializedSize();
                    if (bytes > MAX_BYTES
                            || batch.stream()
                                    .noneMatch(loss -> loss.key().equals(older.getKey())
                                            && alike.containsAll(loss.identifiedBy()))) {
                        return Optional.empty();
                    }
                    values.addRows(older);
                }
            }
            return Optional.of(values.build());
        } finally {
            var _ = call(order, ValuesRequest.newBuilder().setId(id).setIsLast(true));
        }
    }

    private List<Row> ask(Salvage order, long id, List<ByteString> keys) throws CallFailed {
        return call(order, ValuesRequest.newBuilder().setId(id).addAllKeys(keys))
                .getRowsList();
    }

    private Rows call(Salvage order, ValuesRequest.Builder request) throws CallFailed {
        return host.transport()
                .call(
                        Address.parse(order.getDonorAddress()),
                        VALUES,
                        request.setCopy(order.getDonor())
                                .setFamily(order.getFamily())
                                .build(),
                        Deadline.after(clock, CALL_TIMEOUT));
    }

    private Rows donate(ValuesRequest request) throws IOException, NotApplied {
        StateFolder copy = scratchFor(request.getCopy(), request.getId());
        if (request.getIsLast()) {
            FileTree.delete(copy.path());
            return Rows.getDefaultInstance();
        }
        if (Files.notExists(copy.path())) {
            synchronized (copies.replicas()) {
                copies.copy(request.getCopy(), Rows.getDefaultInstance(), request.getFamily(), copy.path());
            }
        }
        return new LostValues(copy).read(request.getKeysList());
    }

    private StateFolder scratchFor(CopyEntry copy, long id) throws IOException {
        Path scratch = Files.createDirectories(ReplicaMender.scratchOf(host));
        return new StateFolder(
                GroupId.of(copy.getGroup()), scratch.resolve("salvage-" + Long.toHexString(id)), host.memory());
    }
}
