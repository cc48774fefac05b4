package dev.driftwood.invocation.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.wire.CrashReport;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.witness.UntilRebootFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link CrashSuspects} in a file in memory, and exchanges them after a crash. The file is an array of hashes, 0 where a
 * slot is free. It is not on the disk, since a write to a mapped page would wait for a disk that has stalled.
 */
public final class CrashReports implements AutoCloseable {
    private static final Rpc<CrashReport, Empty> CRASHED =
            Rpc.of("invocation.crashed", TrafficClass.CONTROL, CrashReport.parser(), Empty.parser());

    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int FILE_BYTES = CrashSuspects.SLOTS * Long.BYTES;
    private static final Logger log = LoggerFactory.getLogger(CrashReports.class);

    private final Transport transport;
    private final MonotonicClock clock;
    private final CrashSuspects suspects;

    public CrashReports(Transport transport, MonotonicClock clock) {
        this.transport = transport;
        this.clock = clock;
        suspects = new CrashSuspects(slotsOf(transport.self()));
        transport.serve(CRASHED, (report, _) -> {
            suspects.add(report.getIdHashesList());
            return Empty.getDefaultInstance();
        });
    }

    /** The name of a member's file, beside its {@link UntilRebootFile}. */
    public static String fileOf(String member) {
        return member + ".runs";
    }

    public CrashSuspects suspects() {
        return suspects;
    }

    /** Tells the members what was running when this node's last process died, if anything was. It waits. */
    public void send(List<Member> members) {
        suspects.reportLastCrash(hashes -> {
            log.warn("The last process of this node died while {} attempts ran on it", hashes.size());
            CrashReport report = CrashReport.newBuilder().addAllIdHashes(hashes).build();
            Deadline deadline = Deadline.after(clock, PATIENCE);
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                members.forEach(member -> threads.execute(() -> send(member.id(), report, deadline)));
            }
        });
    }

    private void send(NodeId member, CrashReport report, Deadline deadline) {
        try {
            var _ = transport.call(member, CRASHED, report, deadline);
        } catch (CallFailed _) {
            // If a send through that member kills another node, that one reports it.
        }
    }

    private static LongBuffer slotsOf(NodeId self) {
        try (var file =
                FileChannel.open(UntilRebootFile.preparedPathOf(fileOf(self.toString())), CREATE, READ, WRITE)) {
            // A page that the file system has no room for would fail only when it is touched.
            while (file.size() < FILE_BYTES) {
                file.write(ByteBuffer.allocate(FILE_BYTES - (int) file.size()), file.size());
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES).asLongBuffer();
        } catch (IOException e) {
            log.warn("If this node crashes, it cannot tell the others what it was running: {}", e.toString());
            return LongBuffer.allocate(CrashSuspects.SLOTS);
        }
    }

    /** A node that is stopped has no suspects. */
    @Override
    public void close() {
        var _ = UntilRebootFile.pathOf(fileOf(transport.self().toString()))
                .toFile()
                .delete();
    }
}
