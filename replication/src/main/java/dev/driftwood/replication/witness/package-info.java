/**
 * Protection against old disks. A disk that was rolled back cannot know it, so other nodes remember for it.
 * {@link dev.driftwood.replication.witness.WitnessProtocol} says why that is safe, and what it
 * costs. This package sees a replica only as what it has promised. Only {@code Witnesses}, {@code RealWitnessEnvironment}
 * and {@code DoubleBufferedFile} touch a real clock, network, disk or thread, so the rest also runs in the simulator.
 */
package dev.driftwood.replication.witness;
