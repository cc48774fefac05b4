package dev.driftwood.invocation.attempt;

import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.listing.PageSource;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Lists a prefix for a function, page by page. Keys are spread by their hashes, so without an index a listing needs every shard. */
record KeyListing(ObjectCalls store, ShardCircuitBreaker breaker, Supplier<Deadline> patience, PageSource pages) {

    private static final int COPIES_AT_ONCE = 32;

    EffectAnswer answerWithin(Grants grants, Effect.List list) {
        return list.asFolder() ? new FolderListing(grants, this).answer(list) : withVersions(list);
    }

    /** An object that is only at its bucket's origin has no version yet, so it is copied first. */
    private EffectAnswer withVersions(Effect.List list) {
        EffectAnswer answer = answer(list);
        List<ObjectName> missing = answer instanceof EffectAnswer.Listing(var entries)
                ? entries.stream()
                        .filter(entry -> entry.version() == ObjectVersion.NOT_COPIED)
                        .map(entry -> ObjectName.parse(entry.key()))
                        .toList()
                : List.of();
        Concurrently.forEach(missing, COPIES_AT_ONCE, name -> store.lookUp(name, patience.get()));
        return missing.isEmpty() ? answer : answer(list);
    }

    EffectAnswer answer(Effect.List list) {
        int slash = list.prefix().indexOf('/');
        String bucket = slash < 0 ? list.prefix() : list.prefix().substring(0, slash);
        try {
            ObjectName.checkBucket(bucket);
        } catch (InvalidNameException e) {
            return new EffectAnswer.Rejected("cannot list that prefix: " + e.getMessage());
        }
        String root = bucket + "/";
        String prefix = slash < 0 ? "" : list.prefix().substring(slash + 1);
        Optional<KeyHash> unavailable =
                breaker.anyOpen().filter(_ -> !store.listings().isIndexed(bucket, prefix, patience.get()));
        if (unavailable.isPresent()) {
            // One key proves that a folder exists, but only all the shards together can show what is not there.
            var one = new Listing.Request(bucket, prefix, "", "", 1);
            List<EffectAnswer.Listing.Entry> found = list.takesAnyEntry()
                    ? entriesOf(pages.listSome(one, key -> !breaker.isOpen(key), patience.get()))
                    : List.of();
            if (found.isEmpty()) {
                throw new ShardUnavailable("a part of the listing of " + list.prefix(), unavailable.get());
            }
            return new EffectAnswer.Listing(found);
        }
        Optional<String> after = list.after().startsWith(root)
                ? Optional.of(list.after().substring(root.length()))
                : Optional.of("").filter(_ -> list.after().compareTo(root) < 0);

        List<EffectAnswer.Listing.Entry> entries = new ArrayList<>();
        while (after.isPresent() && entries.size() < list.limit()) {
            var request = new Listing.Request(bucket, prefix, "", after.get(), list.limit() - entries.size());
            Listing page = pages.list(request, patience.get());
            entries.addAll(entriesOf(page));
            after = page.next();
        }
        if (list.takesAnyEntry() && entries.isEmpty() && prefix.endsWith("/")) {
            store.listings().noteMissingFolder(bucket, prefix);
        }
        return new EffectAnswer.Listing(entries);
    }

    /** All buckets for the empty prefix. For {@code BUCKET/}, that one if it exists, which usually costs no message. */
    List<String> bucketsAt(String prefix) {
        if (prefix.isEmpty()) {
            return store.buckets(patience.get()).stream().map(Bucket::name).toList();
        }
        try {
            String bucket = ObjectName.checkBucket(prefix.substring(0, prefix.length() - 1));
            return store.bucketExists(bucket, patience.get()) ? List.of(bucket) : List.of();
        } catch (InvalidNameException _) {
            return List.of();
        }
    }

    private static List<EffectAnswer.Listing.Entry> entriesOf(Listing page) {
        return page.objects().stream()
                .map(object ->
                        new EffectAnswer.Listing.Entry(object.name().toString(), object.version(), object.size()))
                .toList();
    }
}
