package dev.driftwood.continuation.overlay;

import dev.driftwood.continuation.EffectAnswer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Looks for a moment at which all of a run's pages were true.
 *
 * <p><b>Why it can tell.</b> Equal listings on both sides of the moment are not enough, since a key can come and go between them. So
 * no key that a page covers may have been deleted either. A page does not cover what is in a folder that it shows. That folder existed
 * at the moment if any one of its <em>witnesses</em>, the keys that were listed in it before, has not been deleted.
 *
 * <p>A probe gives only one witness, which in a queue is the next key to go. So a second try lists more of each probed folder.
 */
record ListingSnapshotCheck(Collection<ListingReadRecord> pages, RepeatedListings committed) {
    private enum Finding {
        HELD,
        CHANGED,
        DOUBTFUL
    }

    boolean hold() {
        Finding first = tryAMoment(false);
        return (first == Finding.DOUBTFUL ? tryAMoment(true) : first) == Finding.HELD;
    }

    private Finding tryAMoment(boolean widensProbes) {
        List<long[]> witnesses = new ArrayList<>();
        for (ListingReadRecord page : pages) {
            EffectAnswer before = committed.list(page.question());
            if (page.isOutdatedBy(before)) {
                return Finding.CHANGED;
            }
            if (widensProbes && page.isProvedByOneKeyOf(before)) {
                before = committed.list(page.questionForWitnesses());
            }
            if (!(before instanceof EffectAnswer.Listing listing)) {
                return Finding.CHANGED;
            }
            witnesses.addAll(page.witnessesIn(listing));
        }
        committed.passMoment();
        if (pages.stream().anyMatch(page -> page.isOutdatedBy(committed.list(page.question())))) {
            return Finding.CHANGED;
        }
        return mayHaveLostAName(witnesses) ? Finding.DOUBTFUL : Finding.HELD;
    }

    private boolean mayHaveLostAName(List<long[]> witnesses) {
        long[] all = witnesses.stream().flatMapToLong(Arrays::stream).sorted().toArray();
        Set<Long> gone = ConcurrentHashMap.newKeySet();
        return committed.mayHaveDeleted(key -> {
                    long hash = ListingReadRecord.hashOf(key);
                    if (Arrays.binarySearch(all, hash) >= 0) {
                        gone.add(hash);
                    }
                    return pages.stream().anyMatch(page -> page.covers(key));
                })
                || witnesses.stream().anyMatch(ofAName -> Arrays.stream(ofAName).allMatch(gone::contains));
    }
}
