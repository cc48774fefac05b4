package dev.driftwood.lab.chaos.check;

/** What a history can break, gravest first. {@code docs/promises.md} uses the same names. */
public enum Promise {
    SAVED("everything that was saved is still there, byte for byte"),
    ONCE("a write is applied once if it is reported, and never if it is not"),
    ATOMIC("an invocation's writes take effect at one moment, and a failure has none"),
    LINEARIZABLE("each key behaves as a single copy"),
    FRESH("a function reads its own writes, and nothing older than its start"),
    ONE_OUTCOME("an invocation has one outcome, the same from every node"),
    RIGHT_RESULT("a function's result and writes are what its code and its reads imply"),
    TRIGGERED("a trigger acts on each version under its prefix exactly once, unless a delete comes first"),
    JOB_ONCE("a job acts exactly once on each object that was there when it started, and on no later one"),
    STEP_ONCE("a workflow ends, and commits each step of its own and of its children once, in order"),
    NOTIFIED("every outcome's notice arrives, under one id, and none arrives for work that was not done"),
    ALIKE("a group's replicas have the same state, and their logs name the voters that the map names"),
    ANSWER("an accepted invocation ends within 30 s of a majority being reachable"),
    ISOLATED("from 10 s into a fault, and between faults, calls whose shards all have a majority are 99% on time"),
    EXPLICIT("a running node answers in time, and its status says what may be concluded"),
    REPLICATED("replication returns to three, on separate racks"),
    BOUNDED("no node passes its memory cap, grows in an outage, dies by itself or fails to come back"),
    PROGRESS("work succeeds while a majority is reachable");

    private final String wording;

    Promise(String wording) {
        this.wording = wording;
    }

    public String wording() {
        return wording;
    }
}
