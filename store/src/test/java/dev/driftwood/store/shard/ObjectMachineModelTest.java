package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.MemoryShard.KEEP_REPLACED;
import static dev.driftwood.store.shard.MemoryShard.TICKET_LIFE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Writes are prepared, and then arrive late, in any order and any number of times, while the clock moves, the roster
 * changes and the collector deletes all that it may. A map of strings says what every read must return.
 */
class ObjectMachineModelTest {
    private static final List<String> KEYS = List.of("a", "a/b", "a\0");
    private static final int STEPS = 150;

    private record Prepared(String key, Write.Builder write, String text, Optional<Long> ifVersion) {}

    private record Kept(String key, long version, String text, long replacedAt) {}

    private static final class World {
        final MemoryShard shard = new MemoryShard();
        final List<Prepared> prepared = new ArrayList<>();
        final Map<Ticket, WriteResult> results = new HashMap<>();
        final Map<String, String> texts = new HashMap<>();
        final Map<String, Long> versions = new HashMap<>();
        final List<Kept> replaced = new ArrayList<>();
    }

    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void everyWriteAppliesOnceAndEveryKeptVersionReadsBack(@ForAll long seed) {
        Random random = new Random(seed);
        World world = new World();
        for (int step = 0; step < STEPS; step++) {
            switch (random.nextInt(10)) {
                case 0 -> world.shard.age(random.nextLong(KEEP_REPLACED));
                case 1 -> world.shard.rosterIndex += random.nextInt(2);
                case 2, 3, 4 -> world.prepared.add(prepare(world, random));
                default -> deliverOne(world, random);
            }
            world.shard.sweep();
            checkReads(world, random);
        }

        KEYS.forEach(world.shard::delete);
        world.shard.age(TICKET_LIFE + 1);
        world.shard.sweep();
        assertThat(world.shard.table.size()).as("only the shard's own state").isOne();
        assertThat(world.shard.files).isEmpty();
    }

    private static Prepared prepare(World world, Random random) {
        String key = KEYS.get(random.nextInt(KEYS.size()));
        String text = random.ints(random.nextInt(random.nextBoolean() ? 4 : 3000), 'a', 'z')
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        int kind = random.nextInt(6);
        if (kind == 1 && random.nextBoolean()) {
            return prepareShared(world, key, random);
        }
        Optional<Long> ifVersion =
                Optional.ofNullable(world.versions.get(key)).filter(_ -> kind < 2 && random.nextBoolean());
        Condition condition = ifVersion.<Condition>map(Condition.VersionIs::new).orElse(Condition.ALWAYS);
        Write.Builder write = switch (kind) {
            case 0 -> MemoryShard.deleting(key, condition);
            case 1 -> MemoryShard.putting(key, text, condition);
            default -> MemoryShard.appending(key, text);
        };
        if (kind > 0 && random.nextInt(3) == 0) {
            world.shard.uploaded(write);
        }
        return new Prepared(key, write.setTicket(world.shard.ticket()), text, ifVersion);
    }

    private static Prepared prepareShared(World world, String key, Random random) {
        String text = "popular " + random.nextInt(2);
        Write.Builder write = MemoryShard.putting(key, text, Condition.ALWAYS);
        ByteString bytes = write.getPut().getInline();
        write.getPutBuilder()
                .getSharedBuilder()
                .setSha256(bytes)
                .setSize(bytes.size())
                .setBytes(random.nextBoolean() ? bytes : ByteString.EMPTY);
        return new Prepared(key, write.setTicket(world.shard.ticket()), text, Optional.empty());
    }

    private static void deliverOne(World world, Random random) {
        int count = world.prepared.size();
        if (count == 0) {
            return;
        }
        Prepared sent = world.prepared.get(random.nextInt(random.nextBoolean() ? Math.max(0, count - 3) : 0, count));
        Applied applied = world.shard.send(sent.write());
        if (applied.hasRefusal()) {
            return;
        }
        WriteResult result = WriteResultCodec.decode(applied.getResult());
        WriteResult earlier = world.results.putIfAbsent(sent.write().getTicket(), result);
        if (earlier == null) {
            applyToModel(world, sent, result);
        } else {
            assertThat(result).isEqualTo(earlier);
        }
    }

    private static void applyToModel(World world, Prepared sent, WriteResult result) {
        String before = world.texts.get(sent.key());
        long lastVersion = world.versions.getOrDefault(sent.key(), 0L);
        if (sent.ifVersion().isPresent() && (before == null || sent.ifVersion().get() != lastVersion)) {
            assertThat(result).isEqualTo(new WriteResult.ConditionFailed(before != null));
            return;
        }
        long version = ((WriteResult.Written) result).version();
        assertThat(version).isGreaterThan(lastVersion);
        world.versions.put(sent.key(), version);
        if (before != null) {
            world.replaced.add(new Kept(sent.key(), lastVersion, before, world.shard.clock()));
        }
        switch (sent.write().getChangeCase()) {
            case PUT -> world.texts.put(sent.key(), sent.text());
            case APPEND -> world.texts.merge(sent.key(), sent.text(), String::concat);
            default -> world.texts.remove(sent.key());
        }
    }

    private static void checkReads(World world, Random random) {
        for (String key : KEYS) {
            assertThat(world.shard.read(key)).isEqualTo(Optional.ofNullable(world.texts.get(key)));
        }
        for (Kept old : world.replaced) {
            int offset = random.nextInt(old.text().length() + 1);
            boolean kept = world.shard.clock() - old.replacedAt() < KEEP_REPLACED;
            assertThat(world.shard.read(old.key(), old.version(), offset))
                    .isEqualTo(Optional.of(old.text().substring(offset)).filter(_ -> kept));
        }
    }
}
