package dev.driftwood.gateway.route;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import java.io.IOException;
import java.time.Duration;

/** Lets a request have its turn, and memory for its bodies, or refuses it before anything has been done. */
public record RequestAdmission(Budget budget, AdmissionController controller) {
    private static final Duration MAX_WAIT = Duration.ofMillis(1500);

    /** Its users together get at most half of the budget, and the strangers among them half of that. */
    public RequestAdmission half(String name) {
        long half = budget.capacityBytes() / 2;
        return new RequestAdmission(budget.part(name, half, half / 2), controller);
    }

    /** Makes the answer, unless the node has too much unfinished work. */
    public Response ifThereIsTime(AdmissionFlow flow, ErrorCode refusal, Api.Answer answer) throws IOException {
        Duration cost = flow.equals(AdmissionFlow.OBJECT_WRITES)
                ? AdmissionController.COMMIT_COST
                : AdmissionController.LOOK_UP_COST;
        var request = new Object();
        if (!controller.admit(flow, cost, request)) {
            throw refusal.because("The cluster is overloaded. Nothing was done: try again in a moment.");
        }
        try {
            return answer.get();
        } finally {
            // Such requests differ a hundredfold in cost, so a stream of cheap ones must not pass for a quick node.
            controller.release(request, false);
        }
    }

    /** A request that needs more than the whole budget gets all of it, and so runs alone. */
    public Budget.Lease admit(long bytes) throws RequestFailure {
        return budget.take(Math.min(bytes, budget.capacityBytes()), Deadline.after(MAX_WAIT))
                .orElseThrow(RequestFailure::noMemory);
    }

    /** Admits a body that will be held in memory, with what is made from it, {@code copies} times over. */
    public Budget.Lease admitBody(Request request, int maxBytes, int copies) throws RequestFailure {
        return admit(bytesForBody(request, maxBytes, copies));
    }

    /** What {@link #admitBody} takes. */
    public static long bytesForBody(Request request, int maxBytes, int copies) throws RequestFailure {
        if (request.length() > maxBytes) {
            throw Request.tooLarge(maxBytes);
        }
        long bytes = request.length() < 0 ? maxBytes : request.length();
        return bytes * copies + Math.min(bytes, HttpExchange.BODY_BUFFER_BYTES);
    }
}
