# A newcomer guesses thirty names, and follows a thumbnail

> Decision, [testing](areas/testing.md).

**Problem.** Those who named the classes cannot tell whether the names work. A reader who had seen none of the code wrote down what 30 randomly drawn classes of the server do,
and then compared that with each class's own comment. The guesses and the scores are model-labelled, by the same model.

**Result.** 19 right, 5 partly right and 6 wrong.

| Class | Guess | Score |
|---|---|---|
| `ArgumentQueries` | host calls by which a guest asks about its invocation's arguments (count, size, bytes) | Right |
| `Step` | one stretch of a function's execution between suspensions, or its outcome | Partly: it is only the outcome |
| `ClusterStatus` | report of the nodes, shards and health of the cluster for the admin API | Right |
| `ModuleAdditions` | the types, globals and functions that the instrumenter adds to a Wasm module | Right |
| `OrphanCollector` | deletes blobs on disk that no object refers to | Wrong: it removes objects whose bucket a revival has lost |
| `SlowCommitDetector` | notices that a Raft leader commits slowly (sick disk) so that it hands over leadership | Partly: it serves to turn work away, not to hand over the lead |
| `WriteResultCodec` | encodes and decodes the result of a write for the wire | Right |
| `SkippableCacheWrites` | writes to a cache bucket which may be dropped under load | Partly: they are writes of files, and no bucket is involved |
| `ReferenceInstruction` | Wasm ref.* instruction in the module's IR | Right |
| `BlockParameterLowering` | rewrites Wasm blocks with parameters into locals | Right |
| `Placement` | which nodes hold the replicas of a shard | Wrong: it decides where a function runs |
| `HttpServer` | accepts HTTP connections and hands requests to handlers | Right |
| `Transport` | interface for sending messages between nodes | Right |
| `KeyBatcher` | groups concurrent operations on the same key into one commit | Wrong: it cuts keys into commands for one shard each |
| `ReplicaCandidate` | a node considered as the place for a new replica | Right |
| `ClusterController` | the leader's loop that repairs and rebalances the shard map | Right |
| `DiskLookUps` | runs reads of the on-disk index off the event loop | Right |
| `HostState` | host-side state of an invocation which travels with the continuation | Right |
| `TriggerRequest` | parsed request to create a bucket trigger | Right |
| `ResumePlan` | per function, the call sites and locals needed to rewind into it | Right |
| `Endpoint` | host and port of a node | Wrong: one method on one path |
| `DraftMap` | mutable cluster map being edited by the planner | Right |
| `LocalReplicas` | the shard replicas hosted on this node; starts and stops them | Right |
| `RowDecoder` | decodes rows of an image (PNG scanlines) | Wrong: it parses the store's rows |
| `ReaderResources` | buffers and threads shared by object readers | Right |
| `BucketFileSystem` | WASI file system backed by a bucket | Right |
| `FileCache` | cache of open file handles | Partly: a cache, but of copies of other nodes' files |
| `VersionDescription` | JSON description of a deployed function version | Wrong: it describes an object's version, for backups |
| `RequestDigests` | MD5/SHA checksums of an S3 request body, verified against headers | Partly: hashes, but by which a home recognises a resent invocation |
| `Logging` | configures the log format and level | Right |

Four names are at fault, since their packages do not explain them either: `FileCache`, `KeyBatcher`, `OrphanCollector` and `VersionDescription`.
Better ones are `RemoteFileCache`, `ShardCommandBatcher`, `OrphanedObjectCollector` and `ObjectVersionDescription`. The other misses are clear in their packages.

## The thumbnail

The reader followed `docs/architecture.md` from `RequestRouter` to `RunCommit`, and did not go on into the state machines. The page now covers each of these.

| Step | Stumble |
|---|---|
| 3 | `Invocations` never calls `AttemptExecutor`. `Submitter` does, and sometimes has the send accepted first |
| 4 | `EffectHandler` opens nothing itself. `StoreEffects` does, under five wrappers |
| 6 | `CommitCoordinator` has none of steps 7 to 9. They are in `RunCommit` |
| 7 | "The attempt claims that" did not say what is claimed, or why it goes through the gateway |
| All | The page did not mention that most thumbnails read an intermediate, and not the photo |
