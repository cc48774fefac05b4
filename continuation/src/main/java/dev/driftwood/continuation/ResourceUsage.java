package dev.driftwood.continuation;

import java.time.Duration;
import java.util.List;

/**
 * What a run has used since it started, wherever it ran.
 *
 * @param effects how many have been answered, leaving out refetches
 * @param looks all that it has seen of its inputs, in order
 */
public record ResourceUsage(Duration cpu, int effects, long writtenBytes, List<OwnInputQuery> looks) {}
