package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.host.GuestMemory.Struct;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.host.HostCallInterruption.Return;
import dev.driftwood.continuation.host.HostFunction.Arguments;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The host calls behind {@code dw_fork}. As with Unix's, one call returns in the parent and in each of its copies. */
final class ForkCalls {
    private static final int IN_THE_PARENT = -1;

    private ForkCalls() {}

    /** Returns a task's index in that task. In the parent it stores the length of each result. */
    static long fork(HostState environment, Arguments call) {
        if (environment.effects.isTask()) {
            throw new Failure(Failed.REJECTED, "a task cannot fork");
        }
        if (call.u32(0) < 1 || call.u32(0) > Effect.Fork.MAX_TASKS) {
            throw new Failure(
                    Failed.REJECTED, "a fork has 1 to " + Effect.Fork.MAX_TASKS + " tasks, not " + call.u32(0));
        }
        Struct lengths = environment.memory.struct(call.u32(1), call.u32(0) * Integer.BYTES);
        environment.writeBehind.beforeEffect(null);
        environment.joined.free();
        EffectAnswer answer = environment.effects.perform(new Effect.Fork(call.i32(0)));
        if (answer instanceof EffectAnswer.Task task) {
            environment.becomeTask(task.index());
            return task.index();
        }
        List<Step.Finished> tasks = ((EffectAnswer.Joined) answer).tasks();

        long at = 0;
        for (Step.Finished task : tasks) {
            lengths.put32(at, join(environment, task));
            at += Integer.BYTES;
        }
        return IN_THE_PARENT;
    }

    private static int join(HostState environment, Step.Finished task) {
        environment.log(bytesOf(task.outcome().stderr()));
        environment.effects.countTasks(task.usage().effects());
        task.usage().looks().forEach(environment.looks::note);
        return switch (task.outcome()) {
            case Outcome.Returned(var result, var stdout, var _) -> {
                if (result.size() > Effect.Fork.MAX_BYTES_OF_ALL_RESULTS - environment.joined.size()) {
                    throw tooLarge("its tasks return", Effect.Fork.MAX_BYTES_OF_ALL_RESULTS);
                }
                environment.print(MemorySegment.ofArray(stdout.toByteArray()));
                environment.joined.write(environment.joined.size(), result);
                yield result.size();
            }
            // The task's own message would name only its share of the limit.
            case Failed failed
            when failed.code().equals(Failed.CPU_LIMIT) ->
                throw new Failure(Failed.CPU_LIMIT, "together with its tasks, it used all of its CPU time");
            case Failed(var code, var message, var _) -> throw new Failure(code, message);
            case Outcome.Succeeded _ -> throw new IllegalArgumentException("a task ends by returning or by failing");
        };
    }

    /** Moves the results of the last fork into memory, end to end. */
    static long takeResults(HostState environment, Arguments call) {
        int size = environment.joined.size();
        environment.joined.read(0, size).copyTo(environment.memory.bytes(call.u32(0), size));
        environment.joined.free();
        return 0;
    }

    static long returnFromTask(HostState environment, Arguments call) {
        if (!environment.effects.isTask()) {
            throw GuestMemory.misuse("a task's result, though it is no task");
        }
        if (call.u32(1) > Effect.Fork.MAX_RESULT_BYTES) {
            throw tooLarge("a task returns", Effect.Fork.MAX_RESULT_BYTES);
        }
        MemorySegment result = environment.memory.bytes(call.u32(0), call.u32(1));
        environment.reservation.takeOnHeap(result.byteSize());
        throw new Return(environment.returning(ByteString.copyFrom(result.asByteBuffer())));
    }

    private static Failure tooLarge(String what, int limit) {
        return new Failure(Failed.OUTPUT_LIMIT, what + " more than " + limit + " bytes");
    }

    private static MemorySegment bytesOf(String text) {
        return MemorySegment.ofArray(text.getBytes(StandardCharsets.UTF_8));
    }
}
