package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostDiskTest extends StoreScenario {
    private static final int OBJECTS = 40;
    private static final byte[] CONTENT = StoreRig.random(300_000);

    @Test
    void aRestartedHolderFetchesWhatItMissedBeforeItHasLookedForAllOldFilesAndThenFindsThoseToo() throws IOException {
        a = rig.restart(a);
        rig.setRoster(ids(a, b));
        rig.crampAHolder();
        IntStream.range(0, 300).forEach(i -> putByte("old-" + i));
        List<File> older = a.files();
        putByte("deleted");
        File deleted = a.files().stream()
                .filter(file -> !older.contains(file))
                .findAny()
                .orElseThrow();
        IntStream.range(0, 300).forEach(i -> putByte("later-" + i));
        a.store().start();
        eventually().until(() -> bookmarkOf(a) > 500);
        a.kill();
        Files.delete(deleted.toPath());
        // An uploader tries a dead holder once more, and could bring it the file after its restart.
        rig.setRoster(ids(b, c));
        putByte("missed");

        Node restarted = rig.restart(a);
        rig.setRoster(ids(b, c, restarted));
        var wasMissedFirst = new AtomicBoolean();
        restarted
                .groups()
                .beforeEachLocalRead(() -> wasMissedFirst.compareAndSet(
                        false,
                        restarted.count("repaired.files") == 1
                                && !deleted.exists()
                                && Thread.currentThread().getName().startsWith("restock")));
        restarted.store().start();

        eventually().until(deleted::exists);
        assertThat(wasMissedFirst).isTrue();
    }

    /** While a holder is cramped, even this makes a file. */
    private void putByte(String key) {
        b.store()
                .write(
                        new Mutation.Put(
                                ObjectName.system(key), ByteString.copyFromUtf8("x"), Metadata.NONE, Condition.ALWAYS),
                        deadline());
    }

    private static long bookmarkOf(Node node) throws IOException {
        Path saved = node.objects().resolve("scrubbed/walk-1");
        String text = Files.exists(saved) ? Files.readString(saved) : "";
        return text.isEmpty() ? 0 : Long.parseLong(text.substring(text.lastIndexOf(' ') + 1));
    }

    @Test
    void losingOneOfSeveralDisksRepairsOnlyWhatItHeld() throws IOException {
        Path extra = Files.createDirectory(folder.resolve("extra"));
        Files.createFile(extra.resolve("new-disk"));
        rig.extraDisks = List.of(extra);
        Node holder = rig.restart(a);
        rig.setRoster(ids(holder, b));
        List<ObjectName> names = IntStream.range(0, OBJECTS)
                .mapToObj(i -> ObjectName.system("object-" + i))
                .toList();
        names.forEach(name -> holder.store()
                .write(
                        new Mutation.Put(name, ByteString.copyFrom(CONTENT), Metadata.NONE, Condition.ALWAYS),
                        deadline()));
        rig.setRoster(ids(b), holder.id());
        holder.store().start();
        eventually().alias("a walk over all files").until(holder.groups()::mayBePromoted);
        int lost = OBJECTS - holder.files().size();

        Files.move(extra, folder.resolve("unmounted"));

        eventually().until(() -> holder.count("repaired.files") == lost);
        assertThat(holder.count("repaired.bytes")).isPositive().isEqualTo((double) lost * CONTENT.length);
        b.kill();
        assertThat(names).allSatisfy(name -> assertThat(holder.read(name)).isEqualTo(CONTENT));
    }
}
