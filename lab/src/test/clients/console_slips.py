"""Gives the console made-up replies in Chromium, clicks as a pointer does, and fails if it says or does the wrong thing.

Usage: DRIFTWOOD_TOKEN=... console_slips.py NODE_URL
"""

import json
import os
import sys

from browser import Browser, chromium

# Replies about workflows are made up, and those about the cluster and its calls are edited.
REPLIES = """(() => {
    const real = fetch, made = (id, state, more) => ({id, state, run: "r", function: "f", arguments: {}, started: 0, steps: 1,
        children: 0, error: {code: "trap"}, ...more});
    Object.assign(window, {made, sent: [], calls: 0, isDown: false, older: [made("old", "failed"), made("done", "succeeded")],
        newest: [made("a", "failed"), made("b", "cancelled", {children: 91, children_ended: 91, children_failed: 90})]});
    const reply = body => ({ok: true, status: 200, json: async () => structuredClone(body)});
    window.fetch = async (url, request) => {
        if (request.method) return sent.push(`${request.method} ${url}`), newest[0].state = "running", reply({});
        if (url.includes("from=")) return reply({workflows: older, unreachable_shards: 0});
        if (url.includes("workflows") && isDown) return reply({workflows: [], unreachable_shards: 9});
        if (url.includes("workflows")) return reply({workflows: newest, next: "n", unreachable_shards: 0});
        const body = await (await real(url, request)).json(), series = [0, calls];
        if (url.endsWith("cluster")) body.availability.shards = isDown ? 0 : body.shards;
        if (url.endsWith("activity")) body.bucket_bytes = isDown ? {_system: 0} : {photos: 1024};
        if (url.endsWith("statistics")) Object.assign(body, {last_minute: "2030-01-01T00:00:00Z", silent_nodes: [], functions: [{name: "f",
            minutes: {succeeded: series, failed: [0, 0], refused: [0, 0], mean_wait_ms: [0, 0]},
            last_hour: {succeeded: 0, failed: 0, refused: 0}}]});
        return reply(body);
    };
})()"""


def click(browser: Browser, selector: str, count: int = 1) -> None:
    found = f"document.querySelector({json.dumps(selector)})"
    browser.until(found)
    browser.evaluate(f"{found}.dispatchEvent(new MouseEvent('click', {{detail: {count}, bubbles: true, cancelable: true}}))")


def change(browser: Browser, statement: str) -> None:
    browser.evaluate(f"{statement}; document.dispatchEvent(new Event('visibilitychange'))")


def expect_sent(browser: Browser, *requests: str) -> None:
    sent = json.loads(browser.evaluate("JSON.stringify(sent)"))
    if sent != list(requests):
        sys.exit(f"it sent {sent}, and not {requests}")


def main(node: str) -> None:
    with chromium() as browser:
        browser.open_console(node)
        browser.evaluate(REPLIES)
        browser.enter("#login", os.environ["DRIFTWOOD_TOKEN"])
        browser.wait_for("1 of 91")
        browser.until("document.querySelector('[data-path$=\"old/retry\"]')")

        retry, cancel = "POST /v1/workflows/a/retry?run=r", "DELETE /v1/workflows/a?run=r"
        click(browser, "[data-path$='a/retry']")
        click(browser, "[data-method=DELETE]", count=2)
        expect_sent(browser, retry)

        click(browser, "[data-method=DELETE]")
        change(browser, "newest.unshift(made('newer', 'running'))")
        browser.wait_for("newer")
        expect_sent(browser, retry)
        click(browser, "dialog[open] [value=cancel]")
        browser.until("sent.length > 1")
        expect_sent(browser, retry, cancel)

        browser.evaluate("document.querySelector('[name=function]').value = 'f'")
        for count in 1, 2:
            click(browser, "#workflows-panel form button", count)
        expect_sent(browser, retry, cancel, "POST /v1/functions/f/workflows")

        browser.until("(calls += 5, parseFloat(document.querySelector('#functions td:nth-child(5)').innerText) > 0)")

        browser.wait_for("photos")
        change(browser, "isDown = true")
        browser.wait_for("the workflows are unknown")
        page = browser.wait_for("sizes are unknown")
        if "photos" not in page or "newer" not in page:
            sys.exit(f"the last figures are gone:\n{page}")


if __name__ == "__main__":
    main(*sys.argv[1:])
