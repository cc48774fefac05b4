package dev.driftwood.node;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.FatalError;
import dev.driftwood.base.Libc;
import dev.driftwood.continuation.ThreadScheduling;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.node.config.BadConfiguration;
import dev.driftwood.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in the foreground, until SIGTERM or SIGINT. Secrets are in its file or its environment, never in its arguments. */
public final class Main {
    private static final Logger log = LoggerFactory.getLogger(Main.class);
    private static final int CANNOT_START = 1;
    private static final int BAD_CONFIGURATION = 2;

    /** Every saved write is already on disk, so an orderly stop is a courtesy and is not waited for for ever. */
    private static final Duration STOPPING_WAIT = Duration.ofSeconds(20);

    /** Long enough for a function that uses all its CPU time. */
    private static final Duration HANDING_OVER = Duration.ofSeconds(12);

    private final NodeConfig config;
    private final Semaphore endOfLife = new Semaphore(0);
    private final CountDownLatch stopped = new CountDownLatch(1);
    private volatile boolean stopping;

    private Main(NodeConfig config) {
        this.config = config;
    }

    /** For the nodes of a lab, which share one environment and so take no setting from it. */
    public static void main(String[] args) {
        if (args.length != 2 || !args[0].equals("--config")) {
            System.err.println("usage: driftwood node --config FILE");
            System.exit(BAD_CONFIGURATION);
        }
        System.exit(run(Optional.of(Path.of(args[1])), Map.of()));
    }

    /** Returns the process's exit status. */
    public static int run(Optional<Path> configFile, Map<String, String> environment) {
        Libc.stopTranslatingErrors();
        ThreadScheduling.PLATFORM.applyToThisThread();
        try {
            FifoVirtualThreadScheduler.install();
        } catch (ReflectiveOperationException e) {
            log.warn("This JDK keeps its own scheduler, so under overload answers and timeouts may come late", e);
        }
        try {
            new Main(NodeConfig.read(configFile, environment)).serve();
            return 0;
        } catch (BadConfiguration e) {
            System.err.println("driftwood: " + e.getMessage());
            return BAD_CONFIGURATION;
        } catch (IOException e) {
            log.debug("Cannot start", e);
            System.err.println("driftwood: cannot start: " + (e.getClass() == IOException.class ? e.getMessage() : e));
            return CANNOT_START;
        }
    }

    /** One process may be several members in turn: when its identity retires, it starts afresh with the next. */
    private void serve() throws IOException {
        Logging.setLevel(config.logLevel());
        if (config.logsPhases()) {
            Logging.showPhases();
        }
        if (config.logsJson()) {
            Logging.useJson();
        }
        Thread.setDefaultUncaughtExceptionHandler(Main::onUncaught);
        Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "stop"));
        try (var _ = new DataFolderLock(config.dataDir());
                var port = Node.portOf(config)) {
            KernelRequirementsCheck.of(config.dataDir()).warnings().forEach(log::warn);
            while (!stopping) {
                Identity identity = Identity.open(config.dataDir(), config.name());
                identity.onRetirement(endOfLife::release);
                try (var node = new Node(config, identity, port)) {
                    log.info(
                            "{} listens for peers on {} and for clients on {}",
                            identity.id(),
                            config.transport().listen(),
                            config.gateway().address());
                    endOfLife.acquireUninterruptibly();
                    if (stopping) {
                        log.info("Handing over, and then stopping");
                        node.handOver(Deadline.after(HANDING_OVER));
                    }
                }
            }
            log.info("Stopped");
        } finally {
            stopped.countDown();
        }
    }

    private void stop() {
        stopping = true;
        endOfLife.release();
        try {
            if (!stopped.await(STOPPING_WAIT.toNanos(), TimeUnit.NANOSECONDS)) {
                log.warn("Leaving without waiting any longer for an orderly stop");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** After a failed assertion or an exhausted heap, nothing that the node says can be trusted. */
    private static void onUncaught(Thread thread, Throwable failure) {
        if (failure instanceof Error || thread.getName().equals("main")) {
            throw FatalError.stop("thread '" + thread.getName() + "' failed", failure);
        }
        log.error("Thread '{}' failed", thread.getName(), failure);
    }
}
