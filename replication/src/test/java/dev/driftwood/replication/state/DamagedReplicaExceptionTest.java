package dev.driftwood.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class DamagedReplicaExceptionTest {
    @Test
    void aCopyWhoseFolderIsCollectedWhileItOpensDoesNotStopTheNode() {
        assertThat(DamagedReplicaException.isProvedBy(new RocksDBException("wal_dir not found: kept/state")))
                .isTrue();
    }

    @Test
    void aProcessThatIsShortOfSomethingDoesNotBlameItsFiles() {
        assertThat(List.<Throwable>of(
                        new RocksDBException("While open a file for random read: 000012.sst: Too many open files"),
                        corruption("IO error: While open a file for random read: 000012.sst: Too many open files"),
                        new CompletionException(new OutOfMemoryError("unable to create native thread")),
                        new IllegalStateException(new AccessDeniedException("raft-meta"))))
                .noneMatch(DamagedReplicaException::isProvedBy);
    }

    @Test
    void aWriteThatFailsOrAFailureThatIsUnknownProvesNothing() {
        assertThat(List.<Throwable>of(
                        new RocksDBException("While appending to file: MANIFEST-000005: Input/output error"),
                        new RocksDBException("While fsync: a directory: Input/output error"),
                        new CompletionException(new IOException("Input/output error")),
                        new IOException("Auf dem Gerät ist kein Speicherplatz mehr verfügbar")))
                .noneMatch(DamagedReplicaException::isProvedBy);
    }

    @ParameterizedTest
    @ValueSource(strings = {"No space left on device", "Disk quota exceeded", "Read-only file system"})
    void aDiskThatTakesNoWritesIsOnlyWaitedFor(String refusal) {
        assertThatThrownBy(() -> DamagedReplicaException.shownBy(
                        new IllegalStateException(new IOException(refusal)), "cannot open"))
                .isInstanceOf(OutOfSpaceException.class);
    }

    @Test
    void aSyncThatFailsForWantOfRoomIsNoRefusedWrite() {
        var inJava = new IOException("No space left on device");
        inJava.setStackTrace(
                new StackTraceElement[] {new StackTraceElement("sun.nio.ch.FileChannelImpl", "force", null, 0)});

        assertThat(List.<Throwable>of(
                        new CompletionException(inJava),
                        new RocksDBException("While fdatasync: 000012.sst: No space left on device")))
                .noneMatch(OutOfSpaceException::isShownBy);
    }

    @Test
    void aMissingUnreadableOrCorruptFileIsDamage() {
        assertThat(List.<Throwable>of(
                        new RocksDBException(
                                "While open a file for random read: 000012.sst: No such file or directory"),
                        new RocksDBException("While pread offset 0 len 53: 000012.sst: Input/output error"),
                        corruption("block checksum mismatch"),
                        new CompletionException(new IllegalStateException("gap between entry 4 and entry 6"))))
                .allMatch(DamagedReplicaException::isProvedBy);
    }

    private static RocksDBException corruption(String message) {
        return new RocksDBException(message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
    }
}
