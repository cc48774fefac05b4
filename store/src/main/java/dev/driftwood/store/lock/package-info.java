/**
 * Queues the rivals for a key at its leader, so that N of them read and write it N times, and not N² times. It is all in memory, and
 * no commit relies on it: losing a queue only costs conflicts.
 */
package dev.driftwood.store.lock;
