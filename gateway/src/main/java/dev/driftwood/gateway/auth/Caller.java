package dev.driftwood.gateway.auth;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.function.Grants;

/**
 * Who sent a request: the cluster's owner, whose credentials are in the configuration, or the holder of a key that the
 * owner made.
 */
public record Caller(String accessKey, boolean isOwner, Permissions permissions) {
    /** For the requests that need no credentials. */
    public static final Caller NOBODY = new Caller("", false, Permissions.NONE);

    public Grants grants() {
        return permissions.objects();
    }

    /**
     * What stands before the id of each of this caller's invocations. So one key can neither see nor join another's,
     * and the owner can name them all.
     */
    public String invocationPrefix() {
        return isOwner ? "" : accessKey + "/";
    }

    /** Whose share of the disks its invocations' records take. The owner has them all. */
    public String account() {
        return isOwner ? "" : accessKey;
    }

    public void requireOwner() throws RequestFailure {
        require(isOwner, "do what only the cluster's own credentials may");
    }

    public void requireMonitor() throws RequestFailure {
        require(permissions.monitor(), "monitor the cluster");
    }

    public void requireInvoke(String function) throws RequestFailure {
        require(permissions.mayInvoke(function), "invoke " + function);
    }

    /** @param name {@code BUCKET/KEY}, or a prefix of that */
    public void requireRead(String name) throws RequestFailure {
        require(grants().mayRead(name), "read " + name);
    }

    public void requireWrite(String name) throws RequestFailure {
        require(grants().mayWrite(name), "write " + name);
    }

    public void requireAnythingIn(String bucket) throws RequestFailure {
        require(grants().reaches(bucket), "use the bucket " + bucket);
    }

    private void require(boolean allowed, String what) throws RequestFailure {
        if (!allowed) {
            throw ErrorCode.ACCESS_DENIED.because("The key " + accessKey + " may not " + what + ".");
        }
    }
}
