# Photos were taken for text

> Bug, [media](areas/media.md).

A picture that is taken for text gets no intermediate ([2081](2081-text-gets-no-intermediate.md)), so every size decodes all of it. The rule was that over 1% of its samples are steps of over 128 levels.
Raising that share let a caption through ([3501](3501-what-real-photos-cost.md)). What tells them apart is the height of a step.

| % of samples | Steps of over 128 | Of over 176 |
|---|---|---|
| The three highest of 25 public photos | **1.42,** 0.96, 0.89 | 0.38, 0.39, 0.06 |
| A photo with a caption | 1.79 | 1.29 |
| One with white text all over it | 5.98 | 1.57 |
| A page of text | 23.5 | 16.6 |

The rule is now 0.625% of steps over 176. The first of those photos loses at most 0.25 dB by its intermediate, and a photo with twelve lines of white text 0.21, where 0.35 is allowed.
The limits were chosen on these same photos. `IntermediatePicturesTest.aPhotoWithManyEdgesIsNotTakenForText` has a fence.
