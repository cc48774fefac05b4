/**
 * An attempt's side of the commit: it takes the changes of one run through home's ledger and the store, so that all of them
 * take effect or none does. It knows nothing of functions or continuations, and has no thread or clock of its own.
 */
package dev.driftwood.invocation.commit;
