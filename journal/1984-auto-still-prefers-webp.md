# 1984. `format=auto` still prefers WebP

> Decision, [media](areas/media.md). `format=auto` still prefers WebP.

## The question

Browsers accept both WebP and AVIF. With vector instructions in the sandbox, is AVIF now worth its time?

## The measurement

Five real photos, from two phones and three cameras. For each we interpolated the quality at which AVIF has the SSIM of WebP at 85, which was 67 to 77.
Times are of the whole call, in one run each.

| | 400 pixels | 1,600 pixels |
|---|---|---|
| AVIF's bytes over WebP's | 0.77, 0.80, 0.83, 0.85, 1.16 | 0.63, 0.83, 0.88, 0.92, 1.13 |
| CPU ms for WebP | 12 to 31 | 92 to 167 |
| CPU ms for AVIF | 62 to 153 | 552 to 1,489 |

At their usual qualities, AVIF has 0.30 of WebP's bytes on the benchmark's generated photo. That would have misled us: its SSIM there is 0.88 against 0.92.

## The choice

WebP stays first. AVIF saves 12% on the mean, for three to nine times the CPU, and a large picture's first visitor would wait about a second.
A site whose pictures are each seen thousands of times can name `avif` in a preset. libaom has no kernels for WebAssembly, and takes 2.5 times as long
as with its assembly. Even that would leave it at over twice WebP's time.
