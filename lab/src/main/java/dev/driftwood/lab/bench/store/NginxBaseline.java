package dev.driftwood.lab.bench.store;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.lab.host.Daemon;
import dev.driftwood.lab.host.Nginx;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/** nginx serving plain files, with one worker for each core. */
final class NginxBaseline implements AutoCloseable {
    private final Daemon nginx;
    private final URI url;

    NginxBaseline(Path dir, List<SeededContent> files, Cores cores) throws IOException {
        for (SeededContent content : files) {
            write(dir.resolve("files").resolve(content.name()), content);
        }
        String address = "127.0.0.1:" + freePort();
        url = URI.create("http://" + address);
        var client = new NodeClient(url, "none");
        nginx = new Daemon(Nginx.serving(dir, address, cores.count()).inside(cores.pinning()), dir.resolve("nginx.log"))
                .await(() -> client.health().isPresent());
    }

    URI url() {
        return url;
    }

    Duration cpuTime() {
        return nginx.cpuTime();
    }

    @Override
    public void close() {
        nginx.close();
    }

    private static void write(Path file, SeededContent content) throws IOException {
        Folders.create(file.resolveSibling(""));
        try (var channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            content.writeTo(channel);
            channel.force(false);
        }
    }

    private static int freePort() throws IOException {
        try (var socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
