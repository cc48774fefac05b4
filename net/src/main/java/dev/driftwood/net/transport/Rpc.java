package dev.driftwood.net.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * A kind of call, declared once as a constant that both ends use. Its name, such as {@code map.sync}, is on the wire.
 *
 * @param isQuery whether it changes nothing, so that it can still be refused once its reply proves too large
 * @param endsWhenLate whether a call that is under way fails as soon as its peer {@linkplain PeerState#isLate turns late}, since its
 *     caller has another way
 */
public record Rpc<Q extends MessageLite, R extends MessageLite>(
        String name, TrafficClass lane, Parser<Q> requests, Parser<R> replies, boolean isQuery, boolean endsWhenLate) {

    public static <Q extends MessageLite, R extends MessageLite> Rpc<Q, R> of(
            String name, TrafficClass lane, Parser<Q> requests, Parser<R> replies) {
        return new Rpc<>(name, lane, requests, replies, false, false);
    }

    public Rpc<Q, R> asQuery() {
        return new Rpc<>(name, lane, requests, replies, true, endsWhenLate);
    }

    public Rpc<Q, R> endingWhenLate() {
        return new Rpc<>(name, lane, requests, replies, isQuery, true);
    }
}
