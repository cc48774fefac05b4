package dev.driftwood.cli.backup;

import dev.driftwood.tooling.CommandException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A file of a backup, with what it takes to tell that it is whole. */
record SavedFile(String name, long size, String sha256) {
    /** The size of a file that is known only by its name. */
    static final long UNKNOWN_SIZE = -1;

    /** The file is missing, cannot be read, or has other bytes than were written. */
    static final class Damage extends CommandException {
        Damage(String message) {
            super(message);
        }
    }

    SavedFile {
        if (!name.matches("[\\w-]+(/[\\w-]+)*(\\.jsonl?)?")) {
            throw new IllegalArgumentException("a backup has no file named " + name);
        }
    }

    /** The draft is gone afterwards. */
    static SavedFile publish(Storage storage, Path draft, UnaryOperator<String> nameForHash) throws IOException {
        try (var in = new DigestInputStream(Files.newInputStream(draft), newDigest())) {
            long size = in.transferTo(OutputStream.nullOutputStream());
            String sha256 = HexFormat.of().formatHex(in.getMessageDigest().digest());
            var file = new SavedFile(nameForHash.apply(sha256), size, sha256);
            storage.publish(draft, file.name);
            return file;
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    static SavedFile write(Storage storage, String text, UnaryOperator<String> nameForHash) throws IOException {
        return publish(storage, Files.writeString(storage.newDraft(), text), nameForHash);
    }

    void copyAs(Storage storage, String other) throws IOException {
        Path draft = storage.newDraft();
        try (OutputStream out = Files.newOutputStream(draft);
                InputStream in = open(storage)) {
            in.transferTo(out);
            storage.publish(draft, other);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    static String sha256(String text) {
        return HexFormat.of().formatHex(newDigest().digest(text.getBytes(StandardCharsets.UTF_8)));
    }

    String readText(Storage storage) {
        var bytes = new ByteArrayOutputStream();
        copyTo(storage, bytes);
        return bytes.toString(StandardCharsets.UTF_8);
    }

    /** Reads all of it. A bad read is made once more, since the fault may have been in the transfer. */
    Optional<String> faultIn(Storage storage) {
        return faultOfOneRead(storage).flatMap(_ -> faultOfOneRead(storage));
    }

    private Optional<String> faultOfOneRead(Storage storage) {
        try {
            copyTo(storage, OutputStream.nullOutputStream());
            return Optional.empty();
        } catch (Damage damage) {
            return Optional.ofNullable(damage.getMessage());
        }
    }

    private void copyTo(Storage storage, OutputStream out) {
        try (InputStream in = open(storage)) {
            in.transferTo(out);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** The stream of a damaged file throws in place of giving its last bytes, so no receiver takes it for whole. */
    InputStream open(Storage storage) {
        try {
            return new Checked(storage.open(name), this);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private RuntimeException failure(IOException cause) {
        return switch (cause) {
            case AccessDeniedException _ -> new UncheckedIOException(cause);
            case NoSuchFileException _ -> new Damage(name + " is missing");
            default -> new Damage(name + " cannot be read: " + cause.getMessage());
        };
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static final class Checked extends DigestInputStream {
        private final SavedFile file;
        private long length;
        private boolean isChecked;

        Checked(InputStream in, SavedFile file) {
            super(in, newDigest());
            this.file = file;
        }

        @Override
        public int read() throws IOException {
            byte[] one = readNBytes(1);
            return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int most) throws IOException {
            int count = super.read(into, offset, most);
            length += Math.max(count, 0);
            boolean isAtItsEnd = count < 0 || (file.size != UNKNOWN_SIZE && length >= file.size);
            if (isAtItsEnd && (count > 0 || !isChecked)) {
                isChecked =
                        !isChecked && HexFormat.of().formatHex(digest.digest()).equals(file.sha256);
                if (!isChecked) {
                    throw new Damage(file.name + " is damaged");
                }
            }
            return count;
        }
    }
}
