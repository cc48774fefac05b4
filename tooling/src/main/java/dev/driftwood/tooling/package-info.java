/** What users' commands share with the lab: their errors, files and JSON, and how to reach a cluster. It starts no node. */
package dev.driftwood.tooling;
