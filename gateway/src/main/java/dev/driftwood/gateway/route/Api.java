package dev.driftwood.gateway.route;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.peer.ShardSweep;
import java.io.IOException;
import java.time.Duration;

/** A family of operations that words its errors in one way. */
public interface Api {
    /** How long a request waits for the cluster. With the least time for its last steps, an error comes within 10 s. */
    Duration PATIENCE = Duration.ofSeconds(7);

    /** Decides what a request asks for, and refuses it if its caller may not, without doing any of it. */
    Route route(Request request, Caller caller) throws IOException;

    /** Whether the request may be answered without knowing who sent it. */
    default boolean isOpenToAll(Request request) {
        return false;
    }

    Response render(RequestFailure failure, HttpExchange exchange);

    /** For the next step of the request that this thread serves: see {@link RequestDeadline}. */
    static Deadline deadline() {
        return Deadline.after(RequestDeadline.timeLeft());
    }

    /** For a page of bulk work that needs every shard, since one that failed would have to ask them all again. */
    static Deadline deadlineOfASweep() {
        return Deadline.after(ShardSweep.TIME_TO_SIT_OUT_A_CRASH);
    }

    /** For the next part of a large transfer, with which the request's time starts again. */
    static Deadline transferDeadline() {
        RequestDeadline.renew();
        return deadline();
    }

    /**
     * @param operation one of a fixed set of names, under which metrics count the request
     * @param mayBeginEarly whether the reply may begin before a slow answer is known
     */
    record Route(String operation, Answer answer, boolean mayBeginEarly) {
        public Route(String operation, Answer answer) {
            this(operation, answer, false);
        }
    }

    @FunctionalInterface
    interface Answer {
        Response get() throws IOException;
    }
}
