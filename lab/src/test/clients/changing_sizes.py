"""Plays a stream in Chromium with a change of size at every segment, and prints as JSON how each player ended.

Usage: changing_sizes.py FOLDER

The folder has hls.js, master.m3u8, and the variants 0.m3u8 and 1.m3u8, whose segments are VARIANT-NUMBER.ts.
"""

import contextlib
import functools
import http.server
import json
import re
import sys
import threading
from pathlib import Path

from browser import chromium

PAGE = """<video muted></video><script src="hls.js"></script><script>
const video = document.querySelector("video"), [player, first] = location.search.slice(1).split("-");
const taken = new Set();
let seeks = 0;
const report = end => document.body.append(JSON.stringify({ end, at: video.currentTime, seeks, sizes: taken.size }));
video.onended = () => report("ended");
video.onerror = () => report(video.error.message);
video.defaultPlaybackRate = 4;
if (player === "chromium") {
  video.onseeking = () => seeks++;
  video.src = `mixed-${first}.m3u8`;
} else {
  const hls = new Hls({ startLevel: +first });
  hls.on(Hls.Events.FRAG_LOADED, (_, { frag }) => { taken.add(frag.level); hls.loadLevel = 1 - frag.level; });
  hls.on(Hls.Events.ERROR, (_, error) => (error.fatal || error.details === "bufferSeekOverHole") && report(error.details));
  hls.loadSource("master.m3u8");
  hls.attachMedia(video);
}
video.autoplay = true;
</script>"""


def mix(folder: Path, first: int) -> None:
    """Chromium's own player cannot be told to change. When it does, it goes on with the other variant's next number."""
    playlist = (folder / "0.m3u8").read_text()
    mixed = re.sub(r"0-(\d+)\.ts", lambda link: f"{(first + int(link[1])) % 2}-{link[1]}.ts", playlist)
    (folder / f"mixed-{first}.m3u8").write_text(mixed)


class Files(http.server.SimpleHTTPRequestHandler):
    extensions_map = {".m3u8": "application/vnd.apple.mpegurl", ".ts": "video/mp2t"}

    def handle(self) -> None:
        """A player hangs up on a segment that it no longer wants, and the server's complaint would spoil the JSON."""
        with contextlib.suppress(ConnectionError):
            super().handle()

    def log_message(self, format: str, *arguments: object) -> None:
        pass


def main(folder: Path) -> None:
    (folder / "index.html").write_text(PAGE)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Files, directory=folder))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    endings = {}
    with chromium() as browser:
        for first in (0, 1):
            mix(folder, first)
            for player in ("chromium", "hlsjs"):
                browser.evaluate("document.body.replaceChildren()")
                browser.call("Page.navigate", url=f"http://127.0.0.1:{server.server_port}/?{player}-{first}")
                shown = browser.wait_for('"end"')
                endings[f"{player}-{first}"] = json.JSONDecoder().raw_decode(shown.strip())[0]
    print(json.dumps(endings))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
