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
 */
public record Permissions(Grants objects, List<String> invoke, boolean monitor) {
    static final Permissions ALL = new Permissions(Grants.ALL, List.of("*"), true);
    static final Permissions NONE = new Permissions(new Grants(List.of(), List.of()), List.of(), false);

    /** Grants as a client wrote them. */
    public static Grants parseGrants(List<String> read, List<String> write) throws RequestFailure {
        try {
            return Grants.parse(read, write);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_ARGUMENT.because("Bad grant: " + e.getMessage() + ".");
        }
    }

    /** A pattern such as {@code thumb*} would match no function, and so grant nothing. */
    public static void checkFunctionNames(List<String> invoke) throws RequestFailure {
        if (!invoke.stream().allMatch(name -> name.matches("\\*|[\\w.-]+"))) {
            throw ErrorCode.INVALID_ARGUMENT.because("Each entry of invoke is the whole name of a function, or *.");
        }
    }

    boolean mayInvoke(String function) {
        return invoke.contains("*") || invoke.contains(function);
    }
}
