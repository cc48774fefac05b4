package dev.driftwood.base;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One number for everything that a node writes to its disk or sends to a peer: schemas, table rows, the layouts and
 * names of files, and continuations. There is one number because a log entry is a message and a file at once.
 *
 * <p>A release speaks a range of versions, and uses the one that is {@linkplain #active active} in its cluster. A node seals that number into
 * its data folder, and refuses a peer that cannot speak it. It opens a folder of a version that it speaks or that was released, and no other.
 * Versions are only ever appended. {@code FormatVersionTest} fails when a format differs from the
 * last version's fingerprint, and prints the line to append.
 */
public enum FormatVersion {
    V1("", "Every commit from before formats were fingerprinted, although their formats differ"),
    V2("489e28fe5efe", "The first version with a fingerprint"),
    V3(
            "559b337a85e2",
            "Disk levels between replicas, the periods that records are kept, and a member's note of its cluster"),
    V4("cbf8c1c4d820", "Blocked and suspended invocations"),
    V5("6496df2e2ef1", "Witnesses on standby"),
    V6("082f4e8ba51c", "Multipart uploads note their creator, and objects their upload"),
    V7("555d140fa43f", "The catalog holds buckets, keys, functions and modules"),
    V8("913ac805e26b", "No format. The fingerprint now covers static fields"),
    V9("7e01c05aad66", "Asking a node what it waits for, and trusting its disk"),
    V10("530a9d718a9e", "Final writes, routed ids and forks"),
    V11("620fbbeb9fd3", "The same bytes: the code that notes a member's cluster has moved"),
    V12("020e65393a55", "A module's record says what it was prepared from"),
    V13("cb19744b1d9b", "Starved nodes say so, and the roll call asks who waits for witnesses"),
    V14("4dbcc72e5430", "Continuations carry inodes and scratch files, and look-ups carry times"),
    V15("6e119958ae8d", "The stamps of sends, and a shard's refusal for lack of room"),
    V16("2aa6621ff508", "Each shard's outbox, triggers, and the origin of a request"),
    V17("b443190fd0d6", "Renditions: their files, their calls, and the capture of an output"),
    V18("8eb332cd126e", "Write quorums of witnesses, the process of a testimony, and flapping links"),
    V19("c9f03f1200d2", "The trace context of a request, and the length of its last attempt"),
    V20("c47a1312af16", "A bucket's entry has its settings"),
    V21("800a5892dadc", "The age at which a suspension ends, and whether an attempt is a retry"),
    V22("6c4036002285", "A run records its looks at its inputs, and a shared prefix ends at one"),
    V23("a8ea66276929", "A rendition's file has chunks of 256 KiB"),
    V24("8a9db40d23ed", "A function names an image, which holds its captured start-up and names its code"),
    V25("5e5702363e91", "Relative scratch folders, and a compiler reports its progress and its fallbacks"),
    V26("ea1c53a5fd83", "Replies carry the load of a disk, and a busy disk refuses a send"),
    V27("326879c729fc", "Nodes tell the console their statistics and readiness, and a rendition has a trace context"),
    V28("d2619c028a29", "Nodes excuse attempts that stopped at a silent shard"),
    V29("b141f2c5f6f2", "A home that has restarted sets the ages of its invocations back"),
    V30("cbc104180bc8", "A follower relays the command of a node that cannot reach the leader"),
    V31(
            "63a9a3502d49",
            "Witnessed commits, vote files, digests of entries, fences of buckets, endings of uploads, locks, and stamps from homes"),
    V32(
            "c723d9e175d3",
            "Offers of files, buckets' ids in versions, fences of homes, keys' shares, slow disks, and birthmarks of ledgers"),
    V33(
            "dd4f4f0ccba6",
            "Eras from the clock, retired copies, slots of triggers, permits to write, rehearsals, and what emptied replicas say"),
    V34("b0000c134741", "No permits to write"),
    V35(
            "6d87a5d58793",
            "Children in the map, tags of segments, fingerprints of keys, former prefixes, what tasks read, and more in roll calls and revivals"),
    V36("40fda33e3dd6", "The ranges that tasks read, and refused writes of outdated versions"),
    V37(
            "a1165cfcdcec",
            "A clock in replies, claims of names, former holders in revivals, and appends that drop digests"),
    V38("b1e8d2aae5e3", "Commands newer than V37 say so, only init founds, and V37 is upgraded"),
    V39("d9433a8b7fac", "Rounds and staged rows, turns, revivals by plan, times of syncs, and no clock in replies"),
    V40("49cb47b81855", "Blob files, states that travel as files, lifecycle rules, tags, checksums, and turns by age"),
    V41("59f5448e71b9", "Versions, indexes, walks, notices, presets, several disks, and a range of formats"),
    V42("b3f2bf2efe28", "Appends that only catch up, acceptance that awaits a commit, and the wait for admission"),
    V43("5000e25deda2", "Commands' formats, one record of reads, ages of versions, mended states, and lost writes"),
    V44("f6dce29dc5e9", "Parity and spares, receipts of writes, marks of copies, and notices without dates"),
    V45("676352188a22", "Missing receipts, lost rows, moments of listings, gaps between turns, and orders for notices"),
    V46("e9567a2125d7", "Salvage, checks of bans, early runs, the last ballast, and the pages of renditions"),
    V47("70b2a05e0036", "Scans of staged rows, older failures, deletes of nothing, and first deployments"),
    V48("cb7b053859bf", "No format. It marks the commands and folders that were written after the release of V47"),
    V49("7ba0313be198", "Kept deletes, a source's deletion in commits, one table of peers, and relays of look-ups"),
    V50("35337f577750", "Linked extents, commands that ride along, returning nodes, and splits by size"),
    V51("530e2755f894", "Workflows, fetches and secrets, origins of buckets, and one lock table"),
    V52("9e758f315db7", "Erasures, records in forwarded replies, and marks of traffic in handshakes"),
    V53("5dcd78f0b471", "No erasures, ages and inputs of workflows, passes over origins, and receipts in one entry"),
    V54("ccdad412c304", "Findings of workflows, summaries of long rows, slow nodes and disks, and hedges by progress"),
    ;

    /** Each was a release's, so every later release opens what it stored. None is ever removed. */
    private static final List<FormatVersion> RELEASED = List.of(V37, V40, V47, V51);

    /** The versions from which a cluster rolls to this release without a stop, the oldest first. V37 could speak to no other. */
    private static final List<FormatVersion> ALSO_SPOKEN = List.of();

    private static volatile FormatVersion active = oldestSpoken();

    private final String fingerprint;
    private final String change;

    FormatVersion(String fingerprint, String change) {
        this.fingerprint = fingerprint;
        this.change = change;
    }

    /** The newest version that this release speaks. */
    public static FormatVersion current() {
        return values()[values().length - 1];
    }

    public static FormatVersion oldestSpoken() {
        return ALSO_SPOKEN.isEmpty() ? current() : ALSO_SPOKEN.getFirst();
    }

    /** The newest version that this process may send or store. A replicated machine asks its table instead. */
    public static FormatVersion active() {
        return active;
    }

    /** Call it only once the data folder is sealed with this version. It never lowers the active one. */
    public static synchronized void activate(FormatVersion version) {
        active = Collections.max(List.of(active, version));
    }

    /** The version that this release uses where that number is in force. Nothing if the number is a later release's. */
    public static Optional<FormatVersion> spokenAt(int number) {
        return Stream.of(values())
                .filter(version ->
                        version.number() == Math.max(number, oldestSpoken().number()))
                .findAny();
    }

    /** A file whose layout is the same in every version that this release opens. The release before it can read it too. */
    public static ChecksummedFile checksummedFile(Path path) {
        return oldestSpoken().seal(path);
    }

    /** The same, but no release that lacks this version reads it. */
    public ChecksummedFile seal(Path path) {
        List<Integer> others = Stream.of(values())
                .filter(version ->
                        version != this && (RELEASED.contains(version) || version.compareTo(oldestSpoken()) >= 0))
                .map(FormatVersion::number)
                .toList();
        return new ChecksummedFile(path, number(), others);
    }

    public int number() {
        return Integer.parseInt(name().substring(1));
    }

    /** A hash of this version's number and of the definitions of its formats. */
    public String fingerprint() {
        return fingerprint;
    }

    /** How this version differs from the one before. */
    public String change() {
        return change;
    }
}
