package dev.driftwood.node;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.base.Release;
import dev.driftwood.node.config.NodeConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What an operator watches of the machine itself: its release, its certificate, and the space on its disks. */
final class MachineMeters {
    private MachineMeters() {}

    static void register(NodeConfig config, MeterRegistry meters) {
        Gauge.builder("driftwood.format", () -> FormatVersion.active().number())
                .description("The format that this node uses")
                .tags("release", Release.NAME)
                .register(meters);
        Gauge.builder(
                        "driftwood.tls.expiry.timestamp",
                        () -> config.transport()
                                .tls()
                                .map(tls -> (double) tls.expiry().getEpochSecond())
                                .orElse(Double.POSITIVE_INFINITY))
                .description("When this node's certificate expires, if it has one")
                .baseUnit("seconds")
                .register(meters);
        for (Path disk : Stream.concat(Stream.of(config.dataDir()), config.store().folders().extra().stream())
                .toList()) {
            Gauge.builder("driftwood.disk.free.bytes", disk.toFile()::getUsableSpace)
                    .description("Of the file system under this folder")
                    .tag("path", disk.toString())
                    .register(meters);
            Gauge.builder("driftwood.disk.size.bytes", disk.toFile()::getTotalSpace)
                    .description("Of the file system under this folder")
                    .tag("path", disk.toString())
                    .register(meters);
        }
    }
}
