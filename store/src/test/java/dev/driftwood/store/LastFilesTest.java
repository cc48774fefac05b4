package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.FileHoldings;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.listing.DeletedObjects;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.ObjectMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** As after a revival, the outsider is the shard's only voter, and has its log but none of its files. */
class LastFilesTest extends StoreScenario {
    private static final byte[] CONTENT = StoreRig.random(StoreRig.MIB);

    @BeforeEach
    void leaveTheOnlyCopyOnAFormerHolder() throws IOException {
        putOnAllThree(CONTENT);
        for (Node lost : List.of(a, b)) {
            lost.kill();
            rig.declareLost(lost);
        }
        rig.keepReplaced = Duration.ofHours(1);
        c = rig.restart(c);
        rig.setRoster(ids(outsider));
    }

    @Test
    void aFileThatNoVoterHasIsFetchedFromAnyNodeThatDoes() {
        outsider.store().start();

        eventually().until(() -> outsider.count("repaired.files") == 1);
        c.kill();
        assertThat(outsider.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void aFileIsLackingButHoldsUpNoPromotionWhileAStorageNodeIsSilent() throws IOException {
        c.kill();
        Node newcomer = rig.add("r0");
        rig.setRoster(ids(outsider), newcomer.id());
        newcomer.store().start();

        eventually().until(newcomer.groups()::mayBePromoted);
        assertThat(newcomer.groups().files()).isEqualTo(new FileHoldings(true, 0, false));

        c = rig.restart(c);
        rig.setRoster(ids(outsider, newcomer));
        eventually().until(() -> !newcomer.groups().isBehind());
        assertThat(newcomer.files()).hasSize(1);
    }

    @Test
    void aFileIsNotLostWhileAVotersDiskIsAway() throws IOException {
        Path file = c.files().getFirst().toPath();
        Path hidden = Files.move(file, folder.resolve("hidden"));
        rig.extraDisks = List.of(folder.resolve("unmounted"));
        c = rig.restart(c);
        rig.setRoster(ids(c), outsider.id());
        outsider.store().start();

        eventually().until(outsider.groups()::mayBePromoted);
        assertThat(outsider.groups().files()).isEqualTo(new FileHoldings(true, 0, false));

        Files.move(hidden, file);
        eventually().until(() -> outsider.files().size() == 1);
    }

    @Test
    void aFileThatNoNodeHasIsCountedUntilNoVersionNeedsIt() throws IOException {
        Files.delete(c.files().getFirst().toPath());
        outsider.store().start();

        eventually().until(() -> outsider.groups().files().equals(new FileHoldings(false, 1, false)));
        put(new byte[1]);
        rig.ageEverything();
        eventually().until(() -> outsider.groups().files().lost() == 0);
    }

    @Test
    void aKeptDeleteDoesNotKeepALostFileCounted() throws IOException {
        var photo = ObjectName.of("photos", "cat");
        rig.keepReplaced = Duration.ofSeconds(1);
        rig.keepDeleted = Duration.ofDays(1);
        outsider = rig.restart(outsider);
        rig.setRoster(ids(outsider));
        outsider.store().createBucket(photo.bucket(), deadline());
        outsider.store()
                .write(
                        new Mutation.Put(photo, ByteString.copyFrom(CONTENT), Metadata.NONE, Condition.ALWAYS),
                        deadline());
        outsider.store().write(new Mutation.Delete(photo, Condition.ALWAYS), deadline());
        Files.delete(outsider.files().getFirst().toPath());
        DeletedObjects kept = outsider.store()
                .listings()
                .deletedAfter(
                        outsider.store().bucket(photo.bucket(), deadline()).orElseThrow(), 0);
        assertThat(kept.find(photo.key(), deadline())).isPresent();

        outsider.groups().lead();
        outsider.store().start();

        eventually()
                .until(() -> kept.find(photo.key(), deadline()).isEmpty()
                        && outsider.groups().files().lost() == 0);
    }

    @Test
    void aFileThatWasGivenUpIsSoughtAgainWhenALostNodeReturns() throws IOException {
        outsider = rig.restart(outsider);
        rig.declareLost(c);
        rig.setRoster(ids(outsider));
        outsider.store().start();
        eventually().until(() -> outsider.groups().files().lost() == 1);

        rig.declareReturned(c);
        rig.setRoster(ids(outsider));

        eventually()
                .until(() -> outsider.files().size() == 1
                        && outsider.groups().files().lost() == 0);
    }

    @Test
    void aDrainedNodesFilesAreSpareOnlyOnceAVoterHasThem() {
        rig.drain(c);
        rig.setRoster(ids(outsider));
        var offers = new AtomicInteger();
        c.groups().intercept((_, machine, _) -> offers.addAndGet(machine.equals(ObjectMachine.ID) ? 1 : 0));
        c.store().start();

        eventually().until(() -> offers.get() > 1);
        assertThat(c.groups().files().areAllSpare()).isFalse();

        outsider.store().start();
        eventually().until(() -> c.groups().files().areAllSpare());
        c.kill();
        assertThat(outsider.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void theFilesOfADiskThatComesBackDuringADrainAreOfferedToo() throws IOException {
        Path file = c.files().getFirst().toPath();
        Path extra = Files.createDirectory(folder.resolve("extra"));
        Files.createFile(extra.resolve("new-disk"));
        rig.extraDisks = List.of(extra);
        c = rig.restart(c);
        Path moved = extra.toFile().listFiles()[0].toPath().resolve(c.objects().relativize(file));
        Files.move(file, Files.createDirectories(moved.getParent()).resolve(file.getFileName()));
        Path unmounted = Files.move(extra, folder.resolve("unmounted"));
        c = rig.restart(c);
        rig.drain(c);
        rig.setRoster(ids(outsider));
        c.store().start();
        var whileAway = new FileHoldings(true, 0, true);
        eventually().until(() -> c.groups().files().equals(whileAway));

        Files.move(unmounted, extra);

        assertThat(eventually()
                        .until(c.groups()::files, files -> !files.equals(whileAway))
                        .areAllSpare())
                .isFalse();
        outsider.store().start();
        eventually().until(() -> c.groups().files().areAllSpare());
        c.kill();
        assertThat(outsider.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void aHolderIsBehindWhileItDoesNotLookAtItsNewEntries() {
        rig.setRoster(ids(c, outsider));
        outsider.store().start();
        eventually()
                .until(() -> outsider.files().size() == 1 && !outsider.groups().isBehind());
        var looks = new CompletableFuture<Void>();
        outsider.groups().beforeEachLocalRead(looks::join);
        try {
            eventually().until(() -> {
                rig.log.applyAnEmptyEntry();
                return outsider.groups().isBehind();
            });
        } finally {
            looks.complete(null);
        }

        eventually().until(() -> !outsider.groups().isBehind());
    }

    @Test
    void aHolderIsBehindFromItsStartUntilItHasTheFilesThatItMissed() {
        rig.setRoster(ids(c, outsider));
        var wasBehind = new CopyOnWriteArrayList<>(List.of(outsider.groups().isBehind()));
        outsider.groups().beforeEachLocalRead(() -> {
            boolean isBehind = outsider.groups().isBehind();
            if (outsider.files().isEmpty()) {
                wasBehind.add(isBehind);
            }
        });

        outsider.store().start();

        eventually()
                .until(() -> outsider.files().size() == 1 && !outsider.groups().isBehind());
        assertThat(wasBehind).hasSizeGreaterThan(2).containsOnly(true);
    }
}
