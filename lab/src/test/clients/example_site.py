"""Drops files on the example site in Chromium, and prints as JSON what a visitor then sees.

Usage: example_site.py SITE_URL FILE...
"""

import json
import sys

from browser import chromium


def each(browser, selector, member):
    values = f"[...document.querySelectorAll('{selector}')].map(element => element.{member})"
    return json.loads(browser.evaluate(f"JSON.stringify({values})"))


def visit(browser, site):
    browser.call("Page.navigate", url=site)
    browser.until("document.querySelector('#gallery img') || document.body.innerText.includes('Nothing is here')")


def drop(browser, files):
    data = {"items": [], "files": files, "dragOperationsMask": 1}
    for step in "dragEnter", "dragOver", "drop":
        browser.call("Input.dispatchDragEvent", type=step, x=200, y=180, data=data)
    browser.until("document.querySelector('#uploads li')")


def settle(browser):
    browser.until("!document.querySelector('#uploads li:not(.failed)')")
    browser.until("[...document.querySelectorAll('#gallery img')].every(image => image.naturalWidth)")


def enlarge(browser, tile):
    browser.evaluate(f"document.querySelector('dialog').close(); document.querySelector('#gallery {tile}').click()")
    browser.until("document.querySelector('#view-url').textContent && document.querySelector('#facts').textContent")
    return browser.evaluate("document.querySelector('dialog').innerText")


def view_after_a_late_reply(browser):
    """Opens a clip, whose reply is late, and then a photo. Returns what the large view holds in the end."""
    browser.evaluate("document.querySelector('dialog').close()")
    browser.until("[...document.images].every(image => image.complete)")
    browser.hold_reply("api/node")
    browser.evaluate("document.querySelector('#gallery .clip').click()")
    enlarge(browser, "button:not(.clip)")
    browser.release_reply()
    return each(browser, "#view > *", "tagName")


def rows_after_a_reload(browser, site, file):
    """Leaves the page during an upload. Returns whether it warned, and what it says afterwards."""
    browser.hold_reply("api/uploads")
    drop(browser, [file])
    warned = browser.evaluate("!dispatchEvent(new Event('beforeunload', {cancelable: true}))")
    browser.evaluate("onbeforeunload = null; document.body.replaceChildren()")
    visit(browser, site)
    browser.evaluate("document.body.style.height = '9000px'; scrollTo(0, 2000)")
    tops = each(browser, "#uploads li", "getBoundingClientRect().top")
    return {"warned": warned, "rows": each(browser, "#uploads li", "innerText"), "in_view": min(tops, default=-1) >= 0}


def main(site, *files):
    with chromium() as browser:
        browser.call("Emulation.setDeviceMetricsOverride", width=1200, height=900, deviceScaleFactor=1, mobile=False)
        visit(browser, site)
        drop(browser, files)
        settle(browser)
        errors = each(browser, "#uploads li", "innerText")
        browser.evaluate("document.body.replaceChildren()")
        visit(browser, site)
        settle(browser)
        reloaded = each(browser, "#uploads li", "innerText")
        each(browser, "#uploads button", "click()")
        interrupted = rows_after_a_reload(browser, site, files[0])
        browser.evaluate("scrollTo(0, 0)")
        settle(browser)
        tiles = each(browser, "#gallery img", "currentSrc")
        views = {"photo": enlarge(browser, "button:not(.clip)"), "clip": enlarge(browser, ".clip")}
        browser.evaluate("Object.assign(document.querySelector('video'), { muted: true }).play()")
        browser.until("document.querySelector('video').ended")
        late = view_after_a_late_reply(browser)
        browser.evaluate("history.back()")
        browser.until("document.querySelector('dialog')?.open === false")
        names = each(browser, "#gallery img", "alt")
        seen = {"errors": errors, "tiles": tiles, "names": names, "late": late, "interrupted": interrupted}
        print(json.dumps({**seen, **views, "reloaded": reloaded}))


if __name__ == "__main__":
    main(*sys.argv[1:])
