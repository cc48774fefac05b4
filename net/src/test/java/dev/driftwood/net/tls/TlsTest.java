package dev.driftwood.net.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ImmediateExecutor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every intruder here holds the cluster's secret, so only TLS keeps it out. */
class TlsTest {
    private static final Rpc<StringValue, StringValue> ECHO =
            Rpc.of("echo", TrafficClass.CONSENSUS, StringValue.parser(), StringValue.parser());
    private static final StringValue LONG_MESSAGE = StringValue.of("vote".repeat(200_000));

    private final List<Transport> transports = new ArrayList<>();
    private final List<String> heard = new CopyOnWriteArrayList<>();

    @TempDir
    Path dir;

    @AfterEach
    void stop() {
        transports.forEach(Transport::close);
    }

    @Test
    void nodesOfOneAuthorityTalk() throws Exception {
        assertThat(call(start("s0", issue("ours", "s0")), start("s1", issue("ours", "s1"))))
                .isEqualTo(LONG_MESSAGE);
    }

    @Test
    void sendersThatEncryptAtOnceShareAConnection() throws Exception {
        Transport near = start("s0", issue("ours", "s0"));
        Transport far = start("s1", issue("ours", "s1"));
        try (var senders = Executors.newVirtualThreadPerTaskExecutor()) {
            var calls = IntStream.range(0, 8).<Callable<Integer>>mapToObj(sender -> () -> {
                var random = new Random(sender);
                for (int i = 0; i < 100; i++) {
                    var message =
                            StringValue.of((sender + "/" + i).repeat(1 + random.nextInt(1 << random.nextInt(17))));
                    assertThat(near.call(far.address(), ECHO, message, Deadline.after(Duration.ofMinutes(1))))
                            .isEqualTo(message);
                }
                return sender;
            });
            for (var call : senders.invokeAll(calls.toList())) {
                call.get();
            }
        }
    }

    @Test
    void recordsSurviveKeyUpdatesAndAnySplittingButNoChangeOfABit() throws IOException {
        PeerTlsSession dialler =
                tls("s0", issue("ours", "s0")).forDialler(ByteBufAllocator.DEFAULT, ImmediateExecutor.INSTANCE);
        PeerTlsSession listener =
                tls("s1", issue("ours", "s1")).forListener(ByteBufAllocator.DEFAULT, ImmediateExecutor.INSTANCE);
        var near = new EmbeddedChannel(dialler);
        var far = new EmbeddedChannel(listener);
        while (!near.outboundMessages().isEmpty()) {
            Tls.pass(near, far);
            Tls.pass(far, near);
        }
        var answersOwed = new AtomicInteger();
        var sending = new TlsRecords(dialler.engine(), () -> {});
        var answering = new TlsRecords(listener.engine(), () -> {});
        near.pipeline().replace(dialler, null, sending);
        far.pipeline().replace(listener, null, new TlsRecords(listener.engine(), () -> {
            answersOwed.incrementAndGet();
            assertThatNoException().isThrownBy(() -> near.writeInbound(answering.encrypt(Unpooled.EMPTY_BUFFER)));
        }));
        byte[] plain = LONG_MESSAGE.getValue().substring(0, 40_000).getBytes(UTF_8);

        for (int piece : List.of(1, 7, 20_000)) {
            dialler.engine().beginHandshake();
            ByteBuf records = sending.encrypt(Unpooled.wrappedBuffer(plain));
            assertThat(records.toString(ISO_8859_1)).doesNotContain("votevote");
            while (records.isReadable()) {
                far.writeInbound(records.readBytes(Math.min(piece, records.readableBytes())));
            }
            records.release();
            ByteBuf heard = Unpooled.buffer();
            for (ByteBuf part = far.readInbound(); part != null; part = far.readInbound()) {
                heard.writeBytes(part);
                part.release();
            }
            assertThat(ByteBufUtil.getBytes(heard)).isEqualTo(plain);
        }
        assertThat(answersOwed).hasValue(3);

        ByteBuf forged = sending.encrypt(Unpooled.wrappedBuffer(plain, 0, 100));
        forged.setByte(50, forged.getByte(50) ^ 1);
        assertThatThrownBy(() -> far.writeInbound(forged)).hasCauseInstanceOf(SSLException.class);
        near.finishAndReleaseAll();
        far.finishAndReleaseAll();
    }

    @Test
    void anAuthoritysKeyIsKeptWhenItsCertificateIsMissing() throws IOException {
        Files.delete(issue("ours", "s0").authority());
        String key = Files.readString(dir.resolve("ours/ca.key"));

        assertThatThrownBy(() -> issue("ours", "s1")).hasMessageContaining("has no ca.pem");
        assertThat(dir.resolve("ours/ca.key")).hasContent(key);
    }

    /** A folder in the list's place stops it there. Without the certificate, that is what a crash one step earlier leaves. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAuthorityWhoseMakingWasInterruptedIsMadeByTheNextRun(boolean hasCertificate) throws Exception {
        Path obstacle = Files.createDirectories(dir.resolve("ours/revoked.pem"));
        assertThatIOException().isThrownBy(() -> issue("ours", "s0"));
        Files.delete(obstacle);
        if (!hasCertificate) {
            Files.delete(dir.resolve("ours/ca.pem"));
        }

        assertThat(call(start("s0", issue("ours", "s0")), start("s1", issue("ours", "s1"))))
                .isEqualTo(LONG_MESSAGE);
    }

    @Test
    void aCertificateFromAnotherAuthorityIsRefusedBothWays() throws IOException {
        NodeCertificate theirs = issue("theirs", "s1");
        Transport member = start("s0", issue("ours", "s0"));
        Path trustsBoth = Files.writeString(
                dir.resolve("both.pem"),
                Files.readString(theirs.authority()) + Files.readString(dir.resolve("ours/ca.pem")));

        assertCannotTalk(member, start("s1", new NodeCertificate(trustsBoth, theirs.certificate(), theirs.key())));
    }

    @Test
    void oneNodesCertificateDoesNotPassForAnothers() throws IOException {
        Transport impostor = start("s1", Optional.of(tls("c0", issue("ours", "c0"))));

        assertCannotTalk(start("s0", issue("ours", "s0")), impostor);
    }

    @Test
    void aNodeNeverFallsBackToPlainText() throws IOException {
        assertCannotTalk(start("s0", issue("ours", "s0")), start("s1", Optional.empty()));
    }

    @Test
    void filesThatCouldNotWorkAreRefusedAtTheStart() throws IOException {
        NodeCertificate good = issue("ours", "s0");
        NodeCertificate other = issue("theirs", "s0");
        NodeCertificate expired = new CertificateAuthority(dir.resolve("ours"))
                .issue("s1", List.of("localhost"), Instant.now().minusSeconds(60));

        assertThatIOException().isThrownBy(() -> tls("s1", expired)).withMessageContaining("out of date");
        assertThatIOException()
                .isThrownBy(() -> tls("s0", new NodeCertificate(good.authority(), good.certificate(), other.key())));
        assertThatIOException()
                .isThrownBy(() -> tls("s0", new NodeCertificate(other.authority(), good.certificate(), good.key())));
        assertThatIOException()
                .isThrownBy(() ->
                        tls("s0", new NodeCertificate(good.authority(), good.certificate(), dir.resolve("missing"))))
                .withMessageContaining("missing");
    }

    @Test
    void revokingANodeEndsItsConnectionsAndEveryCertificateThatItHasHad() throws Exception {
        Transport withAnOlderCertificate = start("s1", issue("ours", "s1"));
        Transport stolen = start("s1", issue("ours", "s1"));
        var authority = new CertificateAuthority(dir.resolve("ours"));
        var revocations = new CertificateRevocations(authority.revocations(), dir.resolve("ours/ca.pem"));
        Transport member = start("s0", Optional.of(new Tls("s0", issue("ours", "s0"), Optional.of(revocations))));
        call(stolen, member);
        call(member, stolen);
        heard.clear();

        authority.revoke("s1");
        revocations.reread();

        assertThatThrownBy(() -> call(stolen, member)).isInstanceOf(CallFailed.class);
        assertThatThrownBy(() -> call(member, stolen)).isInstanceOf(CallFailed.class);
        assertCannotTalk(member, withAnOlderCertificate);
        assertThat(call(start("s1", issue("ours", "s1")), member)).isEqualTo(LONG_MESSAGE);
    }

    @Test
    void neitherALaterRevocationNorADamagedOrForgedListForgivesAnyone() throws IOException {
        NodeCertificate stolen = issue("ours", "s1");
        issue("ours", "s2");
        var authority = new CertificateAuthority(dir.resolve("ours"));
        authority.revoke("s1");
        authority.revoke("s2");
        Path list = authority.revocations();
        var revocations = new CertificateRevocations(list, stolen.authority());

        for (String contents :
                List.of("", "junk", Files.readString(new CertificateAuthority(dir.resolve("theirs")).revocations()))) {
            Files.writeString(list, contents);
            revocations.reread();

            assertThatIOException()
                    .isThrownBy(() -> new Tls("s1", stolen, Optional.of(revocations)))
                    .withMessageContaining("revoked");
            assertThatIOException()
                    .isThrownBy(() -> new CertificateRevocations(list, stolen.authority()))
                    .withMessageContaining("revoked.pem");
        }
    }

    @Test
    void aListThatIsMissingIsNotReplacedByOneThatForgivesAll() throws IOException {
        issue("ours", "s1");
        var authority = new CertificateAuthority(dir.resolve("ours"));
        authority.revoke("s1");
        Files.delete(authority.revocations());

        assertThatIOException().isThrownBy(() -> issue("ours", "s2")).withMessageContaining("revoked.pem");
        assertThat(authority.revocations()).doesNotExist();
    }

    @Test
    void anAuthorityOfWhichOnlyTheKeyAndCertificateWereKeptMakesNoEmptyList() throws IOException {
        issue("ours", "s1");
        Path kept = Files.createDirectory(dir.resolve("kept"));
        for (String file : List.of("ca.pem", "ca.key")) {
            Files.copy(dir.resolve("ours").resolve(file), kept.resolve(file));
        }

        assertThatIOException().isThrownBy(() -> issue("kept", "s2")).withMessageContaining("revoked.pem");
        assertThat(kept.resolve("revoked.pem")).doesNotExist();
    }

    @Test
    void revocationsAtTheSameTimeAreAllListed() throws Exception {
        int nodes = 16;
        for (int i = 0; i < nodes; i++) {
            issue("ours", "s" + i);
        }
        var together = new CyclicBarrier(nodes);
        try (var runs = Executors.newFixedThreadPool(nodes)) {
            var revocations = IntStream.range(0, nodes).<Callable<Path>>mapToObj(i -> () -> {
                var authority = new CertificateAuthority(dir.resolve("ours"));
                together.await();
                authority.revoke("s" + i);
                return authority.revocations();
            });
            for (var run : runs.invokeAll(revocations.toList())) {
                run.get();
            }
        }

        try (var list = Files.newInputStream(dir.resolve("ours/revoked.pem"))) {
            assertThat(((X509CRL) CertificateFactory.getInstance("X.509").generateCRL(list)).getRevokedCertificates())
                    .hasSize(nodes);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "* lost\nend\n", "s0 1\nend\n"})
    void anAuthorityThatHasLostASerialRevokesItsCertificateAllTheSame(String left) throws IOException {
        NodeCertificate stolen = moveAway(issue("ours", "s1"));
        Files.writeString(dir.resolve("ours/issued.txt"), left);
        issue("ours", "s1");

        new CertificateAuthority(dir.resolve("ours")).revoke("s1");

        assertRevoked(stolen, new CertificateRevocations(dir.resolve("ours/revoked.pem"), stolen.authority()));
    }

    @Test
    void soDoesAnOldCopyOfItsWholeFolder() throws IOException {
        issue("ours", "s1");
        Files.createDirectories(dir.resolve("copy/nodes"));
        for (String file : List.of("ca.pem", "ca.key", "revoked.pem", "issued.txt", "nodes/s1.pem")) {
            Files.copy(dir.resolve("ours").resolve(file), dir.resolve("copy").resolve(file));
        }
        NodeCertificate stolen = issue("ours", "s1");

        new CertificateAuthority(dir.resolve("copy")).revoke("s1");

        assertRevoked(stolen, new CertificateRevocations(dir.resolve("copy/revoked.pem"), stolen.authority()));
    }

    @Test
    void aNodeThatTrustsTwoAuthoritiesNeedsTheListsOfBoth() throws IOException {
        NodeCertificate stolen = issue("old", "s1");
        new CertificateAuthority(dir.resolve("old")).revoke("s1");
        issue("new", "s0");
        for (String file : List.of("ca.pem", "revoked.pem")) {
            Files.writeString(
                    dir.resolve(file),
                    Files.readString(dir.resolve("old/" + file)) + Files.readString(dir.resolve("new/" + file)));
        }

        assertThatIOException()
                .isThrownBy(() -> new CertificateRevocations(dir.resolve("new/revoked.pem"), dir.resolve("ca.pem")))
                .withMessageContaining("Join the lists");
        assertRevoked(stolen, new CertificateRevocations(dir.resolve("revoked.pem"), dir.resolve("ca.pem")));
    }

    @Test
    void anOlderListForgivesNobodyEvenAfterARestart() throws IOException {
        NodeCertificate stolen = issue("ours", "s1");
        var authority = new CertificateAuthority(dir.resolve("ours"));
        String older = Files.readString(authority.revocations());
        var running = new CertificateRevocations(authority.revocations(), stolen.authority());
        running.rememberIn(dir.resolve("seen.pem"));
        authority.revoke("s1");
        running.reread();

        Files.writeString(authority.revocations(), older);
        running.reread();
        var restarted = new CertificateRevocations(authority.revocations(), stolen.authority());
        restarted.rememberIn(dir.resolve("seen.pem"));

        assertRevoked(stolen, running);
        assertRevoked(stolen, restarted);
    }

    private NodeCertificate moveAway(NodeCertificate files) throws IOException {
        return new NodeCertificate(
                files.authority(),
                Files.move(files.certificate(), dir.resolve("stolen.pem")),
                Files.move(files.key(), dir.resolve("stolen.key")));
    }

    private static void assertRevoked(NodeCertificate files, CertificateRevocations lists) {
        assertThatIOException()
                .isThrownBy(() -> new Tls("s1", files, Optional.of(lists)))
                .withMessageContaining("is revoked");
    }

    @Test
    void aFolderOfV37KeepsItsSerialsAndRevokesThoseThatItHasLost() throws Exception {
        for (String node : List.of("s0", "s0")) {
            issue("ours", node);
        }
        NodeCertificate stolen = moveAway(issue("ours", "s1"));
        Path list = dir.resolve("ours/issued.txt");
        List<String> serials = Files.readAllLines(list).stream()
                .filter(line -> line.startsWith("s0 "))
                .map(line -> line.substring("s0 ".length()))
                .toList();
        Files.write(Files.createDirectory(dir.resolve("ours/serials")).resolve("s0"), serials);
        Files.delete(list);

        issue("ours", "s1");
        var authority = new CertificateAuthority(dir.resolve("ours"));
        authority.revoke("s0");

        try (var revoked = Files.newInputStream(authority.revocations())) {
            assertThat(((X509CRL) CertificateFactory.getInstance("X.509").generateCRL(revoked))
                            .getRevokedCertificates())
                    .map(entry -> entry.getSerialNumber().toString())
                    .containsExactlyInAnyOrderElementsOf(serials);
        }
        authority.revoke("s1");
        assertRevoked(stolen, new CertificateRevocations(authority.revocations(), stolen.authority()));
    }

    @Test
    void keysAreForTheirOwnersEyesOnly() throws IOException {
        for (Path key : List.of(issue("ours", "s0").key(), dir.resolve("ours/ca.key"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
                    .isEqualTo("rw-------");
        }
    }

    private static Tls tls(String node, NodeCertificate files) throws IOException {
        return new Tls(node, files, Optional.empty());
    }

    private void assertCannotTalk(Transport member, Transport intruder) {
        assertThatThrownBy(() -> call(intruder, member)).isInstanceOf(CallFailed.NotSent.class);
        assertThatThrownBy(() -> call(member, intruder)).isInstanceOf(CallFailed.NotSent.class);
        assertThat(heard).isEmpty();
    }

    private static StringValue call(Transport from, Transport to) throws CallFailed {
        return from.call(to.address(), ECHO, LONG_MESSAGE, Deadline.after(Duration.ofMinutes(1)));
    }

    private NodeCertificate issue(String authority, String node) throws IOException {
        return new CertificateAuthority(dir.resolve(authority))
                .issue(node, List.of("127.0.0.1"), Instant.now().plus(Duration.ofDays(1)));
    }

    private Transport start(String name, NodeCertificate files) throws IOException {
        return start(name, Optional.of(tls(name, files)));
    }

    private Transport start(String name, Optional<Tls> tls) throws IOException {
        var anyPort = new Address("127.0.0.1", 0);
        var settings =
                new Transport.Settings(anyPort, anyPort, new ClusterSecret("the cluster's own secret"), 1 << 26, tls);
        var transport = new Transport(new NodeId(name, 1), settings, _ -> Optional.empty(), new SimpleMeterRegistry());
        transport.serve(ECHO, (request, caller) -> {
            heard.add(caller.node().name());
            return request;
        });
        transports.add(transport);
        return transport;
    }
}
