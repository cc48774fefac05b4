"""Opens the console in Chromium, and prints its text once that includes some words.

Usage: DRIFTWOOD_TOKEN=... console_text.py NODE_URL WORDS
"""

import os
import sys

from browser import chromium

if __name__ == "__main__":
    with chromium() as browser:
        browser.open_console(sys.argv[1])
        browser.enter("#login", os.environ["DRIFTWOOD_TOKEN"])
        print(browser.wait_for(sys.argv[2]))
