/**
 * Rewrites a module's vectors as pairs of 64-bit integers, since Endive compiles none. It works on WebAssembly alone, and knows
 * nothing of bytecode.
 */
package dev.driftwood.wasm.engine.jvm.vector;
