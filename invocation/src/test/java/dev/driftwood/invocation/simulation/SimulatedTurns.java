package dev.driftwood.invocation.simulation;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.CommandGate;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.store.commit.AppendPosition;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.lock.LockQueue;
import dev.driftwood.store.lock.LockTable;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.Located;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** The queues that leaders keep in memory. Those of turns are the real ones. A turn only ever saves work. */
final class SimulatedTurns {
    private static final Duration SHORTEST_NAP = Duration.ofMillis(10);
    private static final Duration LONGEST_NAP = Duration.ofMillis(40);

    private final LockTable locks;
    private final Map<ObjectName, AppendPosition> predictions = new HashMap<>();

    SimulatedTurns(Timeline time, Function<ObjectName, Located> headOf) {
        LockQueue.Sleeper sleeper =
                (_, longest) -> time.sleep(longest.compareTo(LONGEST_NAP) < 0 ? SHORTEST_NAP : LONGEST_NAP);
        locks = new LockTable(name -> new LockQueue(() -> headOf.apply(name), time, time, sleeper), time);
    }

    LockAnswer<Located> take(ObjectName name, KeyLock turn, Supplier<Located> look) {
        try {
            return locks.take(name, turn, look);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    LockQueue queueOf(ObjectName name) {
        return locks.queueOf(name);
    }

    /** It keeps no order and notices no loss, so many of its predictions are wrong. */
    AppendPosition join(ObjectName name, long length, Supplier<Located> look) {

        Located key = look.get();
        AppendPosition predicted = predictions.remove(name);
        if (predicted != null && predicted.stamp().nextVersion() > key.getNextNumber()) {
            return predicted;
        }
        long size = key.getVersion().getSize();
        predictions.put(
                name,
                new AppendPosition(
                        new KeyStamp(key.getNextNumber(), true, key.getNextNumber() + 1), size + length, true));
        return new AppendPosition(
                new KeyStamp(key.getLastNumber(), key.hasVersion(), key.getNextNumber()), size, false);
    }

    /** Like a router, it sends the command again while the leader sends it back. */
    CommandGate.Pass pass(ReplicatedMachine machine, ByteString command, Deadline deadline) throws NotApplied {
        try {
            do {
                Optional<CommandGate.Pass> pass = locks.enter(machine, command, deadline);
                if (pass.isPresent()) {
                    return pass.get();
                }
            } while (deadline.pause(LONGEST_NAP));
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        throw new NotApplied("a key that it writes is locked");
    }
}
