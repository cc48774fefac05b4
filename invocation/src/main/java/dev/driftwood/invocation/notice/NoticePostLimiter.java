package dev.driftwood.invocation.notice;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Future;

/**
 * Shares a node's room for posts in flight. A lane may have one, and one more for each that has succeeded since the last failure.
 *
 * <p>Half of the room is only for lanes with nothing in flight, and half of that only for servers with little in flight. Enough servers
 * that hang fill any room, though. So a server with nothing in flight may take the place of the oldest post, once that is overdue. A lane
 * whose own last post hung may not, or slow receivers would keep cancelling each other's. Not thread-safe.
 */
final class NoticePostLimiter {
    private static final int MAX_POSTS_IN_A_LANE = 16;
    private static final int POSTS_OF_A_QUIET_SERVER = 4;
    private static final int MAX_POSTS = 256;
    private static final long MAX_BYTES = 8 << 20;

    /** A lane that has this much in flight begins no further post. */
    private static final long BYTES_OF_A_LANE = MAX_BYTES / 32;

    private static final Duration OVERDUE_AFTER = Duration.ofSeconds(2);

    private static final class InFlight {
        int posts;
        long bytes;
    }

    /** What is known of one lane. */
    static final class Share {
        private final InFlight inFlight = new InFlight();
        private int window = 1;
        private boolean hasHung;
    }

    record Post(Share lane, String server, long bytes, Deadline due, Future<?> sending) {}

    private final MonotonicClock timer;
    private final SequencedSet<Post> oldestFirst = new LinkedHashSet<>();
    private final Map<String, InFlight> servers = new HashMap<>();
    private final InFlight ofNode = new InFlight();

    NoticePostLimiter(MonotonicClock timer) {
        this.timer = timer;
    }

    /** @param usedOfShard the fraction of its own room that the notice's shard has used */
    boolean admits(Share lane, String server, double usedOfShard) {
        if (lane.inFlight.posts >= lane.window || lane.inFlight.bytes >= BYTES_OF_A_LANE) {
            return false;
        }
        InFlight toServer = servers.getOrDefault(server, new InFlight());
        if (toServer.posts == 0) {
            return used() < 1 || (!lane.hasHung && oldestFirst.getFirst().due().hasPassed());
        }
        boolean isServerQuiet = toServer.posts < POSTS_OF_A_QUIET_SERVER && toServer.bytes < BYTES_OF_A_LANE;
        return Math.max(used(), usedOfShard) < (lane.inFlight.posts > 0 ? 0.5 : isServerQuiet ? 1 : 0.75);
    }

    /** For a post that has just been admitted. Cancels those whose place it takes. */
    Post begin(Share lane, String server, long bytes, Future<?> sending) {
        while (used() >= 1) {
            Post oldest = oldestFirst.getFirst();
            oldest.sending().cancel(true);
            end(oldest);
        }
        var post = new Post(lane, server, bytes, Deadline.after(timer, OVERDUE_AFTER), sending);
        oldestFirst.add(post);
        count(post, 1);
        return post;
    }

    /** Does nothing for a post that has lost its place. */
    void end(Post post) {
        if (oldestFirst.remove(post)) {
            count(post, -1);
            boolean wasTaken = post.sending().state() == Future.State.SUCCESS;
            post.lane().window = wasTaken ? Math.min(post.lane().window + 1, MAX_POSTS_IN_A_LANE) : 1;
            post.lane().hasHung = !wasTaken && post.due().hasPassed();
        }
    }

    private double used() {
        return Math.max((double) ofNode.posts / MAX_POSTS, (double) ofNode.bytes / MAX_BYTES);
    }

    private void count(Post post, int sign) {
        InFlight toServer = servers.computeIfAbsent(post.server(), _ -> new InFlight());
        for (InFlight total : List.of(post.lane().inFlight, toServer, ofNode)) {
            total.posts += sign;
            total.bytes += sign * post.bytes();
        }
        if (toServer.posts == 0) {
            servers.remove(post.server());
        }
    }
}
