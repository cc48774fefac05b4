"""Uses the console in Chromium as a person would, and prints the text that the page ends up showing.

Usage: DRIFTWOOD_TOKEN=... browser.py NODE_URL INVOCATION_ID [SCREENSHOT.png]
"""

import base64
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time

PATIENCE_SECONDS = 120


class Browser:
    """Speaks the DevTools protocol over a pair of pipes, which needs no library and no port."""

    def __init__(self, profile):
        flags = f"--headless --no-sandbox --disable-background-networking --user-data-dir={profile}"
        self.process = subprocess.Popen(
            f"exec chromium {flags} --remote-debugging-pipe 3<&0 4>&1 </dev/null >/dev/null 2>&1",
            shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.ids, self.received, self.session = itertools.count(1), b"", {}
        tab = self.call("Target.createTarget", url="about:blank")
        self.session = self.call("Target.attachToTarget", flatten=True, **tab)

    def call(self, method, **params):
        request = {"id": next(self.ids), "method": method, "params": params, **self.session}
        self.process.stdin.write(json.dumps(request).encode() + b"\0")
        while True:
            while b"\0" not in self.received:
                self.received += self.process.stdout.read(1 << 16) or sys.exit("Chromium has gone")
            message, self.received = self.received.split(b"\0", 1)
            reply = json.loads(message)
            if reply.get("id") == request["id"]:
                return reply.get("result", {})

    def evaluate(self, expression):
        return self.call("Runtime.evaluate", expression=expression).get("result", {}).get("value")

    def wait_for(self, text):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while text not in (shown := self.evaluate("document.body.innerText") or ""):
            if time.monotonic() > deadline:
                sys.exit(f"the page never showed {text!r}, only:\n{shown}")
            time.sleep(0.1)
        return shown

    def until(self, condition):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not self.evaluate(f"Boolean({condition})"):
            if time.monotonic() > deadline:
                sys.exit(f"never {condition}, only:\n{self.evaluate('document.body.innerText')}")
            time.sleep(0.1)

    def hold_reply(self, path):
        """The next fetch of an address with this in it gets its reply only at release_reply."""
        self.evaluate("""(path => {
            const real = fetch;
            window.release = null;
            window.fetch = async (url, options) => {
                if (!String(url).includes(path)) return real(url, options);
                window.fetch = real;
                const reply = await real(url, options), body = await reply.json();
                await new Promise(resolve => window.release = resolve);
                return {ok: reply.ok, status: reply.status, json: async () => body};
            };
        })""" + f"({json.dumps(path)})")

    def release_reply(self):
        """The page needs only microtasks to act on it, and those run before the next call."""
        self.until("window.release")
        self.evaluate("window.release()")

    def open_console(self, node, width=1200):
        self.call("Emulation.setDeviceMetricsOverride", width=width, height=900, deviceScaleFactor=1, mobile=False)
        self.call("Page.navigate", url=node + "/console")
        self.wait_for("token")

    def enter(self, form, text):
        self.evaluate(f"document.querySelector('{form} input').select()")
        self.call("Input.insertText", text=text)
        self.evaluate(f"document.querySelector('{form} button').click()")


@contextlib.contextmanager
def chromium():
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        browser = Browser(profile)
        try:
            yield browser
        finally:
            browser.process.terminate()
            browser.process.wait()


def main(node, invocation, screenshot=None):
    with chromium() as browser:
        browser.open_console(node)
        browser.enter("#login", "a guess")
        browser.wait_for("not a token")
        browser.enter("#login", os.environ["DRIFTWOOD_TOKEN"])
        browser.wait_for("replicas")
        browser.enter("#lookup", invocation)
        print(browser.wait_for("Resumed on"))
        print("dots:", browser.evaluate("document.querySelectorAll('#journey circle').length"))
        if screenshot:
            time.sleep(5)  # Loads are the difference between two refreshes.
            image = browser.call("Page.captureScreenshot", captureBeyondViewport=True)["data"]
            with open(screenshot, "wb") as file:
                file.write(base64.b64decode(image))


if __name__ == "__main__":
    main(*sys.argv[1:])
