package dev.driftwood.gateway.auth;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.function.Grants;
import java.util.List;

/**
 * What a key may do.
 *
 * @param invoke the names of functions, or {@code *}
 * @param monitor whether it may see metrics and the state of the cluster
 * @param readVersions whether it may list and read the old versions of what it may read
 * @param deleteVersions whether it may delete for good the versions of what it may write
 * @param deploy how the names of the functions that it may deploy begin, or {@code *}
 */
public record Permissions(
        Grants objects,
        List<String> invoke,
        boolean monitor,
        boolean readVersions,
        boolean deleteVersions,
        List<String> deploy) {
    private static final String NAME_OR_STAR = "\\*|[\\w.-]+";

    static final Permissions ALL = new Permissions(Grants.ALL, List.of("*"), true, true, true, List.of("*"));
    static final Permissions NONE = new Permissions(new Grants(List.of(), List.of()), List.of(), false);

    public Permissions(Grants objects, List<String> invoke, boolean monitor) {
        this(objects, invoke, monitor, false, false, List.of());
    }

    /** Grants as a client wrote them. */
    public static Grants parseGrants(List<String> read, List<String> write) throws RequestFailure {
        try {
            return Grants.parse(read, write);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_ARGUMENT.because("Bad grant: " + e.getMessage() + ".");
        }
    }

    public static void checkNamePrefixes(List<String> deploy) throws RequestFailure {
        if (!deploy.stream().allMatch(prefix -> prefix.matches(NAME_OR_STAR))) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "Each entry of deploy is the start of functions' names, or * alone.");
        }
    }

    public boolean mayDeploy(String function) {
        return deploy.contains("*") || deploy.stream().anyMatch(function::startsWith);
    }

    /** A pattern such as {@code thumb*} would match no function, and so grant nothing. */
    public static void checkFunctionNames(List<String> invoke) throws RequestFailure {
        if (!invoke.stream().allMatch(name -> name.matches(NAME_OR_STAR))) {
            throw ErrorCode.INVALID_ARGUMENT.because("Each entry of invoke is the whole name of a function, or *.");
        }
    }

    /** What the functions that the key invokes may reach. */
    public Grants grants() {
        return new Grants(objects.read(), objects.write(), invoke);
    }

    boolean mayInvoke(String function) {
        return grants().mayInvoke(function);
    }
}
