package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.StackFrame;
import com.sun.jdi.StringReference;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.Value;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Accepted invocations that a debugger holds at each step of the commit of formats V47 and V51, with plain and routed ids. Home decides the
 * rounds of those that append, and one of its keys decides a round of puts.
 */
final class HeldCommits {
    private static final String COMMIT = "dev.driftwood.invocation.commit.RunCommit";
    private static final String HOME = "dev.driftwood.invocation.home.HomeClient";
    private static final int KEYS = 3;

    private enum Step {
        ACCEPTED,
        PLANNED,
        STAGED,
        DECIDED,
        APPLIED
    }

    /** Its name is the start of its objects' names, their text, and its result. */
    private record Call(Step step, String name, String id, String arguments) {
        List<String> objects() {
            return IntStream.range(0, KEYS).mapToObj(key -> name + "/" + key).toList();
        }
    }

    private final Api old;
    private final List<Call> calls = new ArrayList<>();
    private final Set<String> held = ConcurrentHashMap.newKeySet();

    HeldCommits(Api old, OldRelease release) {
        this.old = old;
        old.ask("PUT", "/v1/functions/three", release.module("three_writes")).orThrow();
        for (Step step : Step.values()) {
            for (String kind : List.of("plain-append", "plain-put", "routed-append", "routed-put")) {
                String name = "work/%s/%s".formatted(step, kind);
                String id = kind.startsWith("routed") ? Writers.idRoutedTo(name + "/0") : step + "-" + kind;
                calls.add(new Call(
                        step, name, id, "{\"name\": \"%s\", \"put\": %b}".formatted(name, kind.endsWith("put"))));
            }
        }
    }

    /** Returns once each is at its step. */
    void begin(Breakpoints breakpoints) {
        breakpoints.add(COMMIT, "run", holdAt(Step.ACCEPTED));
        breakpoints.add(COMMIT, "roundOf", holdAt(Step.PLANNED));
        breakpoints.add(HOME, "decide", holdAt(Step.STAGED));
        breakpoints.add("dev.driftwood.store.commit.ChangeSender", "commitOne", holdAt(Step.STAGED));
        breakpoints.add(COMMIT, "finish", holdAt(Step.DECIDED));
        breakpoints.add(HOME, "finish", holdAt(Step.APPLIED));
        Parallel.forEach(
                calls,
                call -> Api.until(
                        () -> old.client().submitAs(call.id(), "three", call.arguments()),
                        reply -> reply.status() == 202));
        Api.until(
                () -> calls.stream().filter(call -> !held.contains(call.name())).toList(), List::isEmpty);
    }

    void assertEachTakesEffectOnceAt(Api api) {
        Parallel.forEach(calls, call -> assertTookEffectOnce(api, call, endOf(api, call)));
    }

    /** Only one that was not yet decided may time out, and then it has written nothing. */
    void assertEachTakesEffectOnceOrTimesOutAt(Api api) {
        Parallel.forEach(calls, call -> {
            InvocationReply ended = endOf(api, call);
            if (call.step().compareTo(Step.DECIDED) < 0 && ended.errorCode().equals("timed_out")) {
                assertThat(ended.writes()).isEmpty();
                assertThat(call.objects()).allMatch(object -> api.get(object).status() == 404);
            } else {
                assertTookEffectOnce(api, call, ended);
            }
        });
    }

    /** It ends without being sent again. */
    private static InvocationReply endOf(Api api, Call call) {
        return Api.until(() -> api.client().find(call.id()), InvocationReply::ended);
    }

    private static void assertTookEffectOnce(Api api, Call call, InvocationReply ended) {
        assertThat(ended.result()).as("%s", ended).isEqualTo(call.name());
        assertThat(api.invoke(call.id(), "three", call.arguments()).writes()).isEqualTo(ended.writes());
        assertThat(ended.writes()).extracting(InvocationReply.Write::key).hasSameElementsAs(call.objects());
        for (InvocationReply.Write write : ended.writes()) {
            Response read = api.get(write.key()).orThrow();
            assertThat(read.text()).isEqualTo(call.name());
            assertThat(StoredObjects.versionOf(read)).as(write.key()).isEqualTo(write.version());
        }
    }

    private Breakpoints.Action holdAt(Step step) {
        return thread -> {
            String result = resultCommittedBy(thread);
            boolean holds = result.startsWith("work/" + step + "/");
            if (holds) {
                held.add(result);
            }
            return !holds;
        };
    }

    /** Empty if the thread is not an attempt's. */
    private static String resultCommittedBy(ThreadReference thread) throws IncompatibleThreadStateException {
        for (StackFrame frame : thread.frames()) {
            if (frame.location().declaringType().name().equals(COMMIT)) {
                Value result = field((ObjectReference) field(frame.thisObject(), "ending"), "result_");
                return result instanceof StringReference text ? text.value() : "";
            }
        }
        return "";
    }

    private static Value field(ObjectReference object, String name) {
        return object.getValue(object.referenceType().fieldByName(name));
    }
}
