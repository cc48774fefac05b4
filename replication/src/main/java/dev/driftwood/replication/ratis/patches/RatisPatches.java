package dev.driftwood.replication.ratis.patches;

import java.lang.invoke.MethodHandles;
import java.util.List;

/** Every patch finds the private members that it needs when its class is initialised. */
public final class RatisPatches {
    static final List<Class<?>> ALL = List.of(
            AdaptiveElectionTimeout.class,
            AppendBufferPatch.class,
            AppenderLoopPatch.class,
            AppenderScheduler.class,
            ApplierScheduler.class,
            ConfigurationSyncPatch.class,
            DuplicateAppenderPatch.class,
            ElectionRacePatch.class,
            FollowerProgressPatch.class,
            IdleWakeUpPatch.class,
            LogCachePatch.class,
            LogChecksumPatch.class,
            LogSyncListenerPatch.class,
            LostVotePatch.class,
            RatisInternals.class,
            RefusedVotePatch.class,
            RepeatedAppendPatch.class,
            SelfElectionPatch.class,
            StaleConfigurationPatch.class,
            StuckClosePatch.class,
            StuckLeaderTransferPatch.class,
            SegmentMetadataSyncPatch.class);

    private RatisPatches() {}

    /** Throws {@link LinkageError} unless all patches fit this Ratis, so that none fails later, amid an election. */
    public static void verify() {
        try {
            for (Class<?> patch : ALL) {
                MethodHandles.lookup().ensureInitialized(patch);
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError("a patch is outside its package", e);
        }
    }
}
