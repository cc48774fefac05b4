package dev.driftwood.net.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One kind of call that this node answers.
 *
 * @param onLoop if present, it answers other nodes, and {@code handler} only waits for it
 */
record RpcService<Q extends MessageLite, R extends MessageLite>(
        Rpc<Q, R> rpc, RpcHandler<RpcPayload<Q>, RpcPayload<R>> handler, Optional<AsyncRpcHandler<Q, R>> onLoop) {
    private static final Logger log = LoggerFactory.getLogger(RpcService.class);

    static <Q extends MessageLite, R extends MessageLite> RpcService<Q, R> async(
            Rpc<Q, R> rpc, AsyncRpcHandler<Q, R> handler) {
        return new RpcService<>(
                rpc,
                (request, caller) -> {
                    try {
                        return RpcPayload.of(handler.handle(request.message(), caller)
                                .toCompletableFuture()
                                .get(caller.deadline().remainingNanos(), TimeUnit.NANOSECONDS));
                    } catch (ExecutionException e) {
                        throw e.getCause() instanceof Exception cause ? cause : e;
                    }
                },
                Optional.of(handler));
    }

    RpcPayload<R> answer(MessageAssembler request, RpcCaller caller) throws CallFailed {
        return answer(open(request), caller);
    }

    RpcPayload<R> answer(RpcPayload<Q> request, RpcCaller caller) throws CallFailed {
        try {
            return handler.handle(request, caller);
        } catch (Exception | AssertionError e) {
            throw failureOf(e);
        }
    }

    CompletionStage<R> answerOnLoop(MessageAssembler request, RpcCaller caller) {
        try {
            return onLoop.orElseThrow().handle(open(request).message(), caller);
        } catch (CallFailed | RuntimeException | AssertionError e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** What the caller is told of a handler's failure. */
    CallFailed failureOf(Throwable thrown) {
        Throwable cause =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        if (cause instanceof CallFailed.Refused refusal) {
            return refusal;
        } else if (cause instanceof RuntimeException || cause instanceof Error) {
            log.error("The handler of {} failed", rpc.name(), cause);
        } else {
            log.debug("The handler of {} failed", rpc.name(), cause);
        }
        return new CallFailed.NoReply("the handler failed: " + cause);
    }

    private RpcPayload<Q> open(MessageAssembler request) throws CallFailed.Refused {
        try {
            return request.open(rpc.requests());
        } catch (InvalidProtocolBufferException _) {
            throw new CallFailed.Refused("a malformed request for " + rpc.name());
        }
    }
}
