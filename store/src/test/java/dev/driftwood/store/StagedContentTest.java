package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.deadline;
import static dev.driftwood.store.StoreRig.random;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.CommitResult;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.PreparedChanges;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Cramped;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The files and bytes of staged rows, on real disks. The outsider commits. */
class StagedContentTest extends StoreScenario {
    private static final byte[] CONTENT = random(MIB + 5);
    private static final ContentPiece LARGE = bytes(CONTENT);
    private static final ObjectName OTHER = ObjectName.system("other");

    @Test
    void anUploadIsReadAndCommittedFromOtherNodesBetweenSmallPieces() {
        ContentPiece.Uploaded uploaded = upload(NAME);
        for (Node node : List.of(b, outsider)) {
            ByteBuffer tail = ByteBuffer.allocate(CONTENT.length - 7);
            node.store().readUploaded(uploaded, 7, tail, deadline());
            assertThat(tail.array()).isEqualTo(Arrays.copyOfRange(CONTENT, 7, CONTENT.length));
        }

        commit(stage(prepare(bytes(new byte[] {1}), uploaded, bytes(new byte[] {2}), bytes(new byte[] {3}))));

        assertThat(c.read(NAME))
                .isEqualTo(ByteBuffer.allocate(CONTENT.length + 3)
                        .put((byte) 1)
                        .put(CONTENT)
                        .put(new byte[] {2, 3})
                        .array());
    }

    @Test
    void anUploadForAnotherKeyOrOneThatIsUsedTwiceIsCopied() {
        ContentPiece.Uploaded foreign = upload(OTHER);
        ContentPiece.Uploaded own = upload(NAME);

        commit(stage(prepare(foreign, own, own)));

        assertThat(b.read(NAME))
                .isEqualTo(ByteBuffer.allocate(3 * CONTENT.length)
                        .put(CONTENT)
                        .put(CONTENT)
                        .put(CONTENT)
                        .array());
        assertThat(namedFiles())
                .hasSize(3)
                .doesNotHaveDuplicates()
                .allMatch(file -> file.getKeyHash() == NAME.hash().value());
    }

    @Test
    void anUploadWhoseRosterAndTicketHaveBeenRetiredIsSentAgain() throws IOException {
        PreparedChanges changes = prepare(upload(NAME));
        Node d = rig.add("r3");
        rig.setRoster(ids(a, d, outsider));
        rig.ageEverything();

        commit(stage(changes));
        eventually().until(() -> a.files().size() == 2);
        List.of(a, b, c).forEach(Node::kill);

        assertThat(d.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void aRowKeepsItsFileFromCollectionUntilItIsDropped() {
        var _ = upload(OTHER);
        Transaction transaction = stage(prepare(LARGE));
        eventually().until(() -> a.files().size() == 2);
        rig.ageEverything();
        a.store().start();
        eventually().until(() -> a.count("collected.files") == 1);
        assertThat(namedFiles()).hasSize(1);
        assertThat(a.files()).hasSize(1);

        b.store().commits().drop(transaction, List.of(NAME), deadline());

        eventually().until(() -> a.files().isEmpty());
    }

    @Test
    void aNewcomerIsFitOnlyOnceItHasARowsFileAndTheRowThenApplies() {
        Transaction transaction = stage(prepare(LARGE));
        rig.setRoster(ids(a, b, c), outsider.id());
        outsider.store().start();
        eventually().until(outsider.groups()::mayBePromoted);
        rig.setRoster(ids(outsider));
        List.of(a, b, c).forEach(Node::kill);
        rig.ageEverything();

        commit(transaction);

        assertThat(outsider.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void whatARoundDeletesIsKeptAndMovesWithItsShard() {
        a.store().createBucket("box", deadline());
        var name = ObjectName.parse("box/photo");
        a.store()
                .write(
                        new Mutation.Put(name, ByteString.copyFrom(CONTENT), Metadata.NONE, Condition.ALWAYS),
                        deadline());
        var delete = new Change(name, Optional.empty(), new KeyEdit.Delete(), 0);
        // Nobody applies the row, so the search for kept deletes must.
        rig.homes.commit(stage(outsider.store().commits().prepare(ChangeSet.of(List.of(delete)), deadline())));
        var deleted = outsider.store()
                .listings()
                .deletedAfter(outsider.store().bucket("box", deadline()).orElseThrow(), 0);
        long number = deleted.list("", "", 1, deadline())
                .objects()
                .getFirst()
                .version()
                .version();

        rig.setRoster(ids(a, b, c), outsider.id());
        outsider.store().start();
        eventually().until(outsider.groups()::mayBePromoted);
        rig.setRoster(ids(outsider));
        List.of(a, b, c).forEach(Node::kill);

        assertThat(outsider.store().open(name, deadline())).isEmpty();
        ByteBuffer bytes = ByteBuffer.allocate(CONTENT.length);
        try (var reader = outsider.store().reader(name, number)) {
            assertThat(reader.read(0, bytes, deadline())).isEqualTo(CONTENT.length);
        }
        assertThat(bytes.array()).isEqualTo(CONTENT);
    }

    @Test
    void droppingALateRowDoesNotTakeItsFileFromTheRoundThatFollowed() {
        var append = new Change(NAME, Optional.empty(), new KeyEdit.Append(List.of(upload(NAME))), 0);
        ChangeSet changes = ChangeSet.of(List.of(append));
        Transaction aborted = stage(outsider.store().commits().prepare(changes, deadline()));
        rig.homes.end(aborted);
        commit(stage(outsider.store().commits().prepare(changes, deadline())));

        a.store().commits().drop(aborted, List.of(NAME), deadline());

        rig.ageEverything();
        assertThat(namedFiles()).hasSize(1);
        assertThat(rig.log.<List<Ticket>>view(shard -> shard.garbageAmong(namedFiles())))
                .isEmpty();
        assertThat(a.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void aRowKeepsSharedBytesThatEveryVersionHasLetGo() {
        byte[] small = random(2048);
        IntStream.range(0, 3).forEach(_ -> put(small));
        a.store().write(new Mutation.Delete(NAME, Condition.ALWAYS), deadline());
        rig.ageEverything();
        Transaction transaction = stage(prepare(bytes(small)));
        rig.ageEverything();

        commit(transaction);

        assertThat(a.read(NAME)).isEqualTo(small);
    }

    @Test
    void fullDisksRefuseStagingButNeverApplying() {
        Transaction transaction = stage(prepare(bytes(new byte[] {1})));
        for (Node holder : List.of(a, b, c)) {
            rig.log.apply(Command.newBuilder()
                    .setCramped(
                            Cramped.newBuilder().setHolder(holder.id().name()).setCramped(true)));
        }
        rig.log.script(ScriptedLog.Fate.SHORT_OF_ROOM);

        commit(transaction);

        assertThat(a.read(NAME)).containsExactly(1);
        assertThatThrownBy(() -> stage(prepare())).isInstanceOf(StoreException.DiskFull.class);
    }

    @Test
    void smallContentGoesRoundAHolderThatIsShortOfRoom() {
        rig.crampAHolder();

        commit(stage(prepare(bytes(new byte[] {1}))));

        assertThat(namedFiles()).hasSize(1);
        assertThat(a.read(NAME)).containsExactly(1);
    }

    @Test
    void aConditionalPutAndAnIdleDeleteSeeACommittedRow() {
        rig.homes.commit(stage(prepare(LARGE)));
        var ifAbsent = new Mutation.Put(NAME, ByteString.EMPTY, Metadata.NONE, Condition.ABSENT);
        assertThat(a.store().write(ifAbsent, deadline())).isEqualTo(new WriteResult.ConditionFailed(true));

        a.store().write(new Mutation.Delete(NAME, Condition.ALWAYS), deadline());
        rig.homes.commit(stage(prepare(LARGE)));
        rig.log.script(ScriptedLog.Fate.SHORT_OF_ROOM);
        a.store().write(new Mutation.Delete(NAME, Condition.ALWAYS), deadline());
        assertThat(b.store().open(NAME, deadline())).isEmpty();
    }

    @Test
    void aPutThatARowsHomeLeavesWaitingIsNotInDoubt() {
        stage(prepare(LARGE));
        rig.homes.isDown = true;

        assertThatThrownBy(() -> put(new byte[1])).isInstanceOf(StoreException.Unavailable.class);
    }

    @Test
    void theLeaderResolvesRowsThatNobodyMeetsOnceTheirHomesAnswer() {
        rig.homes.commit(stage(prepare(LARGE)));
        var other = new Change(OTHER, Optional.empty(), new KeyEdit.Put(List.of(LARGE), Metadata.NONE), 0);
        rig.homes.end(stage(outsider.store().commits().prepare(ChangeSet.of(List.of(other)), deadline())));
        rig.homes.isDown = true;
        a.groups().lead();
        a.store().start();
        eventually()
                .until(() ->
                        a.meters().get("driftwood.store.blocked.keys").gauge().value() == 2);

        rig.homes.isDown = false;

        eventually().until(() -> rig.log.view(ShardView::stagedKeys).isEmpty());
        rig.homes.isDown = true;
        assertThat(b.read(NAME)).isEqualTo(CONTENT);
        assertThat(namedFiles()).hasSize(1);
    }

    private static ContentPiece bytes(byte[] content) {
        return new ContentPiece.Bytes(ByteString.copyFrom(content));
    }

    private ContentPiece.Uploaded upload(ObjectName name) {
        return a.store().upload(name, ByteString.copyFrom(CONTENT), deadline());
    }

    private PreparedChanges prepare(ContentPiece... pieces) {
        var put = new Change(NAME, Optional.empty(), new KeyEdit.Put(List.of(pieces), Metadata.NONE), 0);
        return outsider.store().commits().prepare(ChangeSet.of(List.of(put)), deadline());
    }

    private Transaction stage(PreparedChanges changes) {
        Transaction transaction = rig.homes.open();
        assertThat(changes.stage(transaction, 0, Optional.empty(), deadline())).isEqualTo(new CommitResult.Staged());
        return transaction;
    }

    private void commit(Transaction transaction) {
        assertThat(rig.homes.commit(transaction)).isTrue();
        assertThat(outsider.store().commits().apply(transaction, List.of(NAME), deadline()))
                .containsKey(NAME);
        rig.homes.end(transaction);
    }

    private List<Ticket> namedFiles() {
        return rig.log.view(shard -> shard.arrivals(0, Integer.MAX_VALUE)).stream()
                .map(arrival -> arrival.file().getTicket())
                .toList();
    }
}
