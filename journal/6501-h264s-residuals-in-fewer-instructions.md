# H.264's residuals in fewer instructions

> Decision, [media](areas/media.md).

Residuals are 69% of the generated clip's instructions, 64% of the real-shaped one's and 79% of a Pixel's. A flag of a place took 50 instructions, of which the arithmetic needs 20. The method is that of
[6500](6500-a-heic-in-fewer-instructions.md), on a preview half a second after a keyframe. Every variant gave the same bytes.

| Change | Instructions in millions: generated, real-shaped, a Pixel's | Time, over the row before |
|---|---|---|
| Before | 592, 1,390, 1,155 | |
| A coded block begins with a refill, so that few are needed where they cannot be predicted | 598, 1,402, 1,168 | 0.99, 0.98, 0.975 |
| Places are gathered in a mask, two flags share a poll, and a block without coefficients costs no call | 538, 1,279, 1,077 | |
| Two blocks of luma are transformed at once, unless the second is predicted from the first | 526, 1,258, 987 | All three changes: 0.96, 0.96, 0.91 |

Of two clips that had not been looked at, a phone's in 4K took 0.945 of its time, and one of 6 Mbit/s with B-frames 1.00.

A flag now takes 39 instructions. I guessed that its chain of 11 cycles was the limit, and replaced the machine of nodes by loading both next contexts ahead, which makes a chain of 8 or 9. That had 58 instructions,
and took 1.01 to 1.02 of the time. It was not committed.

The search for zeros of [5606](5606-noticed-damage-was-painted-over.md) is 0.3% of a preview's profile, so it stays as it is. No other fix of that time shows in the profile of a clip in an MP4, where the least entry was 0.1%.
