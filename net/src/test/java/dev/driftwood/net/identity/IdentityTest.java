package dev.driftwood.net.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FileTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityTest {
    private static final String OLD_ID = "s0-00c0ffee12345678";

    @TempDir
    Path disk;

    @Test
    void aDiskKeepsItsIdentityButIsNewOnlyOnce() throws IOException {
        Identity first = Identity.open(disk, "s-0");
        Identity again = Identity.open(disk, "s-0");

        assertThat(again.id()).isEqualTo(first.id());
        assertThat(first.isNew()).isTrue();
        assertThat(again.isNew()).isFalse();
    }

    @Test
    void theNextMemberInheritsObjectFilesAndNoPromises() throws IOException {
        Identity old = Identity.open(disk, "s0");
        Files.writeString(old.stateDir().resolve("vote"), "for s1");
        Files.writeString(disk.resolve("object"), "bytes");

        old.retire("its disk is old");
        Identity next = Identity.open(disk, "s0");

        assertThat(next.id()).isNotEqualTo(old.id());
        assertThat(next.stateDir().resolve("vote")).doesNotExist();
        assertThat(disk.resolve("object")).exists();
        assertThat(disk.resolve("retired/vote")).exists();
    }

    @Test
    void aSecondRetirementKeepsWhatTheFirstLeft() throws IOException {
        Identity first = Identity.open(disk, "s0");
        Files.writeString(first.stateDir().resolve("log"), "perhaps the last copy");
        first.retire("its disk is old");
        Identity.open(disk, "s0").retire("and again");

        assertThat(Identity.open(disk, "s0").retiredFolders()).hasSize(2);
        assertThat(disk.resolve("retired/log")).exists();
    }

    @Test
    void aBitThatFlipsAnywhereInTheSealCostsNothing() throws IOException {
        Identity old = Identity.open(disk, "s0");
        Path seal = old.stateDir().resolve("identity");
        for (int offset = 0; offset < Files.size(seal); offset++) {
            byte[] bytes = Files.readAllBytes(seal);
            bytes[offset] ^= 1;
            Files.write(seal, bytes);

            assertThat(Identity.open(disk, "s0").id()).isEqualTo(old.id());
        }
    }

    @Test
    void aDamagedIdentityIsNotGuessedAt() throws IOException {
        Identity old = Identity.open(disk, "s0");
        Path seal = old.stateDir().resolve("identity");
        byte[] bytes = Files.readAllBytes(seal);
        bytes[5] ^= 1;
        Files.write(seal, bytes);
        Files.write(seal.resolveSibling("identity.spare"), bytes);

        assertThat(Identity.open(disk, "s0").isNew()).isTrue();
    }

    @Test
    void strayEntriesAndBackupsBesideAnIdentityAreLeftAlone() throws IOException {
        Identity first = Identity.open(disk, "s0");
        Path stray = Files.createFile(disk.resolve("members/.DS_Store"));
        Path backup = Path.of(first.stateDir() + ".bak");
        FileTree.link(first.stateDir(), backup);

        assertThat(Identity.open(disk, "s0").stateDir()).isEqualTo(first.stateDir());
        assertThat(stray).exists();
        assertThat(backup.resolve("identity")).exists();
        assertThat(first.retiredFolders()).isEmpty();
    }

    @Test
    void twoIdentitiesOrARenamedOneAreRefusedAndLeftAsTheyAre() throws IOException {
        Path own = Identity.open(disk, "s0").stateDir();
        Path other = Identity.open(disk.resolve("elsewhere"), "s0").stateDir();
        Path second = Files.move(other, own.resolveSibling(other.getFileName()));
        assertThatIOException().isThrownBy(() -> Identity.open(disk, "s0")).withMessageContaining("not clear which");

        FileTree.delete(second);
        Path renamed = Files.move(own, own.resolveSibling("old"));
        assertThatIOException().isThrownBy(() -> Identity.open(disk, "s0")).withMessageContaining("not clear which");
        assertThat(renamed.resolve("identity")).exists();
    }

    @Test
    void anotherNodesDiskIsRefused() throws IOException {
        Identity.open(disk, "s0");

        assertThatIOException()
                .isThrownBy(() -> Identity.open(disk, "s1"))
                .withMessageContaining("belongs to the node s0");
    }

    @Test
    void aReleasedFormatsDiskKeepsItsIdentityAndIsThenRefusedByThatRelease() throws IOException {
        ChecksummedFile asV37 = sealAs(37, "members/" + OLD_ID + "/identity");
        // As a kill in the middle of an earlier try leaves it.
        Files.writeString(asV37.path().resolveSibling("identity.draft"), "half");

        Identity upgraded = Identity.open(disk, "s0");

        assertThat(upgraded.id()).hasToString(OLD_ID);
        assertThat(upgraded.isNew()).isFalse();
        assertThat(Identity.open(disk, "s0").id()).isEqualTo(upgraded.id());
        assertThatIOException().isThrownBy(asV37::read);
    }

    @Test
    void anotherNodesDiskIsNotUpgraded() throws IOException {
        ChecksummedFile asV37 = sealAs(37, "members/" + OLD_ID + "/identity");

        assertThatIOException().isThrownBy(() -> Identity.open(disk, "s1"));

        assertThat(asV37.read()).isPresent();
    }

    @Test
    void aCopyThatAReleasedFormatRetiredIsStillFound() throws IOException {
        sealAs(37, "retired/identity.retired");

        assertThat(Identity.open(disk, "s0").foldersLeftBy(List.of(NodeId.parse(OLD_ID))))
                .containsExactly(disk.resolve("retired"));
    }

    @Test
    void aLaterReleasesDiskIsRefused() throws IOException {
        new ChecksummedFile(Identity.open(disk, "s0").stateDir().resolve("identity"), 99).replace(new byte[3]);

        assertThatIOException().isThrownBy(() -> Identity.open(disk, "s0")).withMessageContaining("format 99");
    }

    @Test
    void aFolderFromBeforeFormatsWereFingerprintedIsRefusedAndLeftAsItIs() throws IOException {
        Path member = Files.createDirectories(disk.resolve("members/s0-00c0ffee12345678"));
        new ChecksummedFile(member.resolve("identity"), 1).replace("s0-00c0ffee12345678".getBytes(UTF_8));

        assertThatIOException()
                .isThrownBy(() -> Identity.open(disk, "s0"))
                .withMessageContainingAll("has format 1", "Run the release that wrote this data folder");
        assertThat(member.resolve("identity")).exists();
    }

    private ChecksummedFile sealAs(int format, String path) throws IOException {
        var seal = new ChecksummedFile(disk.resolve(path), format);
        Files.createDirectories(seal.path().resolveSibling(""));
        seal.replace(OLD_ID.getBytes(UTF_8));
        return seal;
    }
}
