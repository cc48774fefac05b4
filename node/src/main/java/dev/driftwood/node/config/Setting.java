package dev.driftwood.node.config;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Every setting that there is. docs/operations.md says what each means, and a test keeps the two in step. */
enum Setting {
    NAME("name"),
    ROLE("role"),
    RACK("rack"),
    DATA_DIR("data_dir"),
    MEMORY("memory"),
    LOG_LEVEL("log.level"),
    /**
     * Lets a collector search the log by field, such as an invocation's id. It is off because people read plain lines
     * more easily, so turn it on where a program reads them. Neither gain nor cost was measured (journal 4350).
     */
    LOG_JSON("log.json"),
    /**
     * Shows where each call's time went. It is off because a call then logs about three lines. Turn it on to find out why calls are
     * slow (journal 3800).
     */
    LOG_PHASES("log.phases"),
    PEER_ADDRESS("peer.address"),
    PEER_LISTEN("peer.listen"),
    HTTP_LISTEN("http.listen"),
    /**
     * Gives each bucket a host name, which many S3 clients use by default. It is off because a node cannot guess the
     * names, and a wrong guess misreads the key. Set it once a DNS name leads to the cluster. Nothing was measured
     * (journal 64).
     */
    HTTP_DOMAINS("http.domains"),
    /**
     * With the next two, turns on TLS, which hides traffic and proves each peer's name. It is off because only the
     * operator can supply certificates. Turn it on for any port beyond loopback. Both ends together then spend 3.0 to
     * 3.9 s of CPU on a GiB, against 1.9 to 2.3 s, and about 10 µs more on a small call (journal 25).
     */
    TLS_CA("tls.ca"),
    TLS_CERTIFICATE("tls.certificate"),
    TLS_KEY("tls.key"),
    /**
     * Shuts out a stolen certificate, even on open connections. It is off because it needs TLS between peers, and a
     * file on every node. Set it whenever peers use TLS. Its cost in time was not measured (journal 25).
     */
    TLS_REVOKED("tls.revoked"),
    /**
     * Lets a port beyond loopback go without TLS, which saves 1 to 2 ms of CPU for each MiB (journal 25). It is off so
     * that no omission exposes tokens and objects. Turn it on only for a network that you trust.
     */
    PLAINTEXT("tls.plaintext"),
    SEEDS("cluster.seeds"),
    SECRET("cluster.secret", Kind.SECRET),
    FOUNDING_NODES("cluster.founding_nodes"),
    SHARDS("cluster.shards"),
    SHARD_SIZE("cluster.shard_size"),
    SHARD_RATE("cluster.shard_rate"),
    LOST_AFTER("cluster.lost_after"),
    DISKS("store.disks"),
    CAPACITY("store.capacity"),
    CACHE("store.cache"),
    READ_CACHE("store.read_cache"),
    KEEP_REPLACED("store.keep_replaced"),
    KEEP_DELETED("store.keep_deleted"),
    UPLOAD_LIFE("store.upload_life"),
    DISK_RESERVE("store.disk_reserve"),
    REPAIR_RATE("store.repair_rate"),
    SCRUB_RATE("store.scrub_rate"),
    SCRUB_PAUSE("store.scrub_pause"),
    PLACEMENT("placement"),
    ENGINE("engine"),
    REUSE("reuse"),
    INTERMEDIATES("intermediates"),
    KEEP_RECORDS("invocation.keep_records"),
    RENDITIONS_CACHE("renditions.cache"),
    RENDITIONS_KEEP("renditions.keep"),
    RENDITIONS_MAX_AGE("renditions.max_age"),
    /**
     * With the salt, lets a site keep the URLs that it signed for imgproxy. It is off because whoever has both can see every
     * picture under {@link #IMGPROXY_SOURCES}. Set it when moving from imgproxy. It costs other requests nothing (journal 1983).
     */
    IMGPROXY_KEY("imgproxy.key", Kind.SECRET),
    IMGPROXY_SALT("imgproxy.salt", Kind.SECRET),
    IMGPROXY_SIGNATURE_SIZE("imgproxy.signature_size"),
    IMGPROXY_SOURCES("imgproxy.sources"),
    IMGPROXY_PRESETS("imgproxy.presets"),
    IMGPROXY_WATERMARK("imgproxy.watermark"),
    /**
     * Shows each invocation's hops as an OpenTelemetry trace. It is off because it needs a collector, and costs one
     * empty call for each invocation while off. Set it to find where calls spend their time. Neither its gain nor its
     * cost when on was measured (journal 110).
     */
    TRACING_ENDPOINT("tracing.endpoint"),
    TRACING_SAMPLE("tracing.sample"),
    /**
     * Lets callers have outcomes posted to these hosts, so that applications need not poll. It is empty because any key could otherwise
     * make nodes send requests into their own network. List the hosts of your applications (journal 1943).
     */
    NOTIFY_HOSTS("notify.hosts"),
    /**
     * Lets functions be granted these hosts. It is empty so that no function has a network until an operator says so. List the
     * services that your functions must call (journal 4132).
     */
    FETCH_HOSTS("fetch.hosts"),
    /**
     * Lets those names lead to private addresses. It is empty since a name's owner could otherwise choose any. Set it for services
     * in your own network (journal 4132).
     */
    FETCH_NETWORKS("fetch.networks"),
    TOKEN("auth.token", Kind.SECRET),
    ACCESS_KEY("auth.access_key"),
    SECRET_KEY("auth.secret_key", Kind.SECRET),
    /** Keeps keys and published URLs working while the secret key is changed. It is unset otherwise, since it grants all. See journal 1824. */
    PREVIOUS_SECRET_KEY("auth.previous_secret_key", Kind.SECRET),
    PREVIOUS_UNTIL("auth.previous_until"),
    MAX_URL_LIFE("auth.max_url_life");

    enum Kind {
        PLAIN,
        /** Never quoted, and may be kept in a file of its own, which {@link #fileKey} names. */
        SECRET
    }

    final String key;
    final Kind kind;

    Setting(String key) {
        this(key, Kind.PLAIN);
    }

    Setting(String key, Kind kind) {
        this.key = key;
        this.kind = kind;
    }

    String fileKey() {
        return key + "_file";
    }

    static List<String> keys() {
        return Arrays.stream(values())
                .flatMap(setting -> setting.kind == Kind.SECRET
                        ? Stream.of(setting.key, setting.fileKey())
                        : Stream.of(setting.key))
                .toList();
    }

    static boolean isSecret(String key) {
        return Stream.of(values()).anyMatch(setting -> setting.key.equals(key) && setting.kind == Kind.SECRET);
    }

    /** The real key that is fewest edits away, with or without its section, as {@code seeds} is from its own. */
    static String nearestTo(String unknown) {
        return keys().stream()
                .min(Comparator.comparingInt(key ->
                        Math.min(edits(unknown, key), edits(unknown, key.substring(key.indexOf('.') + 1)))))
                .orElseThrow();
    }

    private static int edits(String from, String to) {
        int[] row = new int[to.length() + 1];
        Arrays.setAll(row, j -> j);
        for (int i = 1; i <= from.length(); i++) {
            int diagonal = row[0]++;
            for (int j = 1; j <= to.length(); j++) {
                int replaced = diagonal + (from.charAt(i - 1) == to.charAt(j - 1) ? 0 : 1);
                diagonal = row[j];
                row[j] = Math.min(replaced, Math.min(row[j], row[j - 1]) + 1);
            }
        }
        return row[to.length()];
    }
}
