# An output never goes back in time

> Decision, [invocations](areas/invocations.md).

## The problem

A photo was replaced, and its thumbnail made again, while the first call still ran. Both calls succeeded, and the thumbnail showed the old photo, 5 times of 5.

## Options

| Option | Why not |
|---|---|
| Check every input at the commit | A row on each source turns the main job's one entry into five, and a long run over a changing source never commits |
| Refuse a write whose input has a lower version than the output remembers | A revival or a restore can take the source back to a lower version. Every later run is then refused, for good |
| The same, but the run after a refusal may override that version | Sound, but a version can list only so many inputs. Beyond that, either the rule lapses or every overwrite costs a second run |
| **The numbers raise a suspicion, and the writer looks its inputs up again** | |

If every input is still current after the suspect version was made, then that version was not made from a later state of any, whatever the numbers say. The write
is sent again, and names the version that it may replace. If an input has changed, the function runs again. A version with more than 256 inputs lists none, and is always suspect.
That costs look-ups and one refused entry, and no run.

A single write that is held back leaves no result in its shard, so a copy of it that is still on its way could apply once the output has been deleted. Its writer therefore settles it before it reports the conflict.

## Cost

The main job sends no further message. Its version grows by about 15 bytes, which look-ups and listings leave out.

## Tests

`OutputOrderTest`. Without the rule 4 of its 7 cases fail, with every suspicion taken for a conflict 6, and without the settling 1.
