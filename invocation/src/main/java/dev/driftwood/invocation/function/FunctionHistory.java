package dev.driftwood.invocation.function;

import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The versions of a function that its entry in the catalog keeps. */
final class FunctionHistory {
    static final int MAX_VERSIONS = 10;

    private FunctionHistory() {}

    /** The one that serves comes first. A deleted function has none. */
    static List<FunctionRecord> versionsIn(Entry<FunctionRecord> entry) {
        FunctionRecord.Builder serving = entry.value().toBuilder().clearKept();
        if (serving.getDeployedMillis() == 0) {
            serving.setDeployedMillis(entry.modified().toEpochMilli());
        }
        return Stream.concat(Stream.of(serving.build()), entry.value().getKeptList().stream())
                .filter(FunctionRecord::hasCode)
                .toList();
    }

    /** A deployment that changes nothing takes the place of the serving version, so that a rollback still undoes the last change. */
    static FunctionRecord afterDeploying(FunctionRecord deployed, List<FunctionRecord> before, Instant now) {
        FunctionRecord.Builder next = deployed.toBuilder().setDeployedMillis(now.toEpochMilli());
        if (before.isEmpty()) {
            return next.build();
        }
        FunctionRecord serving = before.getFirst();
        boolean isRepeat = Deployment.areEquivalent(serving, deployed);
        return next.setReplacedVersion(
                        isRepeat
                                ? serving.getReplacedVersion()
                                : serving.getCode().getVersion())
                .addAllKept(before.stream()
                        .skip(isRepeat ? 1 : 0)
                        .limit(MAX_VERSIONS - 1)
                        .map(kept -> isRepeat
                                        && kept.getReplacedVersion()
                                                == serving.getCode().getVersion()
                                ? kept.toBuilder()
                                        .setReplacedVersion(deployed.getCode().getVersion())
                                        .build()
                                : kept)
                        .toList())
                .build();
    }

    /** @param number that of the rollback itself. The code keeps its own */
    static FunctionRecord afterRollingBack(FunctionRecord target, List<FunctionRecord> before, long number) {
        return target.toBuilder()
                .setVersion(number)
                .addAllKept(
                        before.stream().filter(other -> !other.equals(target)).toList())
                .build();
    }

    static Optional<FunctionRecord> find(List<FunctionRecord> versions, long version) {
        return versions.stream()
                .filter(kept -> kept.getCode().getVersion() == version)
                .findAny();
    }
}
