package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.CatalogState;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class BucketPoliciesTest {
    private static final int SEGMENTS = 64;

    private volatile boolean isReachable;

    /** A renewal takes time, by which a stranger could tell an absent bucket from a private one. */
    @Test
    void aNodeWithALeaseAsksNobodyBeforeItSaysThatAnAbsentBucketHasNoPolicy() {
        var catalog = new Catalog(new EmptyCatalog(), new SimpleMeterRegistry());
        var store = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, _, _) -> catalog);
        var admission = new RequestAdmission(
                new Budget("unused", 0), new AdmissionController(1, () -> Duration.ZERO, System::nanoTime));
        var policies = new BucketPolicies(new S3StoreAdapter(store, admission, _ -> true));

        // A busy machine may let the lease run out between the two calls.
        await().atMost(Duration.ofMinutes(1))
                .ignoreException(StoreException.Unavailable.class)
                .until(() -> {
                    isReachable = true;
                    catalog.latest(Deadline.after(Duration.ofSeconds(10)));
                    isReachable = false;
                    return !policies.hasPolicy("absent");
                });
    }

    @Test
    void anActionThatIsRepeatedDoesNotRepeatItsResources() throws RequestFailure {
        String policy = """
                {"Statement": {"Effect": "Allow", "Principal": "*", "Action": [%s], "Resource": "arn:aws:s3:::box/*"}}
                """.formatted(String.join(",", Collections.nCopies(500, "\"s3:GetObject\"")));

        assertThat(PolicyDocument.parse("box", policy.getBytes(UTF_8)).getReadableList())
                .containsExactly("*");
    }

    @Test
    void halfOfASurrogatePairDoesNotBecomeAWildcard() {
        String policy = """
                {"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::box/\\ud83d*"}}
                """;

        assertThatThrownBy(() -> PolicyDocument.parse("box", policy.getBytes(UTF_8)))
                .hasMessageContaining("surrogate");
    }

    private final class EmptyCatalog implements GroupCalls {
        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline) {
            throw new UnsupportedOperationException("nothing is changed");
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline)
                throws NotApplied {
            if (!isReachable) {
                throw new NotApplied("cut off");
            }
            return CatalogState.newBuilder()
                    .addAllRevisions(Collections.nCopies(SEGMENTS, 0L))
                    .addAllTags(Collections.nCopies(SEGMENTS, 0L))
                    .build()
                    .toByteString();
        }
    }
}
