"""Starts a workflow from the console in Chromium and cancels it, and then retries the one that has failed.

Usage: DRIFTWOOD_TOKEN=... console_workflows.py NODE_URL FUNCTION ARGUMENTS FAILED_ID
"""

import json
import os
import sys

from browser import chromium


def press(browser, selector):
    found = f"document.querySelector({json.dumps(selector)})"
    browser.until(f"{found} && ({found}.click(), true)")


def main(node, function, arguments, failed):
    with chromium() as browser:
        browser.open_console(node)
        browser.enter("#login", os.environ["DRIFTWOOD_TOKEN"])
        browser.evaluate(f"document.querySelector('[name=arguments]').value = {json.dumps(arguments)}")
        browser.enter("#workflows-panel form", function)
        press(browser, "[data-method=DELETE][data-path*=console-]")
        press(browser, "dialog[open] [value=cancel]")
        browser.until("!document.querySelector('[data-path*=console-]')")
        press(browser, f"[data-path$='{failed}/retry']")
        browser.until(f"!document.querySelector('[data-path$=\"{failed}/retry\"]')")


if __name__ == "__main__":
    main(*sys.argv[1:])
