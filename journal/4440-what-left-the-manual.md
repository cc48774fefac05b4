# What left the manual, and where it went

> Decision, [testing](areas/testing.md).

The manual had 48,133 words at a37c69a0 and 41,191 at 54b080bd, by `wc -w` over the README, the changelog, CONTRIBUTING,
SECURITY and `docs/`. The aim was 28,000, with workflows, fetching, origins and erasing added.

## Options

| Option | Gain | Verdict |
|---|---|---|
| Shorten sentences | Small. Two earlier passes had left few spare words | Done where it read no worse. Squeezing had made the jargon that readers met |
| Write tables without spaces, or move pages out of `docs/` | About 3,900 for the bars alone | No: it changes the count, and not the reading |
| Say each thing once, in the place where it is looked up | About 11,000, with the first | Chosen |

The wrong guess was that the design pages held the excess. They were a tenth of it. Most was reference that a
file or a command already gave, and corner cases that were told on a feature's page and again under limits.

## Where things are now

| What | Where |
|---|---|
| Routes and fields of jobs, triggers, workflows, presets, notices and the cluster | `openapi.yaml`, which every node serves |
| Flags of `up`, `lab`, `job` and `workflow`, and the form of `faults.jsonl` | `--help` |
| The list of the C SDK's calls, and its examples | `driftwood.h` and `driftwood_picture.h` |
| The codecs' licences | `NOTICE` |
| Commands for Compose and Kubernetes | The top of their files |
| The responsive site, 573 words | `examples/responsive`, unchanged, beside the other example |
| Most metrics' names | `/metrics`, where each describes itself |

The cost is that a reader of the manual alone no longer sees every route, and that limits give shorter reasons. Commit
54b080bd has the longer pages. These details had no other place in prose, and are kept here as they stood then.

### The catalog's quorums

The map's group is its primary, and 24 mirrors are spread over the shards. A change commits at the primary and 17 mirrors, and a lease is renewed at the primary or any 8.
A change that replaces something waits for earlier leases to end, so no node uses the old entry once it has returned.

| What still has a majority | Calls, keys and buckets | Changes |
|---|---|---|
| The map's group, and over two thirds of the shards | Work | Work |
| The map's group, and fewer shards | Work | 503 for a deployment. Others get 504, so repeat them later |
| A third of the shards, but not the map's group | Work | 503 |
| Neither (`driftwood_catalog_unreachable`) | 503, but the owner can ask for outcomes and usually use single objects | 503 |

With fewer than eight storage nodes, two dead ones can hold up changes. A function's code is stored on two shards.

### Log entries of a commit, and workflows' steps

| The keys that it writes or checks | Log entries before the answer |
|---|---|
| None, or only keys in home's shard | 1 |
| One key elsewhere | 2 |
| Several keys | 3, and 2 for each further shard |

Several keys take a two-phase commit, which the code calls a **round**. Home records the keys, each shard checks and stages its write, home decides, and the shards apply.
Whoever meets a staged write asks home about it. A reader skips an undecided one, and a writer aborts it after a second. `CommitLedger` explains why this is safe.

Each step of a workflow is an invocation whose commit has one more key, its continuation. A workflow, its children and those keys share one home, so the entry that ends
a step also records what follows. Home's leader sends the steps that are due, and home accepts each once. `WorkflowLedger` explains why this is safe.

### The table of peers' thresholds

| A peer that | Is treated so |
|---|---|
| Is silent for 0.5 s | Work that has a choice goes elsewhere. After 1.5 s no majority counts on it |
| Has just started | It catches up, and runs the calls that it had accepted. Its health is `warming_up`, and it passes calls on. It gets work and leads back as its calls end in time |
| Lags over 100 ms, and twice as much as others | It is sent no continuations, and is asked last for reads |
| Takes over 50 ms to have a write confirmed, and four times as long as most others, for 6 s | It is treated likewise, and hands over its leads until it has been well for 15 s |
| Takes 250 ms for small syncs | It hands over its leads. A shard that needs it admits less, and no new calls once a commit takes 5 s |
| Lags and gets under 0.4 of a core | It is `starved`: it only votes, and answers clients with 503. After `cluster.lost_after` its replicas move |

A node's health is `isolated` while it hears no majority of nearly any shard. One that only sheds load stays healthy, since a load balancer that dropped it would overload the others.

### Which `Host` names a bucket

| The request's `Host` | The bucket is |
|---|---|
| `BUCKET.` before one of `http.domains`, `localhost` or `s3.localhost` | In the host, and every path is a key |
| One of those domains, the node's own name, an IP address, or a name without a dot | First in the path |
| Another name in the node's certificate | First in the path. But if it lies under a domain or another of those names, it may be a bucket's, and gets 400. So does one that begins with a bucket's name, and the node's own name under a domain once a bucket has it too |
| Any other | Unknown, so S3 requests get `400 InvalidRequest` |

### Lifecycle elements and Ceph's tests

| Element | Effect |
|---|---|
| `Prefix`, or `Filter` with `Prefix`, `ObjectSizeGreaterThan`, `ObjectSizeLessThan` and `And` | Selects objects |
| `Expiration` with `Days` or `Date` | Deletes them. A date that has passed takes effect within a minute |
| `ExpiredObjectDeleteMarker` | Removes a delete marker that is all that is left of its key, as `Days` and `Date` also do |
| `NoncurrentVersionExpiration` | Deletes old versions for good, sparing `NewerNoncurrentVersions` |
| `AbortIncompleteMultipartUpload` | Aborts uploads |

Of the 41 tests of versions in Ceph's s3-tests, 31 pass. The others need object lock, an owner's own name, conditions on
size or time, `x-amz-delete-marker: false`, or `If-Match` on a version that is gone. Of Ceph's s3-tests for lifecycle rules, 17 pass and 19 fail. Those need the missing features above, Ceph's shortened days,
or a filter of two conditions without `And`, which gets 400.

### Which video `stream` copies

**Video is copied** if it is H.264 of the Baseline, Main or High profile in an MP4 or MOV, with an IDR frame at least
every 12 s and one set of parameters. It must show rightly without its container, so it must not be turned, cropped or
coloured by that, nor be fragmented, trimmed at its start, HDR or of other than square pixels. No frame may stay for
over 100 ms, and its times must be those at which frames are shown. Its segments are cut at keyframes.

**All other video is encoded,** and so are the smaller sizes of copied video: 1920, 1280, 854 and 480 pixels on the
longer side, and never enlarged. It is encoded as in an MP4, at up to 30 frames a second, and cropped to
its clean aperture (`clap`).
All sizes have the same cuts and times. Without a copy, a segment lasts about 2 s. Beside one it is as long as the
copy's, and a size is left out if a segment would have over 150 million pixels, as 6 s of 720p do. So give clips a
keyframe every 2 s for the quickest start and the most sizes.

**`BANDWIDTH`** and `AVERAGE-BANDWIDTH` are computed from the index for copied video. For encoded video they are a
ceiling and the encoder's aim, and calm scenes need less. A segment that would exceed the ceiling is encoded again, more
coarsely. The same holds for sound.

**Sound** is AAC, and has no gap between segments, also when the player changes its size. Where a recording's
times drift from its samples, it is stretched to follow them. Sound in a codec that
[`transcode`] does not read, such as DTS, is left out, and a comment in the playlist
says so.

### Locales' options

| Method | Locales | Options |
|---|---|---|
| `localeCompare` | `en`, `de`, `fr`, `it`, `nl`, `pt` | `numeric`, `sensitivity`, `ignorePunctuation`, `caseFirst` |
| `toLocaleString` of a number | `en-US`, `en-GB` | `style` (`decimal`, `percent`), `useGrouping`, `minimumIntegerDigits`, `minimumFractionDigits`, `maximumFractionDigits` |
| `toLocaleString`, `toLocaleDateString` and `toLocaleTimeString` of a date | `en-US` | `timeZone` (`UTC`) |
| `toLocaleLowerCase`, `toLocaleUpperCase` | All but `az`, `el`, `lt`, `tr` | |

### WASI's error numbers

| Call | Result |
|---|---|
| Clocks of CPU time, and syncing a stream | `EINVAL` |
| A path that is not UTF-8 | `EILSEQ` |
| `path_link`, `path_symlink`, `proc_raise`, `fd_fdstat_set_rights`, and setting times outside `/tmp` | `ENOTSUP` |
| Renaming a folder in a bucket, or a file from a bucket to `/tmp` | `EXDEV` |
| Removing a bucket, `/tmp` or a granted folder | `EBUSY` |
| Sockets | `ENOTSOCK` |
| `fd_readdir` | Omits keys with an empty part, `.`, `..` or a NUL. The SDK spells a NUL as `C0 80` |
| `path_open` | Enforces only the rights to read and write |
| `fd_pwrite` | Appends under `O_APPEND`, as on Linux |

### A node's folder

| Path | What it is |
|---|---|
| `members/NAME-DISK/` | The node's identity, logs and tables. Never copy it to a second running node |
| `objects/` | Object files |
| `map`, `revival` | The cached map, and the latest revival with its bans |
| `NAME.spare`, `parity/` | What restores a damaged file. The node makes them again if they are missing |
| `spill/`, `lock` | Parked continuations, and the lock against a second process |
| `retired/`, and a group's `kept/` | Earlier state, which only `revive` reads |
| A group's `damaged/` | A damaged replica or log that has been replaced. `revive` reads it too |

### Spans' attributes

| Span | Its attributes |
|---|---|
| The invocation, named after its function | `faas.invocation_id`, `faas.version`, `faas.document.name`, `error.type`, `driftwood.attempts`, `driftwood.writes`, `driftwood.cpu_micros`, `driftwood.reused` |
| Each hop, named after its effect | `driftwood.key`, `driftwood.node`, `driftwood.placement`, `driftwood.continuation_bytes`, `driftwood.task` |
