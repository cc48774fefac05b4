package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** A machine that shows every loss, repeat and reordering: commands append to a list, and queries read it. */
final class Lists implements ReplicatedMachine {
    static final MachineId ID = new MachineId(9);
    private static final ByteString LENGTH = ByteString.copyFromUtf8("length");
    private static final ByteString ITEMS = ByteString.copyFromUtf8("item/");

    /** A query that answers with the list's length. Any other gets the items, without their padding. */
    static final ByteString HOW_LONG = LENGTH;

    /** An item that stands for the first one, which is read for it. */
    static final String COPY_OF_THE_FIRST = "item/000000001";

    /** An item that deletes the first one, unread. */
    static final String END_OF_THE_FIRST = "the first is gone";

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public boolean mayWaitForCompany(ByteString item) {
        return true;
    }

    /** Returns the list's new length. */
    @Override
    public ByteString apply(ByteString item, Table state, ApplyContext context) {
        int length = length(state) + 1;
        if (item.equals(ByteString.copyFromUtf8(END_OF_THE_FIRST))) {
            state.delete(ByteString.copyFromUtf8(COPY_OF_THE_FIRST));
        }
        state.put(
                ITEMS.concat(ByteString.copyFromUtf8("%09d".formatted(length))),
                item.startsWith(ITEMS) ? state.get(item).orElseThrow() : item);
        state.put(LENGTH, text(length));
        return text(length);
    }

    @Override
    public ByteString query(ByteString query, TableView state, ApplyContext context) {
        return query.equals(HOW_LONG) ? text(length(state)) : ByteString.copyFromUtf8(String.join(",", items(state)));
    }

    static List<String> items(TableView state) {
        var items = new ArrayList<String>();
        state.scanPrefix(ITEMS)
                .forEach(item -> items.add(item.value().toStringUtf8().strip()));
        return items;
    }

    /** A lost one is empty. */
    static List<String> itemsDespiteDamage(TableView state) {
        var items = new ArrayList<String>();
        state.scanPrefix(ITEMS)
                .forEach(item -> items.add(
                        item.hasLostValue() ? "" : item.value().toStringUtf8().strip()));
        return items;
    }

    private static int length(TableView state) {
        return state.get(LENGTH)
                .map(text -> Integer.parseInt(text.toStringUtf8()))
                .orElse(0);
    }

    private static ByteString text(int number) {
        return ByteString.copyFromUtf8(Integer.toString(number));
    }
}
