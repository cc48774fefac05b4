package dev.driftwood.node.config;

import static java.util.function.Function.identity;

import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.cluster.membership.Membership;
import dev.driftwood.gateway.Gateway;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.UrlLifetime;
import dev.driftwood.gateway.outside.AllowedHosts;
import dev.driftwood.gateway.s3.HostAddressing;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.function.EngineChoice;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.placement.PlacementPolicy;
import dev.driftwood.invocation.rendition.Renditions;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.witness.Witnesses;
import dev.driftwood.store.StoreSettings;
import dev.driftwood.store.file.DiskFolders;
import dev.driftwood.wasm.engine.aot.NativeEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.slf4j.event.Level;

/**
 * All that a node is told, with defaults filled in. Printing it shows no secret.
 */
public record NodeConfig(
        String name,
        Path dataDir,
        MemoryPlan memory,
        Level logLevel,
        boolean logsJson,
        boolean logsPhases,
        Transport.Settings transport,
        Membership.Settings membership,
        Witnesses.Settings witnesses,
        StoreSettings store,
        InvocationService.Settings functions,
        Gateway.Settings gateway) {

    private static final long LEAST_MEMORY_BYTES = 512L << 20;
    private static final int DEFAULT_HTTP_PORT = 7400;

    /** For a node that will run in this JVM. */
    public static NodeConfig read(Path path) throws BadConfiguration {
        return read(Optional.of(path), Map.of());
    }

    public static NodeConfig read(Optional<Path> path, Map<String, String> environment) throws BadConfiguration {
        return read(new ConfigFile(path, environment), _ -> Runtime.getRuntime().maxMemory());
    }

    /** For a node that a launcher will start. */
    public static NodeConfig preview(Path path) throws BadConfiguration {
        return read(new ConfigFile(Optional.of(path), Map.of()), MemoryPlan::usualHeapBytes);
    }

    private static NodeConfig read(ConfigFile file, LongUnaryOperator heapWithin) throws BadConfiguration {
        String name = file.required(Setting.NAME, NodeId::checkName);
        Address peerAddress = file.required(Setting.PEER_ADDRESS, SettingParsers::reachable);
        Path dataDir = file.required(Setting.DATA_DIR, text -> SettingParsers.dataFolder(file.resolve(text)));
        MemoryPlan memory = file.valueOr("3g", Setting.MEMORY, text -> memory(text, heapWithin));

        Address peerListen = file.optional(Setting.PEER_LISTEN, Address::parse).orElse(peerAddress);
        var encryption = TlsPorts.read(file, name);
        var transport = new Transport.Settings(
                peerListen,
                peerAddress,
                file.required(Setting.SECRET, ClusterSecret::new),
                memory.bytesFor(MemoryShare.TRANSPORT),
                encryption.at(TlsPorts.Port.PEERS, peerListen));
        var disks = new DiskFolders(
                dataDir.resolve("objects"),
                file.optional(Setting.DISKS, text -> SettingParsers.folders(text, file::resolve))
                        .orElse(List.of()));
        Membership.Settings membership = membership(file, name, disks, memory);
        return new NodeConfig(
                name,
                dataDir,
                memory,
                file.valueOr("info", Setting.LOG_LEVEL, SettingParsers.oneOf(Level.class)),
                file.valueOr("off", Setting.LOG_JSON, SettingParsers::onOrOff),
                file.valueOr("off", Setting.LOG_PHASES, SettingParsers::onOrOff),
                transport,
                membership,
                new Witnesses.Settings(membership.seeds(), outsideTheData(file, name + ".counter")),
                store(file, disks, memory),
                functions(file, dataDir, memory),
                gateway(file, name, encryption, peerAddress, memory));
    }

    private static Membership.Settings membership(ConfigFile file, String name, DiskFolders disks, MemoryPlan memory)
            throws BadConfiguration {
        Optional<Long> capacity = file.optional(Setting.CAPACITY, SettingParsers::bytes);
        return new Membership.Settings(
                file.valueOr("storage", Setting.ROLE, SettingParsers.oneOf(Role.class)),
                file.valueOr(name, Setting.RACK, NodeId::checkName),
                file.required(Setting.SEEDS, SettingParsers.listOf(SettingParsers::reachable)),
                file.optional(Setting.FOUNDING_NODES, text -> text.equals("0") ? 0 : SettingParsers.count(text)),
                file.optional(Setting.SHARDS, SettingParsers::count),
                new SplitPolicy.Limits(
                        file.valueOr("512g", Setting.SHARD_SIZE, SettingParsers::bytes),
                        file.valueOr("5000", Setting.SHARD_RATE, SettingParsers::count)),
                file.valueOr("10m", Setting.LOST_AFTER, SettingParsers::duration),
                () -> capacity.orElseGet(disks::capacityBytes),
                memory.totalBytes(),
                outsideTheData(file, name + ".founded"));
    }

    /** It is beside the settings, except under systemd, which keeps those read-only. */
    private static Path outsideTheData(ConfigFile file, String name) {
        String provided = System.getenv("CACHE_DIRECTORY");
        return file.resolve(provided == null ? "." : provided.split(":", -1)[0]).resolve(name);
    }

    private static StoreSettings store(ConfigFile file, DiskFolders disks, MemoryPlan memory) throws BadConfiguration {
        return new StoreSettings(
                disks,
                memory.bytesFor(MemoryShare.STORE),
                memory.bufferPoolBytes(),
                file.optional(Setting.READ_CACHE, NodeConfig::bytesOrNone).orElse(Long.MAX_VALUE),
                file.valueOr("1g", Setting.CACHE, NodeConfig::bytesOrNone),
                file.valueOr("10m", Setting.KEEP_REPLACED, SettingParsers::duration),
                file.valueOr("1d", Setting.KEEP_DELETED, SettingParsers::duration),
                file.valueOr("1h", Setting.UPLOAD_LIFE, SettingParsers::duration),
                file.valueOr("1g", Setting.DISK_RESERVE, SettingParsers::bytes),
                file.valueOr("1g", Setting.REPAIR_RATE, SettingParsers::bytes),
                file.optional(Setting.SCRUB_RATE, SettingParsers::bytes),
                file.valueOr("10m", Setting.SCRUB_PAUSE, SettingParsers::duration));
    }

    private static long bytesOrNone(String text) {
        return text.equals("0") ? 0 : SettingParsers.bytes(text);
    }

    private static InvocationService.Settings functions(ConfigFile file, Path dataDir, MemoryPlan memory)
            throws BadConfiguration {
        boolean reuse = file.valueOr("on", Setting.REUSE, SettingParsers::onOrOff);
        return new InvocationService.Settings(
                file.valueOr("adaptive", Setting.PLACEMENT, SettingParsers.oneOf(PlacementPolicy.class)),
                file.optional(Setting.ENGINE, NodeConfig::engine).orElse(EngineChoice.NATIVE),
                reuse,
                file.optional(Setting.INTERMEDIATES, SettingParsers::onOrOff).orElse(reuse),
                memory.bytesFor(MemoryShare.FUNCTIONS),
                memory.compilerBytes(),
                Runtime.getRuntime().availableProcessors(),
                dataDir.resolve("spill"),
                file.optional(Setting.KEEP_RECORDS, text -> new RecordRetention(SettingParsers.duration(text)))
                        .orElse(RecordRetention.DEFAULT),
                new Renditions.Settings(
                        dataDir.resolve("renditions"),
                        file.optional(Setting.RENDITIONS_CACHE, SettingParsers::bytes),
                        file.valueOr("30d", Setting.RENDITIONS_KEEP, SettingParsers::duration),
                        file.valueOr("1g", Setting.DISK_RESERVE, SettingParsers::bytes),
                        memory.bytesFor(MemoryShare.RENDITIONS)),
                tracing(file));
    }

    private static Optional<Tracing.Settings> tracing(ConfigFile file) throws BadConfiguration {
        double sample = file.valueOr("1", Setting.TRACING_SAMPLE, SettingParsers::share);
        return file.optional(Setting.TRACING_ENDPOINT, text -> new Tracing.Settings(SettingParsers.url(text), sample));
    }

    private static Gateway.Settings gateway(
            ConfigFile file, String name, TlsPorts encryption, Address peerAddress, MemoryPlan memory)
            throws BadConfiguration {
        Address listen = file.optional(Setting.HTTP_LISTEN, Address::parse)
                .orElse(new Address(peerAddress.host(), DEFAULT_HTTP_PORT));
        var credentials = new Credentials(
                file.required(Setting.TOKEN, text -> ClusterSecret.requireLongEnough(SettingParsers.headerText(text))),
                file.required(Setting.ACCESS_KEY, SettingParsers::headerText),
                file.required(Setting.SECRET_KEY, ClusterSecret::requireLongEnough),
                previousSecret(file));
        List<String> domains = file.optional(Setting.HTTP_DOMAINS, SettingParsers.listOf(SettingParsers::domain))
                .orElse(List.of());
        var ownNames = new ArrayList<>(List.of(peerAddress.host(), listen.host()));
        var certifiedNames = new ArrayList<String>();
        encryption.tls().ifPresent(tls -> certifiedNames.addAll(tls.hostNames()));
        certifiedNames.stream().filter(host -> host.startsWith(name + ".")).forEach(ownNames::add);
        return new Gateway.Settings(
                listen.resolve(),
                encryption.at(TlsPorts.Port.CLIENTS, listen),
                new HostAddressing(domains, ownNames, certifiedNames),
                credentials,
                new UrlLifetime(file.valueOr("7d", Setting.MAX_URL_LIFE, SettingParsers::duration)),
                file.valueOr(
                        "1m",
                        Setting.RENDITIONS_MAX_AGE,
                        text -> text.equals("0") ? Duration.ZERO : SettingParsers.duration(text)),
                ImgproxyConfig.from(file),
                hosts(file, Setting.NOTIFY_HOSTS),
                hosts(file, Setting.FETCH_HOSTS),
                memory.bytesFor(MemoryShare.BODIES),
                memory.bytesFor(MemoryShare.CONNECTIONS));
    }

    private static AllowedHosts hosts(ConfigFile file, Setting list) throws BadConfiguration {
        return new AllowedHosts(
                list.key,
                file.optional(list, SettingParsers.listOf(AllowedHosts::parseEntry))
                        .orElse(List.of()),
                file.optional(Setting.FETCH_NETWORKS, SettingParsers.listOf(AllowedHosts::parseRange))
                        .orElse(List.of()));
    }

    private static Optional<Credentials.Previous> previousSecret(ConfigFile file) throws BadConfiguration {
        Optional<String> secret = file.optional(Setting.PREVIOUS_SECRET_KEY, identity());
        return secret.isEmpty()
                ? Optional.empty()
                : Optional.of(new Credentials.Previous(
                        secret.get(), file.required(Setting.PREVIOUS_UNTIL, SettingParsers::instant)));
    }

    /** By default a node without the tools makes do. One that was told to compile must be able to. */
    private static EngineChoice engine(String text) {
        EngineChoice engine = SettingParsers.oneOf(EngineChoice.class).apply(text);
        if (engine == EngineChoice.NATIVE) {
            NativeEngine.whyItCannotCompile().ifPresent(why -> {
                throw new IllegalArgumentException(why + ". Or leave this out, and the JVM engine will serve");
            });
        }
        return engine;
    }

    private static MemoryPlan memory(String text, LongUnaryOperator heapWithin) {
        long bytes = SettingParsers.bytes(text);
        if (bytes < LEAST_MEMORY_BYTES) {
            throw new IllegalArgumentException("a node needs at least " + (LEAST_MEMORY_BYTES >> 20) + "m");
        }
        return new MemoryPlan(bytes, heapWithin.applyAsLong(bytes));
    }
}
