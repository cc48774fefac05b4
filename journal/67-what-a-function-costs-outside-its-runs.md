# What a function costs outside its runs

> Decision, [continuations](areas/continuations.md). What bounds idle sandboxes, host calls and compilers? One cache, more polls, and a lease that follows each process.

## Idle sandboxes

Each loaded function kept two sandboxes for every core, for ever, and only the overflow beyond those was bounded. Now one cache
holds the idle sandboxes of all functions, with one bound in bytes and 30 s for each. That removed a mechanism, and put a lock
where there had been none.

One byte of data at a high address made all memory below it part of what a sandbox keeps. That part now ends at 16 MiB. Looking
for siblings found two more: one byte in each page makes an image of 512 MiB from a tiny module, which is now refused, and every
sandbox of the JVM engine has its own copy of the table, which is now charged.

## The CPU limit

Host calls never polled, so a limit of 100 ms ran for 22 s. Now every host call and `memory.grow` polls first, and the same module
stops after 240 ms on a loaded host, since one call on 64 MiB is not interrupted. The sweep found that both engines polled on
entering a function but not on leaving a short one. So work that is done while a deep recursion returns never polled, and ran
for seconds. They now poll there too. Deciding which pages of a view travel was also quadratic, and was not charged.

## Compilers

Each step could take 2 to 4 GiB, and several ran at once.

- **A budget of their own.** 768 MiB of a node of 3 GiB would make every other budget a third smaller, and would stand idle. Not built.
- **An estimate from the module's size, enforced by `prlimit`.** Size predicts badly: a module of 156 KB takes Binaryen over a
  gigabyte. `prlimit` also limits address space, and not memory. Not built.
- **Measure the processes, and keep a lease ahead of them.** It uses what the plan leaves over, about 330 MiB of 3 GiB, and borrows
  the rest from functions. If the lease cannot grow, the command is killed and later run again. This is what we built.

The limit is then 1,086 MiB on a node of 3 GiB, which the largest modules had to fit in. Endive's parser and wasm2c now get a module
in batches of 512 KiB of code, with the other functions' bodies left empty, and the three steps of preparing no longer overlap.

| Peak MiB of private memory | Inspect | Binaryen | Compile for the JVM | wasm2c | Three or four clangs |
|---|---|---|---|---|---|
| 1.6 MB (`preview`) | 99 | 146 | 196 | | |
| 4.5 MB (`thumbnail`) | 223 | 393 | 250 | 53 | 196 |
| 10.2 MB, nearly all code (three `thumbnail`s) | 318 | 968 | 323 | | |

Batches alone did not help at first: the last row's JVM steps took 902 and 968 MiB, because a collector fills whatever heap it is
allowed. They now start with a small heap, and are run again with twice as much if that is too little.

Binaryen is what is left. It needs 110 to 130 times the size of the code, because Asyncify flattens every function that can pause,
and nothing is freed. Running it and the optimiser as two processes saved a fifth, and made the result a tenth larger, so we did not.
Modules of 64 MiB will need Asyncify in batches too, with the list of functions that can pause worked out beforehand.

The cost is that a node of 1 GiB now refuses to prepare the largest shipped functions, where it used to overrun its memory.
