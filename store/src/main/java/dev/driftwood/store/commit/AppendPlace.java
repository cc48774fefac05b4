package dev.driftwood.store.commit;

/**
 * The state in which an append will find its key, if it commits in the place that it has been given in that key's line.
 *
 * @param isPredicted whether that rests on appends which have yet to commit. Such a state cannot be read
 */
public record AppendPlace(KeyStamp stamp, long size, boolean isPredicted) {}
