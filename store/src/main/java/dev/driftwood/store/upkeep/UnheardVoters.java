package dev.driftwood.store.upkeep;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.cluster.SealedFile;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.store.wire.StoredFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Notes of the files that were done without while a voter was declared lost. That voter may only be cut off, and have the
 * last sound copy, which it keeps for as long as a voter has a note of it. Thread-safe.
 *
 * <pre>
 * unheard/NODE/UUID   a StoredFile that this node has yet to be asked for
 * </pre>
 */
record UnheardVoters(Path root) {
    List<NodeId> all() {
        return entriesOf(root)
                .filter(folder -> NodeId.isId(folder.getName()))
                .map(folder -> NodeId.parse(folder.getName()))
                .toList();
    }

    List<NodeId> of(StoredFile file) {
        return all().stream().filter(voter -> Files.exists(noteOf(voter, file))).toList();
    }

    List<StoredFile> filesOf(NodeId voter) throws IOException {
        var files = new ArrayList<StoredFile>();
        for (File note : entriesOf(folderOf(voter)).toList()) {
            try {
                StoredFile file = StoredFile.parseFrom(Files.readAllBytes(note.toPath()));
                if (noteOf(voter, file).equals(note.toPath())) {
                    files.add(file);
                }
            } catch (NoSuchFileException | InvalidProtocolBufferException _) {
                // It has just been dealt with, or is still being written.
            }
        }
        return files;
    }

    void add(NodeId voter, StoredFile file) throws IOException {
        Files.createDirectories(folderOf(voter));
        SealedFile.replaceWhole(noteOf(voter, file), file.toByteArray());
        SealedFile.syncFolder(root);
        SealedFile.syncFolder(root.resolveSibling(""));
    }

    void remove(NodeId voter, StoredFile file) throws IOException {
        Files.deleteIfExists(noteOf(voter, file));
    }

    private Path folderOf(NodeId voter) {
        return root.resolve(voter.toString());
    }

    private Path noteOf(NodeId voter, StoredFile file) {
        return folderOf(voter)
                .resolve(UUID.nameUUIDFromBytes(file.toByteArray()).toString());
    }

    private static Stream<File> entriesOf(Path folder) {
        return Stream.of(Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]));
    }
}
