# A jump is an exception, and an exception is a branch

> Decision, [continuations](areas/continuations.md). How do `setjmp` and `longjmp` cross a move? They are lowered to a global and branches.

## The problem

`setjmp` did not compile, and a Lua that was built elsewhere was called "not valid WebAssembly". clang makes WebAssembly's exceptions of
`setjmp` and `longjmp`, in their older form, which Endive's parser does not know.

## The options

| Option | Verdict |
|---|---|
| Make `setjmp` a host call that captures the stack | Not built. Every `pcall` of Lua would unwind and wind the whole stack, and only our SDK would produce it |
| Emscripten's lowering, which calls through the host | Not built. Its frames would be on the host's stack, which cannot move |
| Exceptions in both engines and in unwinding | Not built. That is three implementations |
| **Lower exceptions to a global and branches, before anything else** | Kept |

Nothing after `ExceptionLowering` knows of exceptions, so a handler moves like any other code. The cost is one test after each call that may
throw, and nothing in a program that never jumps. The newer form, with `exnref`, is refused with the option that avoids it: clang 19 cannot emit
it, so we had nothing to test it with.

`RandomControlFlow` writes programs that throw, rethrow, delegate and pause inside expressions, and V8 judges them
([115](115-unwinding-and-translating-are-our-own.md)). `SetjmpTest` compares a C program with its build for Linux.

## What real programs needed besides

- Lua needs `tmpfile`, `tmpnam`, `system`, `clock` and `signal.h` to compile at all. The SDK now has them, so its sources build with no option.
- bzip2 gives up if it cannot copy a file's times, and an object's time cannot be set. Accepting the call and ignoring it would be a wrong answer, so
  it still fails, and bzip2 is built without that call.
- A program that we did not build cannot be told from one that misspells a bucket when it makes a folder in `/` ([69](69-files-that-behave.md)).
  Only the caller knows, so the caller now says so, with `relative_folders`.
