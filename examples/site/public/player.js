// Plays a clip's HLS playlist. hls.js does that in every browser that has Media Source, and can move to another node meanwhile.

const RETRY = { maxNumRetry: 8, retryDelayMs: 250, maxRetryDelayMs: 2000 };

/** hls.js would not repeat a request that found nobody listening. */
const LOAD_POLICY = {
  default: {
    maxTimeToFirstByteMs: 15_000,
    maxLoadTimeMs: 60_000,
    timeoutRetry: RETRY,
    errorRetry: { ...RETRY, shouldRetry: (_, tries) => tries < RETRY.maxNumRetry },
  },
};

/** With less than this in hand, the player takes the smallest size, which is made soonest. */
const SAFE_BUFFER_SECONDS = 6;
const SEGMENTS_MADE_AHEAD = 2;

/**
 * @param {HTMLVideoElement} video
 * @param {string} path the playlist's signed URL, without a host
 * @param {() => Promise<string>} readyNode
 * @param {() => void} onFailed
 * @returns {Promise<() => void>} what stops it
 */
export async function play(video, path, readyNode, onFailed) {
  const { default: Hls } = await import("hls.js");
  const playlist = (await readyNode()) + path;
  if (!Hls.isSupported()) {
    Object.assign(video, { src: playlist, onerror: onFailed });
    return () => video.pause();
  }
  const atReadyNode = async (url) => (await readyNode()) + url.slice(new URL(url).origin.length);
  const player = new Hls({
    startLevel: 0,
    manifestLoadPolicy: LOAD_POLICY,
    playlistLoadPolicy: LOAD_POLICY,
    fragLoadPolicy: LOAD_POLICY,
    xhrSetup: async (request, url) => request.open("GET", await atReadyNode(url)),
  });
  const limitSize = () => {
    const isSafe = player.mainForwardBufferInfo?.len >= SAFE_BUFFER_SECONDS;
    player.loadLevel = isSafe ? -1 : 0;
  };
  player.on(Hls.Events.FRAG_LOADED, limitSize);
  video.addEventListener("seeking", limitSize);
  // hls.js loads one segment at a time. Asking about the next ones has other cores make them meanwhile.
  player.on(Hls.Events.FRAG_LOADING, (_, { frag }) => {
    const following = player.levels[frag.level].details.fragments.slice(Number(frag.sn) + 1);
    for (const { url } of following.slice(0, SEGMENTS_MADE_AHEAD)) {
      atReadyNode(url)
        .then((address) => fetch(address, { method: "HEAD", mode: "no-cors" }))
        .catch(() => {});
    }
  });
  player.on(Hls.Events.ERROR, (_, { fatal }) => fatal && onFailed());
  player.loadSource(playlist);
  player.attachMedia(video);
  return () => player.destroy();
}
