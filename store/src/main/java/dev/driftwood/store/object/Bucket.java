package dev.driftwood.store.object;

import java.time.Instant;

/** @param id differs from that of every other bucket that has had this name */
public record Bucket(String name, long id, Instant created) {}
