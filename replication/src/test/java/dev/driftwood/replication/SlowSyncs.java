package dev.driftwood.replication;

import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.witness.Witnesses;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes the syncs that an election waits for take as long as a test likes. */
final class SlowSyncs {
    private SlowSyncs() {}

    /** The delay runs as a part of each sync of that node's ledger. */
    static void beforeLedger(Witnesses node, Runnable delay) throws ReflectiveOperationException {
        before(node, "ledger"::equals, delay);
    }

    /** The same, and of each record that it keeps as a witness. */
    static void beforeEveryRecord(Witnesses node, Runnable delay) throws ReflectiveOperationException {
        before(node, _ -> true, delay);
    }

    @SuppressWarnings("serial")
    private static void before(Witnesses node, Predicate<Object> isSlow, Runnable delay)
            throws ReflectiveOperationException {
        Object environment = field(node, "node").get(node);
        Field registers = field(environment, "registers");
        registers.set(environment, new ConcurrentHashMap<Object, Object>((Map<?, ?>) registers.get(environment)) {
            @Override
            public @Nullable Object get(Object file) {
                if (isSlow.test(file)) {
                    delay.run();
                }
                return super.get(file);
            }
        });
    }

    /** The delay runs as a part of each sync of that replica's term and vote. */
    static void afterVote(Replica replica, Runnable delay) throws ReflectiveOperationException {
        Object votes = Gates.serverOf(replica).getRaftStorage().getMetadataFile();
        Field onSaved = field(votes, "onSaved");
        var original = (Runnable) onSaved.get(votes);
        onSaved.set(votes, (Runnable) () -> {
            delay.run();
            original.run();
        });
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
