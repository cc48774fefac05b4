package dev.driftwood.store;

import static dev.driftwood.store.ScriptedLog.Fate.COMMITTED;
import static dev.driftwood.store.ScriptedLog.Fate.NOT_SENT;
import static dev.driftwood.store.ScriptedLog.Fate.REPLY_LOST;
import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.deadline;
import static dev.driftwood.store.StoreRig.random;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.CommitResult;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.Etag;
import dev.driftwood.store.shard.ObjectMachine;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WritingTest extends StoreScenario {
    private static final Mutation APPEND = new Mutation.Append(NAME, ByteString.copyFromUtf8("line"));
    private static final Duration BRIEFLY = Duration.ofMillis(500);
    private static final byte[] LARGE = random(12 * MIB);

    private interface Interlude {
        void happen() throws IOException;
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                0,
                ObjectMachine.MAX_INLINE_EXTENT_BYTES + 1,
                200_000,
                ObjectMachine.MAX_INLINE_BYTES,
                ObjectMachine.MAX_INLINE_BYTES + 1,
                MIB
            })
    void aStreamReadsBackFromEveryNode(int size) throws IOException {
        byte[] content = random(size);

        assertThat(stream(a, content, () -> {}))
                .isEqualTo(new WriteResult.Written(1, size, Etag.of(ByteString.copyFrom(content))));
        Stream.of(a, b, c, outsider).forEach(node -> assertThat(node.read(NAME)).isEqualTo(content));
    }

    @Test
    void anAppendWhoseRepliesAreLostAppliesOnce() {
        rig.log.script(NOT_SENT, REPLY_LOST, NOT_SENT, REPLY_LOST, COMMITTED);

        assertThat(outsider.store().write(APPEND, deadline())).isInstanceOf(WriteResult.Written.class);
        assertThat(a.read(NAME)).asString().isEqualTo("line");
    }

    @Test
    void aFailureSaysWhetherTheWriteMayHaveApplied() {
        rig.log.script(NOT_SENT);
        assertThatThrownBy(() -> outsider.store().write(APPEND, Deadline.after(BRIEFLY)))
                .isInstanceOf(StoreException.Unavailable.class);

        rig.log.script(REPLY_LOST, NOT_SENT);
        assertThatThrownBy(() -> outsider.store().write(APPEND, Deadline.after(BRIEFLY)))
                .isInstanceOf(StoreException.OutcomeUnknown.class);
    }

    @Test
    void aLargeNumberedAppendSentFromTwoNodesAppliesOnce() {
        var append = new KeyEdit.Append(List.of(new ContentPiece.Bytes(ByteString.copyFrom(random(MIB)))));
        ChangeSet changes = ChangeSet.of(List.of(new Change(NAME, Optional.empty(), append, 0)));
        Transaction transaction = rig.homes.open();
        CommitResult first =
                a.store().commits().prepare(changes, deadline()).commitOne(transaction, 0, () -> deadline());

        assertThat(outsider.store().commits().prepare(changes, deadline()).commitOne(transaction, 0, () -> deadline()))
                .isEqualTo(first);
        WriteResult.Written settled =
                b.store().commits().settle(transaction, NAME, 0, deadline()).orElseThrow();
        assertThat(first).isEqualTo(new CommitResult.Applied(Map.of(NAME, settled)));
        assertThat(c.read(NAME)).isEqualTo(random(MIB));
    }

    @Test
    void aWriterWhoseViewOfTheClockIsOldTakesANewTicket() {
        outsider.store().write(APPEND, deadline());
        rig.ageEverything();
        outsider.store().write(APPEND, deadline());

        assertThat(a.read(NAME)).asString().isEqualTo("lineline");
    }

    @Test
    void aPausedHolderHoldsUpNeitherAnUploadNorARead() throws IOException {
        rig.setRoster(List.of(a.id(), b.id(), rig.addPaused("r2")));

        assertThat(stream(outsider, LARGE, () -> {})).isInstanceOf(WriteResult.Written.class);
        assertThat(outsider.read(NAME)).isEqualTo(LARGE);
    }

    @Test
    void nothingIsCommittedUntilAMajorityHasTheFile() {
        b.kill();
        c.kill();

        assertThatThrownBy(() -> a.store().write(putting(random(MIB)), Deadline.after(BRIEFLY)))
                .isInstanceOf(StoreException.Unavailable.class);
        assertThat(a.store().open(NAME, deadline())).isEmpty();
    }

    @Test
    void theBodyIsNotReadFarAheadOfTheMajority() {
        b.kill();
        c.kill();
        var body = new ByteArrayInputStream(LARGE);
        var request = new PutRequest(NAME, Metadata.NONE, Condition.ALWAYS);

        assertThatThrownBy(() -> a.store().put(request, Channels.newChannel(body), BRIEFLY))
                .isInstanceOf(StoreException.Unavailable.class);
        assertThat(body.available()).isGreaterThan(7 * MIB);
    }

    @Test
    void aWriteThatTakesSecondsToCommitIsSentOnceAndConfirmed() {
        rig.log.commitIn(Duration.ofSeconds(5));

        assertThat(outsider.store().write(APPEND, deadline())).isInstanceOf(WriteResult.Written.class);
        assertThat(rig.log.applied()).isOne();
    }

    @Test
    void anUploadThatWasPausedWhileEveryHolderWasReplacedReachesTheNewOnes() throws IOException {
        Node[] successors = {rig.add("r0"), rig.add("r1"), rig.add("r2")};

        stream(outsider, LARGE, () -> {
            rig.setRoster(ids(successors));
            Stream.of(a, b, c).forEach(Node::kill);
        });

        assertThat(Stream.of(successors).filter(node -> !node.files().isEmpty()))
                .hasSizeGreaterThan(1);
        assertThat(outsider.read(NAME)).isEqualTo(LARGE);
    }

    @Test
    void copiesOnFormerHoldersDoNotCountEvenIfTheyStillAnswer() throws IOException {
        Node[] successors = {rig.add("r0"), rig.add("r1"), rig.add("r2")};

        stream(outsider, random(MIB), () -> rig.setRoster(ids(successors)));

        assertThat(Stream.of(successors).filter(node -> !node.files().isEmpty()))
                .hasSizeGreaterThan(1);
    }

    @Test
    void anUploadThatOutlivedItsTicketIsCommittedUnderANewOne() throws IOException {
        stream(outsider, LARGE, rig::ageEverything);
        Stream.of(a, b, c).forEach(node -> node.store().start());

        eventually()
                .until(() -> Stream.of(a, b, c).allMatch(node -> node.files().size() == 1));
        assertThat(a.files().getFirst().getName()).contains("-0000000000000001-");
        assertThat(outsider.read(NAME)).isEqualTo(LARGE);
    }

    @Test
    void anUploadThatOutlivesEveryTicketIsGivenUp() {
        for (int send = 0; send < 10; send++) {
            // The write's own ticket is refused first, and then the file's.
            rig.log.beforeNextProposal(rig::ageEverything);
            rig.log.beforeNextProposal(() -> {});
        }

        assertThatThrownBy(() -> put(random(MIB)))
                .isInstanceOf(StoreException.Unavailable.class)
                .hasMessageContaining("store.upload_life");
        assertThat(a.store().open(NAME, deadline())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"md5:0f/mode:420/uid:7", "mode:420/md5:0f/uid:7", "mode:420/uid:7/md5:0f"})
    void anAppendDropsTheDigestsThatToolsKeepOfTheOldContentAndNothingElse(String attributes) {
        var noted = new Metadata(
                "text/csv",
                Map.of("x-amz-meta-s3cmd-attrs", attributes, "x-amz-meta-md5chksum", "Dw==", "owner", "ann"));
        a.store().write(new Mutation.Put(NAME, ByteString.copyFromUtf8("head"), noted, Condition.ALWAYS), deadline());

        outsider.store().write(APPEND, deadline());

        assertThat(b.store().open(NAME, deadline()).orElseThrow().metadata())
                .isEqualTo(
                        new Metadata("text/csv", Map.of("x-amz-meta-s3cmd-attrs", "mode:420/uid:7", "owner", "ann")));
    }

    @Test
    void aBodyThatBreaksOffChangesNothing() {
        put(random(100));

        assertThatThrownBy(() -> stream(outsider, LARGE, () -> {
                    throw new IOException("reset");
                }))
                .hasMessage("reset");
        assertThat(a.read(NAME)).isEqualTo(random(100));
    }

    @Test
    void aSmallValueGoesRoundACrampedHolderAsAFile() {
        rig.crampAHolder();

        putOnAllThree(random(100));

        assertThat(outsider.read(NAME)).isEqualTo(random(100));
    }

    @Test
    void contentThatIsPutAgainAndAgainCrossesTheLogAsAHash() {
        byte[] thumbnail = random(20_000);
        for (int i = 0; i < 100; i++) {
            put(thumbnail);
        }

        assertThat(rig.log.proposedBytes()).isLessThan(2 * thumbnail.length + 100 * 250);
        assertThat(a.read(NAME)).isEqualTo(thumbnail);
    }

    @Test
    void bytesThatTheShardHasSinceForgottenAreSentAgain() {
        byte[] thumbnail = random(20_000);
        Stream.of(thumbnail, thumbnail, random(1)).forEach(this::put);
        rig.ageEverything();

        assertThat(put(thumbnail)).isInstanceOf(WriteResult.Written.class);
        assertThat(a.read(NAME)).isEqualTo(thumbnail);
    }

    @Test
    void differentContentsWithOneEtagAreNotConfused() {
        var etags = new HashSet<String>();
        for (char letter : "AEAAEEAE".toCharArray()) {
            // Marc Stevens's collision of MD5, which any common ending keeps.
            String text = "TEXTCOLLBYfGiJUETHQ4h" + letter + "cKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak";
            byte[] content = ByteBuffer.allocate(2000)
                    .put(text.getBytes(StandardCharsets.US_ASCII))
                    .put((byte) 0x80)
                    .putLong(120, Long.reverseBytes(8L * text.length()))
                    .array();
            etags.add(((WriteResult.Written) put(content)).etag());

            assertThat(b.read(NAME)).isEqualTo(content);
        }
        assertThat(etags).hasSize(1);
    }

    @Test
    void aBucketTakesWritesFromItsCreationToItsRemovalAndIsRemovedOnlyWhenEmpty() {
        ObjectName name = ObjectName.of("photos", "cat");
        Mutation append = new Mutation.Append(name, ByteString.EMPTY);
        var noSuchBucket = new WriteResult.Rejected(WriteResult.Reason.NO_SUCH_BUCKET);
        assertThat(outsider.store().write(append, deadline())).isEqualTo(noSuchBucket);

        assertThat(a.store().createBucket("photos", deadline())).isTrue();
        assertThat(outsider.store().write(append, deadline())).isInstanceOf(WriteResult.Written.class);
        assertThat(b.store().buckets(deadline())).extracting("name").containsExactly("photos");
        assertThat(a.store().deleteBucket("photos", deadline())).isEqualTo(ObjectStore.BucketRemoval.NOT_EMPTY);

        outsider.store().write(new Mutation.Delete(name, Condition.ALWAYS), deadline());
        assertThat(a.store().deleteBucket("photos", deadline())).isEqualTo(ObjectStore.BucketRemoval.REMOVED);
        assertThat(outsider.store().write(append, deadline())).isEqualTo(noSuchBucket);
    }

    @Test
    void onlyDeletesThatRemoveSomethingUseTheDisksReserve() {
        put(random(10));
        rig.log.script(ScriptedLog.Fate.SHORT_OF_ROOM);
        int before = rig.log.applied();

        assertThat(a.store().write(new Mutation.Delete(NAME, new Condition.EtagIs("another")), deadline()))
                .isEqualTo(new WriteResult.ConditionFailed(true));
        assertThat(a.store().write(new Mutation.Delete(NAME, Condition.ALWAYS), deadline()))
                .isEqualTo(new WriteResult.Written(2, 0, ""));
        assertThat(a.store().write(new Mutation.Delete(NAME, Condition.ALWAYS), deadline()))
                .isEqualTo(new WriteResult.Written(0, 0, ""));
        assertThat(rig.log.applied()).isEqualTo(before + 1);
    }

    @Test
    void aDeleteThatIsInDoubtLearnsItsOwnResultThoughTheDisksHaveFilled() {
        put(random(10));
        rig.log.script(ScriptedLog.Fate.REPLY_LOST, ScriptedLog.Fate.SHORT_OF_ROOM);

        assertThat(a.store().write(new Mutation.Delete(NAME, Condition.PRESENT), deadline()))
                .isEqualTo(new WriteResult.Written(2, 0, ""));
    }

    /** Puts the content with a pause half way, during which the interlude happens. */
    private static WriteResult stream(Node through, byte[] content, Interlude interlude) throws IOException {
        int half = content.length / 2;
        InputStream pause = new InputStream() {
            @Override
            public int read() throws IOException {
                interlude.happen();
                return -1;
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                return read();
            }
        };
        var body = new SequenceInputStream(Collections.enumeration(List.of(
                new ByteArrayInputStream(content, 0, half),
                pause,
                new ByteArrayInputStream(content, half, content.length - half))));
        var request = new PutRequest(NAME, Metadata.NONE, Condition.ALWAYS);
        return through.store().put(request, Channels.newChannel(body), StoreRig.PATIENCE);
    }
}
