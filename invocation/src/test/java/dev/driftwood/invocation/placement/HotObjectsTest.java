package dev.driftwood.invocation.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.util.BufferRecyclers;
import dev.driftwood.store.heat.ObjectHeat;
import java.lang.reflect.Field;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HotObjectsTest {
    private static final String CAFE = "photos/café.jpg";

    private final ObjectHeat heat = new ObjectHeat(() -> 0);
    private final HotObjects hot = new HotObjects(heat);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"source\": \"photos/café.jpg\"}",
                "{\"output\": \"a/b\", \"source\": \"photos\\/caf\\u00e9.jpg\"}",
                "{\"argv\": [\"djpeg\", \"/photos/café.jpg\"]}"
            })
    void aHotObjectIsFoundHoweverItsNameIsSpelt(String arguments) {
        assertThat(hot.hotObjectOf(arguments)).isEmpty();

        open(CAFE, ObjectHeat.HOT_OPENS_PER_SECOND);

        assertThat(hot.hotObjectOf(arguments)).contains(CAFE);
    }

    /** It runs on the thread of a client's connection, of which a node has thousands. */
    @Test
    @SuppressWarnings("deprecation") // Jackson still keeps them there.
    void readingArgumentsLeavesNoBufferWithTheThread() throws Exception {
        Field field = BufferRecyclers.class.getDeclaredField("_recyclerRef");
        field.setAccessible(true);
        var buffers = (ThreadLocal<?>) field.get(null);
        buffers.remove();

        var _ = hot.firstHotIn("{\"source\": \"photos/a\"}");

        assertThat(buffers.get()).isNull();
    }

    @Test
    void aSurgeIsKnownByItsFirstFewSendsThoughNoneOfThemIsAdmitted() {
        open(CAFE, 1);

        assertThat(Stream.generate(() -> hot.hotObjectOf("[\"image/jpeg\", \"photos/café.jpg\"]"))
                        .skip(4)
                        .limit(100))
                .containsOnly(Optional.of(CAFE));
    }

    @Test
    void ofSeveralHotObjectsTheHottestCounts() {
        open("photos/logo", 50);
        open(CAFE, 500);

        assertThat(hot.hotObjectOf("[\"photos/logo\", \"photos/café.jpg\"]")).contains(CAFE);
    }

    private void open(String key, int times) {
        for (int i = 0; i < times; i++) {
            heat.noteOpened(key);
        }
    }
}
