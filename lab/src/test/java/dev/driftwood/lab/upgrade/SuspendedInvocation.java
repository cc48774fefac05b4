package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An invocation that has appended and taken a lock, and has an intent to append to a shard that has lost its majority. */
final class SuspendedInvocation {
    private static final int MOST_TRIES = 2_000;

    /** An id that looks like an object's name has its home where that object would be. */
    private final String id;

    private final String first;
    private final String lock;
    private final String gate;
    private final String second;
    private final List<String> victims;

    /** Chooses two shards that share just two holders, and that no move involves. */
    SuspendedInvocation(Api old, String leaving) {
        second = name(old, "work/second-%d", holders -> !holders.contains(leaving));
        Set<String> dead = holdersOf(old, second);
        id = name(old, "work/id-%d", holders -> !holders.contains(leaving) && !holders.equals(dead));
        Set<String> alive = holdersOf(old, id);
        victims = List.of(
                dead.stream().filter(node -> !alive.contains(node)).findFirst().orElseThrow(),
                dead.stream().filter(alive::contains).findFirst().orElseThrow());
        first = name(old, "work/first-%d", alive::equals);
        lock = name(old, "work/%d.lock/", alive::equals);
        gate = name(old, "work/gate-%d", alive::equals);
        old.put(second, "old\n");
    }

    /** The nodes without which its last write has no majority, and all else that it needs has. */
    List<String> victims() {
        return victims;
    }

    /** Has the node fetch the function's code while every shard can serve it. */
    void loadCodeAt(Api old) {
        var arguments =
                Map.of("first", "work/trial", "lock", "work/trial.lock/", "gate", second, "second", "work/trial");
        InvocationReply trial = old.invoke("trial", "locked", arguments);
        assertThat(trial.succeeded()).as("%s", trial).isTrue();
    }

    /** Call it once the victims are down. The gate hides the last write from the old release's dry run. */
    void suspend(List<Api> survivors) {
        Api old = survivors.getFirst();
        var arguments = Map.of("first", first, "lock", lock, "gate", gate, "second", second);
        Stream.of(id, first, lock, gate).forEach(old::get);
        Api.until(() -> old.client().submitAs(id, "locked", arguments), reply -> reply.status() == 202);
        Api.until(() -> old.get(lock), found -> found.ok());
        old.put(gate, "");
        Api.until(
                () -> survivors.stream()
                        .mapToDouble(node -> node.metric("driftwood_invocations_suspended"))
                        .sum(),
                suspended -> suspended == 1);
        assertThat(old.client().find(id).state()).isEqualTo("pending");
    }

    /** It ends, its listed writes are exactly those that are visible, and none is repeated. As in V37, its lock stays only if it guards a write. */
    InvocationReply assertEndsAt(Api api) {
        InvocationReply ended = Api.until(() -> api.client().find(id), InvocationReply::ended);
        List<String> written =
                ended.writes().stream().map(InvocationReply.Write::key).toList();
        assertThat(written).as("%s", ended).isIn(List.of(first, lock, lock), List.of(first, lock, second));
        assertThat(api.text(first)).isEqualTo("once\n");
        assertThat(api.text(second)).isEqualTo(written.contains(second) ? "old\nonce\n" : "old\n");
        assertThat(api.get(lock).status()).isEqualTo(written.contains(second) ? 200 : 404);
        return ended;
    }

    private static String name(Api old, String pattern, Predicate<Set<String>> fits) {
        return Stream.iterate(0, i -> i < MOST_TRIES, i -> i + 1)
                .map(pattern::formatted)
                .filter(name -> fits.test(holdersOf(old, name)))
                .findFirst()
                .orElseThrow();
    }

    private static Set<String> holdersOf(Api old, String object) {
        return Set.copyOf(old.client().replicas(object).nodes());
    }
}
