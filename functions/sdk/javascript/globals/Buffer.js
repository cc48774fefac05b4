// Node's Buffer. The package lacks base64url, writes parts of characters, takes places that are no whole numbers, and converts
// UTF-8 in JavaScript, which the runtime does a hundred times as fast. It stores all text through `write`.

import { Buffer } from "buffer";
import { bytesOf, host, requireInteger, requireString } from "../host.js";

const { alloc, byteLength, concat, from, isEncoding } = Buffer;
const { compare, fill, indexOf, lastIndexOf, toString, write } = Buffer.prototype;

/** @type {(encoding: unknown, name: string) => boolean} */
const is = (encoding, name) => typeof encoding === "string" && encoding.toLowerCase() === name;

/** @type {(encoding: unknown) => boolean} */
const isUtf8 = (encoding) => encoding === undefined || is(encoding, "utf8") || is(encoding, "utf-8");

/** @type {<T>(encoding: T) => T | "base64"} The package's base64 reads both alphabets. */
const forReading = (encoding) => (is(encoding, "base64url") ? "base64" : encoding);

/** @type {(encoding: unknown) => boolean} */
const isBase64 = (encoding) => is(forReading(encoding), "base64");

/** @type {(text: string, encoding: unknown) => string} In base64 and hexadecimal, Node goes by the low byte of each character. */
function digitsIn(text, encoding) {
  if (!isBase64(encoding) && !is(encoding, "hex")) return text;
  const narrow = text.replace(/[\u0100-\uffff]/g, (wide) => String.fromCharCode(wide.charCodeAt(0) & 255));
  return isBase64(encoding) ? narrow : narrow.slice(0, narrow.search(/[^0-9a-f]|$/i) & ~1);
}

Object.assign(Buffer, {
  /** @type {(size: number, value?: string | number, encoding?: BufferEncoding) => Buffer} */
  alloc: (size, value, encoding) => (value ? alloc(size).fill(value, 0, undefined, encoding) : alloc(size)),
  /** @type {(parts: Uint8Array[], length?: number) => Buffer} */
  concat: (parts, length) => concat(parts, length === undefined || parts.length === 0 ? undefined : requireInteger(length, "the length")),
  /** @type {(value: unknown, encoding?: string | number, length?: number) => Buffer} */
  from(value, encoding, length) {
    if (typeof value === "string" && isUtf8(encoding || undefined)) return from(bytesOf(value).buffer);
    return Reflect.apply(from, Buffer, [typeof value === "string" ? digitsIn(value, encoding) : value, forReading(encoding), length]);
  },
  /** @type {(value: string, encoding?: BufferEncoding) => number} */
  byteLength(value, encoding) {
    if (typeof value !== "string") return byteLength(value);
    if (isBase64(encoding)) return (value.replace(/==?$/, "").length * 3) >>> 2;
    return isUtf8(encoding || undefined) ? bytesOf(value).length : byteLength(value, encoding);
  },
  /** @type {(encoding: string) => boolean} */
  isEncoding: (encoding) => isEncoding(forReading(encoding)),
});

/** @type {(encoding: unknown) => boolean} */
const isUtf16 = (encoding) => /^(ucs-?2|utf-?16le)$/i.test(String(encoding));

/** @type {(this: Buffer, text: string, offset?: number | string, length?: number | string, encoding?: string) => number} */
Buffer.prototype.write = function (text, offset, length, encoding) {
  // Without an offset, Node passes over whatever follows.
  if (offset === undefined) return this.write(text, 0);
  if (typeof offset === "string" && length === undefined) [offset, encoding] = [0, offset];
  if (typeof length === "string") [length, encoding] = [undefined, length];
  const left = this.length - requireInteger(offset, "the offset", 0, this.length);
  const most = length === undefined ? left : requireInteger(length, "the length", 0, this.length);
  const room = Math.min(most, left) & (isUtf16(encoding) ? ~1 : ~0);
  if (isUtf8(encoding || undefined)) {
    return new TextEncoder().encodeInto(requireString(text, "the text"), this.subarray(Number(offset), Number(offset) + room)).written;
  }
  return room === 0 ? 0 : Reflect.apply(write, this, [digitsIn(text, encoding), offset, room, forReading(encoding)]);
};

/** @type {(this: Buffer, value: unknown, start?: number | string, end?: number | string, encoding?: string) => Buffer} */
Buffer.prototype.fill = function (value, start, end, encoding) {
  const isText = typeof value === "string";
  if (isText && typeof start === "string") [start, end, encoding] = [0, undefined, start];
  if (start === undefined) [start, end, encoding] = [0, undefined, undefined];
  if (isText && typeof end === "string") [end, encoding] = [undefined, end];
  const last = end === undefined ? this.length : requireInteger(end, "the end", 0, this.length);
  if (requireInteger(start, "the start") >= last) return this;
  return Reflect.apply(fill, this, [isText && value ? Reflect.apply(Buffer.from, Buffer, [value, encoding]) : value, start, last]);
};

/**
 * In UTF-16 the package counts units in place of bytes. Node looks only at whole units, so at even places.
 * @type {(find: Buffer["indexOf"], step: number) => (this: Buffer, value: string | number | Uint8Array, offset?: number | string, encoding?: string) => number}
 */
const searching = (find, step) => function (value, offset, encoding) {
  if (typeof offset === "string") [offset, encoding] = [undefined, offset];
  const asked = Number.isNaN(Number(offset)) ? (step > 0 ? 0 : this.length) : Math.trunc(Number(offset));
  const start = asked < 0 ? asked + this.length : asked;
  const sought = Reflect.apply(Buffer.from, Buffer, typeof value === "string" ? [value, encoding] : [typeof value === "number" ? [value] : value]);
  const whole = isUtf16(encoding) && typeof value !== "number" ? ~1 : ~0, units = sought.subarray(0, sought.length & whole);
  if (sought.length === 0) return Math.max(0, Math.min(start, this.length & whole));
  if (units.length === 0 || sought.length > this.length - (step > 0 ? Math.max(start, 0) : 0)) return -1;
  for (let at = (step > 0 ? Math.max(start, 0) : Math.min(start, this.length)) & whole; at >= 0; at += step) {
    at = find.call(this, units, at);
    if (at < 0 || (at & whole) === at) return at;
  }
  return -1;
};

/** @type {(place: number | undefined) => number} */
const rounded = (place) => requireInteger(Number.isFinite(Number(place)) ? Math.floor(Number(place)) : 0, "a place in a buffer");

Object.assign(Buffer.prototype, {
  indexOf: searching(indexOf, 1),
  lastIndexOf: searching(lastIndexOf, -1),
  /** @type {(this: Buffer, target: Uint8Array, at?: number, start?: number, end?: number) => number} */
  copy(target, at, start, end = this.length) {
    const first = requireInteger(rounded(start), "the start", 0, this.length);
    const count = Math.max(0, Math.min(Math.min(rounded(end), this.length) - first, target.length - rounded(at)));
    if (count > 0) target.set(this.subarray(first, first + count), rounded(at));
    return count;
  },
  /** @type {(this: Buffer, other: Uint8Array, ...places: number[]) => number} */
  compare(other, ...places) {
    for (const place of places) if (place !== undefined) requireInteger(place, "a place in a buffer");
    return Reflect.apply(compare, this, [other, ...places]);
  },
  /** @type {(this: Buffer, other: Uint8Array) => boolean} */
  equals(other) {
    return Buffer.compare(this, other) === 0;
  },
});

for (const [name, method] of Object.entries(Buffer.prototype).filter(([name]) => /^(read|write)./.test(name))) {
  const offsetAt = name.startsWith("read") ? 0 : 1, truncates = name.startsWith("writeInt"), takesLength = /nt[LB]E$/.test(name);
  // One more argument would turn the package's checks off.
  const count = offsetAt + (takesLength ? 2 : 1);
  Object.assign(Buffer.prototype, {
    /** @type {(this: Buffer, ...given: number[]) => number} */
    [name](...given) {
      if (given[offsetAt] !== undefined || takesLength) requireInteger(given[offsetAt], "the offset", 0, this.length);
      if (truncates) given[0] = Math.trunc(given[0]);
      given.length = count;
      return Reflect.apply(method, this, given);
    },
  });
}

/** @type {(this: Buffer, encoding?: BufferEncoding, start?: number, end?: number) => string} */
Buffer.prototype.toString = function (encoding, start = 0, end = this.length) {
  if (isUtf8(encoding)) return host.decodeUtf8(this.subarray(Math.max(start, 0), Math.max(end, 0)), false);
  if (!is(encoding, "base64url")) return toString.call(this, encoding, start, end);
  return toString.call(this, "base64", start, end).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
};

Object.assign(globalThis, { Buffer });
