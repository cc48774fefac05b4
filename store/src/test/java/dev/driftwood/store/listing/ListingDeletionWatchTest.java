package dev.driftwood.store.listing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.object.Listing;
import java.util.Collections;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListingDeletionWatchTest extends ListingScenario {
    private static final Listing.Request FOLDER = new Listing.Request(BUCKET, "a/", "", "", 10);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyThatCameAndWentBetweenTwoEqualListingsIsReported(boolean isIndexed) {
        if (isIndexed) {
            indexEverything();
        }

        assertThat(isDisturbedBy(() -> comeAndGo("a/file"))).isTrue();
        assertThat(isDisturbedBy(() -> comeAndGo("a/file"))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionsBeforeOrElsewhereAreNot(boolean isIndexed) {
        if (isIndexed) {
            indexEverything();
        }
        comeAndGo("a/file");

        assertThat(isDisturbedBy(() -> numbered("b/", 100).forEach(this::comeAndGo)))
                .isFalse();
    }

    @Test
    void itIsFoundBehindManyOtherDeletionsOfItsShard() {
        String neighbour = numbered("b/", 2000).stream()
                .filter(key -> shards.shardOf(name(key).hash())
                        .equals(shards.shardOf(name("a/file").hash())))
                .findFirst()
                .orElseThrow();

        assertThat(isDisturbedBy(() -> {
                    Collections.nCopies(300, neighbour).forEach(this::comeAndGo);
                    comeAndGo("a/file");
                }))
                .isTrue();
    }

    @Test
    void aDeleteThatRemovesNothingIsNotReported() {
        assertThat(isDisturbedBy(() -> delete("a/none")))
                .as("the delete of a missing key")
                .isFalse();
    }

    @Test
    void butItHidesNoneThatDid() {
        assertThat(isDisturbedBy(() -> {
                    comeAndGo("a/file");
                    delete("a/file");
                }))
                .isTrue();
    }

    @Test
    void aSplitHidesNone() {
        ListingDeletionWatch watch = watchAround(() -> numbered("a/", 8).forEach(this::comeAndGo));
        shards.splitAll();

        assertThat(numbered("box/a/", 8)).allMatch(key -> watch.mayHaveDeleted(key::equals, deadline()));
    }

    private boolean isDisturbedBy(Runnable change) {
        return watchAround(change).mayHaveDeleted(key -> key.startsWith("box/a/"), deadline());
    }

    private ListingDeletionWatch watchAround(Runnable change) {
        ListingDeletionWatch watch = listings.watch(Optional.empty());
        Listing before = watch.list(FOLDER, deadline());
        watch.passMoment();
        change.run();
        assertThat(watch.list(FOLDER, deadline())).isEqualTo(before);
        return watch;
    }

    private void comeAndGo(String key) {
        put(key);
        delete(key);
    }
}
