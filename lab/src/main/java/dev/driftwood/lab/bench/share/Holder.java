package dev.driftwood.lab.bench.share;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.Response;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32;

/** A filled node, as a client sees it. Each question is about anything that it holds, and a wrong answer throws. */
record Holder(LabNode node, Holdings holdings) {
    /** Records of this many periods may have expired by the end of a long run. */
    private static final int EXPIRING_PERIODS = 6;

    private static final Duration POLL = Duration.ofMillis(50);

    void lookUpAnObject() {
        String name = holdings.name(anyObject());
        Response found = node.client().head(name).orThrow();
        require(found.header("Content-Length").orElse("").equals(Integer.toString(Holdings.OBJECT_BYTES)), name, found);
    }

    void readAnObject() {
        int object = anyObject();
        Response found = node.client().get(holdings.name(object)).orThrow();
        require(Arrays.equals(found.body(), holdings.content(object)), holdings.name(object), found);
    }

    void lookUpARecord() {
        int record = ThreadLocalRandom.current()
                .nextInt(Filling.firstOf(EXPIRING_PERIODS, holdings.records()), holdings.records());
        InvocationReply found = node.client().find(holdings.id(record));
        require(found.succeeded() && found.result().equals(holdings.result(record)), holdings.id(record), found);
    }

    /** Returns whether it was accepted. */
    boolean invoke() {
        int object = anyObject();
        var crc = new CRC32();
        crc.update(holdings.content(object));
        String id = UUID.randomUUID().toString();
        InvocationReply reply = node.client()
                .invokeAs(
                        id,
                        "sample",
                        Map.of(
                                "source",
                                holdings.name(object),
                                "offset",
                                0,
                                "length",
                                Holdings.OBJECT_BYTES,
                                "output",
                                Holdings.BUCKET + "/sums/" + id));
        require(
                reply.status() == 429
                        || reply.status() == 503
                        || (reply.succeeded()
                                && reply.result().strip().equals(HexFormat.of().toHexDigits((int) crc.getValue()))),
                id,
                reply);
        return reply.ended();
    }

    boolean hasForgottenTheFirstPeriod() {
        return node.client()
                        .find(holdings.id(Filling.firstOf(1, holdings.records()) - 1))
                        .status()
                == 404;
    }

    /** Until it is ready, and has answered for objects and records all over its shards, and run a function. */
    void awaitService(Deadline deadline) {
        node.awaitReady();
        for (int i = 0; i < 50; i++) {
            readAnObject();
            lookUpARecord();
        }
        while (!invoke()) {
            if (!deadline.pause(POLL)) {
                throw new CommandException(node + " runs no function");
            }
        }
    }

    HostProcess process() {
        return node.process().orElseThrow(() -> new CommandException(node + " died; see " + node.logFile()));
    }

    private int anyObject() {
        return ThreadLocalRandom.current().nextInt(holdings.objects());
    }

    private static void require(boolean right, String subject, Object answer) {
        if (!right) {
            throw new CommandException("wrong answer about " + subject + ": " + answer);
        }
    }
}
