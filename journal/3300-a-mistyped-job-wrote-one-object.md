# A mistyped job wrote one object

> Bug, [invocations](areas/invocations.md).

**Found by** a review. With `{Key}` in `output`, three photos gave one object and three successes.

**Cause.** Any text in arguments, a prefix or a suffix is valid, so nothing was checked but a final star.

**Options.**

- Refuse every unknown `{word}`. That refuses text, and a function's own templates such as `tiles/{key}/{z}`.
- Fail an invocation that overwrites another's output. That needs state for each job, comes after the first loss, and misses filters.
- Refuse a job whose prefix matches nothing. That breaks a nightly job on an empty folder, so `job watch` only says so.
- Chosen: `TypingMistakes` checks the request. Near misses of a placeholder are refused in every string, and unknown ones in objects' names. `source` and `output` need `{key}` or `{object}`.
  Prefixes and suffixes may hold no pattern, list, escape or stray space. Stored definitions are not checked.

Each refused text can be meant, so there is one waiver, `as_written`, and no escape syntax, which would change what stored arguments mean.
On the command line, `--rate 1000d` was Java's literal for 1,000 a second, and `--suffix ,` meant all keys. Both are refused.
Unknown and repeated fields, events, functions and the prefix's bucket were checked already.

**Cost.** A trigger that means one output for all objects needs the waiver when it is next put. A valid but wrong prefix still passes, as does an unknown word in braces in text beside a real placeholder.

**Test.** `TriggerRequestTest`, and `PictureUrlsTest.aWrongPresetIsRefusedAndNotKept`.

**Later.** [An outside test](3550-what-an-outside-test-of-the-fixes-found.md) got `outs//{key}` and `outs/{key}/` accepted. Names now get the checks that prefixes had, and may not end in a separator.
