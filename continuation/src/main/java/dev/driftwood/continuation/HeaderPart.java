package dev.driftwood.continuation;

/**
 * A piece of a request's header: its text, and then the value of a secret, which the function never sees.
 *
 * @param name empty if it continues the part before it
 * @param secret the secret's name, or empty
 */
public record HeaderPart(String name, String text, String secret) {}
