/**
 * A run's uncommitted writes, and the versions that it depends on. Start with {@link dev.driftwood.continuation.overlay.Overlay}.
 * It does no I/O of its own, and knows nothing of how a commit is made.
 */
package dev.driftwood.continuation.overlay;
