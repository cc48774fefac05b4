package dev.driftwood.lab.media;

/** Which media a corpus holds, and what a mix asks of it. docs/goodput.md describes them. */
public enum MediaProfile {
    /** The cheap case of each function. It never changes, so that figures from different commits compare. */
    REFERENCE,

    /** What phones record, at the sizes and times that a photo and clip platform asks for. */
    PHONES,

    /** The same jobs, on files that match those of real phones in what decides their cost. */
    REAL
}
