package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Flow;

/** Reads the lines that a node sends while it deploys, and prints each new stage to standard error. */
final class DeploymentProgress implements Flow.Subscriber<String> {
    /** A stage that lasts is printed again this often, to show that it is still going on. */
    private static final Duration REPEAT_AFTER = Duration.ofSeconds(15);

    private final long startNanos = System.nanoTime();
    private final boolean isQuiet;
    private final Runnable onceSpreading;
    private String printed = "";
    private Duration printedAt = Duration.ZERO;
    private volatile String lastLine = "{}";

    /** @param onceSpreading is run if the node has the new version and waits for the others. It must not block */
    DeploymentProgress(boolean isQuiet, Runnable onceSpreading) {
        this.onceSpreading = onceSpreading;
        this.isQuiet = isQuiet;
    }

    /** The body of a refusal is kept whole, and that of a deployment under way is its last line. */
    BodyHandler<byte[]> reader() {
        return head -> head.statusCode() == 200
                ? BodySubscribers.fromLineSubscriber(
                        this, _ -> lastLine.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8, "\n")
                : BodySubscribers.ofByteArray();
    }

    /** The deployed function, given the last line. Throws the reason if the deployment failed. */
    static JsonNode resultIn(JsonNode last) {
        if (!last.has("function")) {
            throw new CommandException(last.at("/error/message").asText("the node's reply was cut short")
                    + Replies.advice(last.path("status").asInt(504)));
        }
        return last.path("function");
    }

    synchronized void show(String detail) {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
        String stage = detail.replaceFirst(": \\d+%$", "");
        boolean isDue = !stage.equals(printed) || elapsed.minus(printedAt).compareTo(REPEAT_AFTER) >= 0;
        if (isDue && !isQuiet) {
            System.err.printf("%4d s  %s%n", elapsed.toSeconds(), detail);
            printed = stage;
            printedAt = elapsed;
        }
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
        subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(String line) {
        lastLine = line;
        JsonNode progress = Json.parse(line);
        if (progress.path("detail").isTextual()) {
            show(progress.path("detail").asText());
        }
        if (progress.path("stage").asText().equals("spreading")) {
            onceSpreading.run();
        }
    }

    @Override
    public void onError(Throwable failure) {
        // The exchange fails with it.
    }

    @Override
    public void onComplete() {}
}
