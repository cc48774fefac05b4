package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Puts objects that fire a trigger, and appends through invocations, and remembers what was confirmed. */
final class Writers {
    private static final int CLIENTS = 8;
    private static final int CONFIRMED_BEFORE_THE_FAULT = 60;
    private static final String LOG = "work/appended";

    private final AtomicInteger sent = new AtomicInteger();
    private final Set<Integer> confirmedPuts = ConcurrentHashMap.newKeySet();
    private final Map<Integer, InvocationReply> confirmedAppends = new ConcurrentHashMap<>();
    private final Map<Integer, String> ids = new ConcurrentHashMap<>();
    private final OldRelease release;
    private volatile boolean isOver;

    Writers(OldRelease release) {
        this.release = release;
    }

    static String idRoutedTo(String object) {
        return NodeClient.newId(Map.of("output", object));
    }

    /** Returns after the fault, which comes while requests are in flight. */
    void runInto(NodeClient client, Runnable fault) {
        List<Thread> clients = IntStream.range(0, CLIENTS)
                .mapToObj(_ -> Thread.ofVirtual().start(() -> write(client)))
                .toList();
        try {
            Api.until(
                    () -> Math.min(confirmedPuts.size(), confirmedAppends.size()),
                    confirmed -> confirmed >= CONFIRMED_BEFORE_THE_FAULT);
            fault.run();
        } finally {
            isOver = true;
        }
        Api.until(() -> clients.stream().noneMatch(Thread::isAlive), Boolean::booleanValue);
    }

    /** Whatever was in doubt is decided by the first check, since that sends every id again. */
    void assertNothingLostOrRepeatedAt(Api api) {
        List<Integer> numbers = IntStream.range(0, sent.get()).boxed().toList();
        List<InvocationReply> replies = Parallel.map(numbers, CLIENTS, number -> {
            InvocationReply reply = api.invoke(idOf(number), "append", argumentsOf(number));
            assertThat(reply.ended()).as("%s", reply).isTrue();
            InvocationReply earlier = confirmedAppends.computeIfAbsent(number, _ -> reply);
            assertThat(List.of(reply.state(), reply.result(), reply.writes()))
                    .isEqualTo(List.of(earlier.state(), earlier.result(), earlier.writes()));
            return reply;
        });
        assertThat(api.text(LOG).lines())
                .containsExactlyInAnyOrderElementsOf(replies.stream()
                        .filter(reply -> !reply.writes().isEmpty())
                        .map(InvocationReply::id)
                        .toList());

        List<Integer> stored = Parallel.map(numbers, CLIENTS, number -> isStored(api, number) ? number : -1).stream()
                .filter(number -> number >= 0)
                .toList();
        assertThat(stored).containsAll(confirmedPuts);
        assertEachFiredOnce(api, stored.stream().map(Writers::keyOf).toList());
    }

    /** An invocation that the upgrade cut short may be a listed failure, whose writes then say whether it appended. */
    private static void assertEachFiredOnce(Api api, List<String> keys) {
        api.awaitNoBacklog("live");
        Set<String> unwritten = api.json("/v1/triggers/live/failures?limit=1000")
                .path("failures")
                .valueStream()
                .filter(failure -> failure.path("writes").isEmpty())
                .map(failure -> failure.path("object").asText())
                .collect(Collectors.toSet());
        assertThat(api.text("work/seen").lines())
                .containsExactlyInAnyOrderElementsOf(keys.stream()
                        .filter(key -> !unwritten.contains("work/" + key))
                        .toList());
    }

    private static boolean isStored(Api api, int number) {
        Response read = api.get("work/" + keyOf(number));
        if (read.status() == 404) {
            return false;
        }
        assertThat(Arrays.mismatch(read.orThrow().body(), contentOf(number)))
                .as("the first wrong byte of %s", keyOf(number))
                .isEqualTo(-1);
        return true;
    }

    private void write(NodeClient client) {
        while (!isOver) {
            int number = sent.getAndIncrement();
            try {
                if (client.put("work/" + keyOf(number), contentOf(number)).ok()) {
                    confirmedPuts.add(number);
                }
                InvocationReply reply = client.invokeAs(idOf(number), "append", argumentsOf(number));
                if (reply.ended()) {
                    confirmedAppends.put(number, reply);
                }
            } catch (NoReplyException _) {
                return;
            }
        }
    }

    private static String keyOf(int number) {
        return "live/" + number;
    }

    /** Every fourth is a file. */
    private static byte[] contentOf(int number) {
        return StoredObjects.bytes(number, number % 4 == 0 ? 100_000 : 100);
    }

    /** A routed one commits its append and its outcome in one entry. */
    private String idOf(int number) {
        return ids.computeIfAbsent(
                number,
                _ -> release.isAtLeast(FormatVersion.V47) && number % 2 == 1 ? idRoutedTo(LOG) : "load-" + number);
    }

    /** A resend must have the same bytes, which a map does not promise. */
    private String argumentsOf(int number) {
        return "{\"key\": \"%s\", \"line\": \"%s\"}".formatted(LOG, idOf(number));
    }
}
