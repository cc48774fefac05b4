// Where the gallery keeps things. An item has the same key, its id, in each bucket.

/** A browser's upload waits here until it is known to be a photo or a clip. */
export const UPLOADS = "gallery-uploads";

/** These two are private, since an original may say where it was taken. A clip's poster is kept as a photo. */
export const PHOTOS = "gallery-photos";
export const CLIPS = "gallery-clips";

/** Anybody may read this one. */
export const SIZES = "gallery-sizes";

/** The sides of the square tiles, in pixels. They are saved in this order, so an item is complete once it has the last. */
export const SIDES = [240, 480, 720];

export const isClip = (id) => id.endsWith("-clip");
export const bucketOf = (id) => (isClip(id) ? CLIPS : PHOTOS);
export const tileKey = (side, id) => `${side}/${id}.webp`;
export const downloadKey = (id) => `mp4/${id}.mp4`;
