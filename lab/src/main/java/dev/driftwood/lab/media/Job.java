package dev.driftwood.lab.media;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A piece of media work: all that decides its output's bytes.
 *
 * @param extension of the output, which also says whether it is a picture or a sound
 * @param options the arguments besides {@code source}, {@code output} and {@code live_state_kib}
 */
public record Job(String function, String source, String extension, Map<String, Object> options) {
    /** A request for this job, whose output is {@code stem} with the job's extension. */
    public Request to(String stem, int liveStateKib) {
        return new Request(this, stem + "." + extension, liveStateKib);
    }

    public Job with(String option, Object value) {
        var others = new HashMap<>(options);
        others.put(option, value);
        return new Job(function, source, extension, others);
    }

    public Job of(String otherSource) {
        return new Job(function, otherSource, extension, options);
    }

    public boolean makesSound() {
        return function.equals("transcode");
    }

    @Override
    public String toString() {
        return function + " of " + source + " " + new TreeMap<>(options);
    }
}
