package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MetadataRules;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.LifecycleRules;
import dev.driftwood.store.wire.OriginRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What {@code done} means. */
class CopyingTheRestTest extends OriginScenario {

    @Test
    void aPassThatBeganBeforeTheLatestRequestEndsNothing() {
        IntStream.range(10, 30).forEach(i -> origin.put("k" + i, "old"));
        List.copyOf(origin.objects.keySet()).forEach(this::read);
        origin.throttlesLaterPages = true;
        OriginRecord ahead = follow(RECORD.toBuilder().setCopiesRest(true));
        startTheCopier();
        eventually()
                .until(() -> store.origins()
                                .progressOf(BUCKET, ahead, deadline())
                                .getCurrent()
                                .getListed()
                        > 0);
        follow(RECORD.toBuilder());
        origin.put("a-new-one", "new");
        origin.put("k10", "edited");
        origin.throttlesLaterPages = false;

        follow(RECORD.toBuilder().setCopiesRest(true));
        awaitDone();

        assertThat(read("a-new-one")).contains("new");
        assertThat(read("k10")).contains("edited");
    }

    @Test
    void aWalkThatTheOriginEndsTooEarlyEndsNothing() {
        IntStream.range(10, 30).forEach(i -> origin.put("k" + i, "old"));
        origin.endsWalksEarly = true;
        OriginRecord copying = follow(RECORD.toBuilder().setCopiesRest(true));
        startTheCopier();

        eventually()
                .until(() ->
                        store.origins().progressOf(BUCKET, copying, deadline()).getPassesEnded() > 2);
        origin.endsWalksEarly = false;
        awaitDone();

        assertThat(list("", "", 100)).hasSize(20);
    }

    @Test
    void aRepeatedRequestCanTellWhetherTheOriginHasChangedSinceTheEnd() throws OriginFailure {
        origin.put("cat", "meow");
        OriginRecord done = copyTheRest();
        assertThat(store.origins().isAsItWasCopied(BUCKET, done, RECORD, deadline()))
                .isTrue();

        origin.put("cat", "purr");
        assertThat(store.origins().isAsItWasCopied(BUCKET, done, RECORD, deadline()))
                .isFalse();
    }

    @Test
    void theSameBytesAreCopiedAgainIfTheirDateOrTheirTagsHaveChanged() {
        for (String key : List.of("redated", "retagged", "unchanged")) {
            origin.put(key, "bytes");
            read(key);
        }
        origin.dates.put("redated", FakeOrigin.DATE.plusSeconds(1));
        origin.tags.put("retagged", "visible=no");

        copyTheRest();

        assertThat(open("redated").modified()).isAfter(FakeOrigin.DATE);
        assertThat(open("retagged").metadata().user()).containsEntry(MetadataRules.TAGS, "visible=no");
        assertThat(origin.downloads).hasValue(5);
    }

    @Test
    void theSameBytesThatWerePutAgainInTheSameSecondBringTheirMetadata() {
        for (String key : List.of("retyped", "described", "tagged-here")) {
            origin.put(key, "bytes");
            read(key);
        }
        store.write(
                new Mutation.SetAttribute(name("tagged-here"), MetadataRules.TAGS, "by=us", OptionalLong.empty()),
                deadline());
        origin.metadata.put("retyped", new Metadata("image/gif", FakeOrigin.METADATA.user()));
        origin.metadata.put("described", FakeOrigin.METADATA.with(Map.of("x-amz-meta-by", "Bob")));
        origin.metadata.put("tagged-here", origin.metadata.get("described"));

        copyTheRest();

        assertThat(open("retyped").metadata().contentType()).isEqualTo("image/gif");
        assertThat(open("described").metadata().user()).containsEntry("x-amz-meta-by", "Bob");
        assertThat(open("tagged-here").metadata().user())
                .containsEntry("x-amz-meta-by", "Bob")
                .containsEntry(MetadataRules.TAGS, "by=us");
    }

    @Test
    void aCopyThatIsDoneBeginsAgainOnlyOnceItsDeletesHaveBeenForgotten() {
        origin.put("cat", "meow");
        copyTheRest();
        delete("cat");

        store.origins().settings().remove(BUCKET, deadline());
        assertThat(follow(RECORD.toBuilder()).getIsDone()).isTrue();
        assertThat(read("cat")).isEmpty();

        store.origins().settings().forget(BUCKET, deadline());
        follow(RECORD.toBuilder());
        assertThat(read("cat")).contains("meow");
    }

    @Test
    void aCopyThatWasTaggedHereGetsTheOriginsLaterBytesAndKeepsItsTags() {
        origin.put("cat", "meow");
        store.write(
                new Mutation.SetAttribute(name("cat"), MetadataRules.TAGS, "by=us", OptionalLong.empty()), deadline());
        origin.put("cat", "purr");
        origin.tags.put("cat", "by=them");

        copyTheRest();

        assertThat(read("cat")).contains("purr");
        assertThat(open("cat").metadata().user()).containsEntry(MetadataRules.TAGS, "by=us");
    }

    @Test
    void aSecondMoveReplacesNothingOfTheFirst() {
        origin.put("logo", "of the first");
        copyTheRest();
        origin.put("logo", "of the second");
        origin.put("other", "of the second");

        follow(RECORD.toBuilder().setEndpoint("http://second").setCopiesRest(true));
        awaitDone();

        assertThat(read("logo")).contains("of the first");
        assertThat(read("other")).contains("of the second");
    }

    @Test
    void anotherBucketReplacesNoCopyEvenIfTheFirstMoveHasNotEnded() {
        origin.put("logo", "of the first");
        read("logo");
        origin.put("logo", "of the second");

        follow(RECORD.toBuilder().setBucket("second").setCopiesRest(true));
        startTheCopier();
        awaitDone();

        assertThat(read("logo")).contains("of the first");
    }

    @Test
    void anOriginThatIsFollowedAgainStillReplacesItsOwnCopies() {
        origin.put("cat", "meow");
        read("cat");
        store.origins().settings().remove(BUCKET, deadline());
        origin.put("cat", "purr");

        copyTheRest();

        assertThat(read("cat")).contains("purr");
    }

    @Test
    void aFollowingOfV51GoesOnAndReplacesItsCopies() {
        OriginRecord old = RECORD.toBuilder().setId(51).build();
        var settings = new BucketSettings(store.catalog());
        settings.set(BUCKET, BucketOrigins.SETTING, Optional.of(old.toByteString()), deadline());
        origin.put("cat", "meow");
        origin.put("dog", "woof");
        read("cat");
        origin.put("cat", "purr");
        settings.set(
                BUCKET,
                BucketOrigins.SETTING,
                Optional.of(old.toBuilder().setCopiesRest(true).build().toByteString()),
                deadline());

        startTheCopier();

        assertThat(awaitDone().getUpgradedMillis()).isPositive();
        assertThat(read("cat")).contains("purr");
        assertThat(read("dog")).contains("woof");
    }

    @Test
    void aLifecycleRuleExpiresWhatIsOnlyAtTheOrigin() {
        origin.put("tmp/old", "old");
        origin.put("kept", "old");
        var rule =
                LifecycleRule.newBuilder().setIsEnabled(true).setPrefix("tmp/").setExpireAtMillis(1);
        store.setLifecycle(
                BUCKET, Optional.of(LifecycleRules.newBuilder().addRules(rule).build()), deadline());

        startTheCopier();

        eventually().until(() -> {
            a.store().lifecycleEnforcer().run();
            return list("", "", 10).equals(List.of("kept"));
        });
        assertThat(origin.downloads).hasValue(1);
    }

    private ObjectVersion open(String key) {
        return store.open(name(key), deadline()).orElseThrow();
    }
}
