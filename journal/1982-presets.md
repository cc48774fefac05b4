# 1982. Presets

> Decision, [clients](areas/clients.md). Presets.

## The problem

Every rendition's URL needed a signature, all had one `max-age`, and all ended with their key.

## Choices

| Question | Kept | The other option |
|---|---|---|
| Who makes one | The owner | Any key, as with triggers. A key could then publish what it may only read, and revoking it would break pages |
| What its function may read | The prefix, the watermark and a list | Whatever the function may. A visitor who can upload an album under the prefix could then see any photo |
| A query | Passed over | Refused. Sites add `?v=`, and social networks add their own |
| Widths from a list, in one preset | Not built | A preset for each width says the same with no more rules |
| Whose records its computations are | One account for all visitors | The owner's, which has no limit. Failures are not cached, so a visitor could fill the disks with records |

The catalog already gave what was needed: a look-up without a message, and a change after which no node uses the old entry. Nothing was timed.
