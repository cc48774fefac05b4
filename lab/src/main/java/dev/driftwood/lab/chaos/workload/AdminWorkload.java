package dev.driftwood.lab.chaos.workload;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import dev.driftwood.lab.chaos.workload.S3Calls.AccessKey;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The errands of {@link Traffic#OUTAGE} that depend on the cluster's own data: reads with a tenant's key, revocations
 * and deployments. Each change is then tried at every node, because one that is cut off cannot have heard of it.
 */
final class AdminWorkload {
    /** Enough that some are likely to be kept in whichever shard is lost. */
    private static final int TENANTS = 24;

    /** A key is revoked only after so many newer ones were made, so that it can date from before the fault. */
    private static final int KEYS_AWAITING_REVOCATION = 10;

    private final Clients clients;
    private final S3Calls s3;
    private final UnaryOperator<String> newId;
    private final List<AccessKey> tenants;
    private final Queue<AccessKey> toRevoke = new ConcurrentLinkedQueue<>();

    /** Every node must be up. */
    AdminWorkload(Clients clients, UnaryOperator<String> newId, String bucket) {
        this.clients = clients;
        this.s3 = new S3Calls(clients);
        this.newId = newId;
        this.tenants = Parallel.map(
                Stream.generate(clients.all()::getFirst).limit(TENANTS).toList(),
                TENANTS,
                node -> s3.createKey(node, bucket).orElseThrow(() -> new CommandException("cannot make a key")));
    }

    void readAsATenant(Keys keys, RandomGenerator random) {
        Target node = clients.any(random);
        String token = tenants.get(random.nextInt(TENANTS)).token();
        var asTenant = new Target(node.name(), new NodeClient(node.http().url(), token));
        clients.get(asTenant, keys.recent(random).any(random));
    }

    void rotateAKey(Keys keys, RandomGenerator random) {
        String object = keys.register(random);
        s3.createKey(clients.any(random), keys.bucket()).ifPresent(key -> {
            Parallel.forEach(clients.all(), node -> s3.use(node, key, object));
            toRevoke.add(key);
        });
        AccessKey old = toRevoke.size() > KEYS_AWAITING_REVOCATION ? toRevoke.poll() : null;
        if (old != null) {
            if (s3.revoke(clients.any(random), old)) {
                Parallel.forEach(clients.all(), node -> s3.trespass(node, old, object));
            } else {
                toRevoke.add(old);
            }
        }
    }

    void redeploy(String name, Keys keys, SplittableRandom random) {
        clients.deploy(clients.any(random), Request.Invoke.PROBE, Folders.readBytes(Scripts.probe()));
        String key = keys.register(random);
        Parallel.forEach(clients.all(), node -> {
            PlannedInvocation order =
                    PlannedInvocation.ofProbe(newId.apply(name + "-" + node.name()), Scripts.reading(key));
            clients.invoke(node, order, false);
        });
    }
}
