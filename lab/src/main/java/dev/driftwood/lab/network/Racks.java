package dev.driftwood.lab.network;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.host.HostPrivileges;
import dev.driftwood.tooling.Json;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Nodes in network namespaces, in racks behind uplinks that the kernel shapes.
 *
 * <pre>
 *   a node's namespace          the fabric's namespace                             the host
 *   peers ------------- pN --[ rack r0 ]-- up-r0 ===== down-r0 --[ spine ]
 *                                          shaped      shaped
 *   clients ----------- cN --[ front ]-- host ------------------------------------ dwAABB
 * </pre>
 *
 * <p>Every link has an end in the fabric, and every namespace's name begins with the lab's id. So {@link #remove}
 * needs no record of what was made, and cleans up after a crash at any step.
 */
public record Racks(AddressBlock block) {
    private static final Path NAMESPACES = Path.of("/run/netns");
    private static final String UP = "up-";
    private static final String DOWN = "down-";

    /** What the kernel counted on one rack's uplink since the lab came up. */
    public record UplinkBytes(long sent, long received) {}

    public boolean exist() {
        return Files.exists(NAMESPACES.resolve(block.id()));
    }

    /** Builds the fabric, with no node in it yet, in place of whatever an earlier run left. */
    public void build(List<String> racks, LinkRate uplink) {
        HostPrivileges.requireOverNetwork("--uplink");
        remove();
        String id = block.id();
        ip("netns add " + id, "link add name " + id + " type veth peer name host netns " + id);
        allowLoopbackAddresses(id).run();
        ip(
                "address add " + block.hostAddress() + "/24 dev " + id,
                "link set dev " + id + " up",
                // The local table is asked first, and sends the whole loopback range to lo.
                "route add " + block.clientSubnet() + " dev " + id + " table local");
        ipIn(id, bridge("spine"), bridge("front"), attach("host", "front"));
        racks.forEach(rack -> addRack(rack, uplink));
    }

    public void addRack(String rack, LinkRate uplink) {
        ipIn(
                block.id(),
                bridge(rack),
                "link add name " + UP + rack + " type veth peer name " + DOWN + rack,
                attach(UP + rack, rack),
                attach(DOWN + rack, "spine"));
        shapeEnds(List.of(rack), link -> TrafficShaper.install(link, uplink));
    }

    /** Gives the node a namespace of its own in {@code rack}. It outlives the node's process. */
    public void plugIn(int node, String rack) {
        String namespace = namespaceOf(node);
        ip("netns add " + namespace);
        allowLoopbackAddresses("all").inside(entering(namespace)).run();
        ipIn(
                block.id(),
                "link add name p" + node + " type veth peer name peers netns " + namespace,
                "link add name c" + node + " type veth peer name clients netns " + namespace,
                attach("p" + node, rack),
                attach("c" + node, "front"));
        ipIn(
                namespace,
                "address add " + block.peerHost(node) + "/24 dev peers",
                "address add " + block.httpHost(node) + "/24 dev clients",
                "link set dev lo up",
                "link set dev peers up",
                "link set dev clients up");
    }

    /** Starts what follows it in the node's namespace. */
    public ExternalCommand entering(int node) {
        return entering(namespaceOf(node));
    }

    public void shape(List<String> racks, LinkRate rate) {
        HostPrivileges.requireOverNetwork("changing the uplinks");
        shapeEnds(racks, link -> TrafficShaper.change(link, rate));
    }

    private void shapeEnds(List<String> racks, UnaryOperator<String> commands) {
        String script = racks.stream()
                .map(rack -> commands.apply(UP + rack) + commands.apply(DOWN + rack))
                .collect(Collectors.joining());
        ExternalCommand.of("tc", "-batch", "-").inside(enteringFabric()).run(script);
    }

    public SortedMap<String, UplinkBytes> uplinkBytes() {
        var counts = new TreeMap<String, UplinkBytes>();
        for (JsonNode link : links()) {
            String name = link.path("ifname").asText();
            if (name.startsWith(UP)) {
                counts.put(
                        name.substring(UP.length()),
                        new UplinkBytes(
                                link.at("/stats64/tx/bytes").asLong(),
                                link.at("/stats64/rx/bytes").asLong()));
            }
        }
        return counts;
    }

    /** All that nodes have sent to one another, within racks and across them. */
    public long bytesBetweenNodes() {
        return links().valueStream()
                .filter(link -> link.path("ifname").asText().matches("p\\d+"))
                .mapToLong(link -> link.at("/stats64/rx/bytes").asLong())
                .sum();
    }

    private JsonNode links() {
        return Json.parse(ExternalCommand.of("ip", "-json", "-statistics", "link")
                .inside(enteringFabric())
                .run());
    }

    /** Removes all that this lab made, and nothing else. The fabric goes last, since it marks that there is more. */
    public void remove() {
        if (!exist()) {
            return;
        }
        HostPrivileges.requireOverNetwork("removing this cluster's namespaces");
        String id = block.id();
        // The kernel frees a namespace's links some time later, and until then their route would hide the loopback.
        if (ExternalCommand.of("ip", "link", "show", "dev", id).succeeds()) {
            ip("link delete dev " + id);
        }
        File[] nodes = NAMESPACES.toFile().listFiles((_, name) -> name.startsWith(id + "-"));
        for (File namespace : nodes == null ? new File[0] : nodes) {
            ip("netns delete " + namespace.getName());
        }
        ip("netns delete " + id);
    }

    ExternalCommand enteringFabric() {
        return entering(block.id());
    }

    private String namespaceOf(int node) {
        return block.id() + "-" + node;
    }

    private static ExternalCommand entering(String namespace) {
        return ExternalCommand.of("nsenter", "--net=" + NAMESPACES.resolve(namespace));
    }

    private static ExternalCommand allowLoopbackAddresses(String link) {
        return ExternalCommand.of("sh", "-c", "echo 1 > /proc/sys/net/ipv4/conf/" + link + "/route_localnet");
    }

    private static String bridge(String name) {
        return "link add name " + name + " up type bridge";
    }

    private static String attach(String link, String bridge) {
        return "link set dev " + link + " master " + bridge + " up";
    }

    private static void ip(String... commands) {
        ExternalCommand.of("ip", "-batch", "-").run(String.join("\n", commands) + "\n");
    }

    private static void ipIn(String namespace, String... commands) {
        ExternalCommand.of("ip", "-batch", "-").inside(entering(namespace)).run(String.join("\n", commands) + "\n");
    }
}
