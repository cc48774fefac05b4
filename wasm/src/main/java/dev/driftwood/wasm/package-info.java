/** Reads, validates and executes WebAssembly. It knows nothing of WASI, effects or continuations. */
package dev.driftwood.wasm;
