package dev.driftwood.lab.bench.peer;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.lab.host.Daemon;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.host.Nginx;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * sharp on every machine of a lab, and nginx on those of its storage nodes. Each original is on the same machines as
 * in Driftwood, so both cross the same uplinks. Neither server's memory is capped.
 */
public final class SharpService implements AutoCloseable {
    private static final int NGINX_PORT = 7402;
    private static final int SHARP_PORT = 7403;
    private static final List<String> SOURCES = List.of("package.json", "server.mjs", "timer.mjs");

    /** What server.mjs is told. */
    private record Settings(
            String host, int port, long cacheBytes, Map<String, Copies> originals, List<String> resultStores) {}

    private record Copies(@Nullable String file, List<String> urls, boolean crossesRacks) {}

    private final LocalCluster lab;
    private final Path folder;
    private final List<Daemon> daemons = new ArrayList<>();
    private final List<NodeClient> clients = new ArrayList<>();

    private SharpService(LocalCluster lab, Path folder) {
        this.lab = lab;
        this.folder = folder;
    }

    /** Installs sharp from npm, once for the checkout. */
    public static void install() {
        for (String name : SOURCES) {
            try (InputStream source = Objects.requireNonNull(SharpService.class.getResourceAsStream(name))) {
                Folders.write(Folders.create(home()).resolve(name), source.readAllBytes());
            } catch (IOException e) {
                throw new CommandException("cannot unpack " + name + ": " + e.getMessage(), e);
            }
        }
        ExternalCommand.of(
                        "npm", "install", "--prefix", home().toString(), "--prefer-offline", "--no-audit", "--no-fund")
                .run();
    }

    /** @param photos which the lab's cluster already holds */
    public static SharpService start(LocalCluster lab, List<MediaObject> photos, long cacheBytes, Path folder) {
        var service = new SharpService(lab, folder);
        try {
            Map<MediaObject, List<LabNode>> holders = new HashMap<>();
            photos.forEach(photo -> holders.put(photo, service.place(photo)));
            lab.nodes(Role.STORAGE).forEach(service::startNginx);
            lab.nodes().forEach(node -> service.startSharp(node, holders, cacheBytes));
            return service;
        } catch (RuntimeException e) {
            service.close();
            throw e;
        }
    }

    /** They speak enough of Driftwood's API to make thumbnails and to read them back. */
    public List<NodeClient> clients() {
        return List.copyOf(clients);
    }

    @Override
    public void close() {
        daemons.forEach(Daemon::close);
        lab.nodes().forEach(node -> Folders.delete(filesOf(node)));
    }

    private List<LabNode> place(MediaObject photo) {
        List<LabNode> holders = lab.client().replicas(photo.name()).nodes().stream()
                .map(lab::node)
                .toList();
        for (LabNode holder : holders) {
            Path copy = filesOf(holder).resolve(photo.name());
            Folders.create(copy.resolveSibling(""));
            try {
                Files.createLink(copy, photo.file());
            } catch (IOException e) {
                throw new CommandException("cannot link " + copy + ": " + e.getMessage(), e);
            }
        }
        return holders;
    }

    private void startNginx(LabNode node) {
        Path dir = folder.resolve(node.name());
        ExternalCommand nginx = Nginx.serving(dir, nginxOf(node).getAuthority(), 1);
        daemons.add(new Daemon(node.beside(nginx), dir.resolve("nginx.log"))
                .await(() -> Files.exists(dir.resolve("nginx.pid"))));
    }

    private void startSharp(LabNode node, Map<MediaObject, List<LabNode>> holders, long cacheBytes) {
        Map<String, Copies> originals = new HashMap<>();
        holders.forEach((photo, nodes) -> originals.put(photo.name(), nearest(node, photo.name(), nodes)));
        List<String> stores = lab.nodes(Role.STORAGE).stream()
                .map(each -> nginxOf(each).toString())
                .toList();
        String host = node.url().getHost();
        Path settings = Folders.create(folder.resolve(node.name())).resolve("sharp.json");
        Json.write(settings, new Settings(host, SHARP_PORT, cacheBytes, originals, stores));

        ExternalCommand sharp = ExternalCommand.of(
                        "node", home().resolve("server.mjs").toString(), settings.toString())
                .inside(ExternalCommand.of(
                        "env",
                        "UV_THREADPOOL_SIZE=" + (node.cores().count() + 1),
                        // glibc would otherwise map each original's buffer afresh, and fault it in page by page.
                        "MALLOC_MMAP_THRESHOLD_=" + (32 << 20),
                        "MALLOC_TRIM_THRESHOLD_=" + (512 << 20)));
        var client = new NodeClient(URI.create("http://" + host + ":" + SHARP_PORT), "none");
        daemons.add(new Daemon(node.beside(sharp), settings.resolveSibling("sharp.log")).await(client::isReady));
        clients.add(client);
    }

    private Copies nearest(LabNode from, String photo, List<LabNode> holders) {
        if (holders.contains(from)) {
            return new Copies(filesOf(from).resolve(photo).toString(), List.of(), false);
        }
        List<LabNode> inRack =
                holders.stream().filter(each -> each.rack().equals(from.rack())).toList();
        List<String> urls = (inRack.isEmpty() ? holders : inRack)
                .stream().map(each -> nginxOf(each) + "/" + photo).toList();
        return new Copies(null, urls, inRack.isEmpty());
    }

    private Path filesOf(LabNode node) {
        return folder.resolve(node.name()).resolve("files");
    }

    private static URI nginxOf(LabNode node) {
        return URI.create("http://" + URI.create("//" + node.peerAddress()).getHost() + ":" + NGINX_PORT);
    }

    static Path home() {
        return Checkout.root().resolve("build/sharp");
    }
}
