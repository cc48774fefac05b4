# The allocator lay across two pages

> Bug, [media](areas/media.md).

`thumbnail`'s continuation at its open grew to 25,256 bytes, and `ThumbnailTest` allows 21,504.

The first guess was that the rule against a JPEG's intermediate read the source before the move. It does not, and it runs after the open.
The linker's map showed that the C library's variables followed those of the codecs, with the allocator's 472 bytes of state at
`0x3b0f24`, across a page boundary. Any change in the size of other data moves them, so the commits were not bisected.

| Layout | Pages changed at the open, under stubbed host calls | The test |
|---|---|---|
| As it was | 7 | 25,256 bytes, which is 6 pages. The difference is not explained |
| The C library's variables start a page, and the heap follows | 6: the heap runs into a second page | 25,128 bytes |
| **The C library's variables lie beside the SDK's, and the heap starts a page** | 5 | Passes |

The alignment costs under two pages of zeros, which do not travel. Only the picture functions have it: in a small function
the variables and the heap can share one page. One of the five pages holds a single byte, at the deepest point of the stack.
