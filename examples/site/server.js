// Serves the page and its small API. It has no accounts: a real site would check who is asking before it signs a form.
//
// Usage: node server.js SITE.json [MODERATING_FUNCTION]
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { Gallery } from "./gallery.js";

const SORT_INTERVAL_MS = 10_000;

const site = JSON.parse(await readFile(process.argv[2], "utf8"));
const gallery = new Gallery({ ...site, moderate: process.argv[3] });

const json = async (value) => ({ type: "application/json", body: JSON.stringify(await value) });
const file = async (name, type) => ({ type, body: await readFile(new URL(`public/${name}`, import.meta.url)) });

const UPLOAD = "(\\d{13}-[0-9a-f]{16})";
const ID = "(\\d{13}-[0-9a-f]{16}-(?:photo|clip))";
/** @type {[string, (part: string) => Promise<{status?: number, type?: string, body: string | Buffer}>][]} */
const ROUTES = [
  ["GET /", () => file("index.html", "text/html")],
  ["GET /style\\.css", () => file("style.css", "text/css")],
  ["GET /(page|player|upload)\\.js", (name) => file(`${name}.js`, "text/javascript")],
  ["GET /hls\\.js", () => file("../node_modules/hls.js/dist/hls.light.mjs", "text/javascript")],
  ["GET /api/node", () => json(gallery.node())],
  ["POST /api/uploads", () => json(gallery.uploads.newForm())],
  [`GET /api/uploads/${UPLOAD}`, (upload) => json(gallery.progress(upload))],
  [`GET /api/items(?:\\?after=${ID})?`, (after) => json(gallery.page(after))],
  [`GET /api/items/${ID}/facts`, (id) => json(gallery.facts(id))],
];

/** @param {import("node:http").IncomingMessage} request */
async function answer({ method, url }) {
  for (const [pattern, action] of ROUTES) {
    const match = new RegExp(`^${pattern}$`).exec(`${method} ${url}`);
    if (match) return action(match[1]);
  }
  return { status: 404, body: "There is no such page." };
}

const { hostname, port } = new URL(site.origin);
const server = createServer(async (request, response) => {
  const { status = 200, type = "text/plain", body } = await answer(request).catch((error) => {
    console.error(`${request.method} ${request.url}: ${error.message}`);
    return { status: 503, type: "text/plain", body: "The cluster did not answer." };
  });
  response.writeHead(status, { "Content-Type": `${type}; charset=utf-8`, "Cache-Control": "no-store" }).end(body);
});
server.on("error", (error) => {
  console.error(`The gallery cannot be served at ${site.origin}, so choose another port: ${error.message}`);
  process.exit(1);
});
server.listen(Number(port || 80), hostname, () => console.log(`The gallery is at ${site.origin}`));

for (;;) {
  await gallery.uploads.sortAll().catch((error) => console.error(`Uploads could not be listed: ${error.message}`));
  await sleep(SORT_INTERVAL_MS);
}
