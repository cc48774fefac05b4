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
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.EventRequest;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/**
 * Keeps every split of an {@link OldCluster} from its last step, for as long as its nodes run. A debugger tells each leader
 * that the child has committed nothing yet. So the child is made and elects a leader, and the parent stays frozen.
 */
final class HeldSplit {
    private static final String OLD_CLASS = "dev.driftwood.cluster.consensus.replica.Birth";
    private static final String OLD_METHOD = "childHasCommitted";

    private volatile boolean isReached;

    HeldSplit(List<LabNode> nodes) throws IOException, IllegalConnectorArgumentsException {
        for (LabNode node : nodes) {
            VirtualMachine vm = attach(node);
            var loads = vm.eventRequestManager().createClassPrepareRequest();
            loads.addClassFilter(OLD_CLASS);
            loads.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
            loads.enable();
            vm.classesByName(OLD_CLASS).stream()
                    .filter(ReferenceType::isPrepared)
                    .forEach(HeldSplit::setBreakpoint);
            Thread.ofPlatform().daemon().start(() -> listen(vm));
        }
    }

    boolean isReached() {
        return isReached;
    }

    private void listen(VirtualMachine vm) {
        try {
            while (true) {
                EventSet events = vm.eventQueue().remove();
                switch (events.iterator().next()) {
                    case BreakpointEvent stop -> answerNo(stop.thread());
                    case ClassPrepareEvent loaded -> setBreakpoint(loaded.referenceType());
                    default -> {}
                }
                events.resume();
            }
        } catch (VMDisconnectedException _) {
            // The node has stopped.
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private void answerNo(ThreadReference thread) throws Exception {
        thread.forceEarlyReturn(thread.virtualMachine().mirrorOf(false));
        isReached = true;
    }

    private static void setBreakpoint(ReferenceType type) {
        var breakpoint = type.virtualMachine()
                .eventRequestManager()
                .createBreakpointRequest(
                        type.methodsByName(OLD_METHOD).getFirst().location());
        breakpoint.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        breakpoint.enable();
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
