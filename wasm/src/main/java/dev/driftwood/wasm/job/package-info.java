/** Compilers run as child processes, so that a hostile module can exhaust only them. It knows nothing of modules. */
package dev.driftwood.wasm.job;
