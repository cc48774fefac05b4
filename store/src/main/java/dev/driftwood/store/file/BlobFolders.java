package dev.driftwood.store.file;

import dev.driftwood.base.Libc;
import dev.driftwood.store.wire.Ticket;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Where a {@link BlobStore} keeps what on one disk. Thread-safe.
 *
 * <pre>
 * hash-7f/HASH-ISSUED-NONCE   a sealed file, named by its ticket in hex, under the first byte of that name
 * incoming/HASH-ISSUED-NONCE  chunks that an uploader is pushing
 * copies/RANDOM               cached copies, which do not outlive the process
 * drafts/RANDOM               files that this process is writing, or deleting
 * scrubbed/                   the bookmarks of scrubbing and repair, on the main disk
 * disk-ID                     the {@link DiskLabel}, if the node has several disks
 * retired/                    on an extra disk, the {@link RetiredMemberFileLinks}
 * </pre>
 */
final class BlobFolders {
    private static final int BATCH = 256;
    static final String FOLDER_PREFIX = "hash-";
    private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}-[0-9a-f]{16}");

    private final Path root;
    private final FileSyncs syncs;
    private final Path incoming;
    private final Path drafts;
    private final Path copies;

    /** The folders whose own names this process has made durable. */
    private final Set<Path> durable = ConcurrentHashMap.newKeySet();

    BlobFolders(Path root, FileSyncs syncs) throws IOException {
        this.syncs = syncs;
        this.root = root.toAbsolutePath();
        this.incoming = Files.createDirectories(root.resolve("incoming"));
        forgetFailedWrites(incoming);
        this.drafts = emptied(root.resolve("drafts"));
        this.copies = emptied(root.resolve("copies"));
        syncs.sync(this.root.resolve(".."));
    }

    void visit(DiskCalls calls, BlobStore.Visitor visitor) throws IOException, InterruptedException {
        for (Path folder : calls.get(this::foldersOfFiles)) {
            @SuppressWarnings("StreamResourceLeak")
            DirectoryStream<Path> paths = calls.get(() -> Files.newDirectoryStream(folder));
            try (Closeable _ = () -> calls.run(paths::close)) {
                var batches = StreamSupport.stream(paths.spliterator(), false)
                        .flatMap(BlobFolders::ticketOf)
                        .gather(Gatherers.windowFixed(BATCH))
                        .iterator();
                while (calls.get(batches::hasNext)) {
                    visitor.see(batches.next());
                }
            }
        }
    }

    private List<Path> foldersOfFiles() throws IOException {
        try (Stream<Path> paths = Files.list(root)) {
            return paths.filter(path -> path.getFileName().toString().startsWith(FOLDER_PREFIX))
                    .toList();
        }
    }

    /** The uploads of which chunks are here. */
    List<Ticket> arriving() throws IOException {
        try (Stream<Path> paths = Files.list(incoming)) {
            return paths.flatMap(BlobFolders::ticketOf).toList();
        }
    }

    /** Of the files that are not sealed, and so need not stay. */
    long passingBytes() throws IOException {
        long bytes = 0;
        for (Path folder : List.of(incoming, drafts, copies)) {
            try (Stream<Path> paths = Files.list(folder)) {
                bytes += paths.mapToLong(path -> path.toFile().length()).sum();
            }
        }
        return bytes;
    }

    Path chunksOf(Ticket ticket) {
        return incoming.resolve(nameOf(ticket));
    }

    Path unusedCopy() {
        return copies.resolve(UUID.randomUUID().toString());
    }

    void createFolderOf(Ticket file) throws IOException {
        if (!Files.isDirectory(folderOf(file))) {
            durable.remove(folderOf(file));
            Files.createDirectories(folderOf(file));
        }
    }

    /** Makes the file's name durable, and that of its folder. */
    void syncFolderOf(Ticket file) throws IOException {
        syncs.sync(folderOf(file));
        if (!durable.contains(folderOf(file))) {
            syncs.sync(root);
            durable.add(folderOf(file));
        }
    }

    /** An uploader will ask for these chunks to be sealed, and their last sync may be why the last process stopped. */
    private static void forgetFailedWrites(Path incoming) throws IOException {
        try (var files = Files.newDirectoryStream(incoming)) {
            for (Path file : files) {
                try {
                    Libc.dropCleanPages(file);
                } catch (IOException _) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    /** The folder itself stays, since a member that has just retired may still be adding to it and deleting from it. */
    private static Path emptied(Path folder) throws IOException {
        deleteChildren(Files.createDirectories(folder));
        return folder;
    }

    private static void deleteTree(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            deleteChildren(path);
        }
        Files.deleteIfExists(path);
    }

    private static void deleteChildren(Path folder) throws IOException {
        try (var children = Files.newDirectoryStream(folder)) {
            for (Path child : children) {
                deleteTree(child);
            }
        } catch (NoSuchFileException _) {
            // Somebody else has deleted it.
        }
    }

    Path bookmarkOf(String name) throws IOException {
        return Files.createDirectories(root.resolve("scrubbed")).resolve(name);
    }

    private Path folderOf(Ticket ticket) {
        return root.resolve(FOLDER_PREFIX + HexFormat.of().toHexDigits((byte) (ticket.getKeyHash() >> 56)));
    }

    Path pathOf(Ticket ticket) {
        return folderOf(ticket).resolve(nameOf(ticket));
    }

    Path unusedDraft() {
        return drafts.resolve(UUID.randomUUID().toString());
    }

    private static String nameOf(Ticket ticket) {
        HexFormat hex = HexFormat.of();
        return hex.toHexDigits(ticket.getKeyHash()) + "-" + hex.toHexDigits(ticket.getIssuedAt()) + "-"
                + hex.toHexDigits(ticket.getNonce());
    }

    /** Empty for any other file. */
    private static Stream<Ticket> ticketOf(Path path) {
        return Stream.of(path.getFileName().toString())
                .filter(FILE_NAME.asMatchPredicate())
                .map(hex -> Ticket.newBuilder()
                        .setKeyHash(HexFormat.fromHexDigitsToLong(hex, 0, 16))
                        .setIssuedAt(HexFormat.fromHexDigitsToLong(hex, 17, 33))
                        .setNonce(HexFormat.fromHexDigitsToLong(hex, 34, 50))
                        .build());
    }
}
