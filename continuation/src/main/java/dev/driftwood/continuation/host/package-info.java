/**
 * What a function can import, WASI and the SDK's calls, and the values that it owns outside its memory. It knows no
 * engine, and nothing of how a guest is paused.
 *
 * <p>Every host call can be <em>repeated</em>. It checks its pointers, and then asks {@code EffectSuspender} for what it needs.
 * If the answer is not there yet, the call is thrown out before it has changed anything, and is made again, perhaps in
 * another process, once it is. So host calls are straight-line code. One that needs several answers finds the earlier ones in {@code ObjectNameLookUps}.
 *
 * <p>Files are the {@code Inode}s of two file systems, the store and the scratch folder, between which {@code PathResolver} chooses. {@code WriteBehind} decides when they are saved.
 */
package dev.driftwood.continuation.host;
