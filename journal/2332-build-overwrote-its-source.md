# `build` overwrote its source

> Bug, [continuations](areas/continuations.md).

An outside test of the manual ran `build shout.c -o shout.c`, and nothing looked at the output's name.

Comparing it with the sources would miss a header or an import. So `build` now replaces only a file that is empty, is a module, or is really named `.wasm`. `BuildCommandTest` shows it.

A test of that fix found that the launcher's short cut for scripts went round it. That is now taken only for an output that is named `.wasm` and is no link.
