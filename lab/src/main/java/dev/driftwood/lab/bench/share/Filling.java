package dev.driftwood.lab.bench.share;

import com.google.protobuf.MessageLite;
import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.wire.Allowance;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.TracedHop;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.state.MachineRegistry;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.RocksMemoryBudget;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.file.BlockChecksums;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Gives a stopped node, which has taken no request yet, its {@link Holdings}, as a day of traffic would have left them. */
public final class Filling implements AutoCloseable {
    /** As a home keeps them. The records of the first expire when the next one begins. */
    static final int PERIODS = 24 * 6 + 2;

    /** Each shard remembers a mark and a last write from every home of the target cluster. */
    private static final int HOMES = 2400;

    private static final long MEMORY_BYTES = 1 << 30;
    private static final int COMMANDS_PER_ENTRY = 256;
    private static final ReplicatedMachine HOME = new HomeMachine(TriggerDeliveries::new);
    private static final ReplicatedMachine OBJECTS = new ObjectMachine(new ObjectHeat(() -> 0));

    private final Holdings holdings;
    private final ClusterMap map;
    private final BlobStore blobStore;
    private final RocksMemoryBudget memory = new RocksMemoryBudget(MEMORY_BYTES, System::nanoTime);
    private final MachineRegistry machines = new MachineRegistry();
    private final Map<ShardId, Feed> feeds = new HashMap<>();

    private final class Feed {
        final ShardId shard;
        final ReplicaDatabase state;
        final List<Command> commands = new ArrayList<>();
        long nextSequence;

        Feed(ShardId shard, ReplicaDatabase state) {
            this.shard = shard;
            this.state = state;
        }

        void add(ReplicatedMachine machine, MessageLite.Builder body) {
            commands.add(Command.newBuilder()
                    .setMachine(machine.id().value())
                    .setBody(body.build().toByteString())
                    .build());
        }

        /** The state stays at its entry, so that the log still fits it. */
        void apply() {
            commands.stream()
                    .gather(Gatherers.windowFixed(COMMANDS_PER_ENTRY))
                    .forEach(entry -> state.apply(
                            state.applied().getTerm(), state.applied().getIndex(), entry, machines));
            commands.clear();
        }
    }

    private Filling(LabNode node, Holdings holdings) throws IOException {
        this.holdings = holdings;
        map = new MapCache(node.dataDir()).current();
        blobStore = new BlobStore(node.dataDir().resolve("objects"), 0);
        List.of(HOME, OBJECTS).forEach(machines::register);
        Path groups = Identity.open(node.dataDir(), node.name()).stateDir().resolve("groups");
        for (Shard shard : map.shards()) {
            feeds.put(
                    shard.id(),
                    new Feed(
                            shard.id(),
                            new ReplicaDatabase(
                                    shard.id(), groups.resolve(shard.id().value() + "/state"), memory)));
        }
    }

    /** For a cluster of one node, which is left stopped. */
    public static void fillNew(LocalCluster cluster, Holdings holdings) {
        cluster.start().killAll();
        fill(cluster.nodes().getFirst(), holdings);
        cluster.start();
        Retrying.untilOk(Duration.ofMinutes(5), () -> cluster.client().createBucket(Holdings.BUCKET));
        cluster.killAll();
    }

    private static void fill(LabNode node, Holdings holdings) {
        try (var filling = new Filling(node, holdings)) {
            for (int period = 0; period < PERIODS; period++) {
                filling.fill(period);
            }
            for (Feed feed : filling.feeds.values()) {
                // Past every upload's life, so that the sweeper has to look each file up.
                var tick = Tick.newBuilder().setElapsedMillis(Duration.ofDays(1).toMillis());
                feed.add(OBJECTS, dev.driftwood.store.wire.Command.newBuilder().setTick(tick));
                feed.apply();
                feed.state.flush();
            }
        } catch (IOException | NotApplied e) {
            throw new CommandException("cannot fill " + node + ": " + e, e);
        }
    }

    static int firstOf(int period, int count) {
        return (int) ((long) count * period / PERIODS);
    }

    private void fill(int period) {
        for (Feed feed : feeds.values()) {
            var command = dev.driftwood.invocation.wire.Command.newBuilder();
            command.getExpireBuilder().setPeriod(period).setPeriodsKept(PERIODS);
            feed.add(HOME, command);
        }
        feedEach(period, holdings.objects(), holdings::name, this::addObject);
        feedEach(period, holdings.records(), holdings::id, this::addRecord);
    }

    private void feedEach(int period, int count, IntFunction<String> keyOf, BiConsumer<Feed, Integer> add) {
        IntStream.range(firstOf(period, count), firstOf(period + 1, count))
                .parallel()
                .boxed()
                .collect(Collectors.groupingBy(number -> map.shardFor(keyOf.apply(number))))
                .entrySet()
                .stream()
                .toList()
                .parallelStream()
                .forEach(part -> {
                    Feed feed = Objects.requireNonNull(feeds.get(part.getKey()));
                    part.getValue().forEach(number -> add.accept(feed, number));
                    feed.apply();
                });
    }

    private void addObject(Feed feed, int number) {
        SplittableRandom random = holdings.random(~number);
        var name = ObjectName.parse(holdings.name(number));
        Ticket ticket = Ticket.newBuilder()
                .setKeyHash(name.hash().value())
                .setNonce(random.nextLong())
                .build();
        byte[] content = holdings.content(number);
        var sums = new BlockChecksums(ticket);
        sums.add(ByteBuffer.wrap(content));
        ByteBuffer trailer = sums.trailer();
        Path path = blobStore.pathOf(ticket);
        Folders.create(path.resolveSibling(""));
        Folders.write(
                path,
                ByteBuffer.allocate(content.length + trailer.remaining())
                        .put(content)
                        .put(trailer)
                        .array());

        var write = Write.newBuilder()
                .setName(name.toString())
                .setNumbered(WriteCommands.numbered(new WriteId(-1 - number % HOMES, number, 0), number))
                .setContentType("image/jpeg")
                .setModifiedMillis(System.currentTimeMillis())
                .setPut(Content.newBuilder()
                        .setFile(StoredFile.newBuilder().setTicket(ticket).setSize(content.length))
                        .setEtag(hex(random, 16))
                        .setSyncedTo(feed.state.context().roster().index()));
        feed.add(OBJECTS, dev.driftwood.store.wire.Command.newBuilder().setWrite(write));
    }

    /** A thumbnail: it opened and read one object, and wrote another. */
    private void addRecord(Feed feed, int number) {
        SplittableRandom random = holdings.random(number).split();
        String source = holdings.name(random.nextInt(holdings.objects()));
        String output = "thumbnails/" + hex(random, 16) + ".jpg";
        var accept = dev.driftwood.invocation.wire.Command.newBuilder();
        accept.getAcceptBuilder()
                .setRequest(Request.newBuilder()
                        .setId(holdings.id(number))
                        .setArguments(source + output)
                        .setSeed(random.nextLong())
                        .setTimeMillis(System.currentTimeMillis())
                        .setGateway(anyNode(random))
                        .setCode(Code.newBuilder()
                                .setFunction("thumbnail")
                                .setVersion(1)
                                .setHash(hex(holdings.random(0), 32))
                                .setLimits(Allowance.newBuilder()
                                        .setMemoryBytes(256 << 20)
                                        .setCpuMillis(10_000))));

        var ending = Ending.newBuilder().setResult(holdings.result(number)).setCpuMicros(random.nextInt(200_000));
        Map.of("open", source, "read", source, "write", output)
                .forEach((effect, key) -> ending.addTrace(TracedHop.newBuilder()
                        .setEffect(effect)
                        .setKey(key)
                        .setNode("s" + random.nextInt(600))
                        .setPlacement("ship")
                        .setContinuationBytes(random.nextInt(300_000))
                        .setAtMicros(random.nextInt(300_000))));
        accept.getAcceptBuilder()
                .getFirstBuilder()
                .getPlanBuilder()
                .getRoundBuilder()
                .setPhase(CommitRound.Phase.DIRECT)
                .setEnding(ending)
                .addKeysBuilder()
                .setName(output);
        feed.add(HOME, accept);

        var finish = dev.driftwood.invocation.wire.Command.newBuilder();
        // A shard that has neither split nor been revived names its series by its own number.
        finish.getAddresseeBuilder().setSeries(feed.shard.value()).setSequence(feed.nextSequence++);
        finish.getFinishBuilder().addVersions(1).addSizes(0);
        feed.add(HOME, finish);
    }

    private String anyNode(SplittableRandom random) {
        int node = random.nextInt(600);
        return "s" + node + "-" + hex(holdings.random(node), 8);
    }

    private static String hex(SplittableRandom random, int bytes) {
        var drawn = new byte[bytes];
        random.nextBytes(drawn);
        return HexFormat.of().formatHex(drawn);
    }

    @Override
    public void close() {
        feeds.values().forEach(feed -> feed.state.close());
        memory.close();
    }
}
