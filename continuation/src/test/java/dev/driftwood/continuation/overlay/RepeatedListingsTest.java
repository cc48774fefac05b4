package dev.driftwood.continuation.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.testing.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatedListingsTest {
    /** A client moves one file to and fro by a put and then a delete, so the two folders are never both empty. */
    @Test
    @ExpectedToFail(issue = "A lock misses a change to a listing that is undone again", with = "both empty")
    void listingsThatNeverHeldTogetherDoNotPass() {
        var reads = new ReadSet();
        for (String folder : List.of("box/a/", "box/b/")) {
            var list = new Effect.List(folder, "", 10);
            var _ = reads.list(list, false, withTheFileOutside(list));
        }

        assertThat(reads.hasAPageChanged(list -> withTheFileOutside(list).list(list)))
                .as("the run has found them both empty")
                .isTrue();
    }

    private static LocalObjects withTheFileOutside(Effect.List list) {
        var objects = new LocalObjects();
        objects.createBucket("box");
        var _ = objects.put(list.prefix().equals("box/a/") ? "box/b/file" : "box/a/file", new byte[0]);
        return objects;
    }
}
