package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.consensus.Table;
import dev.driftwood.store.wire.Census;
import dev.driftwood.store.wire.CensusPage;
import dev.driftwood.store.wire.LostSequences;
import dev.driftwood.store.wire.Numbered;
import dev.driftwood.store.wire.ShardState;
import java.time.Duration;
import java.util.Comparator;

/** Remembers on whose behalf numbered writes were applied, for a writer that has been revived and has forgotten. */
final class Aliases {
    static final Duration LIFE = Duration.ofDays(1);

    private static final int ROWS_IN_A_PAGE = 256;
    private static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

    private Aliases() {}

    static void note(Table table, ShardState.Builder state, Numbered write) {
        if (!write.getAlias().isEmpty()
                && table.get(Keys.alias(write.getAlias())).isEmpty()) {
            table.put(
                    Keys.alias(write.getAlias()),
                    write.toBuilder().clearAlias().build().toByteString());
            table.put(Keys.aliasSince(state.getClock()).concat(write.getAlias()), ByteString.EMPTY);
        }
    }

    static boolean isLost(ShardState.Builder state, Numbered write) {
        return state.getLostList().stream().anyMatch(lost -> covers(lost, write.getAlias(), write));
    }

    static CensusPage.Builder census(Table table, ShardState.Builder state, Census census) {
        LostSequences lost = census.getLost();
        if (!state.getLostList().contains(lost)) {
            state.addLost(lost);
        }
        CensusPage.Builder page = CensusPage.newBuilder();
        int rows = 0;
        for (var row : table.scan(Keys.alias(census.getFrom()), Keys.alias(lost.getEndOfAliases()))) {
            ByteString alias = row.key().substring(1);
            if (rows++ == ROWS_IN_A_PAGE) {
                return page.setNext(alias);
            } else if (covers(lost, alias, Rows.parse(row.value(), Numbered.parser()))) {
                page.addAliases(alias);
            }
        }
        return page;
    }

    private static boolean covers(LostSequences lost, ByteString alias, Numbered write) {
        return write.getWriter() < lost.getWritersBelow()
                && write.getSequence() >= lost.getFirstSequence()
                && ORDER.compare(alias, lost.getFirstAlias()) >= 0
                && ORDER.compare(alias, lost.getEndOfAliases()) < 0;
    }
}
