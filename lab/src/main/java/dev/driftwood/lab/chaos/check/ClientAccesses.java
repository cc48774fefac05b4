package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.check.KeyAccess.Actor;
import dev.driftwood.lab.chaos.check.KeyAccess.Change;
import dev.driftwood.lab.chaos.check.KeyAccess.Glimpse;
import dev.driftwood.lab.chaos.check.KeyAccess.Sign;
import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Problem;
import dev.driftwood.lab.chaos.history.Request;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Reads each object request's reply as the documents say that a client may. */
final class ClientAccesses {
    private ClientAccesses() {}

    /**
     * @param keys all that anyone touched, since a listing also speaks of those that it leaves out
     * @param staleness the promise that is broken if this call sees the past
     */
    static Stream<KeyAccess> of(Call call, NavigableSet<String> keys, Promise staleness) {
        String key = call.request().subject();
        var by = new Actor(call.request().getClass().getSimpleName() + " at " + call.node(), call.span(), staleness);
        return switch (call.request()) {
            case Request.Put put -> write(key, by, new Change.Replace(put.content()), put.condition(), call.reply());
            // A delete that takes no version says that the key was absent.
            case Request.Delete _ when call.reply().equals(new Reply.Saved(0)) -> Stream.of(missing(key, by));
            case Request.Delete _ -> write(key, by, new Change.Remove(), Request.ALWAYS, call.reply());
            case Request.Get _, Request.Download _ -> read(key, by, call.reply());
            case Request.Listing _ -> listing(key, by, call.reply(), keys);
            case Request.Complete _,
                    Request.Abort _,
                    Request.CreateBucket _,
                    Request.DeleteBucket _,
                    Request.Trespass _,
                    Request.Replicas _,
                    Request.Deploy _,
                    Request.Watch _,
                    Request.StartJob _,
                    Request.Tally _,
                    Request.Invoke _,
                    Request.Find _ -> Stream.empty();
        };
    }

    private static Stream<KeyAccess> write(String key, Actor by, Change change, long condition, Reply reply) {
        var refusal = new KeyAccess.Refusal(key, by, change);
        return switch (reply) {
            case Reply.Saved(long version) -> Stream.of(new KeyAccess.Write(key, by, version, change, condition));
            case Problem(int status, String _)
            when status == 412 -> Stream.of(refusal, new Glimpse(key, by, new Sign.Failed(condition)));
            case Problem(int status, String _) when status == 404 -> Stream.of(refusal, missing(key, by));
            default -> Stream.of(leavesDoubt(reply) ? new KeyAccess.Doubt(key, by, change, condition) : refusal);
        };
    }

    static boolean leavesDoubt(Reply reply) {
        return reply instanceof Reply.Silence
                || (reply instanceof Problem(int status, String _) && (status == 500 || status == 504));
    }

    private static Stream<KeyAccess> read(String key, Actor by, Reply reply) {
        return switch (reply) {
            case Reply.Found found -> Stream.of(new KeyAccess.Read(key, by, found.version(), found.content()));
            case Problem(int status, String _) when status == 404 -> Stream.of(missing(key, by));
            default -> Stream.empty();
        };
    }

    private static Stream<KeyAccess> listing(String prefix, Actor by, Reply reply, NavigableSet<String> keys) {
        if (!(reply instanceof Reply.Listed(var sizes))) {
            return Stream.empty();
        }
        var covered = new TreeSet<>(keys.subSet(prefix, prefix + Character.MAX_VALUE));
        covered.addAll(sizes.keySet());
        return covered.stream().map(key -> {
            Long size = sizes.get(key);
            return size == null ? missing(key, by) : new Glimpse(key, by, new Sign.Sized(size));
        });
    }

    private static KeyAccess missing(String key, Actor by) {
        return new Glimpse(key, by, new Sign.Missing());
    }
}
