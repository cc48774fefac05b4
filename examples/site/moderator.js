// A moderation service of the simplest kind. It refuses the files whose SHA-256 is in a list, as `sha256sum` prints it.
//
// Usage: MODERATOR_TOKEN=... node moderator.js BLOCKLIST
import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";

const blocklist = process.argv[2];

/** @param {import("node:http").IncomingMessage} request */
async function judge(request) {
  const hash = createHash("sha256");
  for await (const chunk of request) hash.update(chunk);
  if (request.headers.authorization !== `Bearer ${process.env.MODERATOR_TOKEN}`) return { status: 401 };
  const blocked = (await readFile(blocklist, "utf8")).toLowerCase();
  return { status: 200, allowed: !blocked.includes(hash.digest("hex")) };
}

const server = createServer(async (request, response) => {
  const verdict = await judge(request).catch(() => ({ status: 500 }));
  response.writeHead(verdict.status, { "Content-Type": "application/json" }).end(JSON.stringify(verdict));
});
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${Object(server.address()).port}`));
