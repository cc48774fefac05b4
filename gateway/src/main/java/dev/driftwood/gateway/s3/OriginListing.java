package dev.driftwood.gateway.s3;

import static dev.driftwood.store.object.Listing.MAX_ENTRIES;
import static dev.driftwood.store.origin.OriginClient.BY_UTF8;

import dev.driftwood.store.object.Listing;
import dev.driftwood.store.origin.OriginClient.Entry;
import dev.driftwood.store.origin.OriginClient.Page;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One stretch of an origin's listing from any place, whole and in the order of its keys' bytes.
 *
 * <p>SeaweedFS lists a folder as if a slash were the lowest byte, so {@code a/z} comes before {@code a-b}. There a page lacks the folders
 * that it has passed too early, and the keys that it has yet to reach. Both can be named from the ends of the page, and are listed apart.
 *
 * <p>From a place in {@code a/}, MinIO counts keys such as {@code a-b} against its limit, and then leaves keys out without a
 * word. So no request to a store that lists in order has a place in a folder below its prefix.
 */
final class OriginListing {

    private static final String LAST_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

    /** One request. An empty text is left out of it. */
    interface Source {
        Reply list(String prefix, String startAfter, String token, int limit) throws IOException;
    }

    record Reply(Page page, boolean putsFoldersFirst) {}

    private final Source source;
    private final Listing.Request request;
    private final NavigableMap<String, Entry> entries = new TreeMap<>(BY_UTF8);
    private Optional<String> end = Optional.empty();

    OriginListing(Source source, Listing.Request request) {
        this.source = source;
        this.request = request;
    }

    Page read() throws IOException {
        String prefix = request.prefix();
        String after = request.after();
        if (!after.startsWith(prefix)) {
            // Some stores refuse a place outside the prefix.
            if (BY_UTF8.compare(after, prefix) < 0) {
                var _ = add(prefix, "");
            }
        } else if (addFrom(
                folderOf(after).map(folder -> folder + LAST_CHARACTER).orElse(after))) {
            // From a place in the folder that a prefix names, SeaweedFS never leaves that folder.
            if (after.startsWith(prefix + "/")) {
                var _ = add(prefix, prefix + "." + LAST_CHARACTER);
            }
            for (int i = prefix.length(); i < after.length(); i++) {
                if (after.charAt(i) < '/') {
                    var _ = add(after.substring(0, i) + "/", "");
                }
            }
        }
        return new Page(
                List.copyOf(end.map(last -> entries.headMap(last, true))
                        .orElse(entries)
                        .values()),
                end);
    }

    /** Lists the rest of each folder that the place lies in, the innermost first. Returns whether the store puts folders first. */
    private boolean addFrom(String place) throws IOException {
        String from = place;
        for (int slash = place.lastIndexOf('/');
                slash >= request.prefix().length();
                slash = place.lastIndexOf('/', slash - 1)) {
            if (add(place.substring(0, slash + 1), from)) {
                return startAgainFrom(place);
            } else if (end.isPresent()) {
                return false;
            }
            // The first name after the folder. A listing from there leaves that very name out.
            from = place.substring(0, slash) + (char) ('/' + 1);
            keep(source.list(from, "", "", 1));
        }
        return add(request.prefix(), from) && (from.equals(place) || startAgainFrom(place));
    }

    private boolean startAgainFrom(String place) throws IOException {
        entries.clear();
        end = Optional.empty();
        return add(request.prefix(), place);
    }

    /** Returns the reply's entries, whether they are wanted or not. */
    private List<Entry> keep(Reply reply) {
        List<Entry> page = reply.page().entries().stream().map(this::rolledUp).toList();
        page.stream().filter(this::isWanted).forEach(entry -> entries.put(entry.key(), entry));
        return page;
    }

    /** Returns whether the store puts folders first. */
    private boolean add(String prefix, String startAfter) throws IOException {
        // MinIO can count keys before the place against a small limit, and then says that none follow.
        int limit = startAfter.isEmpty() ? request.limit() : MAX_ENTRIES;
        for (String token = ""; ; ) {
            Reply reply = source.list(prefix, startAfter, token, limit);
            List<Entry> page = keep(reply);
            if (reply.page().next().isEmpty()) {
                return reply.putsFoldersFirst();
            }
            if (!page.isEmpty() && isWanted(page.getLast())) {
                endAt(page.getLast().key(), prefix, startAfter, reply.putsFoldersFirst());
                return reply.putsFoldersFirst();
            }
            token = reply.page().next().get();
        }
    }

    private void endAt(String last, String prefix, String startAfter, boolean putsFoldersFirst) throws IOException {
        if (end.filter(earlier -> BY_UTF8.compare(earlier, last) < 0).isEmpty()) {
            end = Optional.of(last);
        }
        for (int i = last.indexOf('/', prefix.length()); putsFoldersFirst && i >= 0; i = last.indexOf('/', i + 1)) {
            String name = last.substring(0, i);
            String pastFolder = name + '\1';
            if (!request.after().startsWith(name + "/") && !startAfter.equals(pastFolder)) {
                var _ = add(name, pastFolder);
            }
        }
    }

    private boolean isWanted(Entry entry) {
        return entry.key().startsWith(request.prefix()) && BY_UTF8.compare(entry.key(), request.after()) > 0;
    }

    private Entry rolledUp(Entry entry) {
        return folderOf(entry.key())
                .map(folder -> new Entry(folder, true, 0, "", Instant.EPOCH))
                .orElse(entry);
    }

    private Optional<String> folderOf(String key) {
        int at = request.delimiter().isEmpty()
                ? -1
                : key.indexOf(request.delimiter(), request.prefix().length());
        return at < 0
                ? Optional.empty()
                : Optional.of(key.substring(0, at + request.delimiter().length()));
    }
}
