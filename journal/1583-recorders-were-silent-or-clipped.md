# A recorder's WAV came out silent, or clipped

> Bug, [media](areas/media.md).

## Silent

A WAV that names no speakers got FFmpeg's default layout. For 3, 6, 7 and 8 channels that has a subwoofer, which a downmix leaves out. It now gets the layouts in which
every channel is heard, which were already there for speakers that cannot be mixed. So does a layout with overhead speakers, which the converter dropped too.
A true 5.1 file without names now has its subwoofer in the mix, which is the smaller harm.

## Clipped

Floats were cut to 16 bits. At +6 dB the third harmonic was 23% of the tone.

| Option | Why not |
|---|---|
| Floats all the way to the encoder | It only moves the clipping into every player that has 16 bits, and changes the bytes of every lossy source's excerpt |
| Find the excerpt's peak, and scale all of it | A second pass, and one bang turns the whole excerpt down |
| **A limiter before the conversion** | Chosen. One pass, and sound within full scale keeps its bytes |

Only the last was built. Its gain drops at once, holds while peaks stay near full scale, and recovers within about two seconds. A steady tone therefore gets a constant gain:
the third harmonic is under 1% at 1.2, 2 and 100 times full scale. It has no look-ahead, so the first quarter of a wave is flattened.

Loud MP3 and AAC overshoot full scale by themselves, and limiting that would change ordinary music. So for lossy formats it begins at +3 dB.
