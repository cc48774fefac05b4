# A paused function is a host call that can be repeated

> Decision, [continuations](areas/continuations.md). How is a paused function captured? As a host call that can be made again, so the host has no state to save.

## The problem

A function must stop at any read or write, become bytes, and carry on in another process, and its author annotates
nothing. Recovery replays it, so it must also behave the same whether or not it moved.

## What we took from others

- **Arca** (OSDI 2026). We read its abstract and its source, not the whole paper. Its process is a plain value of
  three fields: a page table, a register file and a list of descriptors, which are themselves values. Capture is cheap
  because nothing else exists. We keep those three parts, and its rule that a descriptor is data: ours is a key, a
  version and an offset. Arca is a kernel and owns the page tables. We own neither those nor the registers, so
  Asyncify gives us the stack and Linux tells us which pages were written.
- **Effect handlers** (OCaml's `Effect` module, WasmFX). The computation only names an effect, and whoever holds the
  continuation decides what it means and where to go on. That is `Step.Yielded(effect, rest)`, and it is why this
  module knows no store. OCaml can also *discontinue* a continuation with an error, which became `Answer.Rejected`.
  Ours are one-shot, so that pausing in place copies no heap; encoding is the only way to get a second copy.
- **WasmFX** would switch stacks in the engine, but it has no way to serialise one. A whole-program transformation is
  what makes the stack portable between processes, and between engines.

## The choices

**Host calls have no state to capture.** The obvious design stores "the effect, and what to do with its answer" for
each of some twenty calls, and some need two effects (`fopen` with `r+`, then the first write). Instead a call checks
its pointers and asks for its answer. If there is none it is thrown out, having changed nothing, and is made again when
there is. A continuation stores only the import's number and arguments. Even the pending effect is not stored: the
receiver repeats the call and sees what it asks for. So the bytes of a write travel once, not in the heap and again in
the effect, and a forged continuation cannot carry an effect that its code did not ask for.

**The stack is unwound past the end of memory.** Asyncify needs a buffer inside the guest, and an unmodified program
has none to spare. None of its own code runs during unwinding, so the memory is extended by 8 MiB for just that long.

**Recursion is counted.** A `StackOverflowError` comes at a depth that depends on what the JIT has compiled, so a
replay could succeed where the first attempt failed. Calls are counted to 50,000 instead.

**Preparing runs in a child JVM.** A 40 KB module that declares 49,152 locals in each of 5,000 functions fills the
heap of Endive's parser. In a child that is a reason to reject it. With a fixed 1.5 GiB heap a larger bomb took about
85 s to fail, so the child's heap is now in proportion to the module, and it takes a few seconds.

## What it costs

Preparing takes 1 s for `sample`, 4 to 6 s for `thumbnail` and 9 s for `preview`, so the lab caches the result.
Pausing and resuming in place takes 0.9 µs, with a 16 KiB heap or a 200 MiB one. A function with thousands of locals
can still exhaust the thread's stack before the count does, and then its depth is not exact.
