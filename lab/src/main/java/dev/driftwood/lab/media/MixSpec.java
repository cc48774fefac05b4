package dev.driftwood.lab.media;

import dev.driftwood.tooling.CommandException;

/** The traffic over a corpus. The first four are weights. With phones, a quarter of the thumbnails are of HEIC. */
public record MixSpec(
        int thumbnails,
        int previews,
        int transcodes,
        int contactSheets,
        double zipfExponent,
        int minLiveStateKib,
        int maxLiveStateKib,
        MediaProfile profile) {
    public static final MixSpec REFERENCE = new MixSpec(70, 10, 10, 10, 0.9, 16, 256, MediaProfile.REFERENCE);
    public static final MixSpec PHONES = new MixSpec(80, 10, 5, 5, 0.9, 16, 256, MediaProfile.PHONES);
    public static final MixSpec REAL = new MixSpec(80, 10, 5, 5, 0.9, 16, 256, MediaProfile.REAL);

    public MixSpec {
        if ((thumbnails | previews | transcodes | contactSheets) <= 0) {
            throw new CommandException("a mix's weights must not be negative, and one must be positive");
        }
        if (zipfExponent < 0 || minLiveStateKib < 0 || minLiveStateKib > maxLiveStateKib) {
            throw new CommandException("a mix needs a Zipf exponent from 0, and a range of live state from 0");
        }
    }

    public MixSpec withWeights(int thumbnails, int previews, int transcodes, int contactSheets) {
        return new MixSpec(
                thumbnails,
                previews,
                transcodes,
                contactSheets,
                zipfExponent,
                minLiveStateKib,
                maxLiveStateKib,
                profile);
    }
}
