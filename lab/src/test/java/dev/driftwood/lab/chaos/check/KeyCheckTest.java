package dev.driftwood.lab.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.check.KeyAccess.Actor;
import dev.driftwood.lab.chaos.check.KeyAccess.Change;
import dev.driftwood.lab.chaos.check.KeyAccess.Doubt;
import dev.driftwood.lab.chaos.check.KeyAccess.Glimpse;
import dev.driftwood.lab.chaos.check.KeyAccess.Read;
import dev.driftwood.lab.chaos.check.KeyAccess.Sign;
import dev.driftwood.lab.chaos.check.KeyAccess.Write;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The direct check against two things that need no argument: a single copy, and a search of every order. */
class KeyCheckTest {
    private static final String KEY = "b/key";
    private static final int SEEDS = 3000;

    @Test
    void whateverASingleCopyDoesPasses() {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertThat(KeyCheck.of(KEY, singleCopy(new SplittableRandom(seed))))
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    @Test
    void onReadsAndWritesItAgreesWithASearchOfEveryOrder() {
        int linearizable = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            List<KeyAccess> accesses = arbitrary(new SplittableRandom(seed));
            boolean found = canBeOrdered(accesses, 0);
            assertThat(KeyCheck.of(KEY, accesses).isEmpty()).as("seed %d", seed).isEqualTo(found);
            linearizable += found ? 1 : 0;
        }
        assertThat(linearizable).isBetween(SEEDS / 10, SEEDS * 9 / 10);
    }

    /** One access takes effect at each instant, inside a span of any width. Some writes lose their reply. As in the
     * workload, a condition names only a version that was read. */
    private static List<KeyAccess> singleCopy(RandomGenerator random) {
        var accesses = new ArrayList<KeyAccess>();
        long version = 0;
        long versionRead = Request.IF_ABSENT;
        boolean exists = false;
        for (long instant = 1; instant <= 40; instant++) {
            Actor by = actor(instant - random.nextInt(4), instant + random.nextInt(4));
            long condition =
                    List.of(Request.ALWAYS, Request.IF_ABSENT, versionRead).get(random.nextInt(3));
            if (random.nextBoolean()) {
                Sign sign = exists ? new Sign.Sized(version) : new Sign.Missing();
                boolean reads = exists && random.nextBoolean();
                versionRead = reads ? version : versionRead;
                accesses.add(reads ? new Read(KEY, by, version, content(version)) : new Glimpse(KEY, by, sign));
            } else if (condition == Request.ALWAYS || condition == (exists ? version : Request.IF_ABSENT)) {
                version = instant;
                exists = random.nextInt(4) > 0;
                Change change = exists ? new Change.Replace(content(version)) : new Change.Remove();
                accesses.add(
                        random.nextInt(5) == 0
                                ? new Doubt(KEY, actor(by.span().start() - 5, instant - 2), change, condition)
                                : new Write(KEY, by, version, change, condition));
            } else {
                accesses.add(new Glimpse(KEY, by, new Sign.Failed(condition)));
            }
        }
        Collections.shuffle(accesses, random);
        return accesses;
    }

    private static List<KeyAccess> arbitrary(RandomGenerator random) {
        var accesses = new ArrayList<KeyAccess>();
        for (int i = 0; i < 7; i++) {
            long version = i < 3 ? i + 1 : random.nextInt(1, 4);
            long start = 3 * version + random.nextInt(10);
            Actor by = actor(start, start + random.nextInt(8));
            accesses.add(
                    i < 3
                            ? new Write(KEY, by, version, new Change.Replace(content(version)), Request.ALWAYS)
                            : new Read(KEY, by, version, content(version)));
        }
        return accesses;
    }

    private static boolean canBeOrdered(List<KeyAccess> left, long version) {
        for (KeyAccess next : left) {
            var rest = new ArrayList<>(left);
            rest.remove(next);
            boolean mayGoFirst = rest.stream()
                    .noneMatch(other -> other.by().span().precedes(next.by().span()));
            long after = next instanceof Write write ? write.version() : version;
            boolean legal = next instanceof Read read ? read.version() == version : after > version;
            if (mayGoFirst && legal && canBeOrdered(rest, after)) {
                return true;
            }
        }
        return left.isEmpty();
    }

    private static Digest content(long version) {
        return new Digest(version, 0);
    }

    private static Actor actor(long start, long end) {
        return new Actor("client", new Span(start, end), Promise.LINEARIZABLE);
    }
}
