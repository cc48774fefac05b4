package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.OriginRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** A bucket that follows an origin, on real stores. */
abstract class OriginScenario extends StoreScenario {

    static final String BUCKET = "photos";
    static final OriginRecord RECORD =
            OriginRecord.newBuilder().setEndpoint("http://old").setBucket("old").build();

    final FakeOrigin origin = new FakeOrigin();
    List<Node> nodes;
    ObjectStore store;

    @BeforeEach
    void followTheOrigin() {
        nodes = List.of(a, b, c, outsider);
        nodes.forEach(node -> node.store().origins().readWith(origin, () -> false));
        store = outsider.store();
        store.createBucket(BUCKET, deadline());
        store.origins().settings().set(BUCKET, RECORD, deadline());
    }

    List<String> list(String prefix, String delimiter, int limit) {
        var all = new ArrayList<String>();
        for (Optional<String> after = Optional.of(""); after.isPresent(); ) {
            Listing page = store.list(new Listing.Request(BUCKET, prefix, delimiter, after.get(), limit), deadline());
            List<String> entries = Stream.concat(
                            page.objects().stream().map(object -> object.name().key()), page.commonPrefixes().stream())
                    .sorted()
                    .toList();
            assertThat(entries).hasSizeLessThanOrEqualTo(limit);
            all.addAll(entries);
            after = page.next();
        }
        return all;
    }

    Optional<String> read(String key) {
        return store.open(name(key), deadline()).map(_ -> new String(a.read(name(key)), UTF_8));
    }

    boolean put(String key, String text, Condition condition) {
        return store.write(
                        new Mutation.Put(name(key), ByteString.copyFromUtf8(text), Metadata.NONE, condition),
                        deadline())
                instanceof WriteResult.Written;
    }

    void delete(String key) {
        store.write(new Mutation.Delete(name(key), Condition.ALWAYS), deadline());
    }

    static ObjectName name(String key) {
        return ObjectName.of(BUCKET, key);
    }

    OriginRecord follow(OriginRecord.Builder wanted) {
        return store.origins()
                .settings()
                .set(BUCKET, wanted.build(), deadline())
                .orElseThrow();
    }

    /** Only once in a test. */
    void startTheCopier() {
        a.groups().lead();
        a.store().origins().start();
    }

    OriginRecord awaitDone() {
        return eventually()
                .until(
                        () -> store.origins()
                                .settings()
                                .describe(BUCKET, deadline())
                                .orElseThrow(),
                        OriginRecord::getIsDone);
    }

    OriginRecord copyTheRest() {
        follow(RECORD.toBuilder().setCopiesRest(true));
        startTheCopier();
        return awaitDone();
    }
}
