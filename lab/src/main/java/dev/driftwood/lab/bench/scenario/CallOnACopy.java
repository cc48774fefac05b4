package dev.driftwood.lab.bench.scenario;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.References;
import dev.driftwood.lab.media.Request;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.util.Optional;

/**
 * A media call whose source may be an object of the corpus under another name.
 *
 * @param checked the same job on the corpus's own object, whose native output this must equal
 */
record CallOnACopy(Request request, Job checked, References references, Duration nativeCpu) implements Call {
    @Override
    public String function() {
        return request.function();
    }

    @Override
    public String arguments() {
        return Json.compact(request.arguments());
    }

    @Override
    public Optional<String> findFault(InvocationReply reply, NodeClient client) {
        return Call.checkOutput(reply, client, request.output(), bytes -> references.check(checked, bytes));
    }
}
