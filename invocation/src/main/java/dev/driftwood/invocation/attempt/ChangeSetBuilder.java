package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Puts what an attempt has written into the store's terms. */
final class ChangeSetBuilder {

    private ChangeSetBuilder() {}

    static ChangeSet of(Attempt attempt, List<KeyCommit> commits, StoreEffects store, ChangeSet.Memory memory) {
        memory.take(commits.stream()
                .flatMap(commit -> commit.content().stream())
                .mapToLong(content -> OutputMetadata.mostBytesInACommit(content.getAttributesMap()))
                .sum());
        SourceNotDeletedCheck check = SourceNotDeletedCheck.of(attempt, commits);
        return new ChangeSet(
                Stream.concat(
                                check.addTo(commits).stream()
                                        .flatMap(
                                                commit -> StoreEffects.nameOf(commit.key())
                                                        .map(name -> changeOf(name, commit, check))
                                                        .stream()),
                                attempt.ownChanges().stream())
                        .toList(),
                new AttemptReadSet(attempt, commits, store),
                attempt.origin().getCausesList(),
                attempt.turns().holder(),
                attempt.turns().inLine(),
                memory);
    }

    private static Change changeOf(ObjectName name, KeyCommit commit, SourceNotDeletedCheck check) {
        KeyEdit edit = commit.content().map(content -> editOf(name, content)).orElseGet(KeyEdit.None::new);
        Optional<Change.MetadataSource> kept = commit.content()
                .filter(Content::hasKept)
                .map(Content::getKept)
                .map(from -> new Change.MetadataSource(ObjectName.parse(from.getOfKey()), from.getHasSameBytes()));
        return new Change(
                name,
                commit.expected().map(ChangeSetBuilder::stampOf),
                edit,
                commit.version(),
                kept,
                check.versionAt(commit.key()));
    }

    static KeyStamp stampOf(StoredKey found) {
        return new KeyStamp(found.getVersion(), found.getExists(), found.getNextVersion());
    }

    private static KeyEdit editOf(ObjectName name, Content content) {
        List<ContentPiece> pieces = content.getPiecesList().stream()
                .<ContentPiece>map(piece -> piece.hasHeld()
                        ? new ContentPiece.Bytes(piece.getHeld())
                        : new ContentPiece.Uploaded(piece.getTicket(), piece.getSize()))
                .toList();
        return switch (content.getStart()) {
            case STORED -> new KeyEdit.Append(pieces);
            case PUT -> new KeyEdit.Put(pieces, metadataOf(name, content));
            case DELETED -> new KeyEdit.Delete();
            case UNRECOGNIZED -> throw new IllegalStateException("an overlay from a newer version");
        };
    }

    private static Metadata metadataOf(ObjectName name, Content content) {
        String type = content.hasContentType() ? content.getContentType() : Metadata.typeSuggestedBy(name);
        return new Metadata(
                type.isEmpty() ? Metadata.NONE.contentType() : type,
                OutputMetadata.of(content.getAttributesMap()).asStored());
    }
}
