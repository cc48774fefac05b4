"""Drops files on the example site in Chromium, and prints as JSON what a visitor then sees.

Usage: example_site.py SITE_URL FILE...
"""

import json
import sys
import time

from browser import PATIENCE_SECONDS, chromium


def until(browser, condition):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not browser.evaluate(f"Boolean({condition})"):
        if time.monotonic() > deadline:
            sys.exit(f"never {condition}, only:\n{browser.evaluate('document.body.innerText')}")
        time.sleep(0.1)


def each(browser, selector, member):
    values = f"[...document.querySelectorAll('{selector}')].map(element => element.{member})"
    return json.loads(browser.evaluate(f"JSON.stringify({values})"))


def visit(browser, site):
    browser.call("Page.navigate", url=site)
    until(browser, "document.querySelector('#gallery img') || document.body.innerText.includes('Nothing is here')")


def drop(browser, files):
    data = {"items": [], "files": files, "dragOperationsMask": 1}
    for step in "dragEnter", "dragOver", "drop":
        browser.call("Input.dispatchDragEvent", type=step, x=200, y=180, data=data)
    until(browser, "document.querySelector('#uploads li')")


def settle(browser):
    until(browser, "!document.querySelector('#uploads li:not(.failed)')")
    until(browser, "[...document.querySelectorAll('#gallery img')].every(image => image.naturalWidth)")


def enlarge(browser, tile):
    browser.evaluate(f"document.querySelector('dialog').close(); document.querySelector('#gallery {tile}').click()")
    until(browser, "document.querySelector('#view-url').textContent && document.querySelector('#facts').textContent")
    return browser.evaluate("document.querySelector('dialog').innerText")


def main(site, *files):
    with chromium() as browser:
        browser.call("Emulation.setDeviceMetricsOverride", width=1200, height=900, deviceScaleFactor=1, mobile=False)
        visit(browser, site)
        drop(browser, files)
        settle(browser)
        errors = each(browser, "#uploads li", "innerText")
        visit(browser, site)
        settle(browser)
        tiles = each(browser, "#gallery img", "currentSrc")
        views = {"photo": enlarge(browser, "button:not(.clip)"), "clip": enlarge(browser, ".clip")}
        browser.evaluate("Object.assign(document.querySelector('video'), { muted: true }).play()")
        until(browser, "document.querySelector('video').ended")
        print(json.dumps({"errors": errors, "tiles": tiles, **views}))


if __name__ == "__main__":
    main(*sys.argv[1:])
