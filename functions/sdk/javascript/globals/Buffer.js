// Node's Buffer. The package lacks base64url, and converts UTF-8 in JavaScript, which the runtime does a hundred times as fast.

import { Buffer } from "buffer";
import { bytesOf, host } from "../host.js";

const { from } = Buffer;
const { toString } = Buffer.prototype;

/** @type {(encoding: unknown) => boolean} */
const isUtf8 = (encoding) => encoding === undefined || encoding === "utf8" || encoding === "utf-8";

Object.assign(Buffer, {
  /** @type {(value: unknown, encoding?: string | number, length?: number) => Buffer} */
  from(value, encoding, length) {
    if (typeof value === "string" && isUtf8(encoding)) return from(bytesOf(value).buffer);
    return Reflect.apply(from, Buffer, [value, encoding === "base64url" ? "base64" : encoding, length]);
  },
});

/** @type {(this: Buffer, encoding?: BufferEncoding, start?: number, end?: number) => string} */
Buffer.prototype.toString = function (encoding, start = 0, end = this.length) {
  if (isUtf8(encoding)) return host.decodeUtf8(this.subarray(Math.max(start, 0), Math.max(end, 0)), false);
  if (encoding !== "base64url") return toString.call(this, encoding, start, end);
  return toString.call(this, "base64", start, end).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
};

Object.assign(globalThis, { Buffer });
