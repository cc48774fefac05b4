package dev.driftwood.lab.chaos.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RequestException;
import dev.driftwood.client.Response;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** The nodes that clients know. Each method sends one request, and records it with its reply. */
public final class Clients {
    private static final Pattern LISTED = Pattern.compile("<Key>([^<]*)</Key>.*?<Size>(\\d+)</Size>");
    private static final Pattern NEXT_PAGE = Pattern.compile("(?s).*<NextContinuationToken>([^<]*)<.*");
    private static final Pattern ERROR_CODE = Pattern.compile("(?s).*<Code>(.*)</Code>.*<Message>(.*)</Message>.*");

    private final Consumer<Event> history;
    private final List<Target> targets = new CopyOnWriteArrayList<>();
    private final Set<String> unfinished = ConcurrentHashMap.newKeySet();

    public record Target(String name, NodeClient http) {
        public Target withTimeout(Duration timeout) {
            return new Target(name, http.withTimeout(timeout));
        }
    }

    /** What a read of an object found, and the ETag with which to write over just that. */
    public record Fetched(Reply reply, Optional<String> etag) {}

    public Clients(Consumer<Event> history) {
        this.history = history;
    }

    public void add(Event.Node node, NodeClient http) {
        if (targets.stream().noneMatch(target -> target.name().equals(node.name()))) {
            history.accept(node);
            targets.add(new Target(node.name(), http));
        }
    }

    Consumer<Event> history() {
        return history;
    }

    /** For a node that clients no longer ask. */
    public void remove(String name) {
        targets.removeIf(target -> target.name().equals(name));
    }

    public List<Target> all() {
        return List.copyOf(targets);
    }

    /** The invocations that were pending when a client last heard of them. */
    List<String> unfinished() {
        return List.copyOf(unfinished);
    }

    /** Any node, whether it is up or not. It takes one draw however many there are, so that seeds repeat. */
    Target any(RandomGenerator random) {
        List<Target> all = all();
        return all.get((int) (random.nextDouble() * all.size()));
    }

    Reply put(Target node, String key, byte[] body, long condition, String... headers) {
        var request = new Request.Put(key, Digest.of(body), condition);
        return call(node, request, () -> saved(node.http().put(key, body, headers)));
    }

    /** Writes only if the object is still as it was fetched, or else is absent. */
    Reply replace(Target node, String key, byte[] body, Fetched old) {
        return old.reply() instanceof Reply.Found found && old.etag().isPresent()
                ? put(node, key, body, found.version(), "If-Match", old.etag().get())
                : put(node, key, body, Request.IF_ABSENT, "If-None-Match", "*");
    }

    Reply delete(Target node, String key) {
        return call(node, new Request.Delete(key), () -> saved(node.http().delete(key)));
    }

    public Fetched get(Target node, String key) {
        return get(node, key, false, _ -> Optional.empty());
    }

    /** @param inspection runs after the call's span has ended */
    Fetched get(Target node, String key, boolean withLines, Function<byte[], Optional<String>> inspection) {
        long start = Span.now();
        try {
            Response response = node.http().get(key);
            var span = new Span(start, Span.now());
            Reply reply = response.ok()
                    ? new Reply.Found(
                            versionOf(response),
                            Digest.of(response.body()),
                            withLines ? labelsOf(response.body()) : null,
                            inspection.apply(response.body()).orElse(null))
                    : problem(response);
            return new Fetched(record(span, node, new Request.Get(key), reply), response.header("ETag"));
        } catch (NoReplyException e) {
            return new Fetched(
                    record(new Span(start, Span.now()), node, new Request.Get(key), lost(e)), Optional.empty());
        }
    }

    Reply list(Target node, String prefix) {
        return list(
                node,
                prefix,
                "",
                (_, last) -> "&start-after=" + NodeClient.escape(last.substring(last.indexOf('/') + 1)));
    }

    Reply listInPages(Target node, String prefix, int pageKeys) {
        return list(
                node,
                prefix,
                "&max-keys=" + pageKeys,
                (page, _) -> "&continuation-token="
                        + NodeClient.escape(NEXT_PAGE.matcher(page).replaceFirst("$1")));
    }

    /** @param next the parameter that asks for the page after this one, given its text and its last key */
    private Reply list(Target node, String prefix, String options, BinaryOperator<String> next) {
        String bucket = prefix.substring(0, prefix.indexOf('/'));
        String target = "/" + bucket + "?list-type=2&prefix=" + prefix.substring(bucket.length() + 1) + options;
        return call(node, new Request.Listing(prefix), () -> {
            var sizes = new TreeMap<String, Long>();
            String after = "";
            while (true) {
                Response page = node.http().send("GET", target + after);
                if (!page.ok()) {
                    return problem(page);
                }
                LISTED.matcher(page.text()).results().forEach(entry -> {
                    String key = bucket + "/" + entry.group(1);
                    if (sizes.ceilingKey(key) != null) {
                        throw new CommandException("it listed " + key + " after " + sizes.lastKey());
                    }
                    sizes.put(key, Long.valueOf(entry.group(2)));
                });
                if (!page.text().contains("<IsTruncated>true")) {
                    return new Reply.Listed(Map.copyOf(sizes));
                }
                after = next.apply(page.text(), sizes.isEmpty() ? prefix : sizes.lastKey());
            }
        });
    }

    Reply holders(Target node, String key) {
        return call(node, new Request.Replicas(key), () -> {
            Response response = node.http().send("GET", "/v1/objects/" + key + "/replicas");
            return response.ok()
                    ? new Reply.Holders(response.json()
                            .path("nodes")
                            .valueStream()
                            .map(name -> name.asText())
                            .toList())
                    : problem(response);
        });
    }

    Reply deploy(Target node, String function, byte[] module) {
        return call(node, new Request.Deploy(function), () -> {
            Response response = node.http().deploy(function, module);
            return response.ok()
                    ? new Reply.Saved(response.json().path("version").asLong())
                    : problem(response);
        });
    }

    public Reply invoke(Target node, PlannedInvocation order, boolean async) {
        var request = new Request.Invoke(order.id(), order.function(), order.script(), async, order.result());
        return call(
                node,
                request,
                () -> standing(
                        async
                                ? node.http().submitAs(order.id(), order.function(), order.arguments())
                                : node.http().invokeAs(order.id(), order.function(), order.arguments())));
    }

    /** For the first send of an id, which says so. */
    public Reply invokeAsNew(Target node, PlannedInvocation order) {
        var request = new Request.Invoke(order.id(), order.function(), order.script(), false, order.result());
        return call(
                node,
                request,
                () -> standing(node.http().invokeAsNew(order.id(), order.function(), order.arguments())));
    }

    Reply find(Target node, String id) {
        return call(node, new Request.Find(id), () -> standing(node.http().find(id)));
    }

    Reply call(Target node, Request request, Supplier<Reply> send) {
        long start = Span.now();
        Reply reply;
        try {
            reply = send.get();
        } catch (NoReplyException e) {
            reply = lost(e);
        } catch (CommandException | RequestException e) {
            // No document allows a status of zero, so the checks will report this reply.
            reply = new Reply.Problem(0, String.valueOf(e.getMessage()));
        }
        return record(new Span(start, Span.now()), node, request, reply);
    }

    private Reply record(Span span, Target node, Request request, Reply reply) {
        history.accept(new Event.Call(span, node.name(), request, reply));
        if (reply instanceof Reply.Standing standing && standing.ended()) {
            unfinished.remove(request.subject());
        } else if (reply instanceof Reply.Standing standing && standing.accepted()) {
            unfinished.add(request.subject());
        }
        return reply;
    }

    private static Reply lost(NoReplyException e) {
        return e.neverSent() ? new Reply.NeverSent() : new Reply.Silence(String.valueOf(e.getCause()));
    }

    static Reply saved(Response response) {
        return response.ok() ? new Reply.Saved(versionOf(response)) : problem(response);
    }

    static Reply lines(Response response) {
        return response.ok()
                ? new Reply.Found(versionOf(response), Digest.of(response.body()), labelsOf(response.body()), null)
                : problem(response);
    }

    static Reply problem(Response response) {
        return new Reply.Problem(
                response.status(), ERROR_CODE.matcher(response.text()).replaceFirst("$1: $2"));
    }

    private static long versionOf(Response response) {
        return response.header("X-Driftwood-Version").map(Long::parseLong).orElse(0L);
    }

    private static List<String> labelsOf(byte[] body) {
        return new String(body, US_ASCII)
                .lines()
                .map(line -> line.substring(0, Math.min(line.length(), Value.LEAST_BYTES))
                        .replaceFirst(" .*", ""))
                .toList();
    }

    private static Reply standing(InvocationReply reply) {
        String route = reply.trace().stream()
                .map(hop -> hop.effect() + "@" + hop.node())
                .collect(joining(
                        " ",
                        "attempt " + reply.json().path("attempts").asInt() + ": ",
                        reply.json().path("reused").asBoolean() ? " (reused)" : ""));
        String error = reply.errorCode().isEmpty() ? "" : reply.errorCode() + ": " + reply.errorMessage();
        return new Reply.Standing(
                reply.status(),
                reply.state(),
                reply.result(),
                reply.writes(),
                error,
                reply.json().path("function_version").asLong(),
                reply.ended() ? route : "");
    }
}
