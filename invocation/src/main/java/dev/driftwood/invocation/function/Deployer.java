package dev.driftwood.invocation.function;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Whoever chooses a function's code gains all that it was granted. So a version reaches no object or function that its deployer
 * cannot, and a name that has an origin or a secret is the owner's alone.
 */
public record Deployer(Grants grants, boolean isOwner) {
    static final Deployer OWNER = new Deployer(Grants.ALL, true);

    /** For code that this deployer has chosen. It may name itself, since it can run itself anyway. */
    public Grants confine(String function, Grants wanted) {
        List<String> functions = Grants.ALL.functions().stream().allMatch(grants::mayInvoke)
                ? Grants.ALL.functions()
                : Stream.concat(Stream.of(function), grants.functions().stream())
                        .distinct()
                        .toList();
        return new Grants(wanted.read(), wanted.write(), functions);
    }

    boolean mayReplace(FunctionSettings present) {
        return isOwner
                || present.environment().getOriginsCount()
                                + present.environment().getSecretsCount()
                        == 0;
    }

    void checkReplacing(FunctionSettings present) throws GrantsExceededException {
        if (!mayReplace(present)) {
            throw new GrantsExceededException(
                    "Only the owner replaces or deletes a function that has an origin or a secret.");
        }
    }

    void check(FunctionSettings wanted) throws GrantsExceededException {
        Optional<String> excess = Stream.of(
                        wanted.grants().read().stream()
                                .filter(prefix -> !grants.mayRead(prefix))
                                .map(prefix -> "read " + prefix),
                        wanted.grants().write().stream()
                                .filter(prefix -> !grants.mayWrite(prefix))
                                .map(prefix -> "write " + prefix),
                        wanted.environment().getOriginsList().stream()
                                .filter(_ -> !isOwner)
                                .map(origin -> "fetch from " + origin),
                        wanted.environment().getSecretsList().stream()
                                .filter(_ -> !isOwner)
                                .map(secret -> "use the secret " + secret))
                .flatMap(reasons -> reasons)
                .findFirst();
        if (excess.isPresent()) {
            throw new GrantsExceededException("The function could then " + excess.get()
                    + ", which this key may not. Name only grants that the key has.");
        }
    }
}
