# Functions and continuations

The first question was what could be paused and sent. We chose [WebAssembly on two engines](../00-the-starting-design.md), and captured a paused function as [a host call that can be made again](../08-a-continuation-is-a-repeatable-call.md), so the host has no state to save.
A continuation stays small because [unchanged pages, freed blocks and objects' bytes stay behind](../09-what-does-not-travel.md).

On the JVM, WebAssembly ran at [about twice the native time](../10-tightening-endives-bytecode.md), and first calls were slow [because of huge methods, not for the reason that we had guessed](../11-codecs-are-compiled-for-the-jit.md). So [native code became the default](../28-the-native-engine-is-the-default.md), and later
[both compiler passes became our own](../115-unwinding-and-translating-are-our-own.md). We [decided against SIMD](../91-guests-stay-without-simd.md) after it lost on two workloads of three, and [reversed that](../1660-vectors-through-the-runtime.md) when the codecs were rewritten for it.

Interpreters became as cheap as C once [their start-up was captured at deployment](../112-a-start-up-is-captured-once.md), which made [JavaScript](../113-javascript-on-quickjs.md) practical. A continuation can also be [resumed twice](../81-a-continuation-can-be-resumed-twice.md), which gave forks and [shared computing](../103-calls-share-until-they-look.md).
Files first took effect [one by one](../69-files-that-behave.md), and now go into [an overlay](../1530-the-overlay.md) that commits whole.

## Decisions

- [00](../00-the-starting-design.md) The starting design: WebAssembly, Ratis and a store of our own. Which engine, which consensus library, whose store? WebAssembly on two engines, Apache Ratis, and our own.
- [08](../08-a-continuation-is-a-repeatable-call.md) A paused function is a host call that can be repeated. How is a paused function captured? As a host call that can be made again, so the host has no state to save.
- [09](../09-what-does-not-travel.md) What does not travel. How does a continuation stay small? Unchanged pages, freed blocks and the bytes of objects stay behind.
- [10](../10-tightening-endives-bytecode.md) Tightening Endive's bytecode, and staying with C2. How fast can WebAssembly run on the JVM? About twice the native time, once its bytecode is rewritten.
- [11](../11-codecs-are-compiled-for-the-jit.md) Codecs are compiled for the JIT's warm-up, not its peak. Why were first calls so slow there? Huge methods, and not Asyncify as we had guessed.
- [28](../28-the-native-engine-is-the-default.md) The native engine is the default. The JVM engine, or native code? Native, because it needs no warming up.
- [40](../40-a-window-beats-a-mapping.md) A window beats a mapping. Should an object be mapped into the function? No. Copying through a small window is as fast, and safe.
- [41](../41-first-calls-and-many-functions.md) First calls, and many functions. How does code reach a node before its first call? Nodes load the newest builds unasked.
- [60](../60-a-loop-is-checked-before-it-starts.md) A loop is checked before it starts. And what does it cost other code? A third and more, until checks were made together and before each loop.
- [66](../66-long-functions-are-split.md) Long functions are split, and nothing is interpreted. What runs a function that is too long for a JVM method? It is split. Nothing is interpreted.
- [67](../67-what-a-function-costs-outside-its-runs.md) What a function costs outside its runs. What bounds idle sandboxes, host calls and compilers? One cache, more polls, and a lease that follows each process.
- [68](../68-what-binaryen-is-trusted-with.md) What Binaryen is trusted with. Does preparing a module change what it does? It did twice. Now it is compared with V8.
- [69](../69-files-that-behave.md) Files that behave as programs expect. How do locks, renaming and `/tmp` work on an object store? Markers, conditional saves, and saving just before the next effect. Superseded by [1530](../1530-the-overlay.md).
- [71](../71-a-deployment-waits-for-native-code.md) A deployment waits for native code. What serves a function until it has been compiled? Its older version. On the JVM engine, programs ran out of CPU time.
- [72](../72-code-is-collected-by-asking-the-homes.md) Code is collected by asking the homes. When may old code be deleted? Once no name points at it, and no home has an invocation that runs it.
- [91](../91-guests-stay-without-simd.md) Guests stay without WebAssembly SIMD. Should guests have WebAssembly SIMD? No. It gained a quarter at most, and lost on two workloads of three. Superseded by [1660](../1660-vectors-through-the-runtime.md).
- [112](../112-a-start-up-is-captured-once.md) A start-up is captured once. How is an interpreter as cheap to start and to move as C? Its start-up is captured when it is deployed, and its image is shared copy-on-write.
- [113](../113-javascript-on-quickjs.md) JavaScript on QuickJS. How does JavaScript run, and deploy in seconds? A bundle is attached to a runtime that is compiled once.
- [115](../115-unwinding-and-translating-are-our-own.md) Unwinding and the translation to C are our own. How does a node stop depending on the versions of wabt and Binaryen? Two passes of our own, as fast and half as dear to compile.
- [116](../116-a-jump-is-an-exception.md) A jump is an exception, and an exception is a branch. How do `setjmp` and `longjmp` cross a move? They are lowered to a global and branches.
- [117](../117-large-modules.md) Large modules. What does a module of 64 MiB need? Excerpts, mapped files, and queues of its own.
- [132](../132-javascript-tried-by-a-newcomer.md) JavaScript and real programs, tried by a newcomer. What stops a newcomer who writes a script, and can a deployment recall the leases? Three things, now mended. Not safely, since the map does not list their holders.
- [1530](../1530-the-overlay.md) A run's writes go into an overlay
- [1570](../1570-locale-methods-without-icu.md) Locale methods without ICU
- [1575](../1575-a-deployment-keeps-grants-and-limits.md) A deployment keeps the grants and limits that it does not name
- [1621](../1621-globals-for-scripts-that-name-them.md) Globals for the scripts that name them
- [1660](../1660-vectors-through-the-runtime.md) Vectors through the runtime
- [1661](../1661-the-rest-of-version-two.md) The rest of WebAssembly 2.0
- [1783](../1783-a-guests-heap-stays-resident.md) A guest's heap stays resident
- [1900](../1900-a-renditions-id-follows-its-module.md) A rendition's id follows its module
- [1901](../1901-the-index-of-renditions-is-on-disk.md) The index of renditions is on disk
- [1902](../1902-a-function-opens-a-rendition.md) A function opens a rendition
- [1944](../1944-a-function-keeps-ten-versions.md) A function keeps ten versions in its own entry
- [4132](../4132-a-fetch-is-an-effect.md) A fetch is an effect, and its function is accepted before it runs
- [6602](../6602-the-engine-leaves-out-unseen-checks-for-nan.md) The native engine leaves out checks for NaN that nothing can notice

## Bugs

- [190](../190-a-spill-swapped-two-views.md) A spill gave one view the bytes of another
- [191](../191-an-upload-could-hide-edits.md) A crafted upload could hide a function's edits to a view
- [192](../192-an-empty-write-was-restored-elsewhere.md) An empty write from inside a view was restored at another effect
- [193](../193-forks-repeated-random-numbers.md) Every fork of an invocation gave its tasks the same random numbers
- [194](../194-forks-deadlocked-on-memory.md) Forks that each fit in memory deadlocked
- [195](../195-a-move-turned-a-success-into-a-trap.md) A move turned a success into a trap
- [196](../196-stacks-and-histories-were-in-no-budget.md) Call stacks and histories were in no budget
- [205](../205-one-entry-killed-every-replica.md) One log entry killed every replica, at every restart
- [206](../206-updates-were-lost-behind-locks.md) Updates were lost behind a lock, and inside a file that was changed in place
- [207](../207-a-program-emptied-a-file-that-it-never-wrote.md) A program that never wrote emptied what another client had saved
- [208](../208-writes-after-a-rename-were-dropped.md) Writes after a rename were dropped
- [209](../209-a-closed-file-was-lost.md) A file whose close had succeeded was lost
- [210](../210-a-failed-invocation-kept-its-lock.md) A failed invocation left a SQLite database locked for ever
- [211](../211-a-listing-cut-keys-at-a-nul.md) A listing cut keys at a NUL, and so named other objects
- [212](../212-large-integer-arguments-were-rounded.md) Large integer arguments were rounded
- [235](../235-an-invalid-module-left-its-sandbox.md) An invalid module left the native sandbox
- [236](../236-a-guest-overflowed-the-stack-in-the-nodes-code.md) A function made the stack overflow inside the node's own code
- [237](../237-a-small-module-kept-the-compiler-busy.md) A small module could keep the compiler busy for an hour
- [238](../238-the-engines-gave-different-nans.md) The engines gave different NaNs, so a replay could fail half way
- [239](../239-a-branch-to-the-functions-label.md) The JVM engine miscompiled a branch to a function's own label, and refused some valid modules
- [240](../240-large-modules-exhausted-the-heap.md) Large modules exhausted the heap, when deployed and when called
- [310](../310-a-lock-was-deleted-after-its-failure.md) A failed invocation's folders were deleted after its failure, which did not list that
- [311](../311-a-stale-look-under-a-lock-lost-an-update.md) A look at an older version under a lock still lost an update
- [312](../312-another-locks-release-saved-half-a-transaction.md) Releasing one lock saved half a transaction that was under another
- [356](../356-a-newer-clang-dropped-the-canonical-nan.md) A newer clang dropped the step that makes a NaN canonical
- [358](../358-large-frames-nest-deeper-on-one-engine.md) Very large frames nest deeper on one engine than on the other
- [430](../430-sqlite-stayed-locked-after-its-commit.md) SQLite stayed locked for ever if its invocation failed just after a commit
- [431](../431-half-of-a-new-file-was-saved.md) Half of a file that was created with `O_EXCL` was saved
- [432](../432-two-programs-unlinked-one-file.md) Two programs both unlinked one file
- [433](../433-valid-scripts-failed-on-the-jvm-engine.md) Valid scripts failed with `cpu_limit` on the JVM engine
- [530](../530-a-journal-that-was-left-spoilt-a-rollback.md) A journal that a failure had left spoilt the next rollback
- [531](../531-an-output-folder-made-a-program-fail.md) A program with an output folder or a temporary file failed if its input was overwritten
- [611](../611-sqlite-could-not-write-under-a-scoped-key.md) SQLite could not write under a key that reached only its bucket
- [654](../654-declarations-were-parsed-before-they-were-paid-for.md) Declarations were still parsed before they were paid for
- [658](../658-reads-of-tasks-and-of-the-sdk-lost-updates.md) What a task or the SDK had read was unknown to the checks against lost updates
- [659](../659-a-failures-last-write-kept-a-database-locked.md) A failure whose last write shared its commit kept a database locked
- [660](../660-a-journal-that-stays-failed-sqlite.md) A journal that stays made SQLite fail between two transactions
- [661](../661-text-that-tasks-printed-was-garbled.md) Text that tasks printed was garbled
- [662](../662-a-file-took-the-name-of-a-folder.md) A file took the name of a folder
- [665](../665-a-new-database-stays-locked.md) A failure in a new database's first transaction can leave it locked (mended in entry 1223)
- [740](../740-a-removed-folders-descriptor-grew-without-bound.md) The descriptor of a removed folder grew without bound
- [741](../741-element-segments-filled-the-heap.md) Element segments took the JVM engine's heap outside every budget
- [742](../742-classes-of-repetitive-code-were-in-no-budget.md) The classes of repetitive code were in no budget
- [743](../743-a-small-function-made-the-jit-take-a-gigabyte.md) A small function made the JIT take a gigabyte
- [960](../960-one-name-stood-for-two-kinds-of-native-code.md) One name stood for two kinds of native code
- [961](../961-declarations-took-the-heap-before-they-were-paid-for.md) Declarations took the heap before they were paid for
- [962](../962-a-call-that-was-too-large-blamed-an-object.md) A call that was too large for its node blamed an object
- [963](../963-a-warning-of-the-jvm-was-given-as-a-reason.md) A warning of the JVM was given as the reason for the slower engine
- [964](../964-the-limit-on-the-jit-left-scripts-uncompiled.md) The limit on the JIT left scripts uncompiled
- [1020](../1020-the-sdk-could-not-create-objects-from-the-version-it-opened.md) The SDK could not create objects from the version that it had opened
- [1021](../1021-an-object-beside-a-folder-could-not-be-replaced.md) An object beside a folder of its name could not be replaced by a rename
- [1045](../1045-a-locked-out-reader-failed-the-holder.md) A reader that was locked out of a new database failed the lock's holder
- [1120](../1120-what-tasks-read-again-did-not-count.md) What tasks read again did not count
- [1121](../1121-a-conditional-write-failed-the-run-instead-of-returning-false.md) A conditional write failed the run instead of returning false
- [1135](../1135-a-refusal-hid-an-outdated-read-of-another-object.md) A refusal hid an outdated read of another object
- [1222](../1222-a-file-and-a-folder-raced-for-one-name.md) A file and a folder raced for one name, and both got it
- [1223](../1223-a-new-database-is-known-by-its-program.md) A new database stayed locked after a failure
- [1224](../1224-two-remainders-of-refused-writes.md) Two remainders of refused writes had no test (open)
- [1332](../1332-a-program-conflicted-with-its-own-exclusive-file.md) A program conflicted with a file that it had created itself
- [1531](../1531-random-bytes-were-predictable.md) Random bytes were predictable
- [2200](../2200-the-sdk-overtook-open-files.md) The SDK overtook open files
- [2215](../2215-the-jvm-engine-got-no-more-cpu-time.md) The JVM engine got no more CPU time than native code
- [2286](../2286-lost-code-could-not-be-deployed-again.md) Code that a revival had lost could not be deployed again
- [2330](../2330-run-wrote-through-a-link-that-it-did-not-read.md) `run` wrote through a link that it did not read
- [2331](../2331-a-failed-run-had-saved-some-writes.md) A failed `run` had saved some writes
- [2332](../2332-build-overwrote-its-source.md) `build` overwrote its source
- [2405](../2405-scripts-differed-from-node.md) Scripts' globals and modules differed from Node's
- [2421](../2421-a-restore-dropped-grants.md) A restore dropped the grants of a function whose code it lacked
- [2425](../2425-a-deployment-asked-for-compilers-once.md) A deployment looked for compilers only once
- [2472](../2472-forks-swelled-a-node.md) Forks took a node past its memory
- [2503](../2503-lost-code-without-a-revival.md) Code that was lost without a revival could not be deployed again
- [2505](../2505-a-fork-ran-three-times.md) A fork whose input kept changing ran three times, and timed out
- [2510](../2510-a-signals-timeout-always-fired.md) A script's `AbortSignal.timeout` always fired
- [2617](../2617-more-of-scripts-differed-from-node.md) More of scripts' globals and modules differed from Node's
- [2683](../2683-run-replaced-the-files-that-it-wrote.md) `run` changed a file's owner and broke its hard links
- [2691](../2691-a-scripts-map-of-options-was-dropped.md) A script's options were dropped if they were a `Map`
- [2717](../2717-a-rollback-to-lost-code.md) A rollback replaced a working version with lost code
- [2718](../2718-a-repeated-deployment-broke-the-way-back.md) A repeated deployment broke the way back
- [2732](../2732-a-spilled-heap-stayed-drawn.md) A spilled heap stayed drawn, and its own tasks waited for it
- [2800](../2800-the-watchdog-mixed-two-cpu-clocks.md) The watchdog mixed two CPU clocks
- [2802](../2802-cold-code-and-tasks-got-cpu-limit.md) Cold code and tasks got `cpu_limit` on the JVM engine (partly mended)
- [2803](../2803-tasks-share-their-parents-heap.md) A fork of many tasks with a large heap timed out
- [3035](../3035-a-404-stopped-a-deployment.md) A deletion that got 404 stopped a deployment
- [3093](../3093-bigints-differed-from-nodes.md) BigInts differed from Node's
- [3155](../3155-a-forged-folder-in-a-bucket.md) A forged continuation had a folder in a bucket
- [5107](../5107-an-open-file-was-spliced-onto-a-rivals-object.md) A file that was open across a checkpoint was spliced onto a rival's object
- [5108](../5108-an-open-file-read-a-strangers-bytes.md) After a checkpoint, an open file read a stranger's bytes
- [5109](../5109-a-scratch-object-broke-the-next-step.md) A scratch object broke the next step
- [5110](../5110-a-changed-rendition-stalled-a-workflow.md) An opened rendition that had changed stalled a workflow
- [5201](../5201-a-fetch-without-time-left.md) A fetch that had no time left failed its whole call
- [5202](../5202-a-malformed-status-line.md) A malformed status line had a POST sent five times
- [5205](../5205-shared-work-of-a-replaced-version.md) A call that shared work got the result for a replaced version
- [5206](../5206-a-shared-call-ignored-a-setting.md) A call that shared work ignored `intermediates = off`
- [5207](../5207-a-key-outlived-its-request.md) A rerun kept its `Idempotency-Key` with another body
- [5211](../5211-a-view-after-an-empty-append.md) A view was lost if its object had been given an empty append
- [5212](../5212-a-long-url-was-a-trap.md) A URL of 20,000 characters ended its function as `trap`
- [6706](../6706-an-old-state-read-a-later-writers-bytes.md) A continuation of 0.3.0 read a later writer's bytes
