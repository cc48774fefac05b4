/** Load for a running cluster of any size, from one machine or several. */
package dev.driftwood.cli.load;
