package dev.driftwood.cli.backup;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Looks versions up in a backup's list, which it reads once and does not keep. So they must be asked for in its order: one that it has passed would seem absent. */
final class VersionCursor {
    private final Iterator<SavedVersion> rest;
    private final Map<String, SavedVersion> ofObject = new HashMap<>();
    private Optional<SavedVersion> last = Optional.empty();
    private Optional<SavedVersion> next;

    VersionCursor(Stream<SavedVersion> versions) {
        rest = versions.iterator();
        next = advance();
    }

    boolean hasPassed(SavedVersion version) {
        return last.filter(asked -> SavedVersion.ORDER.compare(asked, version) > 0)
                .isPresent();
    }

    Optional<SavedVersion> find(SavedVersion wanted) {
        if (hasPassed(wanted)) {
            throw new IllegalStateException(wanted.object() + " is asked for out of order");
        }
        String object = wanted.object();
        if (!last.map(SavedVersion::object).equals(Optional.of(object))) {
            last = Optional.of(wanted);
            ofObject.clear();
            for (; next.isPresent() && SavedVersion.ORDER.compare(next.get(), wanted) <= 0; next = advance()) {
                next.filter(saved -> saved.object().equals(object))
                        .ifPresent(saved -> ofObject.put(saved.version().identity(), saved));
            }
        }
        return Optional.ofNullable(ofObject.get(wanted.version().identity()));
    }

    /** All that the list has of the object that was last asked for. */
    List<SavedVersion> ofLastObject() {
        return List.copyOf(ofObject.values());
    }

    private Optional<SavedVersion> advance() {
        return rest.hasNext() ? Optional.of(rest.next()) : Optional.empty();
    }
}
