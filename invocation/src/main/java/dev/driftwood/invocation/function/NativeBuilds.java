package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.MODULES;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.function.DeploymentStage.Stage;
import dev.driftwood.invocation.wire.CompileRequest;
import dev.driftwood.invocation.wire.CompileRequest.Action;
import dev.driftwood.invocation.wire.CompilerStatus;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a module compiled for each native engine that the cluster's nodes run, by whichever {@link NativeCompiler} has the
 * least to do. It watches that compiler, and turns to another if it fails or falls silent.
 *
 * <p>Nodes are asked in an order that depends only on the module, which is rendezvous hashing. So all who want the same
 * module meet at the same compiler, and it is compiled once. If they do not, that only wastes work.
 */
final class NativeBuilds {
    private static final Logger log = LoggerFactory.getLogger(NativeBuilds.class);

    /** So many nodes are asked at once. More are asked only while an engine has been seen that nobody can compile for. */
    private static final int NODES_ASKED = 16;

    private static final int MAX_COMPILERS_TRIED = 3;
    private static final Duration CALL_TIMEOUT = NativeCompiler.LONGEST_WAIT.plusSeconds(2);
    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final Duration BACKGROUND_INTERVAL = Duration.ofMinutes(5);
    private static final int MAX_BACKGROUND_REQUESTS = 1024;

    private record Candidate(NodeId node, CompilerStatus status) {
        boolean canCompile() {
            return status.getHindrance().isEmpty();
        }
    }

    private final Transport transport;
    private final MapCache maps;
    private final PeerSuspicion liveness;
    private final Catalog catalog;
    private final Cache<String, Boolean> requestedInBackground = Caffeine.newBuilder()
            .maximumSize(MAX_BACKGROUND_REQUESTS)
            .expireAfterWrite(BACKGROUND_INTERVAL)
            .executor(Runnable::run)
            .build();

    NativeBuilds(Transport transport, MapCache maps, PeerSuspicion liveness, Catalog catalog) {
        this.transport = transport;
        this.maps = maps;
        this.liveness = liveness;
        this.catalog = catalog;
    }

    /** Whether the module has been compiled for the engine, or is known not to compile. */
    static boolean isSettled(ModuleRecord module, String engine) {
        return module.containsNativeBuilds(engine) || module.containsCompileErrors(engine);
    }

    /**
     * Returns once the module is settled for each engine that some node can compile for.
     *
     * @throws StoreException.Unavailable if the compilers failed for reasons of their own, or the deadline passed
     */
    void build(String hash, Consumer<DeploymentStage> progress, Deadline deadline) {
        survey(hash, Integer.MAX_VALUE).forEach((engine, nodes) -> {
            List<Candidate> compilers = bestCompilers(nodes);
            ModuleRecord module =
                    compilers.isEmpty() ? recordOf(hash) : buildOnAny(compilers, hash, progress, deadline);
            if (!module.containsNativeBuilds(engine)) {
                String why = module.getCompileErrorsOrDefault(
                        engine,
                        "no node can compile it: on " + nodes.getFirst().node().name() + ", "
                                + nodes.getFirst().status().getHindrance());
                progress.accept(
                        new DeploymentStage(Stage.NO_NATIVE_CODE, "It will run on the JVM engine, because " + why));
            }
        });
    }

    /** For a node whose engine the module was not compiled for when it was deployed. It never blocks. */
    void requestInBackground(String hash, String engine) {
        if (requestedInBackground.asMap().putIfAbsent(hash, true) != null) {
            return;
        }
        Thread.startVirtualThread(() -> {
            List<Candidate> compilers = bestCompilers(survey(hash, NODES_ASKED).getOrDefault(engine, List.of()));
            try {
                if (!compilers.isEmpty()) {
                    ask(compilers.getFirst().node(), hash, Action.START);
                }
            } catch (CallFailed e) {
                log.debug("Module {} could not be queued for compiling", hash, e);
            }
        });
    }

    List<EngineStatus> engines() {
        List<NodeId> nodes = maps.current().members().stream()
                .map(Member::id)
                .filter(node -> !liveness.isSuspect(node))
                .toList();
        Map<NodeId, CompilerStatus> answers = ParallelPeerQuery.of(nodes, node -> ask(node, "", Action.ASK))
                .await(_ -> false, Deadline.after(CALL_TIMEOUT));
        return answers.entrySet().stream()
                .map(answer -> describe(answer.getKey(), answer.getValue()))
                .sorted(Comparator.comparing(EngineStatus::name))
                .toList();
    }

    private static EngineStatus describe(NodeId node, CompilerStatus status) {
        boolean isNative = !status.getEngine().isEmpty();
        return new EngineStatus(
                node.name(),
                isNative ? EngineChoice.NATIVE : EngineChoice.JVM,
                Optional.of(status.getHindrance()).filter(why -> isNative && !why.isEmpty()),
                status.getFallbackModules());
    }

    /** The nodes that run a native engine, by that engine's name. This node is always among those that are asked. */
    private Map<String, List<Candidate>> survey(String hash, int atMost) {
        List<NodeId> order = maps.current().members().stream()
                .map(Member::id)
                .filter(node -> !liveness.isSuspect(node))
                .sorted(Comparator.comparingLong(node -> KeyHash.of(hash + node).value()))
                .limit(atMost)
                .toList();
        Map<String, List<Candidate>> byEngine = new TreeMap<>();
        int from = 0;
        do {
            var batch = new LinkedHashSet<>(order.subList(from, Math.min(order.size(), from + NODES_ASKED)));
            if (from == 0) {
                batch.add(transport.self());
            } else {
                batch.remove(transport.self());
            }
            Map<NodeId, CompilerStatus> answers = ParallelPeerQuery.of(batch, node -> ask(node, hash, Action.ASK))
                    .await(_ -> false, Deadline.after(CALL_TIMEOUT));
            for (NodeId node : batch) {
                CompilerStatus status = answers.get(node);
                if (status != null && !status.getEngine().isEmpty()) {
                    byEngine.computeIfAbsent(status.getEngine(), _ -> new ArrayList<>())
                            .add(new Candidate(node, status));
                }
            }
            from += NODES_ASKED;
        } while (from < order.size()
                && byEngine.values().stream().anyMatch(nodes -> nodes.stream().noneMatch(Candidate::canCompile)));
        return byEngine;
    }

    /** First a node that has the module in its queue already, and then those with the shortest queues. */
    private static List<Candidate> bestCompilers(List<Candidate> nodes) {
        return nodes.stream()
                .filter(Candidate::canCompile)
                .sorted(Comparator.comparingInt(node ->
                        node.status().getPlace() > 0 ? -1 : node.status().getQueueLength()))
                .limit(MAX_COMPILERS_TRIED)
                .toList();
    }

    private ModuleRecord buildOnAny(
            List<Candidate> compilers, String hash, Consumer<DeploymentStage> progress, Deadline deadline) {
        String engine = compilers.getFirst().status().getEngine();
        var failures = new ArrayList<String>();
        ModuleRecord module = FunctionCatalog.require(catalog.lastKnown().get(MODULES, hash), hash);
        var tried = new HashSet<NodeId>();
        while (!isSettled(module, engine)) {
            // A node that was away at the first survey may be back by now.
            Optional<NodeId> next = firstUntried(compilers, tried)
                    .or(() -> firstUntried(
                            bestCompilers(survey(hash, Integer.MAX_VALUE).getOrDefault(engine, List.of())), tried));
            if (next.isEmpty() || tried.size() == MAX_COMPILERS_TRIED || deadline.hasPassed()) {
                throw new StoreException.Unavailable(
                        "the module was not compiled: " + String.join("; ", failures), null);
            }
            NodeId compiler = next.get();
            tried.add(compiler);
            failures.add("on " + compiler.name() + ", " + watch(compiler, hash, progress, deadline));
            module = recordOf(hash);
        }
        return module;
    }

    private static Optional<NodeId> firstUntried(List<Candidate> compilers, Set<NodeId> tried) {
        return compilers.stream()
                .map(Candidate::node)
                .filter(node -> !tried.contains(node))
                .findFirst();
    }

    /** Returns once the compiler is no longer working on the module, with the reason in case it has not succeeded. */
    private String watch(NodeId compiler, String hash, Consumer<DeploymentStage> progress, Deadline deadline) {
        Deadline silentUntil = Deadline.after(SILENCE_LIMIT);
        Action action = Action.START;
        while (!deadline.hasPassed()) {
            try {
                CompilerStatus status = ask(compiler, hash, action);
                if (status.getPlace() == 0) {
                    return status.getFailure().isEmpty() ? "the node restarted" : status.getFailure();
                }
                progress.accept(progressOf(compiler, status));
                silentUntil = Deadline.after(SILENCE_LIMIT);
                action = Action.AWAIT;
            } catch (CallFailed e) {
                if (!silentUntil.pause(RETRY_PAUSE)) {
                    return String.valueOf(e.getMessage());
                }
            }
        }
        return "it took too long";
    }

    private static DeploymentStage progressOf(NodeId compiler, CompilerStatus status) {
        return status.getPlace() == 1
                ? new DeploymentStage(
                        Stage.COMPILING,
                        "Compiling to native code on " + compiler.name()
                                + DeploymentStage.suffixFor(status.getPercent()))
                : new DeploymentStage(
                        Stage.QUEUED,
                        "Waiting for the compiler on %s, behind %d".formatted(compiler.name(), status.getPlace() - 1));
    }

    private CompilerStatus ask(NodeId node, String hash, Action action) throws CallFailed {
        var request =
                CompileRequest.newBuilder().setHash(hash).setAction(action).build();
        return transport.call(node, NativeCompiler.RPC, request, Deadline.after(CALL_TIMEOUT));
    }

    private ModuleRecord recordOf(String hash) {
        return FunctionCatalog.require(catalog.latest(Deadline.after(PATIENCE)).get(MODULES, hash), hash);
    }
}
