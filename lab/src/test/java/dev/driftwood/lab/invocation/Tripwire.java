package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.EventRequest;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Stops a real node's thread at one step of the protocol, through the debugger's interface. So a test can kill a node
 * exactly there, and the product needs no switch for it.
 */
final class Tripwire implements AutoCloseable {
    private static final int PORT = 7409;
    private static final int PATIENCE_SECONDS = 120;

    /** Each is the entry of the method that comes next. */
    enum Step {
        AFTER_ACCEPTANCE("host.AttemptExecutor", "start"),
        /** The rendition is made, and its opener has yet to take over what that read. */
        AFTER_OPENING_A_RENDITION("rendition.RenditionOpeningEffects", "adopt"),
        /** It has written, but only to its overlay. */
        BEFORE_THE_COMMIT("attempt.AttemptCommitter", "commit"),
        /** Only a commit that has a key away from its home has a plan. */
        BEFORE_THE_PLAN("commit.HomeSteps", "plan"),
        BETWEEN_PLAN_AND_WRITE("commit.RunTransaction", "transactionOf"),
        BETWEEN_STAGING_AND_DECISION("home.HomeClient", "decide"),
        BETWEEN_DECISION_AND_APPLYING("commit.RunTransaction", "versionsOf"),
        BEFORE_THE_OUTCOME("home.HomeClient", "finishing"),
        BETWEEN_OUTCOME_AND_REPLY("host.CompletionNotifier", "announce");

        private final String type;
        private final String method;

        Step(String type, String method) {
            this.type = "dev.driftwood.invocation." + type;
            this.method = method;
        }
    }

    private final Step step;
    private final List<VirtualMachine> attached = new CopyOnWriteArrayList<>();
    private final BlockingQueue<LabNode> stops = new LinkedBlockingQueue<>();
    private boolean isDisarmed;

    /** Call before the cluster starts. */
    static LocalCluster allowIn(LocalCluster cluster) {
        for (LabNode node : cluster.nodes()) {
            node.setJvmOptions("-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address="
                    + node.url().getHost() + ":" + PORT);
        }
        return cluster;
    }

    Tripwire(LocalCluster cluster, Step step) {
        this.step = step;
        cluster.nodes().forEach(this::watch);
    }

    /** Waits for a thread to reach the step. It stays there until its node dies or the tripwire is closed. */
    LabNode awaitStop() throws InterruptedException {
        LabNode stop = stops.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
        assertThat(stop).as("a node reaches %s", step).isNotNull();
        return Objects.requireNonNull(stop);
    }

    boolean hasStop() {
        return !stops.isEmpty();
    }

    /** Lets later threads pass, also on a node that has yet to load the step's class. One that has stopped stays stopped. */
    synchronized void disarm() {
        isDisarmed = true;
        attached.forEach(vm -> whileAlive(() -> vm.eventRequestManager().deleteAllBreakpoints()));
    }

    @Override
    public void close() {
        attached.forEach(vm -> whileAlive(vm::dispose));
    }

    void watch(LabNode node) {
        VirtualMachine vm = attach(node);
        attached.add(vm);
        var loads = vm.eventRequestManager().createClassPrepareRequest();
        loads.addClassFilter(step.type);
        loads.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        loads.enable();
        vm.classesByName(step.type).stream().filter(ReferenceType::isPrepared).forEach(this::arm);
        Thread.ofPlatform().daemon().start(() -> whileAlive(() -> listen(node, vm)));
    }

    private void listen(LabNode node, VirtualMachine vm) {
        try {
            while (true) {
                EventSet events = vm.eventQueue().remove();
                switch (events.iterator().next()) {
                    case BreakpointEvent _ -> stops.add(node);
                    case ClassPrepareEvent loaded -> {
                        arm(loaded.referenceType());
                        events.resume();
                    }
                    default -> {}
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void arm(ReferenceType type) {
        if (isDisarmed) {
            return;
        }
        Method method = type.methodsByName(step.method).getFirst();
        var breakpoint = type.virtualMachine().eventRequestManager().createBreakpointRequest(method.location());
        breakpoint.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        breakpoint.enable();
    }

    private static VirtualMachine attach(LabNode node) {
        AttachingConnector sockets = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(connector -> connector.name().equals("com.sun.jdi.SocketAttach"))
                .findFirst()
                .orElseThrow();
        var arguments = sockets.defaultArguments();
        Objects.requireNonNull(arguments.get("hostname")).setValue(node.url().getHost());
        Objects.requireNonNull(arguments.get("port")).setValue(Integer.toString(PORT));
        // A node listens again a moment after the last debugger has left.
        return await().pollDelay(Duration.ZERO)
                .atMost(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> sockets.attach(arguments), Objects::nonNull);
    }

    private static void whileAlive(Runnable action) {
        try {
            action.run();
        } catch (VMDisconnectedException _) {
            // The test has killed that node.
        }
    }
}
