/** Measures what a cluster's age costs: rewriting and freeing small outputs, catching up, and repair. */
package dev.driftwood.lab.bench.age;
