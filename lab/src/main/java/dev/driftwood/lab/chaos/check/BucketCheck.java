package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.toSet;

import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Whether a bucket was deleted only while it was empty, and took no write afterwards. The workload deletes no object in
 * a bucket that it deletes, so either the deletion or all the writes must fail, until the bucket is made again.
 */
final class BucketCheck {
    private BucketCheck() {}

    static String bucketOf(String object) {
        return object.split("/", 2)[0];
    }

    /** The buckets that anybody tried to delete. */
    static Set<String> deletedAmong(List<Call> calls) {
        return calls.stream()
                .map(Call::request)
                .filter(Request.DeleteBucket.class::isInstance)
                .map(Request::subject)
                .collect(toSet());
    }

    static List<Violation> of(List<Call> calls, List<KeyAccess> accesses) {
        var violations = new ArrayList<Violation>();
        for (Call deletion : calls) {
            if (deletion.request() instanceof Request.DeleteBucket(String bucket)
                    && deletion.reply() instanceof Reply.Saved) {
                long madeAgain = calls.stream()
                        .filter(call -> call.request().equals(new Request.CreateBucket(bucket)))
                        .mapToLong(call -> call.span().start())
                        .filter(start -> start > deletion.span().start())
                        .min()
                        .orElse(Span.NEVER);
                accesses.stream()
                        .filter(access -> access instanceof KeyAccess.Write
                                && access.key().startsWith(bucket + "/"))
                        .filter(write -> write.by().span().end() < madeAgain)
                        .map(write -> new Violation(
                                Promise.SAVED,
                                write.key(),
                                write.by().span(),
                                "it was saved, and yet " + deletion.node() + " deleted its bucket"))
                        .forEach(violations::add);
            }
        }
        return violations;
    }
}
