package dev.driftwood.net.transport;

/** Answers one kind of call. Each call has its own virtual thread, and may block until the caller's deadline. */
@FunctionalInterface
public interface RpcHandler<Q, R> {
    /**
     * @throws CallFailed.Refused to tell the caller that the call had no effect. To the caller, any other exception
     *     is {@link CallFailed.NoReply}. So do not let the refusal of an onward call escape, unless it holds here too
     */
    R handle(Q request, RpcCaller caller) throws Exception;
}
