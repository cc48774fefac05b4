# One name stood for two kinds of native code

> Bug, [continuations](areas/continuations.md).

## How it showed

By reading [entry 358](358-large-frames-nest-deeper-on-one-engine.md). It changed how native code counts its calls, but not the engine's name, under which libraries are kept.
A module that preparing left as it was would get its old library from a checkout's cache, and so trap at another depth than on the JVM engine, or than in a fresh checkout.
Clusters were not affected, since they refuse data folders from before that change.

## Cause

Nothing tied the name to `binding.h`, which every library contains.

## Fix

The engine is `native-11`. Prepared modules are kept under the JVM engine's name, which had been changed.

## Test

`EngineNameTest` pins the name to a checksum of `binding.h`, and a reviewer saw it fail with the old name. It does not see changes to the translator.

## Cost

Each checkout compiles the shipped functions once more, which took eight minutes on five busy cores.
