"""Watches the console in Chromium while its replies are late and its node dies, and prints as JSON what it shows.

Usage: DRIFTWOOD_TOKEN=... console_faults.py NODE_URL FAILED_INVOCATION_ID NODE_PID
"""

import json
import os
import signal
import sys

from browser import chromium


def main(node, invocation, pid):
    with chromium() as browser:
        def text(selector):
            return browser.evaluate(f"document.querySelector('{selector}').innerText")

        browser.open_console(node, width=375)
        browser.enter("#login", "\u201ca token\u201d")
        browser.wait_for("curly quotes")
        browser.enter("#login", os.environ["DRIFTWOOD_TOKEN"])
        browser.until("document.querySelector('#failed a')")
        browser.wait_for("one more failure can stop")
        browser.wait_for("No call has been counted")
        seen = {"page": text("body")}

        browser.evaluate("window.link = document.querySelector('#failed a'); link.focus()")
        browser.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
        browser.until("!link.isConnected")
        seen["focus"] = browser.evaluate("document.activeElement.title")

        browser.hold_reply("/v1/invocations/")
        browser.enter("#lookup", "another")
        browser.enter("#lookup", f" {invocation} ")
        browser.wait_for("sample failed")
        browser.release_reply()
        seen["journey"] = text("#journey")
        seen["width"] = browser.evaluate("document.documentElement.scrollWidth")

        os.kill(int(pid), signal.SIGKILL)
        browser.until("[...document.querySelectorAll('.stale')].every(note => note.textContent)")
        print(json.dumps({**seen, "header": text("header")}))


if __name__ == "__main__":
    main(*sys.argv[1:])
