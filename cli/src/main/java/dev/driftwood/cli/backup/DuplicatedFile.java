package dev.driftwood.cli.backup;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A list or a manifest. Many objects depend on each, so it is kept twice, and either copy will do. */
record DuplicatedFile(Storage storage, SavedFile file) {
    static final String SECOND = "copy-of-";

    static SavedFile write(Storage storage, String text, UnaryOperator<String> nameForHash) throws IOException {
        SavedFile file = SavedFile.write(storage, text, nameForHash);
        var _ = SavedFile.write(storage, text, _ -> secondOf(file).name());
        return file;
    }

    /** Nothing if both copies are missing or damaged. */
    Optional<String> read() {
        for (SavedFile copy : copies()) {
            try {
                return Optional.of(copy.readText(storage));
            } catch (SavedFile.Damage _) {
                // The other may be sound.
            }
        }
        return Optional.empty();
    }

    String require() {
        return read().orElseThrow(() -> new SavedFile.Damage(file.name() + " is missing or damaged"));
    }

    List<String> faults() {
        return copies().stream().flatMap(copy -> copy.faultIn(storage).stream()).toList();
    }

    /** Replaces a bad copy from the other. */
    void mend() throws IOException {
        for (SavedFile copy : copies()) {
            Optional<String> fault = copy.faultIn(storage);
            if (fault.isPresent()) {
                Optional<String> text = read();
                if (text.isPresent()) {
                    var _ = SavedFile.write(storage, text.get(), _ -> copy.name());
                }
                System.err.println("driftwood: " + fault.get() + (text.isPresent() ? ", and was written again" : ""));
            }
        }
    }

    List<SavedFile> copies() {
        return List.of(file, secondOf(file));
    }

    private static SavedFile secondOf(SavedFile file) {
        return new SavedFile(file.name().replaceFirst("[^/]+$", SECOND + "$0"), file.size(), file.sha256());
    }
}
