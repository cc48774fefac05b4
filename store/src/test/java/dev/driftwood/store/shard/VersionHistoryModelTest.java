package dev.driftwood.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.Refusal;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a shard with S3's rules for versions, written as a list, over seeded runs. */
class VersionHistoryModelTest {
    private static final List<String> KEYS = List.of("a", "a\0", "a/b", "ab", "é", "z");

    /** @param text nothing for a delete marker */
    private record Kept(long id, Optional<String> text) {}

    private record Opened(String key, long number, String text) {}

    /** @param until the shard's clock when it may go */
    private record Deleted(Opened version, long until) {}

    private static final long KEEP_DELETED = 150;

    private final MemoryShard shard = new MemoryShard();
    private final List<Deleted> deleted = new ArrayList<>();
    private final Map<String, List<Kept>> model = new HashMap<>();
    private final List<Opened> opened = new ArrayList<>();
    private final Map<String, Long> lastNumbers = new HashMap<>();
    private Versioning mode = Versioning.UNVERSIONED;
    private long revision = 1;

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyVersionStaysWholeUntilItIsDeletedAndThenLeavesNothing(int seed) {
        var random = new Random(seed);
        for (int step = 0; step < 300; step++) {
            String key = KEYS.get(random.nextInt(1 + seed % KEYS.size()));
            act(random, key);
            check(shard, key);
            opened.forEach(pin -> assertThat(shard.read(pin.key(), pin.number(), 0))
                    .as("what a reader has opened is whole or gone")
                    .isIn(Optional.of(pin.text()), Optional.empty()));
            deleted.removeIf(kept -> kept.until() <= shard.clock());
            deleted.stream()
                    .map(Deleted::version)
                    .forEach(kept -> assertThat(shard.read(kept.key(), kept.number(), 0))
                            .as("what a delete has removed")
                            .contains(kept.text()));
        }
        Scanned listed = shard.view()
                .scan(Scan.newBuilder()
                        .setPrefix("box/")
                        .setLimit(100)
                        .setWithHistory(true)
                        .build());
        assertThat(listed.getEntriesList())
                .map(entry -> entry.getName().toStringUtf8())
                .containsExactlyElementsOf(KEYS.stream()
                        .sorted()
                        .filter(key -> !versionsOf(key).isEmpty())
                        .map(key -> "box/" + key)
                        .toList());

        for (MemoryShard half : List.of(shard, shard.split())) {
            half.age(MemoryShard.TICKET_LIFE + 1);
            for (String key : KEYS.stream().filter(half::owns).toList()) {
                check(half, key);
                versionsOf(key)
                        .forEach(kept -> send(
                                half,
                                MemoryShard.deleting(key, Condition.ALWAYS).setVersionId(kept.id())));
            }
            // A chain that only links have kept goes one turn after them.
            while (half.table.size() > 2 && half.clock() < 10_000) {
                half.age(MemoryShard.TICKET_LIFE + 1);
            }
            assertThat(half.table.size()).as("the state and the fence").isEqualTo(2);
        }
    }

    @Test
    void aWriterThatHasNotLearntOfVersioningIsRefusedOnceAnotherHas() {
        Write.Builder late = MemoryShard.putting("a", "late", Condition.ALWAYS)
                .setTicket(shard.ticket())
                .setAdmittedBy(SegmentRevision.newBuilder().setRevision(revision++));
        mode = Versioning.ENABLED;
        send(shard, MemoryShard.deleting("a", Condition.ALWAYS));

        assertThat(shard.send(late).getRefusal()).isEqualTo(Refusal.FENCED);
    }

    @Test
    void onlyADeleteThatRemovesAnObjectIsAnEvent() {
        mode = Versioning.ENABLED;
        Supplier<Write.Builder> watchedDelete = () -> MemoryShard.deleting("a", Condition.ALWAYS)
                .setNotify(Notify.newBuilder().addSubscriptions(7));
        long marker = send(shard, watchedDelete.get()).versionId();
        send(shard, watchedDelete.get().setVersionId(marker));
        assertThat(shard.table.of(OutboxMachine.ID).scanPrefix(ByteString.EMPTY))
                .isEmpty();

        send(shard, MemoryShard.putting("a", "text", Condition.ALWAYS));
        send(shard, watchedDelete.get());
        assertThat(shard.table.of(OutboxMachine.ID).scanPrefix(ByteString.EMPTY))
                .isNotEmpty();
    }

    private void act(Random random, String key) {
        String text = Integer.toString(random.nextInt(1 << random.nextInt(1, 30)));
        UnaryOperator<Write.Builder> place = random.nextInt(3) == 0 ? shard::uploaded : UnaryOperator.identity();
        switch (random.nextInt(14)) {
            case 0, 1 -> make(key, place.apply(MemoryShard.putting(key, text, Condition.ALWAYS)), Optional.of(text));
            case 2, 3, 4 ->
                make(
                        key,
                        place.apply(MemoryShard.appending(key, text)),
                        Optional.of(current(key).orElse("") + text));
            case 5 -> {
                versionsOf(key).stream()
                        .filter(kept -> kept.id() == 0 && kept.text().isPresent() && mode != Versioning.ENABLED)
                        .forEach(kept -> deleted.add(new Deleted(
                                new Opened(
                                        key,
                                        lastNumberOfNullVersion(key),
                                        kept.text().orElseThrow()),
                                shard.clock() + KEEP_DELETED)));
                make(key, MemoryShard.deleting(key, Condition.ALWAYS), Optional.empty());
            }
            case 8, 9 -> {
                List<Opened> sources = Stream.concat(
                                deleted.stream()
                                        .map(Deleted::version)
                                        .filter(kept -> kept.key().equals(key)),
                                versionsOf(key).stream()
                                        .filter(kept -> kept.text().isPresent())
                                        .map(kept -> opened(key, kept)))
                        .toList();
                if (!sources.isEmpty()) {
                    Opened source = sources.get(random.nextInt(sources.size()));
                    make(key, MemoryShard.puttingBack(key, source.number()), Optional.of(source.text()));
                }
            }
            case 6 -> {
                shard.age(random.nextInt(40), KEEP_DELETED);
                shard.sweep();
                opened.removeIf(pin -> shard.read(pin.key(), pin.number(), 0).isEmpty());
            }
            case 7 -> {
                mode = random.nextInt(3) == 0 ? Versioning.SUSPENDED : Versioning.ENABLED;
                revision++;
            }
            default -> {
                List<Kept> versions = versionsOf(key);
                long id = versions.isEmpty()
                        ? 0
                        : versions.remove(random.nextBoolean() ? 0 : random.nextInt(versions.size()))
                                .id();
                note(
                        key,
                        send(shard, MemoryShard.deleting(key, Condition.ALWAYS).setVersionId(id)));
            }
        }
    }

    private long lastNumberOfNullVersion(String key) {
        ByteString name = ByteString.copyFromUtf8("box/" + key);
        return new KeyHistory(shard.table, name)
                .find(0, KeyHead.read(shard.table, shard.view()::state, name).head())
                .orElseThrow()
                .getNumber();
    }

    private Opened opened(String key, Kept kept) {
        Locate byId = Locate.newBuilder()
                .setName("box/" + key)
                .setVersionId(kept.id())
                .build();
        return new Opened(
                key,
                shard.view().locate(byId).getVersion().getNumber(),
                kept.text().orElseThrow());
    }

    private void make(String key, Write.Builder write, Optional<String> text) {
        WriteResult.Written written = send(shard, write);
        assertThat(written.versionId()).isEqualTo(mode == Versioning.ENABLED ? written.version() : 0);
        versionsOf(key).removeIf(kept -> kept.id() == written.versionId());
        if (text.isPresent() || mode != Versioning.UNVERSIONED) {
            versionsOf(key).addFirst(new Kept(written.versionId(), text));
        }
        note(key, written);
    }

    private void note(String key, WriteResult.Written written) {
        if (written.version() != 0) {
            assertThat(written.version()).isGreaterThan(lastNumbers.getOrDefault(key, 0L));
            lastNumbers.put(key, written.version());
            current(key).ifPresent(text -> opened.add(new Opened(key, written.version(), text)));
        }
    }

    private void check(MemoryShard holder, String key) {
        assertThat(holder.read(key)).isEqualTo(current(key));
        Locate head = Locate.newBuilder().setName("box/" + key).build();
        List<Version> history = holder.view()
                .locate(head.toBuilder()
                        .setHistoryLimit(1000)
                        .setHistoryBefore(Long.MAX_VALUE)
                        .build())
                .getHistoryList();
        assertThat(history)
                .map(KeyHistory::idOf)
                .containsExactlyElementsOf(
                        versionsOf(key).stream().map(Kept::id).toList());
        assertThat(history)
                .allMatch(version -> (version.getNoncurrentMillis() == 0) == version.equals(history.getFirst()));
        history.stream()
                .limit(1)
                .forEach(latest -> assertThat(latest.getNumber()).isEqualTo(lastNumbers.get(key)));
        for (Kept kept : versionsOf(key)) {
            Version found = holder.view()
                    .locate(head.toBuilder().setVersionId(kept.id()).build())
                    .getVersion();
            assertThat(holder.read(key, found.getNumber(), 0)).isEqualTo(kept.text());
        }
    }

    private WriteResult.Written send(MemoryShard to, Write.Builder write) {
        return (WriteResult.Written) to.result(write.setTicket(to.ticket())
                .setVersioning(mode)
                .setAdmittedBy(SegmentRevision.newBuilder().setRevision(revision)));
    }

    private Optional<String> current(String key) {
        return versionsOf(key).stream().findFirst().flatMap(Kept::text);
    }

    private List<Kept> versionsOf(String key) {
        return model.computeIfAbsent(key, _ -> new ArrayList<>());
    }
}
