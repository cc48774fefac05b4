/** The soak test: steady load and steady change for a long time, during which no node may keep growing. */
package dev.driftwood.lab.bench.soak;
