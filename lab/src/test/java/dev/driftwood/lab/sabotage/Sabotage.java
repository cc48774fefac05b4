package dev.driftwood.lab.sabotage;

import static dev.driftwood.lab.sabotage.Edit.dropSyncs;
import static dev.driftwood.lab.sabotage.Edit.prepend;
import static dev.driftwood.lab.sabotage.Edit.replace;
import static dev.driftwood.lab.sabotage.Edit.skipCalls;
import static java.lang.constant.ConstantDescs.CD_boolean;

import java.io.File;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.List;

/**
 * Breaks a node on purpose, to show that the history checker can fail. It is a Java agent that rewrites classes as they
 * load, so the product has no switch for any of this, and a release does not contain it. {@code scripts/sabotage.sh}
 * runs a campaign against each breakage.
 */
public final class Sabotage {
    private static final String CONSENSUS = "dev/driftwood/replication/";
    private static final String STORE = "dev/driftwood/store/";
    private static final String SHARD = STORE + "shard/";
    private static final String INVOCATION = "dev/driftwood/invocation/";
    private static final ClassDesc OPTIONAL = ClassDesc.of("java.util.Optional");

    static final List<String> BREAKAGES = List.of(
            "acknowledge-at-one-replica",
            "skip-the-sync",
            "forget-applied-writes",
            "forget-applied-rounds",
            "read-past-rows",
            "write-past-rows",
            "commit-without-checking",
            "lock-without-checking",
            "read-without-the-look-up",
            "trust-an-old-disk",
            "trigger-without-the-lease-wait",
            "walk-without-moving-the-cursor",
            "walk-without-a-generation",
            "drop-a-refused-notice",
            "apply-a-late-notice-result",
            "prune-without-the-fence",
            "prune-a-rewritten-name",
            "version-without-the-fence",
            "reinstate-under-the-old-number",
            "append-over-a-deleted-version",
            "expire-a-later-version",
            "expire-by-a-removed-rule",
            "expire-by-one-clock",
            "switch-formats-without-sealing",
            "switch-formats-outside-the-log",
            "forget-what-a-rendition-read",
            "open-beyond-the-callers-rights",
            "take-state-without-its-hash");

    private Sabotage() {}

    /** Rewritten code asks this, since a campaign cannot even deploy its functions if reads are stale before its first fault. */
    public static boolean isPastSetUp() {
        return new File(System.getProperty("sabotage.faults")).length() > 0;
    }

    public static void premain(String breakage, Instrumentation instrumentation) {
        List<Edit> edits = edits(breakage);
        instrumentation.addTransformer(new ClassFileTransformer() {
            @Override
            public byte[] transform(
                    ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
                for (Edit edit : edits) {
                    file = edit.target().equals(name) ? edit.applyTo(file) : file;
                }
                return file;
            }
        });
    }

    static List<Edit> edits(String breakage) {
        return switch (breakage) {
            // The leader takes the furthest replica, which is itself, for the majority.
            case "acknowledge-at-one-replica" ->
                List.of(replace(
                        "org/apache/ratis/server/impl/LeaderStateImpl$MinMajorityMax",
                        "getMajority",
                        code -> code.aload(0)
                                .dup()
                                .arraylength()
                                .iconst_1()
                                .isub()
                                .laload()
                                .lreturn()));
            case "skip-the-sync" -> List.of(dropSyncs("dev/driftwood/store/file/FileSyncs"));
            case "forget-applied-writes" ->
                List.of(replace(SHARD + "WriteDeduplicator", "recall", Sabotage::returnEmpty));
            case "forget-applied-rounds" ->
                List.of(replace(SHARD + "WriteDeduplicator", "recallAt", Sabotage::returnEmpty));
            // A reader takes every round for open, and answers with the version beside its row.
            case "read-past-rows" ->
                List.of(replace("dev/driftwood/store/commit/StagedRowResolver", "applyIfCommitted", code -> {
                    var state = ClassDesc.of("dev.driftwood.store.commit.TransactionDecider$State");
                    code.getstatic(state, "OPEN", state).areturn();
                }));
            case "write-past-rows" ->
                List.of(replace(SHARD + "StagedRowConflicts", "inTheWayOf", Sabotage::returnEmpty));
            // A key is written whatever has become of it since the function read it.
            case "commit-without-checking" ->
                List.of(replace(SHARD + "KeyChange", "isAsExpected", Sabotage::returnTrue));
            // What a function has only read is not checked, even under a lock.
            case "lock-without-checking" ->
                List.of(replace(
                        "dev/driftwood/continuation/overlay/KeyCommit",
                        "isOutdatedBy",
                        code -> code.iconst_0().ireturn()));
            case "read-without-the-look-up" ->
                List.of(prepend(
                        CONSENSUS + "replica/ReadBarrier",
                        "pass",
                        code -> code.invokestatic(
                                        ClassDesc.of(Sabotage.class.getName()),
                                        "isPastSetUp",
                                        MethodTypeDesc.of(CD_boolean))
                                .ifThen(Sabotage::returnTrue)));
            case "trust-an-old-disk" ->
                List.of(
                        replace(CONSENSUS + "witness/DiskRollbackCheck", "lossShownBy", Sabotage::returnEmpty),
                        replace(CONSENSUS + "witness/DiskRollbackCheck", "suffice", Sabotage::returnTrue),
                        replace(CONSENSUS + "witness/RealWitnessEnvironment", "readBootFile", Sabotage::returnEmpty),
                        replace(
                                CONSENSUS + "witness/WitnessService",
                                "isOutdated",
                                code -> code.iconst_0().ireturn()),
                        replace(
                                CONSENSUS + "wire/Witnessed",
                                "getIsOldCopy",
                                code -> code.iconst_0().ireturn()),
                        replace(
                                CONSENSUS + "wire/Witnessed",
                                "getCounter",
                                code -> code.lconst_0().lreturn()));
            case "trigger-without-the-lease-wait" ->
                List.of(replace("dev/driftwood/store/catalog/Catalog", "awaitOldLeases", CodeBuilder::return_));
            case "walk-without-moving-the-cursor" ->
                List.of(skipCalls(STORE + "outbox/BackfillScans", "move", "setAfter"));
            case "walk-without-a-generation" ->
                List.of(replace(STORE + "outbox/BackfillScans", "raiseGeneration", CodeBuilder::return_));
            case "drop-a-refused-notice" ->
                List.of(skipCalls(INVOCATION + "notice/NoticeDispatcher", "resultOf", "setAfter"));
            case "apply-a-late-notice-result" ->
                List.of(replace(INVOCATION + "notice/NoticeMachine", "standsSo", Sabotage::returnTrue));
            case "prune-without-the-fence" ->
                List.of(replace(
                        STORE + "listing/Listings$Node",
                        "scannerBehind",
                        code -> code.aload(0)
                                .invokevirtual(
                                        ClassDesc.ofInternalName(STORE + "listing/Listings$Node"),
                                        "settledScanner",
                                        MethodTypeDesc.of(ClassDesc.ofInternalName(STORE + "listing/ShardScanner")))
                                .areturn()));
            case "prune-a-rewritten-name" -> List.of(skipCalls(STORE + "index/RangeChange", "remove", "filter"));
            case "version-without-the-fence" -> List.of(skipCalls(SHARD + "VersionRetention", "makeWay", "raiseFence"));
            case "reinstate-under-the-old-number" ->
                List.of(skipCalls(SHARD + "KeyChange", "reinstateNewest", "setNumber"));
            case "append-over-a-deleted-version" ->
                List.of(skipCalls(SHARD + "KeyChange", "reinstateNewest", "setHasStaleTail"));
            case "expire-a-later-version" ->
                List.of(skipCalls(SHARD + "WriteCommands", "deletionOf", "setPrecondition"));
            case "expire-by-a-removed-rule" ->
                List.of(skipCalls(STORE + "lifecycle/LifecycleEnforcer", "expire", "setAdmittedBy"));
            case "expire-by-one-clock" -> List.of(skipCalls(STORE + "lifecycle/MajorityClock", "reachedBy", "skip"));
            case "switch-formats-without-sealing" ->
                List.of(skipCalls("dev/driftwood/cluster/membership/FormatUpgrade", "seal", "raiseFormat"));
            case "switch-formats-outside-the-log" ->
                List.of(replace(CONSENSUS + "FormatMachine", "formatIn", code -> {
                    var format = ClassDesc.of("dev.driftwood.base.FormatVersion");
                    code.invokestatic(format, "current", MethodTypeDesc.of(format))
                            .areturn();
                }));
            case "forget-what-a-rendition-read" ->
                List.of(replace(INVOCATION + "rendition/RenditionOpeningEffects", "dependOn", CodeBuilder::return_));
            case "open-beyond-the-callers-rights" ->
                List.of(skipCalls(INVOCATION + "rendition/RenditionOpeningEffects", "open", "within"));
            case "take-state-without-its-hash" ->
                List.of(replace(CONSENSUS + "replica/ReceivedFiles", "keepIfItIs", Sabotage::returnTrue));
            default -> throw new IllegalArgumentException("Choose one of " + BREAKAGES + ", not " + breakage);
        };
    }

    private static void returnTrue(CodeBuilder code) {
        code.iconst_1().ireturn();
    }

    private static void returnEmpty(CodeBuilder code) {
        code.invokestatic(OPTIONAL, "empty", MethodTypeDesc.of(OPTIONAL)).areturn();
    }
}
