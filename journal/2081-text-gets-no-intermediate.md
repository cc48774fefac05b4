# 2081. Text gets no intermediate

> Decision, [media](areas/media.md). Text gets no intermediate.

[An intermediate](1903-a-photo-is-decoded-once.md) may cost 0.35 dB, and a JPEG of a screenshot lost 0.74. These are dB lost beside our direct result, against a Lanczos
reduction of all pixels, for generated pages of text. sharp was not run.

| | 160 | 320 | 640 | 800 | 1,080 |
|---|---|---|---|---|---|
| A desktop's page, from its intermediate | -1.65 | -6.60 | -3.62 | 0.04 | **0.97** |
| From the source, with about one more frequency | -2.25 | -7.76 | -4.34 | -2.04 | -1.97 |
| A phone's page, from its intermediate | -0.42 | **1.19** | 0.14 | -0.86 | **0.59** |
| From the source, likewise | -0.75 | 0 | 0 | -2.16 | -1.42 |

I meant to send text down the direct path. But that is up to 9 dB worse than the intermediate at some sizes, since small letters alias in a block that keeps only just
enough frequencies. So the maker now says that the source has hard edges, and results are decoded from the source, more finely. **The direct path keeps that weakness,**
as it cannot know what a picture shows before it has decoded it.

Hard edges are steps of over 128 within two samples, at over 1% of the shrunken picture. Pages of black and white had 16% to 29%, a photo with a long caption 1.75%,
and five photos at most 0.44%. Grey text and red on blue are not caught, and lost at most 0.01 dB. A photo that is taken for text only costs more.

Leaving room for the filter's overshoot in the intermediate was not built. It would coarsen every photo's.
