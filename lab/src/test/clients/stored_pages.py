"""Opens URLs in Chromium, in the tab in which the owner has just used the console, and reports on each as a line of JSON.

Usage: DRIFTWOOD_TOKEN=... stored_pages.py NODE_URL URL...

A URL that follows the word "embedded:" is shown as a picture in a page of another site.
"""

import html
import http.server
import json
import os
import sys
import threading
import time
import urllib.parse

from browser import PATIENCE_SECONDS, chromium

# The DevTools protocol evaluates this inside the page even where the page's own scripts may not run. So it sees all that a
# script would have seen, had one run.
REPORT = """JSON.stringify({
  script_ran: document.documentElement.hasAttribute("ran"),
  origin: window.origin,
  picture_width: document.images[0]?.naturalWidth ?? 0,
  seconds: document.querySelector("video")?.duration ?? 0,
})"""
LOADED = """!window.previous && document.readyState == "complete"
  && [...document.querySelectorAll("video")].every(player => player.readyState > 0 || player.networkState == player.NETWORK_NO_SOURCE)"""
STORED = "JSON.stringify([{...sessionStorage}, {...localStorage}, document.cookie, window.name, history.state, location.href])"


class OtherSite(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(f'<img src="{html.escape(urllib.parse.unquote(self.path[1:]))}">'.encode())

    def log_message(self, *_):
        pass


def visit(browser, url):
    browser.evaluate("window.previous = true")
    failure = browser.call("Page.navigate", url=url).get("errorText")
    if failure not in (None, "net::ERR_ABORTED"):  # That is how a download ends a navigation.
        sys.exit(f"{url} gave {failure}")
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not failure and not browser.evaluate(LOADED):
        if time.monotonic() > deadline:
            sys.exit(f"{url} never loaded")
        time.sleep(0.05)
    return {"script_ran": False, "origin": "null", "downloaded": True} if failure else json.loads(browser.evaluate(REPORT))


def main(node, *urls):
    token = os.environ["DRIFTWOOD_TOKEN"]
    site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), OtherSite)
    threading.Thread(target=site.serve_forever, daemon=True).start()
    with chromium() as browser:
        browser.call("Browser.setDownloadBehavior", behavior="deny")
        browser.call("Page.navigate", url=node + "/console")
        browser.wait_for("token")
        browser.enter("#login", token)
        browser.wait_for("replicas")
        print(json.dumps({"token_is_stored": token in browser.evaluate(STORED)}))
        for url in urls:
            if url.startswith("embedded:"):
                url = f"http://127.0.0.1:{site.server_port}/{urllib.parse.quote(url.removeprefix('embedded:'))}"
            print(json.dumps(visit(browser, url)))


if __name__ == "__main__":
    main(*sys.argv[1:])
