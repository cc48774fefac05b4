package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.store.commit.AppendPosition;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.listing.Listings;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.read.ObjectReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The part of the {@link ObjectStore} whose every call can be repeated freely, from any node. */
public interface ObjectCalls {
    /** The key's current version: never older than a write that was saved before this call began. */
    Optional<ObjectVersion> open(ObjectName name, Deadline deadline);

    /** Like {@link #open}, with what a commit needs in order to check the key. */
    KeyState lookUp(ObjectName name, Deadline deadline);

    /** Asks for the key's turn, which begins after the commits to it that are under way. Its holder may ask again. */
    LockAnswer<KeyState> lookUpInTurn(ObjectName name, KeyLock turn, Deadline deadline);

    /**
     * Takes a turn that appends share: says at once what this one will find, if those before it commit. Name it in the {@link ChangeSet}.
     *
     * @param beside the other keys of its commit. It waits for those in line that have one of them too
     */
    LockAnswer<AppendPosition> joinAppends(
            ObjectName name, KeyLock turn, long length, List<ObjectName> beside, Deadline deadline);

    /** Call it a few times a second. Never blocks. */
    void renewTurn(ObjectName name, long holder, KeyLock.Activity activity);

    /** For a holder that will not write the key after all. Never blocks. */
    void endTurn(ObjectName name, long holder);

    /**
     * Fills {@code into} from a version that some node has opened, as {@link ObjectReader#read} does.
     *
     * @param since when the work that needs the bytes began, by {@link System#nanoTime}. A disk serves older work first
     */
    int read(ObjectName name, long version, long offset, ByteBuffer into, long since, Deadline deadline);

    default int read(ObjectName name, long version, long offset, ByteBuffer into, Deadline deadline) {
        return read(name, version, offset, into, System.nanoTime(), deadline);
    }

    /** Shows every write that was saved before the call began. An absent bucket lists as empty. */
    Listing list(Listing.Request request, Deadline deadline);

    /** The other ways to list, and the indexes. */
    Listings listings();

    List<Bucket> buckets(Deadline deadline);

    boolean bucketExists(String bucket, Deadline deadline);

    /** Stores content for a later commit to this key, or at the cost of a copy to another. It changes no object. */
    ContentPiece.Uploaded upload(ObjectName name, ByteString bytes, Deadline deadline);

    /** Fills {@code into}, unless the piece ends first. */
    void readUploaded(ContentPiece.Uploaded piece, long offset, ByteBuffer into, Deadline deadline);

    Commits commits();

    /** Whether this node has a replica of the key's shard, so that its reads are expected to stay off the network. */
    boolean holdsHere(ObjectName name);

    /** Whether that holds, or this node has a cached copy of the version's bytes at {@code offset}. Never blocks. */
    boolean hasHere(ObjectName name, long version, long offset);

    /** Whether the range is in this node's memory, so that reading it is expected to wait for no disk and no node. */
    boolean isAtHand(ObjectName name, long version, long offset, int length);

    /** Waits for this node's own disk to bring the range into memory, and returns whether it is then {@linkplain #isAtHand at hand}. */
    boolean load(ObjectName name, long version, long offset, int length, long since, Deadline deadline);

    /** Keeps what this node has loaded or queued of the range for others, until one more reader has passed it. Each reader calls it once. */
    void expectReader(ObjectName name, long version, long offset, long length);

    /** Has the store do without so much of the memory into which it reads, until it is told another amount. */
    void lendMemory(long bytes);

    /**
     * Begins to pull bytes that are expected to be read here in the next seconds, as far as memory allows. Reads join
     * those fetches. It may be repeated, never blocks, and does nothing until this node has opened or read the version.
     */
    void readAhead(ObjectName name, long version, long offset, long length);

    /** Says that a reader left this node to be near these bytes. If many do, it copies the whole file. */
    void noteMissed(ObjectName name, long version, long offset, int length);

    /** How much of such a copy has yet to arrive. Reads of that part wait their turn. Never blocks. */
    long bytesOnTheWay(ObjectName name, long version);

    ObjectHeat heat();

    /** This node's allowance for cached copies. It copies a file by itself, once that is read here again. */
    long cacheBytes();

    /**
     * Queues the range at this node's disk, if that is where it will be read from. It never waits for the disk.
     *
     * @param since as for {@link #read}
     * @param timeLeft present if the work may still be refused
     * @return false, having queued nothing, if the disk that would serve the range is too busy to deliver it in that time
     */
    boolean prefetch(ObjectName name, long version, long offset, long length, long since, Optional<Duration> timeLeft);

    DiskLoad diskLoad();

    /** Whether some holder of the key answers, and says that its disk needs seconds for a read. */
    boolean isAHolderStalled(ObjectName name);
}
