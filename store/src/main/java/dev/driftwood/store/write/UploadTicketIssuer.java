package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.Ticket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Issues tickets, dated by the shard's clock as this node last saw it. An old reading only shortens a ticket's life. */
final class UploadTicketIssuer {
    private static final int READINGS_PER_LIFE = 4;

    private final ShardClient shards;
    private final Duration readingLife;
    private final SecureRandom random = new SecureRandom();
    private final Map<ShardId, Reading> clocks = new ConcurrentHashMap<>();

    private record Reading(long clock, Deadline goodUntil) {}

    UploadTicketIssuer(ShardClient shards, Duration ticketLife) {
        this.shards = shards;
        this.readingLife = ticketLife.dividedBy(READINGS_PER_LIFE);
    }

    Ticket issue(KeyHash key, Deadline deadline) {
        Reading reading = clocks.get(shards.of(key));
        if (reading == null || reading.goodUntil().hasPassed()) {
            return issueAt(shards.status(key, deadline).clock());
        }
        return issueAt(reading.clock());
    }

    Ticket issueAt(long clock) {
        return Ticket.newBuilder()
                .setIssuedAt(clock)
                .setNonce(random.nextLong())
                .build();
    }

    void observe(ShardId shard, long clock) {
        clocks.put(shard, new Reading(clock, Deadline.after(readingLife)));
    }
}
