# An invalid module left the native sandbox

> Bug, [continuations](areas/continuations.md).

## How it showed

A module with bytes after one function's `end` was deployed. It read a deleted object that an earlier call had seen, then the node's own
memory, and then killed the node. Other invalid modules were accepted too: thousands of random ones with exceptions, and those whose
faults lay in names, exports or sections that preparing drops.

## Cause

The translator checked no types, and trusted Endive's validator. The bytes after the `end` left a block on that validator's stack, against
which a later function's `return` was checked. The translator then assigned a `double` to an integer, which is undefined for 1e30, and clang
removed a bounds check. It was the second hole of this kind ([journal 129](129-a-hostile-review.md)). Exceptions were lowered before validating, which dropped faults.

## Fix

`FunctionDecoder` is now a whole validator, with `TypeChecker`: operands, branches, exceptions, code that can never run, indices, alignments,
the lengths of numbers, and bytes after the end. One reading both checks an instruction and yields it, so the translator cannot be given
anything that was not checked, whoever else has passed the module. The comparison of two decoders is gone. `DeclarationValidator` holds the other
sections to the specification, and `ModuleParts` their order, their names and the count of data segments. The module is validated as it arrived,
before any rewriting. clang also gets `-fno-strict-float-cast-overflow` and `-fwrapv`.

## Test

`ValidationTest` has the module's shape, gives seven ill-typed modules straight to the native engine, and compares the verdicts on 12,000 damaged
modules with V8's. All of those fail without the fix. The first module is now refused with 400, for its bytes after the end.
Of 40,000 more modules from another seed, none that V8 refuses was accepted. Five that V8 accepts were called invalid: four pad a tag's attribute, which
the specification makes one byte, and one selects between references in code that can never run.

## Cost

Prepared modules have a new format, and both engines new names, so every module is prepared and compiled anew. V8's limits now apply:
a function of 7,654,321 bytes, and a `br_table` of 65,520 targets.

## What was tried against it

A second reader ran three editions of the specification's test suite, with a `_start` added to each module. Of 2,590 invalid or malformed modules, all were refused but 12, which
V8 accepts too: adding `_start` had mended them, or a later edition allows them. No valid module was called invalid. Modules with imports, or with features that functions cannot have, were not run.
One valid module was refused for its `switch` of over 10,000 cases, as the guide says. Over 21,000 assertions held on each engine, and with every function split.
