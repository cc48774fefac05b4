package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** A table in memory, for tests and simulators that drive a machine without a log or a disk. */
public final class MemoryTable implements Table {
    private final NavigableMap<ByteString, ByteString> entries =
            new ConcurrentSkipListMap<>(ByteString.unsignedLexicographicalComparator());
    private final Map<MachineId, MemoryTable> others = new HashMap<>();

    private final Set<ByteString> lost = ConcurrentHashMap.newKeySet();

    private Optional<ByteString> lastReliedOn = Optional.empty();
    private boolean isEntryFull;
    private FormatVersion commandFormat = FormatVersion.current();

    /** It holds from now on, also for the tables that are reached through {@link #of}. */
    public void takeCommandsFrom(FormatVersion format) {
        commandFormat = format;
    }

    @Override
    public FormatVersion commandFormat() {
        return commandFormat;
    }

    /** From now on each command finds its entry full, and so takes the smallest step that it can. */
    public void fillEveryEntry() {
        isEntryFull = true;
    }

    @Override
    public boolean isEntryFull() {
        return isEntryFull;
    }

    /** An independent table with the same entries, as a snapshot would give. */
    public MemoryTable copy() {
        var copy = new MemoryTable();
        copy.entries.putAll(entries);
        copy.lost.addAll(lost);
        others.forEach((machine, table) -> copy.others.put(machine, table.copy()));
        return copy;
    }

    @Override
    public void relyOn(ByteString key) {
        lastReliedOn = Optional.of(key);
    }

    public Optional<ByteString> lastReliedOn() {
        return lastReliedOn;
    }

    /** What reading a lost value throws. */
    public static final class LostValue extends RuntimeException {}

    /** As if every blob file were gone. */
    public void loseLongValues() {
        entries.forEach((key, value) -> {
            if (value.size() >= LONG_VALUE_BYTES) {
                lost.add(key);
            }
        });
    }

    public boolean hasLostValues() {
        return !lost.isEmpty();
    }

    public int size() {
        return entries.size();
    }

    @Override
    public Optional<ByteString> get(ByteString key) {
        return find(key).map(Entry::value);
    }

    @Override
    public Optional<Entry> find(ByteString key) {
        return Optional.ofNullable(entries.get(key)).map(value -> entry(Map.entry(key, value)));
    }

    @Override
    public Optional<Entry> floor(ByteString key) {
        return Optional.ofNullable(entries.floorEntry(key)).map(this::entry);
    }

    @Override
    public Iterable<Entry> scan(ByteString from, ByteString to) {
        return () -> between(from, to).iterator();
    }

    @Override
    public void put(ByteString key, ByteString value) {
        entries.put(key, value);
        lost.remove(key);
    }

    @Override
    public void delete(ByteString key) {
        entries.remove(key);
        lost.remove(key);
    }

    @Override
    public MemoryTable of(MachineId machine) {
        MemoryTable other = others.computeIfAbsent(machine, _ -> new MemoryTable());
        other.commandFormat = commandFormat;
        return other;
    }

    private Stream<Entry> between(ByteString from, ByteString to) {
        var order = ByteString.unsignedLexicographicalComparator();
        return entries.tailMap(from, true).entrySet().stream()
                .takeWhile(entry -> to.isEmpty() || order.compare(entry.getKey(), to) < 0)
                .map(this::entry);
    }

    private Entry entry(Map.Entry<ByteString, ByteString> entry) {
        return new Entry(
                entry.getKey(),
                entry.getValue(),
                lost.contains(entry.getKey()) ? Optional.of(new LostValue()) : Optional.empty());
    }
}
