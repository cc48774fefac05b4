package dev.driftwood.wasm.binary;

import java.util.List;
import java.util.Optional;

/** What a module's globals and tables start with. */
public record InitialState(List<ConstantExpression> globals, List<Table> tables, List<Elements> segments) {
    public record Table(ValueType type, long size, long maximum) {}

    /**
     * An element segment. One that only declares its functions has none here.
     *
     * @param functions an index or {@link ConstantExpression#NULL} for each element
     * @param place empty unless it is active
     */
    public record Elements(List<Integer> functions, Optional<Place> place) {}

    public record Place(int table, long position) {}
}
