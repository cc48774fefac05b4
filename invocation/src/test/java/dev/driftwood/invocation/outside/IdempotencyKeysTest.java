package dev.driftwood.invocation.outside;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.wire.ListedPage;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.OutsideRequest;
import dev.driftwood.invocation.wire.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** Each {@link Run} is one of the same call. */
class IdempotencyKeysTest {
    private static final String ORIGIN = "http://127.0.0.1:1";

    @Test
    void runsThatHaveFoundAndAskedTheSameHaveTheSameKeys() throws Exception {
        Run first =
                new Run().finds("box/a", 1).finds("box/b", 1).asks("/one", "x").asks("/one", "x");
        Run second =
                new Run().finds("box/b", 1).finds("box/a", 1).asks("/one", "x").asks("/one", "x");

        assertThat(second.keys).isEqualTo(first.keys).doesNotHaveDuplicates();
    }

    @Test
    void anotherRequestHasAnotherKey() throws Exception {
        assertThat(List.of(
                        new Run().asks("/one", "kitten"),
                        new Run().asks("/one", "nasty"),
                        new Run().asks("/two", "kitten"),
                        new Run().sendsVersion(1),
                        new Run().sendsVersion(2)))
                .map(run -> run.keys.getLast())
                .doesNotHaveDuplicates();
    }

    /** A request may only name a photo, which the service then gets by itself. */
    @Test
    void soHasTheSameRequestIfSomethingElseHasLedToIt() throws Exception {
        List<String> keys = new ArrayList<>();
        for (Run run : List.of(
                new Run().finds("box/photo", 1),
                new Run().finds("box/photo", 2),
                new Run().lists(1),
                new Run().lists(2),
                new Run().asks("/upload", "kitten"),
                new Run().asks("/upload", "nasty"),
                new Run("another reply").asks("/upload", "kitten"))) {
            keys.add(run.asks("/judge", "").keys.getLast());
        }

        assertThat(keys).doesNotHaveDuplicates();
    }

    private static final class Run implements OutsideClient {
        final List<String> keys = new ArrayList<>();
        private final String reply;
        private final Attempt attempt;

        Run() {
            this("a reply");
        }

        Run(String reply) {
            this.reply = reply;
            var granted = Verdict.newBuilder();
            granted.getEntryBuilder()
                    .getRequestBuilder()
                    .getCodeBuilder()
                    .getEnvironmentBuilder()
                    .addOrigins(ORIGIN);
            attempt = Attempt.begin(granted.build(), new AttemptTrace.Stop("s0", new FunctionProfiles()));
        }

        Run finds(String key, long version) {
            var reads = Reads.newBuilder();
            reads.addSightingsBuilder()
                    .setKey(key)
                    .setFirst(StoredKey.newBuilder().setExists(true).setVersion(version));
            attempt.overlay().reads().join(reads.build());
            return this;
        }

        Run lists(long version) {
            var page = ListedPage.newBuilder().setPrefix("box/").addKeyHashes(7).addVersions(version);
            attempt.overlay().reads().join(Reads.newBuilder().addListed(page).build());
            return this;
        }

        Run asks(String path, String body) throws Exception {
            return fetches(path, body, Optional.empty());
        }

        Run sendsVersion(long version) throws Exception {
            return fetches("/one", "", Optional.of(new Effect.Read("box/photo", version, 0, 1, 1)));
        }

        @SuppressWarnings("NullAway") // This client reads no object.
        private Run fetches(String path, String body, Optional<Effect.Read> object) throws Exception {
            var fetch =
                    new Effect.Fetch("POST", ORIGIN + path, List.of(), ByteString.copyFromUtf8(body), object, false);
            var _ = new OutsideEffects(attempt, this, _ -> {}, null).perform(fetch, null, null);
            return this;
        }

        @Override
        public Optional<String> objectionTo(OutsideRequest request) {
            return Optional.empty();
        }

        /** No two replies have the same headers. */
        @Override
        public EffectAnswer send(
                OutsideRequest request,
                List<String> granted,
                Optional<StreamedBody> body,
                Duration patience,
                IntConsumer pays) {
            keys.add(request.getHeaders(0).getText());
            return new EffectAnswer.Reply(200, List.of("Date", toString()), ByteString.copyFromUtf8(reply));
        }
    }
}
