package dev.driftwood.gateway;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.cluster.membership.Membership;
import dev.driftwood.gateway.api.BucketEndpoints;
import dev.driftwood.gateway.api.ClusterEndpoints;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.FailureEndpoints;
import dev.driftwood.gateway.api.FunctionEndpoints;
import dev.driftwood.gateway.api.InvocationEndpoints;
import dev.driftwood.gateway.api.JsonApi;
import dev.driftwood.gateway.api.NodeEndpoints;
import dev.driftwood.gateway.api.OriginEndpoints;
import dev.driftwood.gateway.api.Readiness;
import dev.driftwood.gateway.api.RevivalEndpoints;
import dev.driftwood.gateway.api.ShardSurveyLimiter;
import dev.driftwood.gateway.api.TriggerEndpoints;
import dev.driftwood.gateway.api.WorkflowEndpoints;
import dev.driftwood.gateway.auth.Authenticator;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.UrlLifetime;
import dev.driftwood.gateway.backup.CatalogBackupEndpoints;
import dev.driftwood.gateway.backup.ObjectBackupEndpoints;
import dev.driftwood.gateway.backup.OriginCopyEndpoints;
import dev.driftwood.gateway.backup.UndeleteEndpoints;
import dev.driftwood.gateway.console.Console;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.keys.AccessKeys;
import dev.driftwood.gateway.keys.KeyEndpoints;
import dev.driftwood.gateway.outside.AllowedHosts;
import dev.driftwood.gateway.outside.SecretEndpoints;
import dev.driftwood.gateway.outside.Secrets;
import dev.driftwood.gateway.render.ImgproxyEndpoints;
import dev.driftwood.gateway.render.ImgproxySettings;
import dev.driftwood.gateway.render.PresetEndpoints;
import dev.driftwood.gateway.render.RenditionEndpoints;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.gateway.s3.HostAddressing;
import dev.driftwood.gateway.s3.S3Api;
import dev.driftwood.gateway.s3.S3OriginClient;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.failure.FailureSearch;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.notice.NoticeService;
import dev.driftwood.invocation.trigger.Trigger;
import dev.driftwood.invocation.trigger.TriggerService;
import dev.driftwood.invocation.workflow.WorkflowService;
import dev.driftwood.net.tls.Tls;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.witness.WitnessAdmin;
import dev.driftwood.store.ObjectStore;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What one member serves over HTTP: S3 on the store, beside the JSON API and the console. */
public final class Gateway implements AutoCloseable {
    private final ClientPort port;
    private final RequestRouter router;
    private final HttpServer server;

    /** @param bodyBytes for bodies on their way through. Objects get three quarters, so they cannot crowd out the rest */
    public record Settings(
            InetSocketAddress address,
            Optional<Tls> tls,
            HostAddressing addressing,
            Credentials credentials,
            UrlLifetime urlLifetime,
            Duration renditionMaxAge,
            ImgproxySettings imgproxy,
            AllowedHosts noticeHosts,
            AllowedHosts fetchHosts,
            long bodyBytes,
            long connectionBytes) {}

    /** The parts of the node that it speaks for. */
    public record Services(
            Transport transport,
            MapCache maps,
            Groups groups,
            Membership membership,
            ObjectStore store,
            InvocationService functions,
            TriggerService triggers,
            NoticeService notices,
            WorkflowService workflows,
            Secrets secrets,
            S3OriginClient origins,
            AdmissionController admission,
            Supplier<Readiness> readiness,
            Supplier<String> scrapeMetrics) {}

    /** Returns once it is listening. */
    public Gateway(Settings settings, ClientPort port, Services node, MeterRegistry meters) throws IOException {
        this.port = port;
        InstantSource clock = InstantSource.system();
        long quarter = settings.bodyBytes() / 4;
        var keys = new AccessKeys(node.store().catalog(), settings.credentials(), clock);
        var authenticator =
                new Authenticator(settings.credentials(), keys::permissionsOf, settings.urlLifetime(), clock);
        RequestAdmission objects =
                admission(Budget.forClients("http_objects", 3 * quarter, 2 * quarter), node.admission(), meters);
        gauge("http_public", objects.budget()::bytesUsedByStrangers, meters);
        var s3 = new S3Api(node.store(), node.functions().breaker()::mayAnswer, authenticator, objects, clock);
        var console = new Console(
                node.transport(), node.groups(), node.maps(), meters, node.functions(), node.readiness(), clock);
        var renditions = new RenditionEndpoints(
                node.functions().renditions(), authenticator, objects, settings.renditionMaxAge(), clock);
        var surveys = new ShardSurveyLimiter();
        List<Endpoint> endpoints = Stream.of(
                        new InvocationEndpoints(
                                        node.functions().invocations(),
                                        node.functions().forwarder(),
                                        settings.noticeHosts(),
                                        node.functions()::countRefusal)
                                .endpoints(),
                        renditions.endpoints(),
                        new PresetEndpoints(renditions, node.functions().functions(), node.store()).endpoints(),
                        new ImgproxyEndpoints(renditions, settings.imgproxy(), node.store()).endpoints(),
                        renditions.endpoints(),
                        new WorkflowEndpoints(
                                        node.workflows(),
                                        node.functions().invocations().newIds(),
                                        node.functions().forwarder(),
                                        settings.noticeHosts(),
                                        surveys)
                                .endpoints(),
                        new BucketEndpoints(node.store()).endpoints(),
                        new OriginEndpoints(node.store(), node.origins(), settings.credentials()).endpoints(),
                        new FunctionEndpoints(node.functions().functions(), settings.fetchHosts()).endpoints(),
                        new SecretEndpoints(node.secrets()).endpoints(),
                        Stream.of(Trigger.Kind.values())
                                .map(kind -> new TriggerEndpoints(
                                        kind,
                                        node.triggers(),
                                        node.functions().functions(),
                                        node.store(),
                                        settings.noticeHosts(),
                                        surveys,
                                        clock))
                                .flatMap(triggers -> triggers.endpoints().stream())
                                .toList(),
                        new ClusterEndpoints(
                                        node.membership(),
                                        node.maps(),
                                        node.groups(),
                                        new WitnessAdmin(node.transport()))
                                .endpoints(),
                        new FailureEndpoints(
                                        new FailureSearch(node.groups(), node.maps()::current, HomeMachine.ID),
                                        node.functions().invocations(),
                                        node.notices(),
                                        settings.credentials(),
                                        surveys)
                                .endpoints(),
                        new RevivalEndpoints(
                                        node.groups(),
                                        node.maps(),
                                        node.functions().invocations(),
                                        MonotonicClock.SYSTEM)
                                .endpoints(),
                        new NodeEndpoints(node.readiness(), node.scrapeMetrics(), node.functions()::usePlacement)
                                .endpoints(),
                        new KeyEndpoints(keys, settings.credentials()).endpoints(),
                        new ObjectBackupEndpoints(node.store()).endpoints(),
                        new UndeleteEndpoints(node.store()).endpoints(),
                        new OriginCopyEndpoints(node.store()).endpoints(),
                        new CatalogBackupEndpoints(
                                        node.store(),
                                        node.functions().functions().backups(),
                                        keys,
                                        node.maps())
                                .endpoints(),
                        console.endpoints())
                .flatMap(List::stream)
                .toList();
        var json = new JsonApi(
                endpoints,
                admission(Budget.forClients("http_requests", quarter, quarter / 2), node.admission(), meters));
        router = new RequestRouter(
                authenticator,
                settings.addressing(),
                settings.imgproxy(),
                json,
                s3,
                node.transport().lag()::isStarved,
                meters);
        server = port.serve(router, node.transport().lag()::isStarved);
        gauge("http_held", server::heldBytes, meters);
        Gauge.builder("driftwood.http.connections", server, HttpServer::openConnections)
                .description("Open client connections")
                .register(meters);
    }

    public InetSocketAddress address() {
        return server.address();
    }

    /** Turns new clients away, and waits for the requests that are under way. */
    public void finish(Deadline deadline) {
        server.finish(deadline);
    }

    @Override
    public void close() {
        port.withdraw(router::render);
    }

    private static RequestAdmission admission(Budget budget, AdmissionController admission, MeterRegistry meters) {
        gauge(budget.name(), budget::usedBytes, meters);
        return new RequestAdmission(budget, admission);
    }

    private static void gauge(String budget, Supplier<Number> usedBytes, MeterRegistry meters) {
        Gauge.builder("driftwood.http.buffered", usedBytes)
                .description("Memory admitted for bodies in transit")
                .baseUnit("bytes")
                .tag("budget", budget)
                .register(meters);
    }
}
