package dev.driftwood.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Drives the real machine with no log, no disk and no clock. Objects are text, in the bucket {@code box}. */
public final class MemoryShard {
    static final long KEEP_REPLACED = 10;
    static final long TICKET_LIFE = 30;

    private static final Set<NodeId> VOTERS = Set.of(new NodeId("s0", 1), new NodeId("s1", 1), new NodeId("s2", 1));

    final MemoryTable table;
    final Map<Ticket, String> files = new HashMap<>();
    long rosterIndex;
    long index;

    private final ObjectMachine machine = new ObjectMachine(new ObjectHeat(() -> 0));
    private HashRange range;
    private long nonces;

    public MemoryShard() {
        this(HashRange.ALL, new MemoryTable());
    }

    private MemoryShard(HashRange range, MemoryTable table) {
        this.range = range;
        this.table = table;
    }

    /** Keeps the lower half of the hashes, and returns the shard that has the upper. */
    public MemoryShard split() {
        var upper = new MemoryShard(range.upperHalf(), table.copy());
        upper.files.putAll(files);
        upper.nonces = nonces;
        upper.rosterIndex = rosterIndex;
        range = range.lowerHalf();
        List.of(this, upper).forEach(half -> machine.narrow(half.table, half.context()));
        return upper;
    }

    public HashRange range() {
        return range;
    }

    public boolean owns(String key) {
        return range.contains(name(key).hash());
    }

    public ShardView view() {
        return new ShardView(table, range, new RecoveryEpoch(0));
    }

    public WriteResult put(String key, String text) {
        return result(putting(key, text, Condition.ALWAYS).setTicket(ticket()));
    }

    WriteResult append(String key, String text) {
        return result(appending(key, text).setTicket(ticket()));
    }

    WriteResult delete(String key) {
        return result(deleting(key, Condition.ALWAYS).setTicket(ticket()));
    }

    static Write.Builder putting(String key, String text, Condition condition) {
        return command(new Mutation.Put(name(key), ByteString.copyFromUtf8(text), Metadata.NONE, condition));
    }

    static Write.Builder appending(String key, String text) {
        return command(new Mutation.Append(name(key), ByteString.copyFromUtf8(text)));
    }

    static Write.Builder puttingBack(String key, long version) {
        return putting(key, "", Condition.ALWAYS).setContentOfVersion(version);
    }

    static Write.Builder deleting(String key, Condition condition) {
        return command(new Mutation.Delete(name(key), condition));
    }

    /** Moves a write's content into a file that was uploaded now, to the present roster. */
    Write.Builder uploaded(Write.Builder write) {
        Content.Builder content = write.hasAppend() ? write.getAppendBuilder() : write.getPutBuilder();
        Ticket ticket = ticket().toBuilder()
                .setKeyHash(KeyHash.of(write.getName()).value())
                .build();
        ByteString bytes = content.getInline();
        files.put(ticket, bytes.toStringUtf8());
        content.setFile(StoredFile.newBuilder().setTicket(ticket).setSize(bytes.size()))
                .setSyncedTo(rosterIndex);
        return write;
    }

    Ticket ticket() {
        return Ticket.newBuilder().setIssuedAt(clock()).setNonce(++nonces).build();
    }

    long clock() {
        return view().state().getClock();
    }

    WriteResult result(Write.Builder write) {
        return WriteResultCodec.decode(send(write).getResult());
    }

    Applied send(Write.Builder write) {
        return apply(Command.newBuilder().setWrite(write).build());
    }

    Applied apply(Command command) {

        return RowDecoder.parse(machine.apply(command.toByteString(), table, context()), Applied.parser());
    }

    /** Returns how many ticks it took to collect all that was due. */
    int age(long millis) {
        return age(millis, 0);
    }

    int age(long millis, long keepDeleted) {
        Command.Builder tick = tick(clock(), millis).toBuilder();
        tick.getTickBuilder().setKeepDeletedMillis(keepDeleted);
        int ticks = 1;
        while (apply(tick.build()).getMore()) {
            ticks++;
        }
        return ticks;
    }

    static Command tick(long from, long millis) {
        return Command.newBuilder()
                .setTick(Tick.newBuilder()
                        .setFrom(from)
                        .setElapsedMillis(millis)
                        .setKeepReplacedMillis(KEEP_REPLACED)
                        .setTicketLifeMillis(TICKET_LIFE))
                .build();
    }

    /** Deletes files as a holder's collector would. */
    void sweep() {
        view().garbageAmong(List.copyOf(files.keySet())).forEach(files::remove);
    }

    /** @param version 0 for the current one */
    Optional<String> read(String key, long version, int offset) {
        ByteString content = ByteString.EMPTY;
        while (true) {
            Located located = view().locate(Locate.newBuilder()
                    .setName(name(key).toString())
                    .setVersion(version)
                    .setOffset((long) offset + content.size())
                    .build());
            if (!located.hasVersion()) {
                return Optional.empty();
            }
            int before = content.size();
            for (Extent extent : located.getExtentsList()) {
                content = content.concat(bytesOf(extent).substring(offset + content.size() - (int) extent.getOffset()));
            }
            int length = (int) located.getVersion().getSize() - offset;
            if (content.size() >= length) {
                return Optional.of(content.substring(0, length).toStringUtf8());
            }
            assertThat(content.size()).as("the bytes found of %s", key).isGreaterThan(before);
        }
    }

    Optional<String> read(String key) {
        return read(key, 0, 0);
    }

    ApplyContext context() {
        return new ApplyContext(new ShardId(1), index, new CommittedMembers(rosterIndex, VOTERS, Set.of()), range);
    }

    private ByteString bytesOf(Extent extent) {
        return extent.hasFile()
                ? ByteString.copyFromUtf8(
                        Objects.requireNonNull(files.get(extent.getFile().getTicket()), "a named file was collected"))
                : extent.getInline();
    }

    private static Write.Builder command(Mutation mutation) {
        return WriteCommands.write(mutation, Instant.EPOCH);
    }

    private static ObjectName name(String key) {
        return new ObjectName("box", key);
    }
}
