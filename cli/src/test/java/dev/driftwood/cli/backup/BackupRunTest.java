package dev.driftwood.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs up a mock of a node, in which each object's bytes are its key. Pauses take no time. */
class BackupRunTest implements MonotonicClock {
    private static final int CUT_OFF = 0;

    private final AtomicLong nanos = new AtomicLong();
    private volatile List<String> keys = List.of("a", "b", "c");
    /** Statuses, by the last part of a request's path. */
    private volatile Map<String, Integer> failures = Map.of();

    /** Of the bucket's shard, from when the bucket has been listed. */
    private volatile Duration outage = Duration.ZERO;

    private volatile String edition = "";
    private volatile long downUntilNanos;
    private volatile boolean isListed;
    private long scrubbedBytes = Scrub.USUAL_BYTES;
    private HttpServer node;
    private Backups backups;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        backups = new Backups(new FolderStorage(folder));
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 503, CUT_OFF})
    void whatCannotBeReadIsNamedAndAllElseIsSaved(int status) throws IOException {
        failures = Map.of("b", status, "hash", status);

        String name = begin().run().backup();

        assertThat(contentOf(name)).containsExactly("a", "c");
        assertThat(manifestOf(name).unreadable()).containsExactly("the code of tool", "the version 7 of \"box/b\"");
        assertThat(manifestOf(name).catalog()).anyMatch(Backups.CatalogEntry::lacksItsModule);
    }

    /** The module is lost first. The catalog can be read throughout. */
    @Test
    void aShardThatIsDownForAMinuteAfterALossCostsNoSoundObject() throws IOException {
        keys = List.of("b");
        failures = Map.of("hash", 500);
        outage = Duration.ofMinutes(1);

        String name = begin().run().backup();

        assertThat(contentOf(name)).containsExactly("b");
        assertThat(manifestOf(name).unreadable()).containsExactly("the code of tool");
    }

    @Test
    void aClusterThatIsBusyOrDownGivesNoBackup() throws IOException {
        for (Map<String, Integer> failing : List.of(Map.of("b", 429), Map.of("b", 503, "catalog", 503))) {
            BackupRun run = begin();
            failures = failing;

            assertThatThrownBy(run::run).isInstanceOf(CommandException.class);
        }
    }

    @Test
    void aFullDiskOfItsOwnIsNotBlamedOnTheCluster() throws IOException {
        Storage roomy = backups.storage();
        InvocationHandler withFullDrafts = (_, method, arguments) -> {
            Object result = method.invoke(roomy, arguments);
            if (method.getName().equals("newDraft") && isListed) {
                Files.delete((Path) result);
                Files.createSymbolicLink((Path) result, Path.of("/dev/full"));
                isListed = false;
            }
            return result;
        };
        backups = new Backups((Storage)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Storage.class}, withFullDrafts));

        assertThatThrownBy(begin()::run).isInstanceOf(CommandException.class).hasMessageContaining("No space left");
    }

    @Test
    void aBackupThatLacksSomethingTakesNoWholeOnesPlace() throws IOException {
        String whole = begin().run().backup();
        keys = List.of("d", "e");
        failures = Map.of("d", 500);
        String lacking = begin().run().backup();
        keys = List.of("f");

        assertThat(new Pruning(backups).keep(2, begin().run().backup())).isEmpty();

        assertThat(contentOf(whole)).containsExactly("a", "b", "c");
        assertThat(contentOf(lacking)).containsExactly("e");
    }

    @Test
    void aBackupWhoseOwnContentIsDamagedTakesNoWholeOnesPlace() throws IOException {
        String whole = begin().run().backup();
        keys = List.of("d");
        damageContentOf(begin().run().backup());
        keys = List.of("e");

        assertThat(new Pruning(backups).keep(2, begin().run().backup())).isEmpty();

        assertThat(contentOf(whole)).containsExactly("a", "b", "c");
    }

    @Test
    void anOldVersionStaysWhileItsSuccessorIsDamaged() throws IOException {
        String old = begin().run().backup();
        edition = "edited";
        String newest = begin().run().backup();
        damageContentOf(newest);

        assertThat(new Pruning(backups).keep(1, newest)).get().asString().contains("is damaged");

        assertThat(contentOf(old)).containsExactly("a", "b", "c");
    }

    /** It takes connections, as a paused process does. */
    @Test
    void aSilentNodeIsPassedOver() throws IOException {
        keys = List.of("abcdefghijklmnopqrst".split(""));
        try (var paused = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
            var nodes = new Nodes(
                    List.of(
                            clientOf(paused.getLocalPort()).withTimeout(Duration.ofDays(1)),
                            clientOf(node.getAddress().getPort())),
                    this);

            assertThat(contentOf(new BackupRun(nodes, backups, Optional.empty(), 0)
                            .run()
                            .backup()))
                    .isEqualTo(keys);
        }
    }

    @Test
    void aSendThatFailsClosesWhatItHasOpened() throws IOException {
        String name = begin().run().backup();
        var open = new AtomicInteger();
        InvocationHandler counting = (_, method, arguments) -> {
            Object result = method.invoke(backups.storage(), arguments);
            if (!(result instanceof InputStream file)) {
                return result;
            }
            open.incrementAndGet();
            return new FilterInputStream(file) {
                @Override
                public void close() throws IOException {
                    open.decrementAndGet();
                    super.close();
                }
            };
        };
        var source = new RestoreSource(
                new Backups((Storage)
                        Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Storage.class}, counting)),
                "place",
                Optional.of(name));
        List<SavedFile> content =
                source.objects(_ -> true).findFirst().orElseThrow().getFirst().content();
        NodeClient gone = clientOf(node.getAddress().getPort());
        node.stop(0);

        assertThatThrownBy(() -> source.post(gone, "/", "any", content)).isInstanceOf(NoReplyException.class);

        assertThat(open).hasValue(0);
    }

    private void damageContentOf(String backup) throws IOException {
        for (SavedVersion saved : backups.versionsIn(manifestOf(backup).lists()).toList()) {
            Files.writeString(((FolderStorage) backups.storage()).root().resolve(saved.contentName()), "?");
        }
    }

    @Test
    void aRunPrunesNothingOnceALaterOneHasBegun() throws IOException {
        String old = begin().run().backup();
        keys = List.of("a");
        String first = begin().run().backup();
        BackupRun second = begin();

        assertThat(new Pruning(backups).keep(1, first)).isPresent();

        assertThat(contentOf(old)).containsExactly("a", "b", "c");
        String last = second.run().backup();
        assertThat(new Pruning(backups).keep(1, last)).isEmpty();
        assertThat(backups.names()).containsExactly(last);
        assertThat(contentOf(last)).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped", "cut short", "longer", "missing"})
    void theNextBackupReplacesAnyOneBadFile(String damage) throws IOException {
        String first = begin().run().backup();

        for (Path file : files()) {
            byte[] sound = Files.readAllBytes(file);
            byte[] bad = Arrays.copyOf(
                    sound,
                    damage.equals("cut short") ? sound.length / 2 : sound.length + (damage.equals("longer") ? 1 : 0));
            if (damage.equals("flipped") && bad.length > 0) {
                bad[0] ^= 1;
            }
            Files.write(file, bad);
            if (damage.equals("missing")) {
                Files.delete(file);
            }

            var _ = begin().run();

            assertThat(file).hasBinaryContent(sound);
        }
        assertThat(contentOf(first)).containsExactly("a", "b", "c");
    }

    @Test
    void aPlaceTooLargeToReadEachTimeIsReadInShares() throws IOException {
        keys = List.of("abcdefghijklmnopqrst".split(""));
        scrubbedBytes = 0;
        String first = begin().run().backup();
        for (Path file : files()) {
            if (file.toString().contains("/content/")) {
                Files.writeString(file, "?");
            }
        }

        for (int run = 0; run < Scrub.ROUNDS; run++) {
            assertThat(begin().run().copiedVersions()).isLessThan(keys.size() / 2);
        }

        assertThat(contentOf(first)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(strings = {"list", "open"})
    void aBackupThatThePlaceDoesNotShowForAWhileIsNotRemoved(String lagging) throws IOException {
        var made = new LinkedHashMap<String, List<String>>();
        for (String key : List.of("a", "b", "c")) {
            keys = List.of(key);
            made.put(begin().run().backup(), keys);
        }

        for (String hidden : made.keySet()) {
            InvocationHandler lag = (_, method, arguments) -> {
                if (!method.getName().equals(lagging)
                        || !arguments[0].toString().contains(hidden)) {
                    return method.invoke(backups.storage(), arguments);
                }
                if (lagging.equals("open")) {
                    throw new NoSuchFileException(hidden);
                }
                return backups.storage().list((String) arguments[0]).stream()
                        .filter(file -> !file.contains("manifest"))
                        .toList();
            };
            var _ = new Pruning(new Backups((Storage)
                            Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Storage.class}, lag)))
                    .keep(3, made.lastEntry().getKey());
        }

        for (var backup : made.entrySet()) {
            assertThat(contentOf(backup.getKey())).isEqualTo(backup.getValue());
        }
    }

    @Test
    void anotherClustersBackupThatShowsUpLateIsNotRemoved() throws IOException {
        String foreign = "20200101T000000-000Z";
        String own = begin().run().backup();
        var manifest = new Backups.Manifest(
                Backups.FORMAT, 2, "", "", 0, 0, List.of(), Map.of(), List.of(), List.of(), 1, List.of());
        var _ = SavedFile.write(
                backups.storage(),
                Json.compact(manifest),
                hash -> Backups.fileIn(foreign, "manifest-" + hash + ".json"));

        assertThat(new Pruning(backups).keep(1, own)).get().asString().contains("another cluster");

        assertThat(backups.names()).containsExactly(foreign, own);
    }

    private List<Path> files() throws IOException {
        try (var all = Files.walk(((FolderStorage) backups.storage()).root())) {
            return all.filter(Files::isRegularFile).toList();
        }
    }

    private BackupRun begin() throws IOException {
        return new BackupRun(
                new Nodes(List.of(clientOf(node.getAddress().getPort())), this),
                backups,
                Optional.empty(),
                scrubbedBytes);
    }

    private static NodeClient clientOf(int port) {
        return new NodeClient(URI.create("http://127.0.0.1:" + port), "token");
    }

    private Backups.Manifest manifestOf(String name) throws IOException {
        return backups.manifestOf(name).orElseThrow();
    }

    private List<String> contentOf(String name) throws IOException {
        return backups.versionsIn(manifestOf(name).lists())
                .map(saved -> saved.content().getFirst().readText(backups.storage()))
                .toList();
    }

    private void answer(HttpExchange exchange) throws IOException {
        String last = exchange.getRequestURI().getPath().replaceFirst(".*/", "");
        String text = switch (last) {
            case "catalog" ->
                Json.compact(new BackupRun.Catalog(
                        1,
                        List.of(
                                new Backups.CatalogEntry("buckets", "box", "", ""),
                                new Backups.CatalogEntry("functions", "tool", "", "hash")),
                        List.of()));
            case "box" ->
                Json.compact(Map.of(
                        "versions",
                        keys.stream()
                                .map(key -> Map.of("key", key, "version_id", 7, "size", 1, "etag", key + edition))
                                .toList()));
            default -> last;
        };
        boolean isDown = nanos() < downUntilNanos && !last.equals("catalog");
        if (last.equals("box") && !isListed) {
            isListed = true;
            downUntilNanos = nanos() + outage.toNanos();
        }
        int status = isDown ? 503 : failures.getOrDefault(last, 200);
        try (exchange) {
            exchange.getResponseHeaders().add("Connection", "close");
            exchange.sendResponseHeaders(
                    status == CUT_OFF ? 200 : status, text.length() + (status == CUT_OFF ? 1L : 0L));
            exchange.getResponseBody().write(text.getBytes(StandardCharsets.UTF_8));
        }
    }

    @Override
    public long nanos() {
        return nanos.get();
    }

    @Override
    public void sleep(Duration time) {
        nanos.addAndGet(time.toNanos());
    }
}
