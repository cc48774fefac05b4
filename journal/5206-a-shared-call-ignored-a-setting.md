# A call that shared work ignored `intermediates = off`

> Bug, [continuations](areas/continuations.md).

An outside test of the runtime found it. Of ten equal calls, the first three were told that no rendition could be opened, and the seven that shared their work opened one.

A run that began at another's prefix made its own inputs, and assumed that the setting was on. Every run now gets them from `EffectHandler.inputsOf`. `SharedPrefixTest` shows it.
