package dev.driftwood.lab.bench.peer;

import static dev.driftwood.lab.bench.peer.Psnr.SAME_PICTURE_DB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Mix;
import dev.driftwood.lab.media.NativeRun;
import dev.driftwood.lab.media.synthesis.Photos;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PsnrTest {
    @Test
    void aThumbnailIsLikeItsOwnPhotoAndNothingElse(@TempDir Path folder) throws IOException {
        Path own = Files.createDirectory(folder.resolve(Corpus.BUCKET)).resolve("own.jpg");
        Path other = own.resolveSibling("other.jpg");
        Photos.write(own, 1, 300_000);
        Photos.write(other, 2, 300_000);
        var photo = new MediaObject(Corpus.BUCKET + "/own.jpg", MediaObject.Kind.PHOTO, own, 0, Duration.ZERO);
        byte[] thumbnail = NativeRun.of(Mix.thumbnail(photo), folder).output();

        assertThat(Psnr.toOriginal(thumbnail, own)).isGreaterThan(SAME_PICTURE_DB);
        assertThat(Psnr.toOriginal(thumbnail, other)).isLessThan(SAME_PICTURE_DB);
        assertThat(Psnr.between(thumbnail, Files.readAllBytes(own)))
                .as("another size")
                .isZero();
        assertThat(Psnr.between(new byte[100], thumbnail)).as("no picture").isZero();
    }
}
