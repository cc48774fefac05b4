package dev.driftwood.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupsTest {
    private static final String PARTS = "20270101T000000-000Z";

    @TempDir
    Path folder;

    @Test
    void aRemovalSparesKeptContentInWhateverOrderItsListsAre() throws IOException {
        var backups = new Backups(new FolderStorage(folder));
        var versions = new ArrayList<SavedVersion>();
        for (String key : List.of("a", "b", "c", "d", "gone")) {
            versions.add(new SavedVersion(
                    "photos",
                    new Version(key, 0, 1, false, 1, "etag", 0, 0, false, 0, 0, "", Map.of(), List.of()),
                    List.of()));
            var _ = SavedFile.write(
                    backups.storage(), "x", _ -> versions.getLast().contentName());
        }
        var _ = backups.writeList(PARTS, 0, List.of(versions.get(1), versions.get(3)));
        var _ = backups.writeList(PARTS, 1, List.of(versions.get(0), versions.get(2), versions.get(4)));
        SavedFile kept = backups.writeList("20270102T000000-000Z", 0, versions.subList(0, 4));

        new Pruning(backups).remove(PARTS, List.of(List.of(kept)));

        assertThat(versions)
                .filteredOn(version ->
                        folder.resolve(version.contentName()).toFile().exists())
                .isEqualTo(versions.subList(0, 4));
    }

    @Test
    void partsThatBeginTogetherGetFoldersOfTheirOwn() throws IOException {
        var backups = new Backups(new FolderStorage(folder));
        var _ = backups.writeList(PARTS, 0, List.of());
        var names = new ArrayList<String>();

        for (int number = 1; number <= 3; number++) {
            names.add(backups.nextName(Instant.EPOCH, new Part(number, 3)));
        }

        assertThat(names).doesNotHaveDuplicates().allMatch(name -> name.compareTo(PARTS) > 0);
    }
}
