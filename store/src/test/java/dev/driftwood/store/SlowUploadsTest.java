package dev.driftwood.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.OriginCopy;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.OriginRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SlowUploadsTest extends StoreScenario {
    /** How many uploads the memory of one of the rig's nodes has room for. */
    private static final int PLACES = 72;

    /** Clients may have at least so many of those, and the rest wait for one. */
    private static final int PLACES_FOR_CLIENTS = 64;

    private final Set<Thread> senders = ConcurrentHashMap.newKeySet();
    private final AtomicInteger waiting = new AtomicInteger();
    private final CompletableFuture<Boolean> hangUp = new CompletableFuture<>();

    @Test
    void clientsUploadsLeaveRoomForAFunctionsWrite() {
        var request = new PutRequest(NAME, Metadata.NONE, Condition.ALWAYS);
        byte[] written = StoreRig.random(300_000);
        try (var clients = Executors.newCachedThreadPool()) {
            try {
                for (int i = 0; i < PLACES; i++) {
                    var start = new ByteArrayInputStream(new byte[ObjectMachine.MAX_INLINE_EXTENT_BYTES + 1]);
                    var body = Channels.newChannel(new SequenceInputStream(start, new SlowRest()));
                    var _ = clients.submit(() -> {
                        senders.add(Thread.currentThread());
                        return a.store().put(request, body, StoreRig.PATIENCE);
                    });
                }
                eventually()
                        .until(() -> waiting.get() >= PLACES_FOR_CLIENTS
                                && waiting.get() + sendersWithoutAPlace() == PLACES);

                var piece = a.store().upload(NAME, ByteString.copyFrom(written), StoreRig.deadline());

                ByteBuffer read = ByteBuffer.wrap(new byte[written.length]);
                a.store().readUploaded(piece, 0, read, StoreRig.deadline());
                assertThat(read.array()).isEqualTo(written);
            } finally {
                hangUp.complete(true);
            }
        }
    }

    @Test
    void copiesFromASlowOriginLeaveRoomForAClientsUpload() throws IOException {
        var copy = new PutRequest(NAME, Metadata.NONE, Condition.ABSENT)
                .as(new OriginCopy(OriginRecord.newBuilder().setId(1).build(), Optional.empty()));
        var plain = new PutRequest(NAME, Metadata.NONE, Condition.ALWAYS);
        try (var copiers = Executors.newCachedThreadPool()) {
            try {
                for (int i = 0; i < PLACES; i++) {
                    var start = new ByteArrayInputStream(
                            new byte[ObjectMachine.MAX_INLINE_BYTES + ObjectMachine.MAX_INLINE_EXTENT_BYTES + 1]);
                    var body = Channels.newChannel(new SequenceInputStream(start, new SlowRest()));
                    var _ = copiers.submit(() -> {
                        senders.add(Thread.currentThread());
                        return a.store().put(copy, body, StoreRig.PATIENCE);
                    });
                }
                eventually().until(() -> waiting.get() + sendersWithoutAPlace() == PLACES);

                assertThat(waiting.get()).isBetween(PLACES / 4, PLACES / 2);
                var body = Channels.newChannel(new ByteArrayInputStream(StoreRig.random(300_000)));
                assertThat(a.store().put(plain, body, StoreRig.PATIENCE)).isInstanceOf(WriteResult.Written.class);
            } finally {
                hangUp.complete(true);
            }
        }
    }

    private long sendersWithoutAPlace() {
        return senders.stream()
                .filter(sender -> sender.getState() == Thread.State.TIMED_WAITING
                        && Arrays.stream(sender.getStackTrace())
                                .anyMatch(frame -> frame.getClassName().equals(Budget.class.getName())))
                .count();
    }

    private final class SlowRest extends InputStream {
        @Override
        public int read() throws IOException {
            waiting.incrementAndGet();
            hangUp.join();
            throw new IOException("the client hung up");
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            return read();
        }
    }
}
