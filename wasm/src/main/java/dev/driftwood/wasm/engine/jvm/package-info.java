/**
 * The JVM engine: Endive turns a module into class files, which are then tightened for the JIT. Nothing outside this
 * package runs code through Endive.
 */
package dev.driftwood.wasm.engine.jvm;
