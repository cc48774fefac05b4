/** Commands that prepare and run one node on a real machine. */
package dev.driftwood.cli.node;
