package dev.driftwood.replication.witness;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FatalError;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.RecallRequest;
import dev.driftwood.replication.wire.Recollection;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Witnessed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The real clock, transport and disk. A witness's reply is taken on the event loop, and every other callback has a virtual thread. */
final class RealWitnessEnvironment implements WitnessEnvironment, AutoCloseable {
    private static final Rpc<Testify, Witnessed> TESTIFY =
            Rpc.of("witness.testify", TrafficClass.CONSENSUS, Testify.parser(), Witnessed.parser());
    private static final Rpc<RecallRequest, Recollection> RECALL =
            Rpc.of("witness.recall", TrafficClass.CONSENSUS, RecallRequest.parser(), Recollection.parser());

    private final Identity identity;
    private final Transport transport;
    private final MapCache maps;
    private final List<Address> seeds;
    private final Supplier<List<Progress>> replicas;
    private final BootScopedFile bootFile;
    private final DiskRollbackCounter outsideCounter;
    private final Map<String, DoubleBufferedFile> registers = new ConcurrentHashMap<>();

    /** Shared by whatever runs the protocol's code, so that closing can wait for its writes. */
    private final ReadWriteLock running = new ReentrantReadWriteLock();

    private volatile boolean isOpen = true;

    RealWitnessEnvironment(
            Identity identity,
            Transport transport,
            MapCache maps,
            Witnesses.Settings settings,
            Supplier<List<Progress>> replicas)
            throws IOException {
        this.identity = identity;
        this.transport = transport;
        this.maps = maps;
        this.seeds = settings.seeds();
        this.replicas = replicas;
        this.bootFile = new BootScopedFile(identity.id());
        Files.createDirectories(identity.stateDir().resolve(WitnessService.FOLDER));
        ChecksummedFile.syncFolder(identity.stateDir());
        this.outsideCounter = new DiskRollbackCounter(settings.outsideCounter(), identity.id());
        identity.onRetirement(() -> {
            isOpen = false;
            synchronized (bootFile) {
                bootFile.delete();
            }
        });
    }

    void serve(WitnessService service) {
        transport.serve(
                TESTIFY,
                (request, caller) -> answer(
                        reply -> service.testify(request, caller.deadline().remaining(), reply), caller.deadline()));
        transport.serve(
                RECALL,
                (request, caller) -> answer(reply -> service.recall(caller.node(), request, reply), caller.deadline()));
    }

    boolean isOpen() {
        return isOpen;
    }

    /** Returns once nothing more will be written, since the folder may be moved next. */
    @Override
    public void close() {
        isOpen = false;
        running.writeLock().lock();
        try {
            registers.values().forEach(DoubleBufferedFile::close);
            registers.clear();
            outsideCounter.close();
            synchronized (bootFile) {
                bootFile.close();
            }
        } finally {
            running.writeLock().unlock();
        }
    }

    @Override
    public NodeId self() {
        return identity.id();
    }

    @Override
    public ClusterMap map() {
        return maps.current();
    }

    @Override
    public List<Progress> replicas() {
        return replicas.get();
    }

    @Override
    public void retire(String evidence) {
        identity.retire(evidence);
    }

    @Override
    public boolean isStarved() {
        return transport.lag().isStarved();
    }

    @Override
    public void noteConfirmation(Duration time) {
        transport.ownConfirmations().addRound(time);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        Deadline due = Deadline.after(delay);
        Thread.startVirtualThread(() -> {
            if (!due.hasPassed()) {
                due.pause(delay);
            }
            callBack(task);
        });
    }

    @Override
    public Address locate(NodeId member, Address listed) {
        return transport.locate(member, listed);
    }

    @Override
    public void testify(Address to, Testify request, Duration timeout, Consumer<Optional<Witnessed>> onReply) {
        Thread caller = Thread.currentThread();
        var _ = transport
                .callAsync(to, TESTIFY, request, Deadline.after(timeout))
                .whenComplete((reply, _) -> {
                    Runnable task = () -> callBack(() -> onReply.accept(Optional.ofNullable(reply)));
                    // The caller may be in the middle of a round, and must not be called back there.
                    if (Thread.currentThread().equals(caller)) {
                        Thread.startVirtualThread(task);
                    } else {
                        task.run();
                    }
                });
    }

    @Override
    public void recall(Address to, RecallRequest request, Duration timeout, Consumer<Optional<Recollection>> onReply) {
        var _ = transport
                .callAsync(to, RECALL, request, Deadline.after(timeout))
                .whenCompleteAsync(
                        (reply, _) -> callBack(() -> onReply.accept(Optional.ofNullable(reply))),
                        Thread::startVirtualThread);
    }

    @Override
    public List<Address> seeds() {
        return seeds.stream().filter(seed -> !seed.equals(transport.address())).toList();
    }

    @Override
    public int randomInt() {
        return new SecureRandom().nextInt();
    }

    @Override
    public Optional<byte[]> readBootFile() {
        synchronized (bootFile) {
            return bootFile.read();
        }
    }

    @Override
    public void writeBootFile(byte[] value) {
        synchronized (bootFile) {
            bootFile.replace(value);
        }
    }

    @Override
    public long birthmarkOf(String file) {
        return birthmark(file).value();
    }

    @Override
    public boolean isCopy(String file, long birthmark) {
        return !birthmark(file).fits(birthmark);
    }

    @Override
    public long counterOutside() {
        return outsideCounter.found();
    }

    @Override
    public void noteCounterOutside(long synced) {
        outsideCounter.note(synced);
    }

    private FileIdentity birthmark(String file) {
        try {
            return FileIdentity.of(identity.stateDir().resolve(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<byte[]> read(String file) {
        return Files.exists(identity.stateDir().resolve(file)) ? register(file).value() : Optional.empty();
    }

    @Override
    public void sync(String file, byte[] value, Runnable onSynced) {
        long began = nanoTime();
        if (file.equals(DiskGenerationFile.FILE)) {
            transport.ownDisk().time(() -> write(file, value));
        } else {
            write(file, value);
        }
        transport.ownConfirmations().addSync(Duration.ofNanos(nanoTime() - began));
        onSynced.run();
    }

    private void write(String file, byte[] value) {
        try {
            register(file).write(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gives the file its full size if it is new. */
    void create(String file) throws IOException {
        register(file).allocate();
    }

    /** The protocol uses each file from one thread at a time, so no file is opened twice. */
    private DoubleBufferedFile register(String file) {
        try {
            DoubleBufferedFile open = registers.get(file);
            if (open == null) {
                open = new DoubleBufferedFile(identity.stateDir().resolve(file));
                registers.put(file, open);
            }
            return open;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A record that cannot be written, as on a full disk, fails only this call. */
    private <R> R answer(Consumer<Consumer<Optional<R>>> handler, Deadline deadline) throws CallFailed, IOException {
        var reply = new CompletableFuture<Optional<R>>();
        try {
            if (runIfOpen(() -> handler.accept(reply::complete))) {
                var _ = TimeoutScheduler.await(reply, deadline);
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return reply.getNow(Optional.empty())
                .orElseThrow(() ->
                        new CallFailed.Refused("this node is closing, has an old disk, or cannot reach that witness"));
    }

    private void callBack(Runnable task) {
        try {
            runIfOpen(task);
        } catch (RuntimeException e) {
            throw FatalError.stop("cannot keep this disk witnessed", e);
        }
    }

    private boolean runIfOpen(Runnable task) {
        if (!running.readLock().tryLock()) {
            return false;
        }
        try {
            boolean wasOpen = isOpen;
            if (wasOpen) {
                task.run();
            }
            return wasOpen;
        } finally {
            running.readLock().unlock();
        }
    }
}
