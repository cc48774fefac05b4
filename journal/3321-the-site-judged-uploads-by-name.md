# The example site judged uploads by name, and showed the wrong photo

> Bug, [clients](areas/clients.md).

A review in Chromium found that an `.MTS`, or an MP4 without an extension, went to the photos' bucket, failed in
`thumbnail`, and was deleted as damaged.

| Option | Verdict |
|---|---|
| More extensions, or magic numbers in the page | A second list of formats, which would drift from the functions' |
| One bucket with both triggers | Every upload would leave a failure, and a motion photo is read by both |
| Try the other bucket after a failure | Needs the page to stay open |
| One bucket, then `probe` and a copy | Chosen. It costs a call and a copy for each upload, which were not timed. The server sorts every 10 s what closed pages have left |

The large view checked only that the dialog was open when a reply came, and it was, for the next photo. Each view now has
an `AbortSignal`, which also stops its player.

A reload dropped uploads silently. `beforeunload` warns, but phones do not always fire it, so the tab also keeps its
unfinished uploads in `sessionStorage`, and afterwards follows those that were saved and names the others.

Not mended: an MP4 that is cut short after its first frames is still accepted, and a clip that fades in has a black poster.
