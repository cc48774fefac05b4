package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.EffectAnswer.Listing.Entry;
import dev.driftwood.continuation.overlay.KeyOrder;
import dev.driftwood.invocation.function.Grants;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Lists a prefix {@linkplain Effect.List#asFolder as a folder}, showing only what a function's grants let it see: the
 * objects that it may read, and the buckets and folders that lead to any of its grants. A program can therefore walk from
 * the root down to its files, and learns nothing of their neighbours.
 */
public record FolderListing(Grants grants, KeyListing store) {

    EffectAnswer answer(Effect.List list) {
        String prefix = list.prefix();
        NavigableMap<String, Entry> entries = new TreeMap<>(KeyOrder.BY_UTF8);
        foldersWithin(prefix).forEach(folder -> entries.put(folder, new Entry(folder, 0, 0)));

        // The catalog alone says whether a bucket exists, and the grants alone say that a folder of theirs does.
        if (!prefix.isEmpty() && !(list.takesAnyEntry() && isBucket(prefix))) {
            for (String readable : readablePrefixesWithin(prefix, grants)) {
                if (list.takesAnyEntry() && !entries.isEmpty()) {
                    break;
                }
                if (store.answer(new Effect.List(readable, list.after(), list.limit(), true))
                        instanceof EffectAnswer.Listing keys) {
                    keys.entries().forEach(entry -> entries.put(entry.key(), entry));
                }
            }
        }
        return new EffectAnswer.Listing(entries.tailMap(list.after(), false).values().stream()
                .limit(list.limit())
                .toList());
    }

    /**
     * The further listings that one with wider grants needs to learn all that a folder shows under narrower ones. Its own page of
     * the folder may be full of other names.
     */
    public static List<Effect.List> partsOf(Effect.List list, Grants narrower, Grants wider) {
        if (!list.asFolder() || list.prefix().isEmpty() || list.asksOnlyForItsBucket()) {
            return List.of();
        }
        return readablePrefixesWithin(list.prefix(), narrower).stream()
                .map(readable -> {
                    // Folders that exist only by the wider grants would take the places of objects.
                    boolean asFolder = grantedFoldersWithin(readable, narrower)
                            .toList()
                            .containsAll(grantedFoldersWithin(readable, wider).toList());
                    return new Effect.List(readable, list.after(), list.limit(), asFolder);
                })
                .filter(part -> !part.equals(list))
                .toList();
    }

    /** Those that exist whether or not they hold an object. */
    private Stream<String> foldersWithin(String prefix) {
        if (prefix.isEmpty() || isBucket(prefix)) {
            List<String> visible = store.bucketsAt(prefix).stream()
                    .filter(grants::reaches)
                    .map(bucket -> bucket + "/")
                    .toList();
            return prefix.isEmpty() || visible.isEmpty()
                    ? visible.stream()
                    : Stream.concat(visible.stream(), grantedFoldersWithin(prefix, grants));
        }
        return grantedFoldersWithin(prefix, grants);
    }

    private static Stream<String> grantedFoldersWithin(String prefix, Grants grants) {
        return Stream.concat(grants.read().stream(), grants.write().stream())
                .map(grant -> grant.substring(0, grant.lastIndexOf('/') + 1))
                .filter(folder -> folder.startsWith(prefix));
    }

    /** A grant in a deeper folder is left out, since that folder already stands for all that it covers. */
    private static List<String> readablePrefixesWithin(String prefix, Grants grants) {
        return grants.mayRead(prefix)
                ? List.of(prefix)
                : grants.read().stream()
                        .filter(grant -> grant.startsWith(prefix) && grant.indexOf('/', prefix.length()) < 0)
                        .toList();
    }

    private static boolean isBucket(String prefix) {
        return !prefix.isEmpty() && prefix.indexOf('/') == prefix.length() - 1;
    }
}
