package dev.driftwood.gateway.auth;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.function.Grants;
import java.util.Optional;

/**
 * Who sent a request: the cluster's owner, whose credentials are in the configuration, or the holder of a key that the
 * owner made.
 *
 * @param proved what it has shown that it holds. URLs are signed for it with these, so that none outlives a previous secret key
 */
public record Caller(String accessKey, boolean isOwner, Permissions permissions, Optional<Credentials> proved) {
    /** For the requests that need no credentials. */
    public static final Caller NOBODY = new Caller("", false, Permissions.NONE);

    public Caller(String accessKey, boolean isOwner, Permissions permissions) {
        this(accessKey, isOwner, permissions, Optional.empty());
    }

    /** Whoever follows a URL that the owner has published without a key. They all share one key's part of the disks. */
    public static Caller stranger(Grants grants) {
        return new Caller("public", false, new Permissions(grants, grants.functions(), false));
    }

    /** The same caller, with only the objects that these grants allow too. */
    public Caller within(Grants limit) {
        return new Caller(
                accessKey,
                isOwner,
                new Permissions(limit.within(grants()), permissions.invoke(), permissions.monitor()),
                proved);
    }

    public Grants grants() {
        return permissions.grants();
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

    public void requireDeploy(String function) throws RequestFailure {
        require(permissions.mayDeploy(function), "deploy " + function);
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

    public void requireReadVersions(String name) throws RequestFailure {
        require(permissions.readVersions() && grants().mayRead(name), "read old versions of " + name);
    }

    public void requireDeleteVersions() throws RequestFailure {
        require(permissions.deleteVersions(), "delete versions for good");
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
