package dev.driftwood.lab.sabotage;

import static java.lang.constant.ConstantDescs.CD_boolean;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Breaks a node on purpose, to show that the history checker can fail. It is a Java agent that rewrites classes as they
 * load, so the product has no switch for any of this, and a release does not contain it. {@code scripts/sabotage.sh}
 * runs a campaign against each breakage.
 */
public final class Sabotage {
    private static final String CONSENSUS = "dev/driftwood/replication/";
    private static final String SHARD = "dev/driftwood/store/shard/";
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
            "trigger-without-the-lease-wait");

    /** A campaign cannot even deploy its functions if reads are stale from the start. */
    private static final AtomicLong HONEST_READS_LEFT = new AtomicLong(200);

    private Sabotage() {}

    /** Called by rewritten code, once for each read. */
    public static boolean isPastSetUp() {
        return HONEST_READS_LEFT.decrementAndGet() < 0;
    }

    public static void premain(String breakage, Instrumentation instrumentation) {
        List<Edit> edits = edits(breakage);
        instrumentation.addTransformer(new ClassFileTransformer() {
            @Override
            public byte[] transform(
                    ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
                for (Edit edit : edits) {
                    file = edit.target.equals(name) ? edit.applyTo(file) : file;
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
                    var state = ClassDesc.of("dev.driftwood.store.commit.RoundHomes$State");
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
            default -> throw new IllegalArgumentException("Choose one of " + BREAKAGES + ", not " + breakage);
        };
    }

    /** @param target a class's internal name */
    record Edit(String target, ClassTransform change) {
        byte[] applyTo(byte[] original) {
            var hierarchy = ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader());
            var files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
            return files.transformClass(files.parse(original), change);
        }
    }

    private static Edit replace(String target, String method, Consumer<CodeBuilder> body) {
        Predicate<MethodModel> named = candidate -> candidate.methodName().equalsString(method);
        return new Edit(target, ClassTransform.transformingMethods(named, (builder, part) -> {
            var _ = part instanceof CodeModel ? builder.withCode(body) : builder.with(part);
        }));
    }

    private static Edit prepend(String target, String method, Consumer<CodeBuilder> prologue) {
        Predicate<MethodModel> named = candidate -> candidate.methodName().equalsString(method);
        return new Edit(target, ClassTransform.transformingMethods(named, (builder, part) -> {
            var _ = part instanceof CodeModel original
                    ? builder.withCode(prologue.andThen(code -> original.forEach(code)))
                    : builder.with(part);
        }));
    }

    private static Edit dropSyncs(String target) {
        Predicate<MethodModel> syncs = method ->
                method.code().stream().flatMap(CodeModel::elementStream).anyMatch(Sabotage::isSync);
        return new Edit(target, ClassTransform.transformingMethodBodies(syncs, (code, instruction) -> {
            var _ = isSync(instruction) ? code.pop2() : code.with(instruction);
        }));
    }

    private static boolean isSync(Object instruction) {
        return instruction instanceof InvokeInstruction call
                && call.name().equalsString("force")
                && call.type().equalsString("(Z)V");
    }

    private static void returnTrue(CodeBuilder code) {
        code.iconst_1().ireturn();
    }

    private static void returnEmpty(CodeBuilder code) {
        code.invokestatic(OPTIONAL, "empty", MethodTypeDesc.of(OPTIONAL)).areturn();
    }
}
