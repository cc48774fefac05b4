/**
 * Reads and edits WebAssembly's binary format without building a syntax tree of a whole module, which would take a
 * hundred times its size in memory. It validates nothing, and knows nothing of engines or of pausing.
 */
package dev.driftwood.wasm.binary;
