package dev.driftwood.lab.upgrade;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.cluster.LabNode;
import java.util.List;
import java.util.Optional;

/** One of each thing that a cluster keeps for its users. */
record StoredData(StoredObjects objects, StoredFunctions functions, Optional<StoredAttributes> attributes) {
    static StoredData madeBy(OldCluster old, Api api) {
        var objects = new StoredObjects(api);
        var signer = RawUrlSigner.ownerOf(old.lab().describe());
        return new StoredData(
                objects,
                new StoredFunctions(api, old.release(), objects, signer),
                old.release().isV37() ? Optional.empty() : Optional.of(new StoredAttributes(api)));
    }

    /** A node that holds a key's shard reads its own replica. */
    void assertReadBackThrough(List<LabNode> nodes) {
        Parallel.forEach(nodes.stream().map(Api::of).toList(), api -> {
            functions.assertReadBackThrough(api);
            objects.assertReadBackThrough(api);
            attributes.ifPresent(stored -> stored.assertReadBackThrough(api));
            functions.assertOldModulesRunAt(api);
        });
    }

    /** Finishes the upload and the backlog, and writes over what is there. So it comes last. */
    void assertCarriedOnBy(Api api) {
        functions.assertCarriedOnBy(api, objects);
        objects.assertCarriedOnBy(api);
        attributes.ifPresent(stored -> stored.assertCarriedOnBy(api));
        objects.assertReadBackThrough(api);
    }
}
