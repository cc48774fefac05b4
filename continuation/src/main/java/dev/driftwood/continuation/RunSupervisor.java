package dev.driftwood.continuation;

/** The caller's hold on one run in this process. Its methods are called from any thread. */
public interface RunSupervisor {
    /**
     * What a byte on the JVM's heap costs, against one of guest memory. The heap is smaller than the budget for
     * functions, the rest of the node needs it too, and what is there is copied once more when a run is captured.
     */
    int HEAP_WEIGHT = 4;

    /** Grants everything and never cancels. */
    RunSupervisor UNBOUNDED = new RunSupervisor() {
        @Override
        public boolean tryReserve(long bytes) {
            return true;
        }

        @Override
        public void release(long bytes) {}

        @Override
        public boolean isCancelled() {
            return false;
        }
    };

    /** Asked before the run takes more memory, and may wait for it. A refusal ends it with {@link Step.Abandoned#OUT_OF_BUDGET}. */
    boolean tryReserve(long bytes);

    /** Everything that was reserved has been released by the time the run ends or its continuation is closed. */
    void release(long bytes);

    /** Polled while guest code runs. Once true, the run soon ends with {@link Step.Abandoned#CANCELLED}. */
    boolean isCancelled();
}
