package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.ShardView.ORDER;

import com.google.protobuf.ByteString;
import dev.driftwood.store.wire.Scan;
import java.util.Optional;

/**
 * Which names a listing covers, and which of them it shows as one common prefix.
 *
 * @param prefix begins with the bucket and its slash
 * @param delimiter empty for none
 */
public record CommonPrefixRollUp(String prefix, String delimiter) {
    public static CommonPrefixRollUp of(Scan scan) {
        return new CommonPrefixRollUp(scan.getPrefix(), scan.getDelimiter());
    }

    /** The least name above this one. */
    public static ByteString successorOf(ByteString name) {
        return name.concat(RowKeys.LOWEST);
    }

    public Optional<ByteString> commonPrefixOf(ByteString name) {
        if (delimiter.isEmpty()) {
            return Optional.empty();
        }
        String text = name.toStringUtf8();
        int at = text.startsWith(prefix) ? text.indexOf(delimiter, prefix.length()) : -1;
        return at < 0
                ? Optional.empty()
                : Optional.of(ByteString.copyFromUtf8(text.substring(0, at + delimiter.length())));
    }

    /** The least name that can make an entry above this one. */
    public ByteString firstAfter(ByteString name) {
        ByteString first = ByteString.copyFromUtf8(prefix);
        return ORDER.compare(name, first) < 0
                ? first
                : commonPrefixOf(name)
                        .map(common -> common.concat(RowKeys.AFTER_TEXT))
                        .orElseGet(() -> successorOf(name));
    }

    /** Above every name that is covered. */
    public ByteString end() {
        return ByteString.copyFromUtf8(prefix).concat(RowKeys.AFTER_TEXT);
    }
}
