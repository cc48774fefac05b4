# Copied segments did not play alone, or not as their source

> Bug, [media](areas/media.md).

**Found by** an outside test: a film with open groups had an end card joined to it, and three of its five segments gave no frame.

**Cause.** Only the last cut was looked at, on the guess that an encoder closes all groups or none. A clip can have had two encoders.
Looking for the rest of the kind, we found that nothing compared the container with the coded parameters. A size, pixel shape or colour that only the container states was lost, HDR that only the parameters state was copied,
and so were parameters that change on the way.

**Fix.** Two rules. Video is copied only if its parameters say all that its container does. And a cut must be an IDR frame that brings no parameters but the header's.
The playlist reads 4 KiB at each cut, up to 512 of them. A segment checks its own two, and is encoded if either fails.

| Option, not built | Why not |
|---|---|
| Read every cut of any clip | Six hours have up to 14,400, and a function has 10,000 effects |
| Check only in each segment | Open groups would be offered as a copy that is all encoded, at the wrong size and rate |
| Write the container's colours into the parameters | A writer of H.264's headers, for a rare clip that the encoder already handles |

**Cost.** Up to 512 small reads for the first playlist, which were not timed. Clips that were joined from parts with different settings are encoded. A `clap` box is still ignored, by the encoder too.

**Test.** `CopiedVideoTest`.
