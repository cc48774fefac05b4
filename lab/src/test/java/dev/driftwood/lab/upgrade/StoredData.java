package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.cluster.LabNode;
import java.util.ArrayList;
import java.util.List;

/** One of each thing that a cluster keeps for its users. */
record StoredData(StoredObjects objects, StoredFunctions functions, List<Feature> features) {
    /** Something that not every release had. */
    interface Feature {
        void assertReadBackThrough(Api api);

        void assertCarriedOnBy(Api api);
    }

    static StoredData madeBy(OldCluster old, Api api) {
        var objects = new StoredObjects(api);
        var signer = RawUrlSigner.ownerOf(old.lab().describe());
        var functions = new StoredFunctions(api, old.release(), objects, signer);
        var features = new ArrayList<Feature>();
        features.add(new StoredDeletes(api, old.release().isAtLeast(FormatVersion.V51)));
        if (!old.release().isV37()) {
            features.add(new StoredAttributes(api));
        }
        if (old.release().isAtLeast(FormatVersion.V47)) {
            features.add(new StoredVersions(api));
            features.add(new StoredJobs(api));
            assertThat(OldCluster.furtherDiskOf(old.lab().node("s0")))
                    .isDirectoryRecursivelyContaining("glob:**/hash-*/*");
        }
        if (old.release().isAtLeast(FormatVersion.V51)) {
            features.add(new StoredWorkflows(api, old.release()));
            features.add(new StoredOrigin(api, old.startAnother()));
        }
        return new StoredData(objects, functions, features);
    }

    /** A node that holds a key's shard reads its own replica. */
    void assertReadBackThrough(List<LabNode> nodes) {
        Parallel.forEach(nodes.stream().map(Api::of).toList(), api -> {
            functions.assertReadBackThrough(api);
            objects.assertReadBackThrough(api);
            features.forEach(stored -> stored.assertReadBackThrough(api));
            functions.assertOldModulesRunAt(api);
        });
    }

    /** Finishes the upload and the backlog, and writes over what is there. So it comes last. */
    void assertCarriedOnBy(Api api) {
        functions.assertCarriedOnBy(api, objects);
        objects.assertCarriedOnBy(api);
        features.forEach(stored -> stored.assertCarriedOnBy(api));
        objects.assertReadBackThrough(api);
    }
}
