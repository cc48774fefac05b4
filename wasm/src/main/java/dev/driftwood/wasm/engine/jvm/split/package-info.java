/**
 * Splits the functions that are too long for one JVM method into several, by rewriting their WebAssembly. Only the JVM
 * engine's compiler sees the result, so it changes neither a module's hash nor its continuations.
 */
package dev.driftwood.wasm.engine.jvm.split;
