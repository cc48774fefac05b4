package dev.driftwood.store.commit;

import dev.driftwood.store.object.ObjectName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What takes effect together, or not at all.
 *
 * @param changes one for each key
 * @param inputs what the writer has read. No put or delete replaces a version that was made from a later state of one of these
 * @param causes the subscriptions whose deliveries led to these writes, by which the outbox stops a loop
 * @param turnHolder as in the writer's {@link KeyLock}s, or 0
 * @param inLine the append for which that holder has a place in a line, if any
 * @param memory pays for what is loaded to prepare them
 */
public record ChangeSet(
        List<Change> changes,
        TransactionReadSet inputs,
        List<Long> causes,
        long turnHolder,
        Optional<InLine> inLine,
        Memory memory) {
    /** @param predictedSize what the key's size must be before the append, if that was predicted */
    public record InLine(ObjectName name, OptionalLong predictedSize) {}

    /** The writer's heap. What is taken stays so until the commit has ended. */
    @FunctionalInterface
    public interface Memory {
        /** It may wait, and throws if there is no room. A negative number gives so much back. */
        void take(long bytes);
    }

    public static final ChangeSet EMPTY = of(List.of());

    public ChangeSet {
        if (changes.stream().map(Change::name).distinct().count() != changes.size()) {
            throw new IllegalArgumentException("a key has several changes");
        }
    }

    /** For changes that keep no metadata of other versions. */
    public ChangeSet(
            List<Change> changes,
            TransactionReadSet inputs,
            List<Long> causes,
            long turnHolder,
            Optional<InLine> inLine) {
        this(changes, inputs, causes, turnHolder, inLine, _ -> {});
    }

    public ChangeSet(List<Change> changes, Map<ObjectName, KeyStamp> inputs, List<Long> causes, long turnHolder) {
        this(changes, () -> inputs, causes, turnHolder, Optional.empty());
    }

    public static ChangeSet of(List<Change> changes) {
        return new ChangeSet(changes, Map.of(), List.of(), 0);
    }
}
