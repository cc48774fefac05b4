package dev.driftwood.node;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.cluster.membership.Membership;
import dev.driftwood.gateway.ClientPort;
import dev.driftwood.gateway.Gateway;
import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.gateway.keys.AccessKeys;
import dev.driftwood.gateway.outside.AllowedHosts;
import dev.driftwood.gateway.outside.ClusterPorts;
import dev.driftwood.gateway.outside.FetchSender;
import dev.driftwood.gateway.outside.OutboundHttp;
import dev.driftwood.gateway.outside.Secrets;
import dev.driftwood.gateway.outside.WebhookSender;
import dev.driftwood.gateway.s3.S3OriginClient;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.notice.NoticeService;
import dev.driftwood.invocation.trigger.TriggerService;
import dev.driftwood.invocation.workflow.WorkflowService;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.tls.CertificateRevocations;
import dev.driftwood.net.tls.Tls;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.node.config.MemoryShare;
import dev.driftwood.node.config.NodeConfig;
import dev.driftwood.replication.RatisGroups;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.store.ReplicatedStore;
import dev.driftwood.store.file.DiskFolders;
import dev.driftwood.store.file.RetiredMemberFileLinks;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the cluster: every part, wired by hand. Starting waits for no other node. Until the cluster has been
 * found, the health check says so and requests fail as they would with no majority.
 */
final class Node implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(Node.class);

    /** When the whole cluster stops at once, nobody is left to take the lead. */
    private static final Duration RESIGNING_WAIT = Duration.ofSeconds(2);

    private static final Duration LAG_OF_A_BUSY_NODE = Duration.ofMillis(5);

    private static final Duration RETIRED_FILES_INTERVAL = Duration.ofMinutes(1);

    private final Deque<AutoCloseable> parts = new ArrayDeque<>();
    private final RatisGroups groups;
    private final InvocationService functions;
    private final Gateway gateway;

    Node(NodeConfig config, Identity identity, ClientPort port) throws IOException {
        DiskFolders disks = config.store().folders();
        for (Path retired : identity.retiredFolders()) {
            RetiredMemberFileLinks.keep(disks, retired);
        }
        own(new PeriodicTask(
                        "retired-files",
                        RETIRED_FILES_INTERVAL,
                        () -> RetiredMemberFileLinks.keepOnly(disks, identity.retiredFolders())))
                .start();
        own(new SpareCarriers());
        var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        var maps = new MapCache(config.dataDir());
        config.transport()
                .tls()
                .flatMap(Tls::revocations)
                .ifPresent(lists -> lists.rememberIn(config.dataDir().resolve("revocations-seen.pem")));
        var transport = new Transport(identity.id(), config.transport(), maps, meters);
        var liveness = new PeerSuspicion(transport, maps);
        groups = own(new RatisGroups(
                identity,
                transport,
                maps,
                config.witnesses(),
                liveness,
                meters,
                new RatisGroups.Memory(
                        config.memory().bytesFor(MemoryShare.CONSENSUS),
                        config.memory().logBytes()),
                config.store().diskReserveBytes()));
        // No peer's call may reach a replica that is closing, so the transport closes before the groups.
        own(transport);

        // Each of these registers its machine with the groups, which must know them all before they start.
        var membership = own(new Membership(config.membership(), identity, transport, maps, groups, meters));
        var store = own(new ReplicatedStore(config.store(), transport, maps, liveness, groups, meters));
        var admission = new AdmissionController(config.functions().cores(), transport.lag()::recent, System::nanoTime);
        admission.beginSlowStart();
        var cluster = new InvocationService.Cluster(
                transport,
                maps,
                liveness,
                groups,
                store,
                admission,
                config.transport().secret());
        var ownPorts = new ClusterPorts(
                () -> maps.current().members().stream().map(Member::address).toList(),
                config.gateway().address().getPort());
        var origins = new S3OriginClient(
                own(new OutboundHttp(
                        new AllowedHosts("an origin", List.of(), AllowedHosts.PRIVATE),
                        ownPorts.listeningAt(List.of(
                                config.gateway().address(),
                                config.transport().listen().resolve())),
                        OutboundHttp.ReplyLimits.OF_A_STORE)),
                config.transport().secret(),
                InstantSource.system());
        store.origins()
                .readWith(
                        origins,
                        () -> admission.hasLatelyQueued()
                                || transport.lag().recent().compareTo(LAG_OF_A_BUSY_NODE) > 0);
        var secrets = new Secrets(store.catalog(), config.transport().secret());
        var fetches = new FetchSender(own(new OutboundHttp(config.gateway().fetchHosts(), ownPorts)), secrets);
        functions = own(new InvocationService(config.functions(), cluster, fetches, meters));
        var keys = new AccessKeys(store.catalog(), config.gateway().credentials(), InstantSource.system());
        var triggers = own(new TriggerService(
                cluster,
                functions,
                key -> keys.permissionsOf(key).map(Permissions::grants),
                config.functions().cores(),
                meters));

        var workflows = own(new WorkflowService(
                config.functions(),
                cluster,
                functions.forwarder(),
                key -> keys.permissionsOf(key).map(Permissions::grants),
                InstantSource.system(),
                MonotonicClock.SYSTEM));

        var webhooks = new WebhookSender(
                own(new OutboundHttp(config.gateway().noticeHosts(), ownPorts)),
                fetches,
                config.gateway().credentials(),
                InstantSource.system());
        var notices = own(new NoticeService(cluster, webhooks, InstantSource.system(), MonotonicClock.SYSTEM, meters));
        MachineMeters.register(config, meters);
        config.transport().tls().ifPresent(tls -> watchCertificates(tls));

        var health = new HealthCheck(transport, maps, liveness, groups, membership, functions);
        membership.measureShardsWith(store::bytesOfLedShard);
        groups.start();
        membership.start();
        store.start();
        triggers.start();
        notices.start();
        workflows.start();

        own(health).start();
        var services = new Gateway.Services(
                transport,
                maps,
                groups,
                membership,
                store,
                functions,
                triggers,
                notices,
                workflows,
                secrets,
                origins,
                admission,
                health::readiness,
                meters::scrape);
        gateway = own(new Gateway(config.gateway(), port, services, meters));
    }

    /** It outlasts each member that the process becomes. */
    static ClientPort portOf(NodeConfig config) {
        Gateway.Settings http = config.gateway();
        return new ClientPort(http.address(), http.tls(), http.connectionBytes(), MonotonicClock.SYSTEM);
    }

    /** Lets the cluster go on without noticing: others take the lead, and the work that is here is finished. */
    void handOver(Deadline deadline) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            threads.execute(() -> groups.resign(deadline.atMost(RESIGNING_WAIT)));
            gateway.finish(deadline);
        }
        functions.finish(deadline);
    }

    /** Closes the parts in reverse, so clients are turned away first. */
    @Override
    public void close() {
        for (AutoCloseable part : parts) {
            try {
                part.close();
            } catch (Exception e) {
                log.warn("{} did not close cleanly", part.getClass().getSimpleName(), e);
            }
        }
    }

    private void watchCertificates(Tls tls) {
        tls.revocations()
                .ifPresent(list -> own(new PeriodicTask(
                                "revocations", CertificateRevocations.REREAD_INTERVAL, list::reread))
                        .start());
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }
}
