/**
 * Changes several keys at one moment. It stages, applies and resolves their rows, and leaves the decision to a transaction's home, of
 * which it knows only {@link dev.driftwood.store.commit.TransactionDecider}. It has no thread, clock, socket or file of its own.
 */
package dev.driftwood.store.commit;
