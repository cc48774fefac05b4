package dev.driftwood.lab.bench.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.driftwood.tooling.CommandException;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * One HTTP connection for large objects. It checksums bytes as they come off the socket and keeps none, because the
 * JDK's client would be slower than the servers that it is meant to measure.
 */
final class BulkConnection implements AutoCloseable {
    private static final int BUFFER_BYTES = 256 * 1024;
    private static final Pattern LENGTH = Pattern.compile("(?i)\r\ncontent-length: *(\\d+)");

    private final URI server;
    private final String token;
    private final SocketChannel socket;
    private final ByteBuffer buffer = Arena.ofAuto().allocate(BUFFER_BYTES).asByteBuffer();

    BulkConnection(URI server, String token) throws IOException {
        this.server = server;
        this.token = token;
        this.socket = SocketChannel.open(new InetSocketAddress(server.getHost(), server.getPort()));
    }

    /** Returns once the object is saved. Any other answer throws. */
    void put(SeededContent content) throws IOException {
        sendHead("PUT", "/" + content.name(), content.size());
        try {
            content.writeTo(socket);
        } catch (IOException brokenOff) {
            // A refusal may have come first, and says more.
            receiveHead(content);
            throw brokenOff;
        }
        receiveHead(content);
    }

    /** Returns once exactly this content has arrived. Any other answer throws. */
    void verify(SeededContent content) throws IOException {
        sendHead("GET", "/" + content.name(), 0);
        long length = receiveHead(content);
        var crc = new CRC32C();
        long received = buffer.remaining();
        for (crc.update(buffer); received < length; crc.update(buffer)) {
            received += fill(buffer.clear());
            buffer.flip();
        }
        if (received != content.size() || crc.getValue() != content.crc()) {
            throw new CommandException("wrong answer: " + server + " sent other bytes than those of " + content.name());
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void sendHead(String method, String target, int length) throws IOException {
        socket.write(ISO_8859_1.encode(method + " " + target + " HTTP/1.1\r\nHost: " + server.getAuthority()
                + "\r\nAuthorization: Bearer " + token + "\r\nContent-Length: " + length + "\r\n\r\n"));
    }

    /** Returns the body's length, and leaves what has arrived of the body in the buffer. */
    private long receiveHead(SeededContent content) throws IOException {
        return lengthIn(requireOk(receiveHead(), "/" + content.name()));
    }

    private String receiveHead() throws IOException {
        var head = new StringBuilder();
        for (buffer.limit(0); head.indexOf("\r\n\r\n", head.length() - 4) < 0; head.append((char) buffer.get())) {
            if (!buffer.hasRemaining()) {
                fill(buffer.clear());
                buffer.flip();
            }
        }
        return head.toString();
    }

    private String requireOk(String head, String target) {
        if (!head.startsWith("HTTP/1.1 200")) {
            throw new CommandException(server + target + " answered " + head + ISO_8859_1.decode(buffer));
        }
        return head;
    }

    private long lengthIn(String head) {
        var length = LENGTH.matcher(head);
        if (!length.find()) {
            throw new CommandException(server + " gave no length in " + head);
        }
        return Long.parseLong(length.group(1));
    }

    private int fill(ByteBuffer into) throws IOException {
        int count = socket.read(into);
        if (count < 0) {
            throw new EOFException(server + " closed the connection");
        }
        return count;
    }
}
