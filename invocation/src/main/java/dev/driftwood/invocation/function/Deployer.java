package dev.driftwood.invocation.function;

import java.util.Optional;
import java.util.stream.Stream;

/** Whoever chooses a function's code gains all that it was granted. So only the owner deploys one that has an origin or a secret. */
public record Deployer(Grants grants, boolean isOwner) {
    static final Deployer OWNER = new Deployer(Grants.ALL, true);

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
            throw new GrantsExceededException("The function could then " + excess.get() + ", which this key may not.");
        }
    }
}
