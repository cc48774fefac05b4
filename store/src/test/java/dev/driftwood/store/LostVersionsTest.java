package dev.driftwood.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.WriteResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostVersionsTest extends StoreScenario {
    @Test
    void aKeyKnowsWhichOfItsVersionsRevivalsHaveLostHoweverItIsWrittenSince() {
        var kept = new ArrayList<Long>();
        var lost = new ArrayList<Long>();
        var line = new Mutation.Append(NAME, ByteString.copyFromUtf8("line"));
        for (Mutation next : List.of(putting(new byte[1]), line, new Mutation.Delete(NAME, Condition.ALWAYS), line)) {
            Runnable revival = rig.log.leaveAReplicaOfTheShardBehind();
            lost.add(write(line));
            revival.run();
            assertThat(lost).allMatch(this::isLost);

            kept.add(write(next));

            assertThat(lost).allMatch(this::isLost);
            assertThat(kept).noneMatch(this::isLost);
        }
    }

    @Test
    void aVersionThatWasDeletedAndForgottenIsNotLost() {
        long version = write(putting(new byte[1]));
        write(new Mutation.Delete(NAME, Condition.ALWAYS));
        rig.ageEverything();
        rig.log.leaveAReplicaOfTheShardBehind().run();
        assertThat(isLost(version)).isFalse();

        write(putting(new byte[1]));

        assertThat(isLost(version)).isFalse();
    }

    private long write(Mutation mutation) {
        return ((WriteResult.Written) a.store().write(mutation, StoreRig.deadline())).version();
    }

    private boolean isLost(long version) {
        return b.store().isLostInARevival(NAME, version, StoreRig.deadline());
    }
}
