// Requests to other services, the secrets in them, and the attributes of a write.

import { StoreError } from "./errors.js";
import { bytesOf, host, requireName, requireOptions } from "./host.js";

const NO_OBJECT = -1;

// It stands for a value that the script never has, so it must not pass for text.
class Secret {
  /** @param {string} name */
  constructor(name) {
    this.name = requireName(name, "a secret's name");
    if (name === "") throw new TypeError("a secret needs a name");
  }

  [Symbol.toPrimitive]() {
    throw new TypeError('a secret is not text. Give a header a list instead, as in ["Bearer ", driftwood.secret(NAME)]');
  }

  toJSON() {
    throw new TypeError("a secret can be sent only in a header");
  }
}

/** @type {(name: string) => Secret} */
export const secret = (name) => new Secret(name);

/** @type {(fields: string[]) => Uint8Array} */
const packed = (fields) => bytesOf(fields.map((field) => `${field}\0`).join(""));

/** @type {(pairs: unknown, what: string) => [string, any][]} */
function entriesOf(pairs = {}, what) {
  if (pairs?.constructor !== Object) throw new TypeError(`${what} must be a plain object`);
  return Object.entries(pairs).map(([name, value]) => [requireName(name, `a name in ${what}`), value]);
}

/** @type {(header: [string, any]) => string[]} */
function partsOf([name, value]) {
  if (name === "") throw new TypeError("a header needs a name");
  return [value].flat().flatMap((part, index) => {
    const label = index === 0 ? name : "";
    return part instanceof Secret ? [label, "", part.name] : [label, requireName(part, `the header ${name}`), ""];
  });
}

/** @type {(fields: string[]) => Record<string, string>} */
function headersIn(fields) {
  const headers = Object.create(null);
  for (let at = 0; at + 1 < fields.length; at += 2) {
    const name = fields[at].toLowerCase();
    headers[name] = name in headers ? `${headers[name]}, ${fields[at + 1]}` : fields[at + 1];
  }
  return headers;
}

/**
 * @param {(body: unknown) => number | undefined} descriptorOf an object that is open
 * @param {string | {href: string}} url
 * @param {{method?: string, headers?: object, body?: any, afterCommit?: boolean}} [options]
 */
export function fetch(descriptorOf, url, options) {
  const { method = "GET", headers, body = "", afterCommit = false } = requireOptions(options, "method", "headers", "body", "afterCommit");
  if (typeof afterCommit !== "boolean") throw new TypeError("afterCommit must be true or false");
  const head = packed([
    requireName(method, "the method").toUpperCase(),
    requireName(typeof url === "object" ? url?.href : url, "the URL"),
    ...entriesOf(headers, "the headers").flatMap(partsOf),
  ]);
  const object = descriptorOf(body) ?? NO_OBJECT;
  const [status, headLength, reply] = host.fetch(head, bytesOf(object === NO_OBJECT ? body : ""), object, afterCommit);
  const fields = host.decodeUtf8(reply.subarray(0, headLength), false).split("\0");
  const bytes = () => reply.slice(headLength);
  const text = () => host.decodeUtf8(reply.subarray(headLength), false).replace(/^\ufeff/, "");
  if (status === 0) throw new StoreError(fields[0], text());
  return { status, ok: status >= 200 && status < 300, headers: headersIn(fields), bytes, text, json: () => JSON.parse(text()) };
}

/** @type {(options: {contentType?: string, cacheControl?: string, metadata?: object, tags?: object}) => Uint8Array} */
export function attributesOf({ contentType, cacheControl, metadata, tags }) {
  const pairs = [
    ...Object.entries({ "content-type": contentType, "cache-control": cacheControl }).filter(([, value]) => value !== undefined),
    ...entriesOf(metadata, "the metadata").map(([name, value]) => [`x-amz-meta-${name}`, value]),
    ...entriesOf(tags, "the tags").map(([key, value]) => [`tag:${key}`, value]),
  ];
  return packed(pairs.flatMap(([name, value]) => [name, requireName(value, name === "content-type" ? "the content type" : name)]));
}
