package dev.driftwood.cluster.consensus.witness;

import dev.driftwood.cluster.Chore;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.SealedFile;
import dev.driftwood.cluster.consensus.wire.Progress;
import dev.driftwood.cluster.consensus.wire.RecallRequest;
import dev.driftwood.cluster.consensus.wire.Recollection;
import dev.driftwood.cluster.consensus.wire.Testify;
import dev.driftwood.cluster.consensus.wire.Testimony;
import dev.driftwood.cluster.consensus.wire.Witnessed;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.MapCache;
import dev.driftwood.cluster.transport.Address;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.Caller;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Rpc;
import dev.driftwood.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node as a witness of others: one small file for each disk that has testified to it. It serves whether or not its
 * own disk has been cleared yet, which is what lets a whole cluster start at once. Records are never dropped, since a
 * backup of any age may turn up.
 */
final class WitnessBook implements AutoCloseable {
    static final Rpc<Testify, Witnessed> TESTIFY =
            Rpc.of("witness.testify", Lane.CONSENSUS, Testify.parser(), Witnessed.parser());
    static final Rpc<RecallRequest, Recollection> RECALL =
            Rpc.of("witness.recall", Lane.CONSENSUS, RecallRequest.parser(), Recollection.parser());

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(400);
    private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(1);

    private final Path folder;
    private final MapCache maps;
    private final Vigils vigils = new Vigils(System::nanoTime);
    private final Chore watch = new Chore("vigil", LOOK_INTERVAL, this::lookAtTheQuiet);
    private final Transport transport;
    private final Sightings sightings;
    private final Supplier<List<Progress>> ownReplicas;
    private final Map<NodeId, Page> pages = new ConcurrentHashMap<>();
    private volatile boolean closed;

    WitnessBook(
            Path folder, Transport transport, MapCache maps, Sightings sightings, Supplier<List<Progress>> ownReplicas)
            throws IOException {
        this.folder = Files.createDirectories(folder);
        SealedFile.syncFolder(folder.resolveSibling(""));
        this.transport = transport;
        this.maps = maps;
        this.sightings = sightings;
        this.ownReplicas = ownReplicas;
        transport.serve(TESTIFY, this::witness);
        transport.serve(RECALL, this::recall);
        watch.start();
    }

    /** Waits for writes under way, since the folder may be moved next. */
    @Override
    public void close() {
        closed = true;
        watch.close();
        pages.values().forEach(Page::awaitIdle);
    }

    private Witnessed witness(Testify request, Caller caller) throws CallFailed, IOException {
        if (!request.getPassTo().isEmpty()) {
            Testify onward = request.toBuilder().clearPassTo().build();
            return transport.call(Address.parse(request.getPassTo()), TESTIFY, onward, caller.deadline());
        }
        Testimony testimony = request.getTestimony();
        NodeId subject = NodeId.parse(testimony.getSubject());
        long counter = pageOf(subject).keep(testimony);
        vigils.testified(subject, testimony.getCounter(), request.getAnswered());
        return Witnessed.newBuilder()
                .setCounter(counter)
                .setWitness(transport.self().toString())
                .build();
    }

    private Recollection recall(RecallRequest request, Caller caller) throws IOException {
        boolean keptVigil = vigils.isUnbroken(caller.node(), Duration.ofNanos(request.getWaitingNanos()));
        Testimony witnessed = pageOf(caller.node()).latest();
        Recollection seen = sightings.of(caller.node());
        return seen.toBuilder()
                .setCounter(Math.max(seen.getCounter(), witnessed.getCounter()))
                .setKeptVigil(keptVigil)
                .setNode(transport.self().toString())
                .setEpoch(maps.current().epoch())
                .addAllPromised(witnessed.getReplicasList())
                .addAllOwn(ownReplicas.get().stream()
                        .filter(replica -> request.getGroupsList().contains(replica.getGroup()))
                        .toList())
                .build();
    }

    private void lookAtTheQuiet() {
        for (NodeId subject : vigils.due()) {
            maps.addressOf(subject)
                    .ifPresent(address -> Thread.startVirtualThread(() ->
                            vigils.look(subject, () -> transport.isPortClosed(address, Deadline.after(LOOK_TIMEOUT)))));
        }
    }

    private Page pageOf(NodeId subject) {
        return pages.computeIfAbsent(subject, _ -> new Page(folder.resolve(subject.toString())));
    }

    private final class Page {
        private final Path path;
        private @Nullable Register register;

        Page(Path path) {
            this.path = path;
        }

        synchronized Testimony latest() throws IOException {
            Optional<byte[]> saved =
                    register != null || Files.exists(path) ? register().value() : Optional.empty();
            return saved.isPresent() ? Testimony.parseFrom(saved.get()) : Testimony.getDefaultInstance();
        }

        synchronized long keep(Testimony testimony) throws IOException {
            long known = latest().getCounter();
            if (testimony.getCounter() > known) {
                register().write(testimony.toByteArray());
            }
            return Math.max(known, testimony.getCounter());
        }

        synchronized void awaitIdle() {
            register = null;
        }

        private Register register() throws IOException {
            if (closed) {
                throw new IOException("this witness is closing");
            }
            if (register == null) {
                register = new Register(path);
            }
            return register;
        }
    }
}
