package dev.driftwood.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** @param prefix empty, or ending in a slash */
record S3Storage(S3Client s3, String bucket, String prefix) implements Storage {
    @Override
    public Path newDraft() throws IOException {
        return Files.createTempFile("driftwood-backup", "");
    }

    @Override
    public void publish(Path draft, String name) {
        s3.putObject(put -> put.bucket(bucket).key(prefix + name), draft);
    }

    @Override
    public InputStream open(String name) throws IOException {
        try {
            return s3.getObject(get -> get.bucket(bucket).key(prefix + name));
        } catch (NoSuchKeyException _) {
            throw new NoSuchFileException(name);
        }
    }

    @Override
    public OptionalLong size(String name) {
        try {
            return OptionalLong.of(s3.headObject(head -> head.bucket(bucket).key(prefix + name))
                    .contentLength());
        } catch (NoSuchKeyException _) {
            return OptionalLong.empty();
        }
    }

    @Override
    public List<String> list(String folder) {
        String start = prefix + folder + "/";
        return s3
                .listObjectsV2Paginator(
                        list -> list.bucket(bucket).prefix(start).delimiter("/"))
                .stream()
                .flatMap(page -> Stream.concat(
                        page.contents().stream().map(S3Object::key),
                        page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(name -> name.substring(start.length()).replace("/", ""))
                .sorted()
                .toList();
    }

    @Override
    public void delete(String name) {
        s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name));
    }
}
