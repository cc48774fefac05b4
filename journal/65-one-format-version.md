# 65. One format version, and a fingerprint that guards it

> Decision, [testing](areas/testing.md). How can a format not change unnoticed? One number for all of them, and a fingerprint of the compiled classes. Superseded by [1825](1825-a-format-rises-in-three-steps.md).

**Problem.** A data folder from f1cfbb3 started, was reported healthy, and had lost every large object. Its files had moved from
`shard-7/ISSUED-NONCE` to `hash-7f/HASH-ISSUED-NONCE`. There were eight format numbers, all of them 1. None covered the names of
files, and nothing made anyone raise one.

**One number or many?** A log entry is a message and a file at once, and a continuation holds both. Separate numbers leave
gaps between them, as above. So `FormatVersion` is one number for everything. It seals the identity and the map on disk, and it is
in the handshake. A folder that f1cfbb3 really wrote is now refused at start, and its files' hashes are the same afterwards.

**What does the test look at?**

| Option | For | Against |
|---|---|---|
| A data folder that is kept and opened | Tests behaviour | Binary, made again at each change, and blind to the wire. It is right for releases |
| Sample bytes from each encoder | Ignores refactoring | A new format has no sample until someone remembers, which is how this began |
| Hashes of source files | Simple | A comment would change the version |
| **A description read from the compiled classes** | Finds new schemas, calls, file names and byte-packing methods by itself. Ignores comments, and the names of classes and variables | Restructuring a method that packs bytes counts as a change |

Only the last was built. Its false alarm costs one line, while a miss costs data. A short list in `FormatDefinitions` adds the code that
cannot be found by rule, such as the hash that places keys.

**Updating.** The test prints the line to append. The fingerprint covers the version's number, and only the next number's is
ever printed. A second test reads the history, and fails if the last number has ever had another fingerprint.

**What it missed at first.** A real change, the notes `:creator` and `:upload` in metadata, passed because the rule for such
names had no colon. Of five deliberate changes, one passed: the byte order of continuations, which is in a static
field. Both rules were widened. Expect it to miss again where a format is decided by logic that is not listed, or where a field
keeps its bytes and changes its meaning.

**For upgrades.** Today a node accepts only its own version. The versions are an ordered enum, so an upgrade can give each
release an oldest version that it reads, have the map hold the version that the cluster has turned on, and guard new encodings with a
comparison against that.
