package dev.driftwood.net.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * A kind of call, declared once as a constant that both ends use. Its name, such as {@code map.sync}, is on the wire.
 *
 * @param isQuery whether it changes nothing, so that it can still be refused once its reply proves too large
 */
public record Rpc<Q extends MessageLite, R extends MessageLite>(
        String name, TrafficClass lane, Parser<Q> requests, Parser<R> replies, boolean isQuery) {

    public static <Q extends MessageLite, R extends MessageLite> Rpc<Q, R> of(
            String name, TrafficClass lane, Parser<Q> requests, Parser<R> replies) {
        return new Rpc<>(name, lane, requests, replies, false);
    }

    public Rpc<Q, R> asQuery() {
        return new Rpc<>(name, lane, requests, replies, true);
    }
}
