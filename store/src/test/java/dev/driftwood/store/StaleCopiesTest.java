package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.MetadataRules;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.OriginRecord;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The origin deletes objects that have been copied. */
class StaleCopiesTest extends OriginScenario {

    @Test
    void onlyTheirCopiesGoWhateverPageTheyAreOn() {
        List<String> keys = IntStream.range(0, 1100).mapToObj("%04d"::formatted).toList();
        keys.forEach(key -> origin.put(key, "old"));
        List<String> deleted = List.of("0000", "0999", "1000", "1099");
        deleted.forEach(this::read);
        read("0500");
        put("0500", "own", Condition.ALWAYS);
        deleted.forEach(origin.objects::remove);
        origin.objects.remove("0500");

        copyTheRest();

        assertThat(list("", "", 1000))
                .isEqualTo(keys.stream().filter(key -> !deleted.contains(key)).toList());
        assertThat(read("0500")).contains("own");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyWhoseCopyWasDroppedGetsWhatTheOriginWritesLater(boolean hasVersions) {
        if (hasVersions) {
            store.versioning().set(BUCKET, true, deadline());
        }
        origin.put("cat", "meow");
        read("cat");
        origin.objects.remove("cat");
        assertThat(dropCopyOf("cat")).isInstanceOf(WriteResult.Written.class);
        assertThat(read("cat")).isEmpty();

        origin.put("cat", "purr");
        copyTheRest();

        assertThat(read("cat")).contains("purr");
    }

    @Test
    void whatAFinishedMoveHasLeftOutlastsTheOldStore() {
        origin.put("cat", "meow");
        copyTheRest();
        origin.objects.remove("cat");
        origin.put("straggler", "late");

        store.origins().settings().forget(BUCKET, deadline());
        follow(RECORD.toBuilder().setCopiesRest(true));
        awaitDone();

        assertThat(list("", "", 10)).containsExactly("cat", "straggler");
    }

    enum Change {
        REMOVAL,
        ANOTHER_ADDRESS,
        OWN_TAGS
    }

    @ParameterizedTest
    @EnumSource
    void soDoesACopyFromBeforeAChange(Change change) {
        origin.put("cat", "meow");
        read("cat");
        OriginRecord.Builder next = RECORD.toBuilder().setCopiesRest(true);
        switch (change) {
            case REMOVAL -> store.origins().settings().remove(BUCKET, deadline());
            case ANOTHER_ADDRESS -> next.setEndpoint("http://empty");
            case OWN_TAGS ->
                store.write(
                        new Mutation.SetAttribute(name("cat"), MetadataRules.TAGS, "a=b", OptionalLong.empty()),
                        deadline());
        }
        origin.objects.remove("cat");

        follow(next);
        startTheCopier();
        awaitDone();

        assertThat(read("cat")).contains("meow");
    }

    @Test
    void aShardDropsNothingThatWasWrittenHere() {
        put("cat", "own", Condition.ALWAYS);

        assertThat(dropCopyOf("cat")).isInstanceOf(WriteResult.ConditionFailed.class);
    }

    @Test
    void norACopyThatHasJustBeenTaggedHere() {
        origin.put("cat", "meow");
        read("cat");
        store.write(
                new Mutation.SetAttribute(name("cat"), MetadataRules.TAGS, "a=b", OptionalLong.empty()), deadline());

        assertThat(dropCopyOf("cat")).isInstanceOf(WriteResult.ConditionFailed.class);
    }

    private WriteResult dropCopyOf(String key) {
        OriginRecord followed =
                store.origins().settings().describe(BUCKET, deadline()).orElseThrow();
        long version = store.open(name(key), deadline()).orElseThrow().version();
        return store.write(new Mutation.DropCopy(name(key), version, followed), deadline());
    }
}
