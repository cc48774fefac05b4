/** The commands that back a cluster up, restore it, and undo deletes. */
package dev.driftwood.cli.backup;
