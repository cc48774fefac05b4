package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.toSet;

import dev.driftwood.client.InvocationReply.Write;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Event.Placement;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.chaos.history.Script.Sight;
import dev.driftwood.lab.chaos.history.Script.Step;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.tooling.Json;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A history of four nodes in three racks, written by hand. Calls follow one another a second apart. It begins with
 * enough successes that a story of failures does not count as a lack of progress.
 */
final class HandMade {
    static final Reply MISSING = new Reply.Problem(404, "");
    static final Reply SILENCE = new Reply.Silence("java.net.http.HttpTimeoutException");
    static final Standing PENDING = standing(202, "pending");
    static final Standing REFUSED = standing(429, "refused");
    static final Standing NO_RECORD = standing(404, "");
    private static final long SECOND = 1_000_000;
    private static final long AUDIT = 10_000 * SECOND;

    private final List<Event> events = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private long now;

    HandMade() {
        for (int node = 0; node < 5; node++) {
            events.add(new Event.Node("s" + node, "storage", "r" + node % 3));
        }
        events.add(new Event.Audited(new Span(AUDIT, 2 * AUDIT)));
        for (int i = 0; i < 10; i++) {
            Invoke idle = probe("idle" + i);
            call(idle, succeeded(idle, List.of())).call(new Request.Get("b/none"), MISSING);
            events.add(new Event.Call(
                    new Span(AUDIT, AUDIT), "s0", new Request.Find(idle.subject()), succeeded(idle, List.of())));
        }
    }

    static String label(String name) {
        return Value.of(name, 0, 50).label();
    }

    /** The object that these values make, one after the other. */
    static Digest digest(String... names) {
        var bytes = new ByteArrayOutputStream();
        Stream.of(names).forEach(name -> bytes.writeBytes(new Value(label(name)).bytes()));
        return Digest.of(bytes.toByteArray());
    }

    static Step step(Action action, String name, String... keys) {
        return new Step(action, List.of(keys), label(name));
    }

    static Invoke probe(String author, Step... steps) {
        String id = author.replaceAll("\\+.*", "");
        return new Invoke(id, Invoke.PROBE, new Script(author, List.of(steps), 0), false, null);
    }

    static Sight saw(long version, String... names) {
        return new Sight(version, digest(names).size(), digest(names).crc());
    }

    static Standing standing(int status, String state, Write... writes) {
        return new Standing(status, state, "", List.of(writes), state.equals("failed") ? "timed_out: late" : "", 1, "");
    }

    static Standing foundFailed(String code) {
        return new Standing(200, "failed", "", List.of(), code + ": so it says", 1, "");
    }

    static Standing succeeded(Invoke request, List<Sight> sights, Write... writes) {
        String report = Json.compact(new Script.Report(request.script().author(), sights));
        return new Standing(200, "succeeded", report, List.of(writes), "", 1, "");
    }

    HandMade call(Request request, Reply reply) {
        return call(request, reply, 0);
    }

    /** The next call does not wait for this one's reply. */
    HandMade call(Request request, Reply reply, int seconds) {
        now += SECOND;
        events.add(new Event.Call(new Span(now, now + seconds * SECOND + 1), "s0", request, reply));
        return this;
    }

    HandMade put(String key, String name, Reply reply) {
        return call(new Request.Put(key, digest(name), Request.ALWAYS), reply);
    }

    HandMade get(String key, long version, String... names) {
        return call(new Request.Get(key), new Reply.Found(version, digest(names), null, null));
    }

    HandMade find(String id, Reply reply) {
        return call(new Request.Find(id), reply);
    }

    HandMade fault(int seconds, String kind, String... nodes) {
        faults.add(Fault.during(new Span(now, now + seconds * SECOND), kind, List.of(nodes)));
        return this;
    }

    HandMade sustained() {
        faults.add(faults.removeLast().asSustained());
        return this;
    }

    /** The last fault ended in a restart, after which its nodes took so long to listen, and to say that they were ready. */
    HandMade restarting(int secondsToListen, int secondsToBeReady) {
        Fault fault = faults.removeLast();
        long end = fault.span().end();
        faults.add(fault.withRestart(end + secondsToListen * SECOND, end + secondsToBeReady * SECOND));
        return this;
    }

    HandMade repairedAfter(int seconds) {
        Fault fault = faults.removeLast();
        faults.add(fault.withRepair(fault.span().end() + seconds * SECOND));
        return this;
    }

    HandMade add(Event event) {
        events.add(event);
        return this;
    }

    /** From now on the key has a shard to itself on these nodes, and every other key is on s0, s1 and s3. An empty shard is on s4 too. */
    HandMade place(String key, String... nodes) {
        long hash = KeyHash.of(key).value();
        List<String> others = List.of("s0", "s1", "s3");
        events.add(new Placement(
                now,
                List.of(
                        new Placement.Shard(Long.MIN_VALUE, others),
                        new Placement.Shard(hash, List.of(nodes)),
                        new Placement.Shard(hash + 1, others),
                        new Placement.Shard(Long.MAX_VALUE, List.of("s0", "s3", "s4")))));
        return this;
    }

    /** Reads of an object that does not exist, a second apart. */
    HandMade reads(int count, String key, Reply reply, int seconds) {
        for (int i = 0; i < count; i++) {
            call(new Request.Get(key), reply, seconds);
        }
        return this;
    }

    HandMade saturated(int seconds, String... nodes) {
        events.add(new Event.Saturation(new Span(now, now + seconds * SECOND), List.of(nodes)));
        return this;
    }

    HandMade heap(String node, long mebibytes) {
        events.add(new Event.Memory(now, node, mebibytes << 20, 1 << 30));
        return this;
    }

    HandMade incident(String node) {
        events.add(new Event.Incident(now, node, "died"));
        return this;
    }

    HandMade after(int seconds) {
        now += seconds * SECOND;
        return this;
    }

    HandMade audit() {
        now = AUDIT;
        return this;
    }

    /** The audit's look at one object, which is in three racks. */
    HandMade endsAs(String key, long version, String... names) {
        List<String> lines = Stream.of(names).map(HandMade::label).toList();
        var found = new Reply.Found(version, digest(names), key.contains("log") ? lines : null, null);
        List<String> holders = List.of("s0", "s1", "s2");
        call(new Request.Replicas(key), new Reply.Holders(holders));
        holders.forEach(node -> events.add(new Event.Call(new Span(now, now), node, new Request.Get(key), found)));
        return this;
    }

    /** It goes through JSON, as a real one does. */
    History history() {
        return new History(
                events.stream()
                        .map(event -> Json.parse(Json.compact(event), Event.class))
                        .toList(),
                faults);
    }

    Set<Promise> broken() {
        return Verdict.on(history()).violations().stream()
                .map(Violation::promise)
                .collect(toSet());
    }
}
