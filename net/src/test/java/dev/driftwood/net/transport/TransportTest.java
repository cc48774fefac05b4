package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TransportTest {
    private static final Rpc<StringValue, StringValue> ECHO = rpc("echo", TrafficClass.CONTROL);
    private static final Rpc<StringValue, StringValue> BULK_ECHO = rpc("bulk-echo", TrafficClass.BULK);
    private static final Rpc<StringValue, StringValue> CUSTOM = rpc("custom", TrafficClass.BULK);
    private static final StringValue HELLO = StringValue.of("hello");
    private static final String SECRET = "the cluster's own secret";
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int MIB = 1 << 20;
    private static final int BULK_BUDGET = 32 * MIB;

    private final Map<NodeId, Address> directory = new ConcurrentHashMap<>();
    private final List<Transport> transports = new ArrayList<>();
    private final MeterRegistry serverMeters = new SimpleMeterRegistry();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger echoes = new AtomicInteger();
    private final Transport client = start(new NodeId("client", 1), 0, SECRET);
    private final Transport server = start(new NodeId("server", 1), 0, SECRET);

    @AfterEach
    void stop() {
        threads.shutdownNow();
        transports.forEach(Transport::close);
    }

    @Test
    void everyReplyMentionsTheBacklogUnlessItsNodeWouldRatherBeAsked() throws Exception {
        var backlog = new AtomicReference<>(Optional.of(Duration.ofMillis(70)));
        server.mentionBacklog(backlog::get);
        assertThat(client.backlogOf(server.self())).isEmpty();

        client.call(server.self(), ECHO, HELLO, soon());
        assertThat(client.backlogOf(server.self()).map(PeerCpuBacklog::length)).isEqualTo(backlog.get());

        backlog.set(Optional.empty());
        client.call(server.self(), BULK_ECHO, HELLO, soon());
        assertThat(client.backlogOf(server.self())).isEmpty();
    }

    @Test
    void asyncAndBlockingEndsAnswerEachOtherWithMessagesOfAnySize() throws Exception {
        server.serveAsync(CUSTOM, (request, _) -> CompletableFuture.supplyAsync(() -> request));

        for (StringValue message : List.of(HELLO, HELLO, StringValue.of("m".repeat(MIB)))) {
            for (Transport caller : List.of(client, server)) {
                assertThat(caller.callAsync(server.self(), CUSTOM, message, soon())
                                .get())
                        .isEqualTo(message);
                assertThat(caller.callAsync(server.address(), BULK_ECHO, message, soon())
                                .get())
                        .isEqualTo(message);
                assertThat(caller.call(server.self(), CUSTOM, message, soon())).isEqualTo(message);
            }
        }
    }

    @Test
    void anAsyncCallTellsARefusalFromSilence() {
        var never = new CompletableFuture<StringValue>();
        server.serveAsync(
                CUSTOM,
                (request, _) -> request.equals(HELLO)
                        ? never
                        : CompletableFuture.<StringValue>failedFuture(new CallFailed.Refused("no"))
                                .thenApply(reply -> reply));

        assertThatThrownBy(client.callAsync(server.self(), CUSTOM, StringValue.of("?"), soon())::join)
                .hasCauseInstanceOf(CallFailed.Refused.class);
        assertThatThrownBy(client.callAsync(server.self(), CUSTOM, HELLO, Deadline.after(Duration.ofMillis(50)))::join)
                .hasCauseInstanceOf(CallFailed.class);
        var cutShort = client.callAsync(server.self(), CUSTOM, HELLO, soon());
        server.close();
        assertThatThrownBy(cutShort::join).hasCauseInstanceOf(CallFailed.NoReply.class);
    }

    @Test
    void aRequestThatIsOnlyToldArrivesAndIsNotWaitedFor() throws Exception {
        var arrived = new CompletableFuture<StringValue>();
        server.serveAsync(CUSTOM, (request, _) -> {
            arrived.complete(request);
            return new CompletableFuture<>();
        });

        client.tell(server.self(), CUSTOM, HELLO, soon());

        assertThat(arrived.get()).isEqualTo(HELLO);
    }

    @Test
    void interleavedAttachmentsArriveIntactAndEachGetsItsOwnReply() throws Exception {
        List<Future<?>> calls = IntStream.range(0, 40)
                .<Future<?>>mapToObj(seed -> threads.submit(() -> {
                    var random = new Random(seed);
                    var bytes = new byte
                            [seed % 4 == 0 ? seed * FrameDecoder.MAX_PAYLOAD_BYTES / 4 : random.nextInt(MIB / 2)];
                    random.nextBytes(bytes);
                    var message = StringValue.of("m".repeat(random.nextInt(seed % 3 == 0 ? 300_000 : 3)));
                    var direct = ByteBuffer.allocateDirect(bytes.length + 1)
                            .put((byte) 7)
                            .put(bytes)
                            .position(1);

                    var reply = client.callParcel(server.self(), BULK_ECHO, new RpcPayload<>(message, direct), soon());

                    assertThat(reply.message()).isEqualTo(message);
                    assertThat(reply.attachment()).isEqualTo(ByteBuffer.wrap(bytes));
                    assertThat(direct.position()).isOne();
                    return null;
                }))
                .toList();
        for (Future<?> call : calls) {
            call.get();
        }
    }

    @Test
    void aLullClosesNoConnectionAndNobodyIsSuspected() throws Exception {
        server.call(client.self(), BULK_ECHO, HELLO, soon());
        server.call(client.self(), ECHO, HELLO, soon());

        for (int sweeps = 0; sweeps <= 2 * Peer.IDLE_SWEEPS; sweeps++) {
            server.sweep();
        }

        assertThat(dialledByServer()).isEqualTo(2);
        assertThat(server.isUnresponsive(client.self())).isFalse();
        assertThat(server.call(client.self(), BULK_ECHO, HELLO, soon())).isEqualTo(HELLO);
    }

    @Test
    void aDialBindsAPortOnlyIfItWouldLeaveFromAnotherAddress() {
        var target = new InetSocketAddress("127.0.0.1", server.address().port());
        var other = new InetSocketAddress("127.0.0.2", 0);

        assertThat(Sockets.bindingFor(target, new InetSocketAddress("127.0.0.1", 0)))
                .isNull();
        assertThat(Sockets.bindingFor(target, new InetSocketAddress(0))).isNull();
        assertThat(Sockets.bindingFor(target, other)).isEqualTo(other);
    }

    @Test
    void continuationsGetTheirOwnConnectionOnlyOnceTheyAreFrequent() throws Exception {
        var ship = rpc("ship", TrafficClass.CONTINUATION);
        client.serve(ship, (request, _) -> request);
        var connections = serverMeters.get("driftwood.transport.connections").gauge();

        for (int sweep = 0; sweep < 3; sweep++) {
            server.sweep();
            for (int i = 0; i < Peer.RARE_CONTINUATIONS; i++) {
                assertThat(server.call(client.self(), ship, HELLO, soon())).isEqualTo(HELLO);
            }
        }
        server.call(client.self(), ECHO, HELLO, soon());
        assertThat(connections.value()).isOne();

        for (int i = 0; i <= Peer.RARE_CONTINUATIONS; i++) {
            server.call(client.self(), ship, HELLO, soon());
        }
        assertThat(connections.value()).isEqualTo(2);
    }

    @Test
    void aNodesCallToItselfSharesNoBufferWithItsHandler() throws Exception {
        var sent = ByteBuffer.wrap(new byte[] {1});

        var reply = server.callParcel(server.self(), ECHO, new RpcPayload<>(HELLO, sent), soon());
        sent.put(0, (byte) 2);

        assertThat(reply.attachment().get()).isOne();
    }

    @Test
    void aFailureSaysWhetherTheHandlerMayHaveRun() {
        server.serve(CUSTOM, (request, _) -> {
            throw request.equals(HELLO) ? new CallFailed.Refused("not today") : new IOException("half done");
        });

        assertThatThrownBy(() -> client.call(server.self(), CUSTOM, HELLO, soon()))
                .isInstanceOf(CallFailed.Refused.class)
                .hasMessage("not today");
        assertThatThrownBy(() -> client.call(server.self(), CUSTOM, StringValue.of(""), soon()))
                .isInstanceOf(CallFailed.NoReply.class);
        assertThatThrownBy(() -> client.call(server.self(), rpc("unknown", TrafficClass.BULK), HELLO, soon()))
                .isInstanceOf(CallFailed.Refused.class);
        assertThatThrownBy(() -> client.call(new NodeId("nobody", 1), ECHO, HELLO, soon()))
                .isInstanceOf(CallFailed.NotSent.class);
    }

    @Test
    void aHandlerThatNeverAnswersHoldsNoCallerPastItsDeadline() {
        var never = new CountDownLatch(1);
        server.serve(CUSTOM, (request, _) -> {
            never.await();
            return request;
        });
        var deadline = Deadline.after(Duration.ofMillis(1200));

        assertThatThrownBy(() -> client.call(server.self(), CUSTOM, HELLO, deadline))
                .isInstanceOf(CallFailed.NoReply.class)
                .hasMessageContaining("in time");
        assertThat(deadline.hasPassed()).isTrue();
        never.countDown();
    }

    @Test
    void aPeerThatDiesWithACallInHandFailsItAtOnceAsUnanswered() throws Exception {
        var arrived = new CountDownLatch(1);
        var never = new CountDownLatch(1);
        server.serve(CUSTOM, (request, _) -> {
            arrived.countDown();
            never.await();
            return request;
        });
        var call = threads.submit(() -> client.call(server.self(), CUSTOM, HELLO, Deadline.after(Duration.ofDays(1))));
        arrived.await();

        server.close();

        assertThatThrownBy(call::get).hasCauseInstanceOf(CallFailed.NoReply.class);
        assertThat(client.isUnresponsive(server.self())).isTrue();
    }

    @Test
    void aNodeWithAnotherSecretIsNeitherHeardNorCalled() {
        Transport stranger = start(new NodeId("stranger", 1), 0, "some other long secret");

        assertThatThrownBy(() -> stranger.call(server.self(), ECHO, HELLO, soon()))
                .isInstanceOf(CallFailed.NotSent.class);
        assertThatThrownBy(() -> client.call(stranger.self(), ECHO, HELLO, soon()))
                .hasMessageContaining("same secret");
        assertThat(echoes).hasValue(0);
    }

    @Test
    void aCallForOneDiskIsNeverAnsweredByAnother() throws Exception {
        client.call(server.self(), ECHO, HELLO, soon());
        server.close();
        Transport successor = start(new NodeId("server", 2), server.address().port(), SECRET);

        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThatThrownBy(() -> client.call(server.self(), ECHO, HELLO, soon()))
                        .isInstanceOf(CallFailed.NotSent.class)
                        .hasMessageContaining("another member"));

        assertThat(echoes).hasValue(1);
        assertThat(client.call(successor.self(), ECHO, HELLO, soon())).isEqualTo(HELLO);
    }

    @Test
    void aNodeThatMovesIsFoundByWhicheverNewsOfItIsLater() throws Exception {
        Address first = server.address();
        server.close();
        Transport moved = start(server.self(), 0, SECRET);
        directory.put(server.self(), first);
        moved.call(client.self(), ECHO, HELLO, soon());
        assertThat(client.call(server.self(), ECHO, HELLO, soon())).isEqualTo(HELLO);

        moved.close();
        start(server.self(), 0, SECRET);

        assertThat(client.call(server.self(), ECHO, HELLO, soon())).isEqualTo(HELLO);
    }

    @Test
    void garbageClosesItsOwnConnectionAndNothingMore() throws Exception {
        client.call(server.self(), ECHO, HELLO, soon());
        var random = new Random(1);
        for (int i = 0; i < 200; i++) {
            var garbage = new byte[FrameDecoder.HEADER_BYTES + random.nextInt(1000)];
            random.nextBytes(garbage);
            if (i % 2 == 0) {
                ByteBuffer.wrap(garbage).putInt(garbage.length - Integer.BYTES).put((byte) random.nextInt(8));
            }
            try (var socket = new Socket("127.0.0.1", server.address().port())) {
                socket.getOutputStream().write(garbage);
                assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(64);
            } catch (SocketException _) {
                // A reset is a way of closing too.
            }
        }

        assertThat(client.isUnresponsive(server.self())).isFalse();
        assertThat(client.call(server.self(), ECHO, HELLO, soon())).isEqualTo(HELLO);
    }

    @Test
    void aFullLaneRefusesMoreWhileOtherLanesCarryOn() throws Exception {
        var arrived = new CountDownLatch(1);
        var release = new CountDownLatch(1);
        server.serve(CUSTOM, (request, _) -> {
            arrived.countDown();
            release.await();
            return request;
        });
        var large = new RpcPayload<>(HELLO, ByteBuffer.allocate(BULK_BUDGET * 2 / 3));
        var first = threads.submit(() -> client.callParcel(server.self(), CUSTOM, large, soon()));
        arrived.await();

        assertThatThrownBy(() -> client.callParcel(server.self(), BULK_ECHO, large, soon()))
                .isInstanceOfSatisfying(
                        CallFailed.Refused.class,
                        refusal -> assertThat(refusal.isBusy()).isTrue());
        assertThat(client.call(server.self(), ECHO, HELLO, soon())).isEqualTo(HELLO);

        release.countDown();
        first.get();
        await().atMost(PATIENCE).until(() -> inboundBulkBytes() == 0);
    }

    @Test
    void aCutOffPeerIsSuspectedHoldsUpNobodyElseAndIsReachedAgainAfterTheHeal() throws Exception {
        Transport other = start(new NodeId("other", 1), 0, SECRET);
        try (var link = new Relay(server.address())) {
            directory.put(server.self(), link.address());
            client.call(server.self(), BULK_ECHO, HELLO, soon());
            link.cut();
            var large = new RpcPayload<>(HELLO, ByteBuffer.allocate(64 * MIB));
            var stuck = threads.submit(
                    () -> client.callParcel(server.self(), BULK_ECHO, large, Deadline.after(Duration.ofDays(1))));

            assertThat(client.call(other.self(), BULK_ECHO, HELLO, soon())).isEqualTo(HELLO);
            await().atMost(PATIENCE).until(() -> client.isUnresponsive(server.self()));
            link.heal();

            assertThatThrownBy(stuck::get).hasCauseInstanceOf(CallFailed.NotSent.class);
            await().atMost(PATIENCE).until(() -> !client.isUnresponsive(server.self()));
            assertThat(client.call(server.self(), BULK_ECHO, HELLO, soon())).isEqualTo(HELLO);
        }
    }

    @Test
    void aRequestThatASilentLinkHasNotTakenIsNotDeliveredLongAfterItsCallHasFailed() throws Exception {
        try (var link = new Relay(server.address())) {
            link.narrow();
            directory.put(server.self(), link.address());
            client.call(server.self(), BULK_ECHO, HELLO, soon());
            link.stall();
            var request = new RpcPayload<>(HELLO, ByteBuffer.allocate(24 * 1024));
            assertThatThrownBy(() ->
                            client.callParcel(server.self(), BULK_ECHO, request, Deadline.after(Duration.ofDays(1))))
                    .isInstanceOf(CallFailed.NoReply.class);

            // The JDK closes a socket only at its selector's next turn, which can come just after the call has failed.
            Thread.sleep(Duration.ofSeconds(1));
            link.drain();

            assertThat(link.overheard().length).isLessThan(request.attachment().capacity());
        }
    }

    /** Silence would end both calls only by closing their connection. */
    @Test
    void aCallThatHasAnotherWayEndsOnceItsPeerIsLateWhileOthersGoOnWaiting() throws Exception {
        try (var link = new Relay(server.address())) {
            directory.put(server.self(), link.address());
            client.call(server.self(), BULK_ECHO, HELLO, soon());
            link.stall();
            var patient = client.callAsync(server.self(), BULK_ECHO, HELLO, Deadline.after(Duration.ofDays(1)));

            assertThatThrownBy(() -> client.call(
                            server.self(), BULK_ECHO.endingWhenLate(), HELLO, Deadline.after(Duration.ofDays(1))))
                    .isInstanceOf(CallFailed.NoReply.class)
                    .hasMessageContaining("no reply in time");

            assertThat(patient).isNotDone();
        }
    }

    @Test
    void soDoesOneWhoseLaneHasYetToBeDialled() throws Exception {
        try (var link = new Relay(server.address())) {
            directory.put(server.self(), link.address());
            client.call(server.self(), ECHO, HELLO, soon());
            link.stall();

            assertThatThrownBy(() -> client.call(
                            server.self(), BULK_ECHO.endingWhenLate(), HELLO, Deadline.after(Duration.ofDays(1))))
                    .isInstanceOf(CallFailed.NotSent.class)
                    .hasMessageContaining("fallen silent");
        }
    }

    @Test
    void evenIfThePeerWasHeardAfterTheDialBegan() throws Exception {
        try (var link = new Relay(server.address())) {
            directory.put(server.self(), link.address());
            client.call(server.self(), ECHO, HELLO, soon());
            link.stall();
            var waiting = client.callAsync(
                    server.self(), BULK_ECHO.endingWhenLate(), HELLO, Deadline.after(Duration.ofDays(1)));
            await().pollInterval(Duration.ofMillis(5))
                    .until(() -> client.stateOf(server.self()).silence().isPositive());

            client.table().heard(server.self());

            assertThatThrownBy(waiting::join)
                    .hasCauseInstanceOf(CallFailed.NotSent.class)
                    .hasMessageContaining("fallen silent");
        }
    }

    private double dialledByServer() {
        return serverMeters.get("driftwood.transport.connections").gauge().value();
    }

    @Test
    void patienceRunsOutOnASlowHandlerButNotOnASlowLink() throws Exception {
        var never = new CompletableFuture<Void>();
        server.serveParcels(CUSTOM, (request, _) -> {
            if (!request.message().equals(HELLO)) {
                never.get();
            }
            return new RpcPayload<>(HELLO, ByteBuffer.allocate(2 * MIB));
        });
        try (var link = new Relay(server.address())) {
            directory.put(server.self(), link.address());
            client.call(server.self(), BULK_ECHO, HELLO, soon());
            link.slowDown();
            Duration patience = Duration.ofSeconds(1);
            var distant = Deadline.after(Duration.ofDays(1));

            var reply =
                    client.callParcel(server.self(), CUSTOM, RpcPayload.of(HELLO), Deadline.after(patience), distant);

            assertThat(reply.attachment().remaining()).isEqualTo(2 * MIB);
            var stuck = RpcPayload.of(StringValue.of("stuck"));
            assertThatThrownBy(() -> client.callParcel(server.self(), CUSTOM, stuck, Deadline.after(patience), distant))
                    .isInstanceOf(CallFailed.NoReply.class);
        } finally {
            never.complete(null);
        }
    }

    @Test
    void callsThatMeetTheClosingFailAsCallsDo() throws Exception {
        for (int i = 0; i < 20; i++) {
            Transport closing = start(new NodeId("closing", i), 0, SECRET);
            int before = echoes.get();
            List<Future<?>> callers = IntStream.range(0, 16)
                    .<Future<?>>mapToObj(_ -> threads.submit(() -> {
                        while (true) {
                            closing.call(server.self(), ECHO, HELLO, soon());
                        }
                    }))
                    .toList();
            await().pollInterval(Duration.ofMillis(5)).atMost(PATIENCE).until(() -> echoes.get() > before + 100);

            closing.close();

            for (Future<?> caller : callers) {
                assertThatThrownBy(caller::get).hasCauseInstanceOf(CallFailed.class);
            }
        }
    }

    @Test
    void aQueryWhoseReplyFindsNoRoomIsRefused() {
        var query = rpc("test.query", TrafficClass.CONTROL).asQuery();
        server.serveParcels(query, (request, _) -> RpcPayload.of(request.message()));
        var mostOfTheLane = StringValue.of("x".repeat((int) (TrafficClass.CONTROL.shareOf(3L * BULK_BUDGET) * 4 / 5)));

        assertThatThrownBy(() -> client.call(server.self(), query, mostOfTheLane, soon()))
                .isInstanceOf(CallFailed.Refused.class)
                .hasMessageContaining("no room for the reply");
    }

    @Test
    void largeRepliesToQueriesAreChargedUntilTheyHaveBeenSent() throws Exception {
        var query = rpc("test.query", TrafficClass.CONTROL).asQuery();
        var large = StringValue.of("x".repeat(2 * MIB));
        server.serveParcels(query, (_, _) -> new RpcPayload<>(large, ByteBuffer.allocate(0)));
        try (var services = new RpcHandlerRegistry(3L * BULK_BUDGET, _ -> {}, new SimpleMeterRegistry())) {
            Budget.Lease first = services.admitReply(query, large).orElseThrow();
            assertThat(services.admitReply(query, large)).isPresent();

            assertThatThrownBy(() -> services.admitReply(query, large)).isInstanceOf(CallFailed.Refused.class);
            assertThat(services.admitReply(query, HELLO)).isEmpty();
            assertThat(services.admitReply(ECHO, large)).isEmpty();
            first.close();
            assertThat(services.admitReply(query, large)).isPresent();
        }
        for (int i = 0; i < 10; i++) {
            assertThat(client.call(server.self(), query, HELLO, soon())).isEqualTo(large);
            await().atMost(PATIENCE)
                    .until(() -> serverMeters
                                    .get("driftwood.transport.inbound")
                                    .tag("lane", "control")
                                    .gauge()
                                    .value()
                            == 0);
        }
    }

    private double inboundBulkBytes() {
        return serverMeters
                .get("driftwood.transport.inbound")
                .tag("lane", "bulk")
                .gauge()
                .value();
    }

    private Transport start(NodeId id, int port, String secret) {
        var address = new Address("127.0.0.1", port);
        var settings = new Transport.Settings(address, address, new ClusterSecret(secret), 3L * BULK_BUDGET);
        var meters = id.name().equals("server") ? serverMeters : new SimpleMeterRegistry();
        try {
            var transport = new Transport(id, settings, node -> Optional.ofNullable(directory.get(node)), meters);
            for (var rpc : List.of(ECHO, BULK_ECHO)) {
                transport.serveParcels(rpc, (request, _) -> {
                    echoes.incrementAndGet();
                    return request;
                });
            }
            directory.put(id, transport.address());
            transports.add(transport);
            return transport;
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static Rpc<StringValue, StringValue> rpc(String name, TrafficClass lane) {
        return Rpc.of(name, lane, StringValue.parser(), StringValue.parser());
    }

    private static Deadline soon() {
        return Deadline.after(PATIENCE);
    }
}
