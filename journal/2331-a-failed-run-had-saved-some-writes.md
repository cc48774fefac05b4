# A failed `run` had saved some writes

> Bug, [continuations](areas/continuations.md).

An outside test of the manual moved an object to a name that no file can have. `run` saved one key at a time, so it deleted the old file and then failed.

It now checks every name first, and saves in a `FileTransaction`, which only renames old files until all the new ones are written, and otherwise puts them back. Deleting last would not do, since a deleted file may be in the way of a new folder.
A replaced file keeps its permissions but not its hard links. A kill while it saves can leave the old text in a file named `.driftwood-old-*`. `ObjectFolderTest` shows it.
