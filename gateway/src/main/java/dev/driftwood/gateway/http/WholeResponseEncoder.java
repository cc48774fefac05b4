package dev.driftwood.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpConstants;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.io.IOException;

/** Netty's encoder, which can also encode the head of a whole response on the caller's thread, without touching its own state. */
final class WholeResponseEncoder extends HttpResponseEncoder {
    /** The head must announce the body's length. */
    void encodeHead(HttpResponse head, ByteBuf into) throws IOException {
        try {
            encodeInitialLine(into, head);
        } catch (Exception e) {
            throw new IOException("cannot encode " + head.status(), e);
        }
        encodeHeaders(head.headers(), into);
        into.writeByte(HttpConstants.CR).writeByte(HttpConstants.LF);
    }
}
