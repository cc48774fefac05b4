# Guests stay without WebAssembly SIMD

> Decision, [continuations](areas/continuations.md). Should guests have WebAssembly SIMD? No. It gained a quarter at most, and lost on two workloads of three. Superseded by [1660](1660-vectors-through-the-runtime.md).

## The problem

Codecs spend most of their time in loops that vector instructions speed up. Today a module is scalar, and the native engine has
clang [vectorise its counted loops](60-a-loop-is-checked-before-it-starts.md) after wasm2c. The alternative is to let modules use
WebAssembly's 128-bit SIMD. The JVM engine cannot compile that, and neither can Debian 12's wasm2c, so it would have to gain a lot.

## The experiment

One program runs three workloads on the code that the shipped functions use: our inverse DCT on the blocks of ten photos, the
resizer on ten planes of 12 megapixels, and dav1d on 30 frames of 1080p. It was built with and without `-msimd128`, and
translated by wabt 1.0.39 with SIMDe. Every build gave the same checksums. The commit "scripts: remove the experiment with
WebAssembly SIMD, which gained too little" removed it.

Times are CPU ms, the best of five and of three, in two rounds on a busy host.

| | Inverse DCT | Resizer | AV1 |
|---|---|---|---|
| **Scalar module on our engine** | **132, 140** | **72, 69** | **767, 744** |
| SIMD module, with a check at each access | 110, 133 | 120, 150 | 1,120, 1,073 |
| SIMD module with no checks at all, as guard pages would allow | 100, 104 | 115, 138 | 802, 961 |
| Scalar module, with a check at each access | 535, 645 | 520, 580 | 2,167, 2,295 |
| Scalar module with no checks | 132, 142 | 132, 150 | 700, 857 |
| Native C with AVX2, and dav1d's own assembly | 48, 57 | 116, 140 | 116, 129 |
| Scalar module on the JVM engine, first call | 775 | 1,203 | 6,064 |

Against plain wasm2c, SIMD is two to five times as fast, which is the comparison that is usually quoted. But nearly all of that
comes from making fewer bounds checks and from vectorising at all, and our engine does both already. It also uses vectors of
256 bits, where a SIMD module is held to 128. So SIMD wins up to a quarter on the DCT, and loses on the other two. We do not
know why our resizer beats even its native build.

We had expected AV1 to gain most. It does not, because what makes dav1d fast is its assembly, and it has none for WebAssembly.
A compiler finds the same loops either way. Kernels written by hand with SIMD's saturating and widening operations could do
better than either. We did not write any, so that remains unmeasured.

## The choice

Modules stay scalar. There is one module for both engines, a function runs from the moment that it is deployed even where there
is no compiler, and the sandbox keeps resting on one known version of wasm2c. Where a codec is slow, we
[rewrite the loop](90-loops-that-stand-in-for-assembly.md) so that it vectorises.

The cost is that a user's module that was built with SIMD is refused and must be built again, and that AV1 stays about six times
as costly as native code.
