/**
 * What it takes to execute a prepared module, and no more. An engine knows nothing of WASI, effects, capture or
 * limits, and does not own the memory, so all engines exchange the same continuations.
 */
package dev.driftwood.wasm.engine;
