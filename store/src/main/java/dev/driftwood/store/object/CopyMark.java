package dev.driftwood.store.object;

import java.util.List;

/**
 * What makes a version a copy, which gives way to its origin's later objects.
 *
 * @param origin as in the origin's record
 * @param ownAttributes those that have been set here, which a later copy keeps
 */
public record CopyMark(long origin, List<String> ownAttributes) {}
