# An argument that was given twice was taken

> Bug, [clients](areas/clients.md).

An outside test of the manual sent two `output`s. The call overwrote the first, where most parsers take the last. Invocations' bodies were the only ones that were read without looking for duplicates.

All bodies now pass through one check, at any depth. `JsonTest` shows it.
