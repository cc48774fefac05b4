package dev.driftwood.cli.backup;

import dev.driftwood.tooling.CommandException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.UnaryOperator;

/** A file of a backup, with what it takes to tell that it is whole. */
record SavedFile(String name, long size, String sha256) {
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

    static String sha256(String text) {
        return HexFormat.of().formatHex(newDigest().digest(text.getBytes(StandardCharsets.UTF_8)));
    }

    String readText(Storage storage) {
        var bytes = new ByteArrayOutputStream();
        copyTo(storage, bytes);
        return bytes.toString(StandardCharsets.UTF_8);
    }

    /** Throws if it is missing or damaged. */
    void copyTo(Storage storage, OutputStream out) {
        try (InputStream in = open(storage)) {
            in.transferTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The stream of a damaged file throws in place of giving its last bytes, so no receiver takes it for whole. */
    InputStream open(Storage storage) {
        try {
            return new Checked(storage.open(name), this);
        } catch (NoSuchFileException _) {
            throw new CommandException(name + " is missing");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
        private long left;
        private boolean isChecked;

        Checked(InputStream in, SavedFile file) {
            super(in, newDigest());
            this.file = file;
            this.left = file.size;
        }

        @Override
        public int read() throws IOException {
            byte[] one = readNBytes(1);
            return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int most) throws IOException {
            int count = super.read(into, offset, most);
            left -= Math.max(count, 0);
            if (left < 0 || (!isChecked && (count < 0 || left == 0))) {
                isChecked =
                        left == 0 && HexFormat.of().formatHex(digest.digest()).equals(file.sha256);
                if (!isChecked) {
                    throw new CommandException(file.name + " is damaged");
                }
            }
            return count;
        }
    }
}
