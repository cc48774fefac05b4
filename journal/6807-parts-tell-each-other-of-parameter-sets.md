# Parts tell each other of parameter sets

> Bug, [media](areas/media.md).

[5603](5603-parameter-sets-were-forgotten.md) left open the clips whose first sets are only in their header, and which bring others once. `convert` made wrong frames of them with success, or refused them.

**Cause.** Only the first keyframe decided whether earlier packets are searched.

**Fix.** Any keyframe with sets that is read decides so. The parts of `convert` read every keyframe between them, and report it. If a part has met sets and a later one has not, all are encoded again and told to search.

**Test.** `ChangingClipsTest.convertCarriesSuchSetsFromPartToPart`.

**Cost.** Such a clip is encoded twice. Others pay nothing.

**Still open.** A preview or a segment reads one group of frames, and nothing there or in the index shows that an earlier keyframe had sets. So no fix can spare a phone's clip: each preview would read every earlier keyframe, at 64 KiB or more each.
