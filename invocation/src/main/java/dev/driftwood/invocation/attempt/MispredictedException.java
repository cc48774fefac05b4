package dev.driftwood.invocation.attempt;

/** The function needs more of a key than its place in that key's line could tell, so it has to run again with a turn of its own. */
final class MispredictedException extends RuntimeException {
    private final String key;

    MispredictedException(String key) {
        super(null, null, false, false);
        this.key = key;
    }

    String key() {
        return key;
    }
}
