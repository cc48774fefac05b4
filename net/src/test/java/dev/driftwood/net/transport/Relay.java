package dev.driftwood.net.transport;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;

/** A link that can fail as a network does: its connections go silent for good, and neither end is told. */
public final class Relay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final ByteArrayOutputStream overheard = new ByteArrayOutputStream();
    private volatile int generation;
    private volatile boolean cut;
    private volatile Duration perBuffer = Duration.ZERO;
    private volatile CompletableFuture<?> flowing = CompletableFuture.completedFuture(null);
    private final CountDownLatch diallerEnded = new CountDownLatch(1);

    public Relay(Address target) throws IOException {
        Thread.startVirtualThread(() -> accept(target));
    }

    /** Takes so little at a time from new connections that, during a stall, the rest stays in their diallers' sockets. */
    void narrow() throws IOException {
        listener.setReceiveBufferSize(2048);
    }

    void stall() {
        flowing = new CompletableFuture<>();
    }

    /** Ends the stall, and passes on whatever still comes until a dialler's connection ends. */
    void drain() throws InterruptedException {
        flowing.complete(null);
        diallerEnded.await();
    }

    public Address address() {
        return new Address("127.0.0.1", listener.getLocalPort());
    }

    /** All that diallers have sent. */
    byte[] overheard() {
        return overheard.toByteArray();
    }

    /** To under a megabyte a second. */
    void slowDown() {
        perBuffer = Duration.ofMillis(10);
    }

    public void cut() {
        cut = true;
    }

    /** New connections work again. The old ones stay dead. */
    public synchronized void heal() {
        generation++;
        cut = false;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void accept(Address target) {
        try {
            while (true) {
                Socket near = listener.accept();
                var far = new Socket(target.host(), target.port());
                sockets.addAll(List.of(near, far));
                int born = generation;
                Thread.startVirtualThread(() -> {
                    pump(near, far, born, overheard);
                    diallerEnded.countDown();
                });
                Thread.startVirtualThread(() -> pump(far, near, born, OutputStream.nullOutputStream()));
            }
        } catch (IOException _) {
            // Closed.
        }
    }

    private void pump(Socket from, Socket to, int born, OutputStream tap) {
        var buffer = new byte[8192];
        try {
            for (int read; (read = from.getInputStream().read(buffer)) > 0 && !cut && born == generation; ) {
                flowing.join();
                tap.write(buffer, 0, read);
                to.getOutputStream().write(buffer, 0, read);
                Thread.sleep(perBuffer);
            }
        } catch (IOException | InterruptedException _) {
            // Closed.
        }
    }
}
