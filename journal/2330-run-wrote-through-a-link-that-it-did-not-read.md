# `run` wrote through a link that it did not read

> Bug, [continuations](areas/continuations.md).

An outside test of the manual made a bucket's folder a symbolic link. An append then replaced a file, because the walk did not follow the link and the write did.

The walk now follows links, and a loop is refused. A run that changes one file under two names saves nothing, since a move between them would lose it. `ObjectFolderTest` shows it.
