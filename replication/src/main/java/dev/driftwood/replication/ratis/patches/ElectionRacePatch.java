package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * Puts an election's changes under its server's lock. Ratis 3.3.0 means to, but locks a wrapper that nobody else sees. So
 * a candidate could save its term while the server saved a later one, or take the lead long after it had lost it.
 *
 * <p>Why this is enough. An election changes nothing before it has asked for a vote, unless it was forced, and that change
 * is made under the right lock. Whatever ends an election does so under the lock too, so one that is still running when
 * it has the lock is still the server's current one.
 */
public record ElectionRacePatch(
        RaftServer.Division division,
        StaleConfigurationPatch configurations,
        Object election,
        Object wrapper,
        UnaryOperator<Duration> patience)
        implements InvocationHandler {
    private static final Class<?> ELECTION = inner("LeaderElection");
    private static final Field WRAPPER = field(ELECTION, "server");
    private static final Method IS_RUNNING = method(ELECTION, "shouldRun");
    private static final Field ROLE = field(inner("RaftServerImpl"), "role");
    private static final Field CURRENT = field(inner("RoleInfo"), "leaderElection");
    private static final Set<String> CHANGES = Set.of("initElection", "changeToLeader", "rejected");

    /**
     * Call it before asking for any vote. Returns false if no election is under way any more.
     *
     * @param patience how long to wait for them, given the election timeout. Each round asks it anew
     */
    public static boolean guard(
            RaftServer.Division division, StaleConfigurationPatch configurations, UnaryOperator<Duration> patience) {
        Object election = ((AtomicReference<?>) read(CURRENT, read(ROLE, division))).get();
        if (election == null) {
            return false;
        }
        synchronized (election) {
            Object wrapper = read(WRAPPER, election);
            if (!Proxy.isProxyClass(wrapper.getClass())) {
                var guarded = new ElectionRacePatch(division, configurations, election, wrapper, patience);
                Class<?>[] face = {WRAPPER.getType()};
                write(WRAPPER, election, Proxy.newProxyInstance(ELECTION.getClassLoader(), face, guarded));
            }
        }
        return true;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
        method.setAccessible(true);
        try {
            if (method.getName().equals("getRandomElectionTimeout")) {
                var usual = (TimeDuration) method.invoke(wrapper, arguments);
                return AdaptiveElectionTimeout.time(
                        patience.apply(Duration.ofMillis(usual.toLong(TimeUnit.MILLISECONDS))));
            }

            if (!CHANGES.contains(method.getName())) {
                return method.invoke(wrapper, arguments);
            }
            synchronized (division) {
                if (!(boolean) IS_RUNNING.invoke(election)) {
                    throw new IllegalStateException("this election is over");
                }
                configurations.check();
                return method.invoke(wrapper, arguments);
            }
        } catch (InvocationTargetException e) {
            throw e.getCause() == null ? e : e.getCause();
        }
    }
}
