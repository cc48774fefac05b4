package dev.driftwood.invocation.placement;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.heat.ObjectHeat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Tells admission which invocations are for a hot object. Thread-safe. */
public record HotObjects(ObjectHeat heat) {
    /** By default each thread would keep buffers as large as the arguments, and every connection has a thread. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.sharedBoundedPool())
            .build();

    /** Each name costs a hash, before the call has been admitted. */
    private static final int MAX_NAMES = 64;

    /**
     * The hottest object that an invocation which has not run yet is likely to open. Only opening makes an object hot, and
     * the invocation is taken to open it too if any string in its arguments is that object's name, or its path as a file.
     * Ask once for each send, since the question counts as demand for its objects.
     */
    public Optional<String> hotObjectOf(String arguments) {
        Optional<String> hottest = Optional.empty();
        double greatest = ObjectHeat.HOT_OPENS_PER_SECOND;
        for (String name : namesIn(arguments)) {
            double demand = heat.noteNamed(name);
            if (demand >= greatest) {
                greatest = demand;
                hottest = Optional.of(name);
            }
        }
        return hottest;
    }

    /** Any hot object that the arguments name. This question does not count as demand. */
    public Optional<String> firstHotIn(String arguments) {
        return namesIn(arguments).stream()
                .filter(name -> heat.isHot(KeyHash.of(name)))
                .findFirst();
    }

    private static List<String> namesIn(String arguments) {
        List<String> names = new ArrayList<>();
        try (JsonParser json = JSON.createParser(arguments)) {
            while (names.size() < MAX_NAMES && json.nextToken() != null) {
                if (json.hasToken(JsonToken.VALUE_STRING) && json.getText().contains("/")) {
                    names.add(json.getText().substring(json.getText().startsWith("/") ? 1 : 0));
                }
            }
        } catch (IOException _) {
            // The gateway accepts only JSON. A name that is missed costs nothing but fairness.
        }
        return names;
    }
}
