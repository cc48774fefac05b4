package dev.driftwood.invocation.function;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The modules whose native code is newest, so that every node can load them before they are first called there. It is
 * one small system object, however many functions there are, and only a hint: losing it costs a slow first call.
 *
 * <p>Its metadata has the list, newest first, as {@code HASH:BYTES,HASH:BYTES}, so one look-up reads it.
 */
final class RecentBuilds {
    /** Of native code: a third of what a node keeps loaded, so that the rest is left for what it is asked to run. */
    private static final int MAX_BYTES = 16 << 20;

    private static final int MAX_MODULES = 16;

    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final String MODULES = "modules";

    record Build(String hash, int bytes) {
        static Build parse(String text) {
            String[] fields = text.split(":", 2);
            return new Build(fields[0], Integer.parseInt(fields[1]));
        }

        @Override
        public String toString() {
            return hash + ":" + bytes;
        }
    }

    private final ObjectStore store;
    private final ObjectName name;

    RecentBuilds(ObjectStore store, String engine) {
        this.store = store;
        this.name = ObjectName.system("native/recent." + engine);
    }

    List<Build> list() {
        return buildsIn(store.open(name, Deadline.after(PATIENCE)));
    }

    void add(Build build) {
        var deadline = Deadline.after(PATIENCE);
        WriteResult result;
        do {
            Optional<ObjectVersion> saved = store.open(name, deadline);
            List<Build> before = buildsIn(saved);
            if (before.contains(build) || build.bytes() > MAX_BYTES) {
                return;
            }
            String list =
                    newestThatFit(build, before).stream().map(Build::toString).collect(Collectors.joining(","));
            var metadata = new Metadata(Metadata.NONE.contentType(), Map.of(MODULES, list));
            Condition unchanged = saved.<Condition>map(it -> new Condition.VersionIs(it.version()))
                    .orElse(Condition.ABSENT);
            result = store.write(new Mutation.Put(name, ByteString.EMPTY, metadata, unchanged), deadline);
        } while (result instanceof WriteResult.ConditionFailed);
    }

    static List<Build> newestThatFit(Build newest, List<Build> before) {
        var kept = new ArrayList<>(List.of(newest));
        long bytes = newest.bytes();
        for (Build older : before) {
            bytes += older.bytes();
            if (bytes <= MAX_BYTES && kept.size() < MAX_MODULES) {
                kept.add(older);
            }
        }
        return kept;
    }

    private static List<Build> buildsIn(Optional<ObjectVersion> saved) {
        return saved.stream()
                .flatMap(it ->
                        Stream.of(it.metadata().user().getOrDefault(MODULES, "").split(",")))
                .map(Build::parse)
                .toList();
    }
}
