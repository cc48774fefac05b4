package dev.driftwood.invocation.rendition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.RenditionPiece;
import org.junit.jupiter.api.Test;

class RenditionFetchCoalescerTest {
    private static final RenditionPiece PIECE =
            RenditionPiece.newBuilder().setOwner("s0").build();

    private final RenditionFetchCoalescer fetches = new RenditionFetchCoalescer(1);

    @Test
    void aDownloadGoesOnWhileNewRequestsHoldEveryPlace() throws RenditionException {
        RenditionPiece later = fetch("being made", 0, () -> {
            assertThatThrownBy(() -> fetch("new", 0, () -> PIECE)).hasMessageContaining("Too many");
            return fetch("begun", 256 << 10, () -> PIECE);
        });

        assertThat(later).isEqualTo(PIECE);
    }

    private RenditionPiece fetch(String etag, long offset, SingleFlight.Work<RenditionPiece> work)
            throws RenditionException {
        return fetches.run(
                RenditionOrder.newBuilder().setEtag(etag).setOffset(offset).build(), work, _ -> true);
    }
}
