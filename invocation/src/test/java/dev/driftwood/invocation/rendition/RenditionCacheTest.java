package dev.driftwood.invocation.rendition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.wire.RenditionHeader;
import dev.driftwood.invocation.wire.RenditionPiece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenditionCacheTest {
    private static final int BLOCK = 4096;
    private static final int INDEX_MEMORY_BYTES = 1 << 20;
    private static final Duration KEEP = Duration.ofDays(1);

    @TempDir
    Path folder;

    private final List<RenditionCache> opened = new ArrayList<>();
    private Instant now = Instant.EPOCH;

    @AfterEach
    void closeAll() {
        opened.forEach(RenditionCache::close);
    }

    @Test
    void theLeastRecentlyUsedMakesWay() throws IOException {
        RenditionCache cache = open(3 * BLOCK);
        Stream.of("aa", "bb", "cc").forEach(name -> keep(cache, name));
        cache.read(new RenditionId("aa"), 0);

        keep(cache, "dd");

        assertThat(files()).containsExactly("aa", "cc", "dd");
    }

    @Test
    void theIndexIsBoundedHoweverLargeTheQuotaIs() throws IOException {
        RenditionCache cache = open(1L << 40);
        long most = 0;

        // An entry has its source three times, so these are twelve times the index's memory.
        for (int i = 1000; i < 5000; i++) {
            keep(cache, String.valueOf(i), i + "x".repeat(1000));
            most = Math.max(most, cache.memoryBytes());
        }

        assertThat(most).isBetween(1L, 5L * INDEX_MEMORY_BYTES / 4);
    }

    @Test
    void theLeastRecentlyUsedMakesWayAlsoAfterARestart() throws IOException {
        RenditionCache before = open(3 * BLOCK);
        Stream.of("aa", "bb", "cc").forEach(name -> keep(before, name));
        before.read(new RenditionId("aa"), 0);

        keep(open(3 * BLOCK), "dd");

        assertThat(files()).containsExactly("aa", "cc", "dd");
    }

    @Test
    void moreAreKeptThanItsMemoryCouldListAndASweepAsksOnceForEachSource() throws IOException {
        RenditionCache cache = open(1L << 40);
        String longName = "photos/" + "x".repeat(900);
        for (int i = 1000; i < 4000; i++) {
            keep(cache, String.valueOf(i), longName + i / 2);
        }
        assertThat(files()).hasSize(3000);
        List<String> asked = new ArrayList<>();

        cache.sweep((source, _) -> asked.add(source) && !source.endsWith("x1234"));

        assertThat(asked).hasSize(1500).doesNotHaveDuplicates();
        assertThat(files()).containsExactly("2468", "2469");
    }

    @Test
    void filesOfAnEarlierRunAreServedAndThenSweptByUseAndBySource() throws IOException {
        RenditionCache before = open(10 * BLOCK);
        Stream.of("used", "unused", "deleted").forEach(name -> keep(before, name));
        now = now.plus(KEEP);
        RenditionCache cache = open(10 * BLOCK);

        Stream.of("used", "deleted")
                .forEach(
                        name -> assertThat(cache.read(new RenditionId(name), 0)).isPresent());
        cache.sweep((source, _) -> source.equals("photos/deleted"));

        assertThat(files()).containsExactly("used");
        assertThat(cache.usedBytes()).isEqualTo(BLOCK);
    }

    @Test
    void aLoweredQuotaIsMetWithoutANewRendition() throws IOException {
        RenditionCache before = open(3 * BLOCK);
        Stream.of("aa", "bb", "cc").forEach(name -> keep(before, name));

        assertThat(open(BLOCK).makeRoom(0)).isTrue();

        assertThat(files()).containsExactly("cc");
    }

    @Test
    void aDamagedIndexTakesItsFilesWithItAndANewOneIsBegun() throws IOException {
        keep(open(10 * BLOCK), "forgotten");
        RenditionCache cache = open(10 * BLOCK);
        Files.writeString(folder.resolve("index/CURRENT"), "damaged");
        Path ofV37 = Files.writeString(folder.resolve("0123"), "an old rendition");

        assertThatThrownBy(() -> cache.sweep((_, _) -> false)).isInstanceOf(IOException.class);
        keep(cache, "new");
        cache.sweep((_, _) -> false);

        assertThat(files()).containsExactly("new");
        assertThat(ofV37).doesNotExist();
        assertThat(cache.usedBytes()).isEqualTo(BLOCK);
    }

    @Test
    void aFileWithAnotherRenditionsBytesIsNotServed() throws IOException {
        RenditionCache cache = open(10 * BLOCK);
        keep(cache, "aa");
        keep(cache, "bb");
        Files.write(folder.resolve("files/aa/aa"), Files.readAllBytes(folder.resolve("files/bb/bb")));

        assertThat(cache.read(new RenditionId("aa"), 0)).isEmpty();
        assertThat(cache.read(new RenditionId("bb"), 0)).isPresent();
    }

    @Test
    void noFileThatIsTornOrHasAFlippedBitIsServed() throws IOException {
        RenditionCache cache = open(BLOCK);
        keep(cache, "aa");
        Path file = folder.resolve("files/aa/aa");
        byte[] sound = Files.readAllBytes(file);

        for (int at = 0; at < sound.length; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
                Files.write(file, damaged);
                assertThat(cache.read(new RenditionId("aa"), 0)).isEmpty();
                assertThat(files()).isEmpty();
            }
        }
        Files.write(file, sound);
        assertThat(cache.read(new RenditionId("aa"), 0)).isPresent();
    }

    /** As after a restart. */
    private RenditionCache open(long quotaBytes) throws IOException {
        closeAll();
        var settings = new Renditions.Settings(folder, Optional.of(quotaBytes), KEEP, 0, 0);
        opened.add(new RenditionCache(settings, INDEX_MEMORY_BYTES, () -> now));
        return opened.getLast();
    }

    private void keep(RenditionCache cache, String name) {
        keep(cache, name, "photos/" + name);
    }

    private void keep(RenditionCache cache, String name, String source) {
        ByteString bytes = ByteString.copyFromUtf8("the picture " + name);
        RenditionHeader.Builder header = RenditionHeader.newBuilder()
                .setEtag(name)
                .setSource(source)
                .setSize(bytes.size())
                .addAllChecksums(RenditionFile.checksumsOf(bytes));
        RenditionPiece whole =
                RenditionPiece.newBuilder().setHeader(header).setBytes(bytes).build();
        assertThat(cache.keep(new RenditionId(name), whole)).isTrue();
        now = now.plusSeconds(1);
    }

    private List<String> files() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("files"))) {
            return files.filter(Files::isRegularFile)
                    .map(file -> String.valueOf(file.getFileName()))
                    .sorted()
                    .toList();
        }
    }
}
