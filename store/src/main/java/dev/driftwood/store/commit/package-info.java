/**
 * Changes several keys at one moment. It stages, applies and resolves their rows, and leaves the decision to a round's home, of
 * which it knows only {@link dev.driftwood.store.commit.RoundHomes}. It has no thread, clock, socket or file of its own.
 */
package dev.driftwood.store.commit;
