# A photo is decoded once

> Decision, [media](areas/media.md).

What should `thumbnail` keep of a photo? Times are of the native build, the least of three to five on a busy host. The photos are four from
phones, two generated JPEGs and a generated HEIC, and later two HEICs made of the real ones. Loss is in PSNR against a Lanczos reduction of all pixels, beside
sharp's result, or for HEIC beside our direct one.

## An exact intermediate

It is the same JPEG without the coefficients that no result up to 1,080 pixels reads. It is in f3c0bbd9, and gave the very same bytes in all 24 cases.

| Over six JPEGs | KiB | 160 px, ms | 350 | 700 | 1,024 |
|---|---|---|---|---|---|
| The source | 2,617 to 10,817 | 10.1 | 10.5 | 13.0 | 18.2 |
| Its low frequencies | 1,015 to 2,138 | 5.6 | 6.0 | 8.7 | 12.2 |

It keeps every block, and the low frequencies have the long codes. libjpeg made it in 82 to 235 ms, which our own codec could better, and being exact
it could wait for the second read. But it is 16% to 48% of the source. For HEIC I built none: prediction needs every pixel, so it would be the planes, 18 MB.

## A smaller picture

| Side, quality | KiB | Worst loss at 160 | 640 | 1,024 | 1,280 | 1,536 | 1,900 |
|---|---|---|---|---|---|---|---|
| 2,048, 89, decoded as any JPEG | 268 to 860 | 0.66 | 0.14 | 0.21 | 0.27 | 0.51 | 0.87 |
| The same, decoded twice as finely | | 0.01 | 0.05 | 0.12 | 0.21 | 0.48 | 0.87 |
| 2,048, 93 | 355 to 1,070 | 0 | 0.03 | 0.06 | 0.10 | 0.24 | 0.52 |
| 2,048, 95 | 447 to 1,274 | 0 | 0.03 | 0.05 | 0.08 | 0.16 | 0.39 |
| 1,536, 93 | 221 to 703 | 0.04 | 0.04 | 0.14 | 0.29 | 0.96 | |

- I took the loss at 160 for a matter of blocks that become one sample. Other sizes showed up to 1.24 dB wherever two samples were only just enough. A
  factor of 1.25 moved the bad sizes. Adding about one frequency at every size removed them.
- **There are two grades.** At 1,900 pixels the intermediate halves a JPEG's cost, and takes a HEIC's from 130 ms to 20. So a JPEG gets 1,600 pixels at 92, which is
  made in about 25 ms where 2,048 takes 35, and the rest get 2,048 at 97. At 2,000 pixels even that lost 0.40 dB, so it serves up to 1,920, and its own size.
- The worst loss is now 0.25 dB as JPEG. Beside our direct results, it is 0.26 as WebP and 0.04 as AVIF.
- **Text loses more:** 1.3 dB in a PNG screenshot and 0.74 in a JPEG of it, even with full colour. I think that the filter's overshoot is clipped twice. A PNG that
  packs to under a byte a pixel now gets no intermediate, which also excludes one smooth photo. The JPEG still loses.

A later thumbnail takes 4 ms at 160 and 13 at 1,024, as a mean of both grades. That is a tenth or less of a HEIC. It is not of a JPEG, whose decoder skips most of its work already.

## In a cluster

    ./driftwood bench media --mix phones --rows once --storage 3 --compute 0 --racks 3 --cores 1 --unshaped --objects 40 --seed 5 --warm-up 45 --probes 2 --probe 10 --measure 20

The host's load was in the hundreds, the nodes were still warming up, and a JPEG's grade had quality 90. No output of 2,772 was wrong.

| | Measured | Aim |
|---|---|---|
| Calls a second a core, 99% on time | **10.1**, and 13.1 saturated | 20 |
| Disk, of one copy of the photos | 8.1% | |
| A call's CPU if each photo is read only once, over a direct one's | **1.45** (192 ms, 132 ms) | 1.3 |

An earlier run, which I stopped while the host's disk kept stalling, saturated at 13.0 and was near its limit at 9.5.

A saturated call took 76 ms, of which 40 were the guest's, where direct calls had 71. A thumbnail's guest time fell from 54 ms to 18, and a sheet's to 29. Previews are now
19 of the 40, and sound 5. So 20 calls need the platform under 10 ms or cheaper previews, whatever photos cost.

For a photo that is read once, I estimate 1.37 from a third grade of 512 pixels for small JPEG results, and about as much from leaving out the computation's
record. I built neither. The first would decode most photos twice.

## Measured again

The same command at 898d6440, with seed 1826, ran once while the whole suite ran on the same machine. None of 3,619 outputs was wrong.
It gave **12.7** calls a second a core, and 14.8 saturated. Intermediates took 10.9% of the disk, and a photo that is read once cost **1.56** times a direct one.
A saturated call took 67 ms, of which 33 were the guest's. Both aims are still missed.

The other 34 ms are not all the platform's. A reply's guest time leaves out the making of an intermediate: it was also 33 ms when every photo was read only once.
