package dev.driftwood.replication.map;

/** Whom a command or a query is for: a group by its name, or the shard of a key, wherever splits have taken it. */
public sealed interface GroupRecipient permits GroupId, KeyHash {}
