package dev.driftwood.lab.bench;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.References;
import dev.driftwood.lab.media.Request;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * A request of the media mix. It is right if it wrote just its output, and that passes.
 *
 * @param judge says what is wrong with a job's output
 */
public record MediaCall(Request request, References references, BiFunction<Job, byte[], Optional<String>> judge)
        implements Call {
    /** Its output must be what the native build makes. */
    public MediaCall(Request request, References references) {
        this(request, references, references::check);
    }

    @Override
    public String function() {
        return request.function();
    }

    @Override
    public String arguments() {
        return Json.compact(request.arguments());
    }

    @Override
    public Duration nativeCpu() {
        return references.nativeCpu(request.job());
    }

    @Override
    public Optional<String> findFault(InvocationReply reply, NodeClient client) {
        return Call.checkOutput(reply, client, request.output(), output -> judge.apply(request.job(), output));
    }
}
