package dev.driftwood.store.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileCacheTest {
    private static final int SIZE = 1000;

    @TempDir
    Path folder;

    private FileCache copies;
    private long now;
    private final ObjectHeat heat = new ObjectHeat(() -> now);

    @BeforeEach
    void allowTwoFiles() throws IOException {
        copies = new FileCache(new BlobStore(folder, 0), 2 * SIZE, heat, () -> now);
    }

    @Test
    void oneReaderGetsNoCopyWhetherItStreamsOrSeeks() {
        for (int at = 0; at < SIZE; at += 100) {
            copies.noteRead(file(1), at, 100);
        }
        copies.noteRead(file(2), 900, 100);
        copies.noteRead(file(2), 100, 100);

        assertThat(copies.reservedBytes()).isZero();
    }

    @Test
    void aCopyGivesWayOnlyToAHotterFile() {
        read(1, 10);
        read(2, 4);
        read(3, 3);
        assertThat(copies.of(file(3))).isEmpty();

        read(3, 2);

        assertThat(copies.of(file(1))).isPresent();
        assertThat(copies.of(file(2))).isEmpty();
        assertThat(copies.of(file(3))).isPresent();
        assertThat(folder.resolve("copies").toFile().list()).hasSize(2);
    }

    @Test
    void aFileThatGoesViralDisplacesThoseThatWereViralAMomentAgoBeforeItIsEverReadHere() {
        read(1, 10_000);
        read(2, 10_000);
        now += Duration.ofSeconds(15).toNanos();
        miss(3, 40);

        assertThat(copies.ofHot(file(3))).isPresent();
    }

    @Test
    void aFileIsNoLongerViralOnceItsReadersHaveStopped() {
        miss(1, 150);
        now += Duration.ofSeconds(1).toNanos();

        assertThat(copies.ofHot(file(1))).isEmpty();
    }

    @Test
    void viralFilesDoNotTakeTurnsInTheCache() {
        miss(1, 40);
        miss(2, 40);
        now += Duration.ofMillis(100).toNanos();
        miss(3, 40);

        assertThat(copies.of(file(3))).isEmpty();
    }

    @Test
    void hearsayAloneDoesNotMakeEveryGatewayTakeACopy() {
        heat.noteOpened("test/1");
        heat.noteReported("test/1", 400, 0);
        for (int i = 0; i < 6; i++) {
            copies.noteMissed(file(1), 0, SIZE);
        }

        assertThat(copies.reservedBytes()).isZero();
    }

    @Test
    void aFewReadersThatWentToTheFileMakeNoCopy() {
        for (int i = 0; i < 10; i++) {
            heat.noteOpened("test/1");
            copies.noteMissed(file(1), 0, SIZE);
        }

        assertThat(copies.reservedBytes()).isZero();
    }

    @Test
    void copiesShrinkAwayWhenTheHeatGoes() {
        read(1, 1000);
        read(2, 2);
        now += Duration.ofSeconds(90).toNanos();
        read(2, 1);
        now += Duration.ofSeconds(90).toNanos();

        copies.dropIdle();

        assertThat(copies.of(file(1))).isEmpty();
        assertThat(copies.reservedBytes()).isEqualTo(SIZE);
        assertThat(folder.resolve("copies").toFile().list()).hasSize(1);
    }

    private void miss(int file, int times) {
        for (int i = 0; i < times; i++) {
            heat.noteOpened("test/" + file);
            copies.noteMissed(file(file), 0, SIZE / 60);
        }
    }

    private void read(int file, int times) {
        for (int i = 0; i < times; i++) {
            copies.noteRead(file(file), 0, SIZE);
        }
    }

    private static StoredFile file(int nonce) {
        return StoredFile.newBuilder()
                .setTicket(Ticket.newBuilder()
                        .setNonce(nonce)
                        .setKeyHash(KeyHash.of("test/" + nonce).value()))
                .setSize(SIZE)
                .build();
    }
}
