package dev.driftwood.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.object.Listing;
import dev.driftwood.store.origin.OriginClient.Entry;
import dev.driftwood.store.origin.OriginClient.Page;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OriginListingTest {
    private static final int PAGE_ENTRIES = 3;

    @Test
    void pagesAreWholeAndInTheOrderOfBytesWhicheverOrderTheStoreHas() throws IOException {
        var random = new Random(78);
        for (int round = 0; round < 2000; round++) {
            List<String> keys = Stream.generate(
                            () -> word(random, 1 + random.nextInt(5)) + (random.nextInt(4) == 0 ? "0" : "k"))
                    .limit(60)
                    .toList();
            String prefix = word(random, random.nextInt(2));
            String delimiter = random.nextBoolean() ? "/" : "";
            String first = word(random, random.nextInt(4));
            OriginListing.Source source =
                    random.nextInt(3) == 0 ? likeMinio(keys, delimiter) : store(keys, delimiter, random.nextBoolean());

            var listed = new ArrayList<String>();
            for (Optional<String> after = Optional.of(first); after.isPresent(); ) {
                var request = new Listing.Request("any", prefix, delimiter, after.get(), 1 + random.nextInt(4));
                Page page = new OriginListing(source, request).read();
                page.entries().forEach(entry -> listed.add(entry.key()));
                after = page.next();
            }

            assertThat(listed)
                    .as("round %d", round)
                    .isEqualTo(rolledUp(keys.stream(), prefix, delimiter)
                            .filter(entry -> entry.compareTo(first) > 0)
                            .sorted()
                            .toList());
        }
    }

    /** From a place in a folder that has earlier neighbours, it gives only some of what follows, and says that this is all. */
    private static OriginListing.Source likeMinio(List<String> keys, String delimiter) {
        OriginListing.Source sound = store(keys, delimiter, false);
        return (prefix, startAfter, token, limit) -> {
            OriginListing.Reply reply = sound.list(prefix, startAfter, token, limit);
            boolean countsNeighbours = IntStream.range(prefix.length(), startAfter.length())
                    .filter(i -> startAfter.charAt(i) == '/')
                    .mapToObj(i -> startAfter.substring(0, i))
                    .anyMatch(name ->
                            keys.stream().anyMatch(key -> key.startsWith(name + "-") || key.startsWith(name + ".")));
            return countsNeighbours
                    ? new OriginListing.Reply(
                            new Page(reply.page().entries().stream().skip(1).toList(), Optional.empty()), false)
                    : reply;
        };
    }

    private static OriginListing.Source store(List<String> keys, String delimiter, boolean putsFoldersFirst) {
        Comparator<String> order = Comparator.comparing(key -> putsFoldersFirst ? key.replace('/', '\0') : key);
        return (prefix, startAfter, token, limit) -> {
            String within = putsFoldersFirst && startAfter.startsWith(prefix + "/") ? prefix + "/" : prefix;
            List<Entry> all = rolledUp(
                            keys.stream()
                                    .filter(key -> key.startsWith(within))
                                    .filter(key -> order.compare(key, startAfter) > 0),
                            prefix,
                            delimiter)
                    .sorted(order)
                    .map(key -> new Entry(key, key.endsWith("/"), 0, "", Instant.EPOCH))
                    .toList();
            int from = token.isEmpty() ? 0 : Integer.parseInt(token);
            int to = Math.min(all.size(), from + Math.min(limit, PAGE_ENTRIES));
            return new OriginListing.Reply(
                    new Page(all.subList(from, to), Optional.of("" + to).filter(_ -> to < all.size())),
                    putsFoldersFirst);
        };
    }

    private static Stream<String> rolledUp(Stream<String> keys, String prefix, String delimiter) {
        return keys.filter(key -> key.startsWith(prefix))
                .map(key -> delimiter.isEmpty() || key.indexOf('/', prefix.length()) < 0
                        ? key
                        : key.substring(0, key.indexOf('/', prefix.length()) + 1))
                .distinct();
    }

    private static String word(Random random, int length) {
        return random.ints(length, 0, 6)
                .mapToObj(i -> "-./0ab".substring(i, i + 1))
                .collect(Collectors.joining());
    }
}
