package dev.driftwood.cluster.map;

/** Whom a command or a query is for: a group by its name, or the shard of a key, wherever splits have taken it. */
public sealed interface Recipient permits GroupId, KeyHash {}
