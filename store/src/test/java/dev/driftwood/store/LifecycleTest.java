package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.LifecycleRules;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.store.wire.Ticket;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LifecycleTest extends StoreScenario {
    private static final ObjectName OLD = ObjectName.parse("box/tmp/old");
    private static final Duration TWO_DAYS = Duration.ofDays(2);
    private static final LifecycleRule RULE = LifecycleRule.newBuilder()
            .setIsEnabled(true)
            .setPrefix("tmp/")
            .setExpireAfterDays(1)
            .setAbortAfterDays(1)
            .build();

    private long bucketId;
    private long shardsClock;

    @BeforeEach
    void createBucket() {
        a.groups().lead();
        a.store().createBucket("box", deadline());
        bucketId = a.store().bucket("box", deadline()).orElseThrow().id();
        letPass(Duration.ZERO);
        writeLongAgo(OLD, Map.of());
        letPass(TWO_DAYS);
    }

    @Test
    void onlyOldObjectsUnderAnEnabledRuleExpireEvenInARevivedShard() {
        IntStream.range(0, 150).forEach(i -> writeLongAgo(ObjectName.of("box", "tmp/" + i), Map.of()));
        writeLongAgo(ObjectName.of("box", "tmq"), Map.of());
        writeNow(ObjectName.of("box", "tmp/young"));
        letPass(TWO_DAYS);
        set(RULE, RULE.toBuilder().setPrefix("").setIsEnabled(false).build());
        rig.log.leaveAReplicaOfTheShardBehind().run();

        enforce();
        enforce();

        assertThat(keys()).containsExactly("tmp/young", "tmq");
    }

    /** Its key's next write would overtake an event that is matched later. */
    @Test
    void anExpiryNamesItsSubscriptionsAsAClientsDeleteDoes() {
        set(RULE);

        enforce();

        assertThat(keys()).isEmpty();
        assertThat(rig.log.hasUnmatchedEvents()).isFalse();
    }

    @Test
    void anExpiryCanBeUndone() {
        set(RULE);

        enforce();

        assertThat(keys()).isEmpty();
        assertThat(a.store()
                        .listings()
                        .deletedAfter(a.store().bucket("box", deadline()).orElseThrow(), 0)
                        .find(OLD.key(), deadline()))
                .isPresent();
    }

    @Test
    void aVersionThatIsWrittenAfterTheJudgementStays() {
        set(RULE);
        enforceWithTheDeleteHeldUpWhile(() -> writeNow(OLD));

        assertThat(keys()).containsExactly(OLD.key());
    }

    @Test
    void aDeleteThatIsHeldUpDoesNotOutliveItsRule() {
        set(RULE);
        enforceWithTheDeleteHeldUpWhile(() -> outsider.store().setLifecycle("box", Optional.empty(), deadline()));

        assertThat(keys()).containsExactly(OLD.key());
    }

    @Test
    void anOldUploadUnderTheRuleIsAbortedAndLosesItsParts() {
        var parts = new LinkedHashMap<MultipartId, ObjectName>();
        for (ObjectName target : List.of(OLD, ObjectName.of("box", "elsewhere"))) {
            MultipartId upload = a.store().beginMultipart(target, deadline());
            String key = MultipartId.KEY_PREFIX + upload.format(Instant.EPOCH);
            writeLongAgo(ObjectName.system(key), Map.of(MultipartId.TARGET_NOTE, target.toString()));
            parts.put(upload, ObjectName.system(key + "/00001"));
        }
        parts.values().forEach(this::writeNow);
        letPass(TWO_DAYS);
        set(RULE);

        enforce();

        assertThat(parts.keySet())
                .extracting(
                        upload -> a.store().endOfMultipart(upload, deadline()).isPresent())
                .containsExactly(true, false);
        assertThat(parts.values())
                .extracting(part -> a.store().open(part, deadline()).isPresent())
                .containsExactly(false, true);
    }

    @Test
    void anAbortThatIsHeldUpDoesNotOutliveItsRule() {
        MultipartId upload = beginUploadDatedLongAgo();
        letPass(TWO_DAYS);
        set(RULE.toBuilder().clearExpiration().build());

        enforceWithTheDeleteHeldUpWhile(() -> outsider.store().setLifecycle("box", Optional.empty(), deadline()));

        assertThat(a.store().endOfMultipart(upload, deadline())).isEmpty();
    }

    @Test
    void whatAWrongClockHasDatedLongAgoStaysUntilItsShardHasCountedTheDays() {
        writeLongAgo(ObjectName.of("box", "tmp/misdated"), Map.of());
        MultipartId upload = beginUploadDatedLongAgo();
        letPass(Duration.ofDays(1));
        set(RULE);

        enforce();

        assertThat(keys()).containsExactly("tmp/misdated");
        assertThat(a.store().endOfMultipart(upload, deadline())).isEmpty();
    }

    @Test
    void aDateThatWallClocksHaveReachedWaitsUntilAShardHasCountedDownToIt() {
        Instant date = Instant.now().minus(TWO_DAYS);
        var threeDaysBefore = InstantSource.fixed(date.minus(Duration.ofDays(3)));
        var shards = new ShardClient(
                outsider.groups(),
                outsider.maps(),
                new BucketEntries(outsider.store().catalog()));
        var rules = LifecycleRules.newBuilder()
                .addRules(RULE.toBuilder().setExpireAtMillis(date.toEpochMilli()))
                .build();
        new BucketLifecycles(outsider.store().catalog(), shards, threeDaysBefore)
                .set("box", Optional.of(rules), deadline());
        set(rules.getRules(0));

        letPass(TWO_DAYS);
        enforce();
        assertThat(keys()).containsExactly(OLD.key());

        letPass(TWO_DAYS);
        enforce();
        assertThat(keys()).isEmpty();
    }

    private MultipartId beginUploadDatedLongAgo() {
        MultipartId upload = a.store().beginMultipart(OLD, deadline());
        writeLongAgo(
                ObjectName.system(MultipartId.KEY_PREFIX + upload.format(Instant.EPOCH)),
                Map.of(MultipartId.TARGET_NOTE, OLD.toString()));
        return upload;
    }

    /** On the shard's clock. It retires no ticket. */
    private void letPass(Duration time) {
        rig.log.apply(Command.newBuilder()
                .setTick(Tick.newBuilder()
                        .setFrom(shardsClock)
                        .setElapsedMillis(time.toMillis())
                        .setTicketLifeMillis(Long.MAX_VALUE)
                        .setStampsVersions(true)));
        shardsClock += time.toMillis();
    }

    private void enforceWithTheDeleteHeldUpWhile(Runnable interlude) {
        var hasHappened = new AtomicBoolean();
        a.groups().intercept((_, _, isProposal) -> {
            if (isProposal && !hasHappened.getAndSet(true)) {
                interlude.run();
            }
        });
        enforce();
        assertThat(hasHappened).isTrue();
    }

    private void enforce() {
        a.store().lifecycleEnforcer().run();
    }

    private void set(LifecycleRule... rules) {
        assertThat(outsider.store()
                        .setLifecycle(
                                "box",
                                Optional.of(LifecycleRules.newBuilder()
                                        .addAllRules(List.of(rules))
                                        .build()),
                                deadline()))
                .isTrue();
    }

    private void writeNow(ObjectName name) {
        outsider.store().write(new Mutation.Put(name, ByteString.EMPTY, Metadata.NONE, Condition.ALWAYS), deadline());
    }

    private void writeLongAgo(ObjectName name, Map<String, String> notes) {
        var put = new Mutation.Put(name, ByteString.EMPTY, Metadata.NONE.with(notes), Condition.ALWAYS);
        rig.log.apply(Command.newBuilder()
                .setWrite(WriteCommands.write(put, Instant.EPOCH)
                        .setBucketId(name.bucket().equals("box") ? bucketId : 0)
                        .setTicket(Ticket.newBuilder().setNonce(name.hash().value()))));
    }

    private List<String> keys() {
        return a.store().list(new Listing.Request("box", "", "", "", 1000), deadline()).objects().stream()
                .map(object -> object.name().key())
                .toList();
    }
}
