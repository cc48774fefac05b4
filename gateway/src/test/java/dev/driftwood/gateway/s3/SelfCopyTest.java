package dev.driftwood.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.WriteResult;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy onto itself is how tools change metadata. Here other writes come while it copies. An object's ETag stands for its bytes. */
class SelfCopyTest {
    private static final ObjectName NAME = ObjectName.parse("box/clip");
    private static final Caller OWNER = new Caller("", false, new Permissions(Grants.ALL, List.of(), false));

    private Optional<ObjectVersion> current = Optional.of(version(1, "old"));
    private int overtakings;
    private boolean deletes;
    private boolean replaces = true;
    private Runnable whileCopying = () -> {};

    @Test
    void itDoesNotUndoAPut() throws IOException {
        overtakings = 1;

        assertThat(copy("x-other", "")).isEqualTo(200);
        assertThat(current.orElseThrow())
                .extracting(ObjectVersion::version, ObjectVersion::etag)
                .containsExactly(3L, "new");
    }

    @Test
    void norADelete() throws IOException {
        overtakings = 1;
        deletes = true;

        assertThat(copy("x-other", "")).isEqualTo(404);
        assertThat(current).isEmpty();
    }

    @Test
    void ifItIsAlwaysOvertakenItIsNotApplied() throws IOException {
        overtakings = 1000;

        assertThat(copy("x-other", "")).isEqualTo(503);
        assertThat(current.orElseThrow().etag()).isEqualTo("new");
    }

    @ParameterizedTest
    @CsvSource({
        "If-Match, old, 0, 200",
        "If-Match, *, 0, 200",
        "If-Match, new, 0, 412",
        "If-Match, old, 1, 412",
        "If-None-Match, new, 0, 200",
        "If-None-Match, *, 0, 412",
        "If-None-Match, old, 0, 412",
        "If-None-Match, new, 1, 412",
        "x-amz-copy-source-if-match, old, 1, 412"
    })
    void itsConditionsHoldForTheVersionThatItReplaces(String header, String etag, int others, int status)
            throws IOException {
        overtakings = others;

        assertThat(copy(header, etag)).isEqualTo(status);
    }

    /** Tools move by a copy and a delete, so only this refusal keeps an object that is moved to where it is. */
    @ParameterizedTest
    @CsvSource({"x-other, ''", "x-amz-metadata-directive, COPY"})
    void oneThatWouldChangeNothingIsRefused(String header, String value) throws IOException {
        replaces = false;

        assertThat(copy(header, value)).isEqualTo(400);
    }

    @ParameterizedTest
    @CsvSource({"COPY, a=new, a=new", "COPY, '', ''", "REPLACE, a=new, ''"})
    void itUndoesAChangeOfTagsOnlyIfItIsToldToReplaceThem(String directive, String changed, String left)
            throws IOException {
        set(Tags.ATTRIBUTE, "a=old");
        whileCopying = () -> set(Tags.ATTRIBUTE, changed);

        assertThat(copy("x-amz-tagging-directive", directive)).isEqualTo(200);

        assertThat(Tags.of(current.orElseThrow().metadata()).encode()).isEqualTo(left);
    }

    private S3StoreAdapter storage() {
        InvocationHandler calls = (_, method, arguments) -> switch (method.getName()) {
            case "open" -> current;
            case "bucketExists" -> true;
            case "put" -> put((PutRequest) arguments[0]);
            default -> throw new UnsupportedOperationException(method.getName());
        };
        var store = (ObjectStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, calls);
        var admission = new RequestAdmission(
                new Budget("objects", 64 << 20), new AdmissionController(1, () -> Duration.ZERO, System::nanoTime));
        return new S3StoreAdapter(store, admission, _ -> true);
    }

    private void set(String attribute, String value) {
        current = current.map(old -> new ObjectVersion(
                NAME,
                old.version(),
                0,
                old.etag(),
                old.modified(),
                old.metadata().with(Map.of(attribute, value))));
    }

    private int copy(String header, String value) throws IOException {
        var headers =
                new DefaultHttpHeaders().add(CopySource.HEADER, NAME.toString()).add(header, value);
        if (replaces) {
            headers.add(PutOperations.DIRECTIVE, "REPLACE");
        }
        var request =
                new Request("PUT", RequestTarget.parse("/" + NAME), headers, 0, InputStream.nullInputStream(), () -> 0);
        try {
            return new PutOperations(storage()).copy(NAME, request, OWNER).status();
        } catch (RequestFailure failure) {
            return failure.code().status();
        }
    }

    private WriteResult put(PutRequest put) {
        whileCopying.run();
        ObjectVersion copied = current.orElseThrow();
        long latest = copied.version();
        if (overtakings-- > 0) {
            current = deletes ? Optional.empty() : Optional.of(version(++latest, "new"));
        }
        if (put.condition() instanceof Condition.VersionIs(long expected)
                && (current.isEmpty() || expected != latest)) {
            return new WriteResult.ConditionFailed(current.isPresent());
        }
        current = Optional.of(new ObjectVersion(NAME, latest + 1, 0, copied.etag(), Instant.EPOCH, put.metadata()));
        put.keptAttributes().forEach(kept -> set(kept, copied.metadata().user().getOrDefault(kept, "")));
        return new WriteResult.Written(latest + 1, 0, "");
    }

    private static ObjectVersion version(long number, String bytes) {
        return new ObjectVersion(NAME, number, 0, bytes, Instant.EPOCH, Metadata.NONE);
    }
}
