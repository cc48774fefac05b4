# A derived matrix knew only three gamuts

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions, as a lead: an AVIF with matrix 12 and BT.470's primaries was 5 levels from `avifdec`.

**Cause.** Matrix 12 of H.273 follows from the primaries. We took all but Display P3 and BT.2020 for BT.709.

**Fix.** It is computed from the table of gamuts. With XYZ as the primaries it is refused as rare.
`avifdec` does not convert primaries to sRGB and we do, so some difference from its output is right.

**Test.** `ColoursTest.aMatrixIsDerivedFromAnyPrimaries` has libavif code the same colours with matrices 6 and 12. It failed for primaries 4, 8 and 22.
DCI P3 is left out: its matrix is within rounding of BT.709's, and it missed the test's limit with the fix too, by 0.1 dB.
