package dev.driftwood.lab.upgrade;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.EventRequest;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A debugger on running nodes of an {@link OldCluster}, so that they can be stopped at an exact step. A node takes only one. */
final class Breakpoints {
    interface Action {
        /** Returns whether the thread goes on. */
        boolean at(ThreadReference thread) throws Exception;
    }

    private record Breakpoint(String method, Action action) {}

    private final List<VirtualMachine> nodes = new ArrayList<>();

    Breakpoints(List<LabNode> running) throws IOException, IllegalConnectorArgumentsException {
        for (LabNode node : running) {
            VirtualMachine vm = attach(node);
            nodes.add(vm);
            Thread.ofPlatform().daemon().start(() -> listen(vm));
        }
    }

    /** Acts whenever a thread enters the method. The names are the old release's. */
    void add(String type, String method, Action action) {
        var breakpoint = new Breakpoint(method, action);
        for (VirtualMachine vm : nodes) {
            var loads = vm.eventRequestManager().createClassPrepareRequest();
            loads.addClassFilter(type);
            enable(loads, breakpoint);
            vm.classesByName(type).stream()
                    .filter(ReferenceType::isPrepared)
                    .forEach(loaded -> set(loaded, breakpoint));
        }
    }

    private static void listen(VirtualMachine vm) {
        try {
            while (true) {
                EventSet events = vm.eventQueue().remove();
                boolean goesOn = true;
                for (Event event : events) {
                    goesOn &= event.request() == null || handle(event);
                }
                if (goesOn) {
                    events.resume();
                }
            }
        } catch (VMDisconnectedException _) {
            // The node has stopped.
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private static boolean handle(Event event) throws Exception {
        var breakpoint = (Breakpoint) event.request().getProperty(Breakpoint.class);
        if (event instanceof ClassPrepareEvent loaded) {
            set(loaded.referenceType(), breakpoint);
        }
        return !(event instanceof BreakpointEvent stop) || breakpoint.action().at(stop.thread());
    }

    private static void set(ReferenceType type, Breakpoint breakpoint) {
        var entry = type.methodsByName(breakpoint.method()).getFirst().location();
        enable(type.virtualMachine().eventRequestManager().createBreakpointRequest(entry), breakpoint);
    }

    private static void enable(EventRequest request, Breakpoint breakpoint) {
        request.putProperty(Breakpoint.class, breakpoint);
        request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        request.enable();
    }

    private static VirtualMachine attach(LabNode node) throws IOException, IllegalConnectorArgumentsException {
        AttachingConnector sockets = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(connector -> connector.name().equals("com.sun.jdi.SocketAttach"))
                .findFirst()
                .orElseThrow();
        var arguments = sockets.defaultArguments();
        Objects.requireNonNull(arguments.get("hostname")).setValue(node.url().getHost());
        Objects.requireNonNull(arguments.get("port")).setValue(Integer.toString(OldCluster.DEBUGGER_PORT));
        return sockets.attach(arguments);
    }
}
