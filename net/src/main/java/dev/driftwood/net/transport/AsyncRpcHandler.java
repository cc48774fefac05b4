package dev.driftwood.net.transport;

import java.util.concurrent.CompletionStage;

/**
 * Answers one kind of call without a thread of its own. It runs on the event loop, so it must not block, and the reply is sent
 * by whichever thread completes its stage. The request's memory is held until then, so every stage must complete.
 */
@FunctionalInterface
public interface AsyncRpcHandler<Q, R> {
    /** Failures, thrown or in the stage, mean what they do for {@link RpcHandler}. */
    CompletionStage<R> handle(Q request, RpcCaller caller) throws CallFailed.Refused;
}
