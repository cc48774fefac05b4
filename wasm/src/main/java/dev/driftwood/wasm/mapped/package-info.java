/** Keeps the bytes of large modules off the heap, where no budget has room for them. It knows nothing of what they mean. */
package dev.driftwood.wasm.mapped;
