/**
 * The life of a function's code: it is deployed, compiled, named in the catalog, loaded by nodes and at last collected. It
 * does not know how an invocation runs.
 */
package dev.driftwood.invocation.function;
