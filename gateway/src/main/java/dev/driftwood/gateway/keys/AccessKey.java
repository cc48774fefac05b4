package dev.driftwood.gateway.keys;

import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.invocation.function.Grants;
import java.util.List;

/** All that is known about a key, as the API shows it. */
record AccessKey(
        String accessKey,
        String name,
        String created,
        List<String> read,
        List<String> write,
        List<String> invoke,
        boolean monitor,
        boolean readVersions,
        boolean deleteVersions,
        List<String> deploy) {

    Permissions permissions() {
        return new Permissions(new Grants(read, write), invoke, monitor, readVersions, deleteVersions, deploy);
    }
}
