/** What the smallest requests cost a whole cluster. It knows only the HTTP API and what the kernel counts. */
package dev.driftwood.lab.bench.calls;
