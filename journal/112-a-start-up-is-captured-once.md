# A start-up is captured once

> Decision, [continuations](areas/continuations.md). How is an interpreter as cheap to start and to move as C? Its start-up is captured when it is deployed, and its image is shared copy-on-write.

## The problem

An interpreter starts, parses its script and imports its libraries before it looks at anything that belongs to the call. With
thirteen packages from npm that left 11 MB of heap, which every call built again and carried on every move. And a module was
prepared and compiled as a whole, so changing one string in it cost as much as its first deployment.

## Where to stop

A run already records each look at its inputs, so that calls can share their computing. A start-up is a run that has no inputs, and
is suspended at its first look or effect. Its continuation is an ordinary one, and a call begins by repeating the suspended host call,
as it does after a move. So there is no second mechanism to trust. The only change to the host is that the calls for `argv`, the environment
and polling may now pause.

These were weighed by argument:

| Option | Verdict |
|---|---|
| An export that the author calls for initialising, as Wizer has | It would not work for programs that have never heard of us, and nothing would stop it from freezing a random number |
| Each node runs the start-up when it loads the function | No image to store. But a node would wait up to 10 s for its first call, and two nodes could disagree on whether it met a limit |
| **The deploying node runs it, and saves the image** | Chosen. A function's hash covers the image, so nodes cannot disagree |

A start-up that fails does not refuse the deployment. Its calls then fail as they always did, with the whole error, and the deployment
says why. That also covers a start-up that is only too large, or a node that was too short of memory to run it.

## Code and image

A module is taken apart before it is prepared. The code has one record in the catalog, and each image has another that names it. The
memory's initial size stays with the code, because the native engine drops bounds checks below it. A script therefore cannot ride in
the data without changing that size, and it comes as a custom section that a host call copies in.

## What an image costs each call

A script that reads one range, moving twice, on the native engine, in `bench capture`:

| | Continuation | Small image | With 12 MiB more in the image |
|---|---|---|---|
| The image is copied into each sandbox, and whole pages travel | 128,503 bytes | 201 µs | 15,144 µs |
| Long stretches are mapped copy-on-write, and pages that the image has travel in pieces of 128 bytes | 18,448 bytes | 148 µs | 185 µs |

We had guessed that the 128 KB were new objects, scattered over the holes that the start-up left in the heap. So the runtime first filled
those holes (7863f29), which took a test's continuation only from 141 to 125 KB. The rest was reference counts: a word or two in each of
thirty pages. With pieces instead of pages, it no longer paid: without it the
continuation is 15.9 KB instead of 18.3, and the large image costs 1.3 times the small one instead of 1.1 to 1.25. It was removed.

[Journal 09](09-what-does-not-travel.md) rejected mapping the image, because reading a hole in a shared file allocates memory. Only
stretches that are at least half data are mapped now, and at most four, since each costs two mappings in every sandbox.

## What is left

- A deployment of a program that never ends takes its CPU limit longer.
- What a start-up prints or leaves in `/tmp` is copied for each call, and travels.
- A node counts the shared code once for each loaded script, so it keeps fewer scripts loaded than it could.
