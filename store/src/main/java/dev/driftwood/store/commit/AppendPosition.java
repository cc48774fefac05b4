package dev.driftwood.store.commit;

import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.wire.Place;

/**
 * The state in which an append will find its key, if it commits in the place that it has been given in that key's line.
 *
 * @param isPredicted whether that rests on appends which have yet to commit. Such a state cannot be read
 */
public record AppendPosition(KeyStamp stamp, long size, boolean isPredicted) {
    public static AppendPosition at(KeyState key) {
        return new AppendPosition(
                key.stamp(), key.current().map(ObjectVersion::size).orElse(0L), false);
    }

    public static AppendPosition of(Place wire) {
        var stamp = new KeyStamp(wire.getStamp().getVersion(), wire.getStamp().getExists(), wire.getNextVersion());
        return new AppendPosition(stamp, wire.getSize(), wire.getIsPredicted());
    }
}
