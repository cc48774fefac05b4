/**
 * The native engine: a module is translated to C, and clang makes a shared library of that ahead of time, so it runs at
 * full speed from its first call. Every access is checked in line, and no signal is ever handled. Nothing but numbers
 * passes from a module into the C. The system is complete without it.
 */
package dev.driftwood.wasm.engine.aot;
