# A rendition's id follows its module

> Decision, [continuations](areas/continuations.md).

The id held the number of the deployment. So `up`, which deploys the shipped functions each time, threw every rendition and ETag away, and
so would going back to an earlier version. With an intermediate for each photo, that would decode the whole store again.

What of a deployment can change an output?

| | In the id? | Why |
|---|---|---|
| The hash of the module's image | Yes | It is the same for the same module, since start-ups are written canonically |
| Its limits | Yes | A function can see `malloc` fail. The others decide only whether it fails, but a kept result must not hide that |
| Its grants | No | They show only in the answers to look-ups, which are asked again with the caller's grants on every request |
| Its name and number | No | A function can see neither |

The setting `reuse` joined them later, because a function can now tell it ([1902](1902-a-function-opens-a-rendition.md)).
