import com.google.protobuf.BytesValue;
import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.tls.*;
import dev.driftwood.net.transport.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * MeshCost node|peers COUNT FOLDER FIRST_PORT: one node's real transport, with TLS, among so many others that share a second process.
 * Each way there go the requests of 67 calls a second. Start the peers first. Both print a line every 5 s.
 */
public class MeshCost {
    static final Rpc<BytesValue, BytesValue> SMALL = Rpc.of("small", TrafficClass.CONTROL, BytesValue.parser(), BytesValue.parser());
    static final Rpc<BytesValue, BytesValue> BULK = Rpc.of("bulk", TrafficClass.BULK, BytesValue.parser(), BytesValue.parser());
    static final double SMALL_A_SECOND = 450, BULK_A_SECOND = 110;
    static final BytesValue REQUEST = BytesValue.of(ByteString.copyFrom(new byte[200]));
    static final Queue<Long> millis = new ConcurrentLinkedQueue<>();
    static final AtomicInteger failed = new AtomicInteger();

    public static void main(String[] args) throws Exception {
        boolean isNode = args[0].equals("node");
        int count = Integer.parseInt(args[1]), port = Integer.parseInt(args[3]);
        Path folder = Path.of(args[2]);
        List<Transport> here = new ArrayList<>();
        if (!isNode) {
            var authority = new CertificateAuthority(folder);
            for (int i = 0; i < count; i++) {
                NodeCertificate files = authority.issue("s" + i, List.of("127.0.0.1"), Instant.now().plus(Duration.ofDays(1)));
                Files.write(folder.resolve("files" + i), List.of(files.authority() + "", files.certificate() + "", files.key() + ""));
            }
        }
        for (int i = isNode ? 0 : 1; i < (isNode ? 1 : count); i++) {
            List<Path> files = Files.readAllLines(folder.resolve("files" + i)).stream().map(Path::of).toList();
            var tls = new Tls("s" + i, new NodeCertificate(files.get(0), files.get(1), files.get(2)), Optional.empty());
            var settings = new Transport.Settings(
                    address(i, port), address(i, port), new ClusterSecret("known to this trial alone"), 64 << 20, Optional.of(tls));
            var transport = new Transport(
                    id(i), settings, node -> Optional.of(address((int) node.disk(), port)), new SimpleMeterRegistry());
            transport.serve(SMALL, (request, _) -> request);
            transport.serve(BULK, (request, _) -> request);
            here.add(transport);
        }
        Thread.ofPlatform().daemon().start(() -> report(isNode));
        var random = new Random();
        for (long due = System.nanoTime(); ; due += (long) (1e9 * random.nextExponential() / (SMALL_A_SECOND + BULK_A_SECOND))) {
            LockSupport.parkNanos(due - System.nanoTime());
            Transport from = here.get(random.nextInt(here.size()));
            NodeId to = id(isNode ? random.nextInt(1, count) : 0);
            var rpc = random.nextDouble(SMALL_A_SECOND + BULK_A_SECOND) < BULK_A_SECOND ? BULK : SMALL;
            long sent = due;
            from.callAsync(to, rpc, REQUEST, Deadline.after(Duration.ofSeconds(3))).whenComplete((_, failure) -> {
                if (failure == null) {
                    millis.add((System.nanoTime() - sent) / 1_000_000);
                } else {
                    failed.incrementAndGet();
                }
            });
        }
    }

    static void report(boolean isNode) {
        System.out.println("ready");
        for (long second = 5, before = 0; ; second += 5) {
            LockSupport.parkNanos(5_000_000_000L);
            List<Long> took = new ArrayList<>();
            for (Long each; (each = millis.poll()) != null; ) {
                took.add(each);
            }
            took.add(0L);
            Collections.sort(took);
            long cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
            if (isNode && second % 100 == 0) {
                System.gc();
            }
            System.out.printf("second=%d failed=%d p50=%d p99=%d cpu_ms=%d descriptors=%d heap_mib=%d%n",
                    second, failed.getAndSet(0), took.get(took.size() / 2), took.get(took.size() * 99 / 100), cpu - before,
                    new File("/proc/self/fd").list().length, ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
            before = cpu;
        }
    }

    static NodeId id(int i) {
        return new NodeId("s" + i, i);
    }

    static Address address(int i, int port) {
        return new Address("127.0." + i / 250 + "." + (1 + i % 250), port);
    }
}
