package dev.driftwood.lab.membership;

import dev.driftwood.client.NodeClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;

/** A PUT whose client stops halfway through its body, for as long as the test likes. */
final class PausedUpload implements AutoCloseable {
    private final Socket socket;
    private final byte[] body;

    PausedUpload(NodeClient node, String object, byte[] body) throws IOException {
        this.socket = new Socket(node.url().getHost(), node.url().getPort());
        this.body = body;
        String head = "PUT %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(NodeClient.path(object), node.url().getAuthority(), node.token(), body.length);
        socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
        socket.getOutputStream().write(body, 0, body.length / 2);
    }

    /** Sends the rest, and returns the reply's status line. */
    String finish() throws IOException {
        socket.getOutputStream().write(body, body.length / 2, body.length - body.length / 2);
        socket.setSoTimeout((int) Operator.PATIENCE.toMillis());
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII)).readLine();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
