// The globals of the web platform that libraries take for granted.

import { reportUnhandledRejection } from "./errors.js";
import { bytesOf, host, incompleteTail } from "./host.js";

const BASE64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

export class TextEncoder {
  encoding = "utf-8";

  encode(text = "") {
    return bytesOf(String(text));
  }

  encodeInto(text, target) {
    const bytes = this.encode(text);
    let written = Math.min(bytes.length, target.length);
    while (written < bytes.length && bytes[written] >> 6 === 2) written--;
    target.set(bytes.subarray(0, written));
    return { read: host.decodeUtf8(bytes.subarray(0, written), false).length, written };
  }
}

// globals/TextDecoder.js replaces this.
host.newDecoder = (label) => {
  throw new RangeError(`the encoding "${label}" is only for scripts that name TextDecoder`);
};

export class TextDecoder {
  encoding = "utf-8";
  #pending = new Uint8Array();
  #isAtStart = true;

  constructor(label = "utf-8", { fatal = false, ignoreBOM = false } = {}) {
    if (!/^\s*utf-?8\s*$/i.test(label)) return host.newDecoder(label, { fatal, ignoreBOM });
    this.fatal = fatal;
    this.ignoreBOM = ignoreBOM;
  }

  decode(input = new Uint8Array(), { stream = false } = {}) {
    let bytes = bytesOf(input);
    if (this.#pending.length > 0) {
      const joined = new Uint8Array(this.#pending.length + bytes.length);
      joined.set(this.#pending);
      joined.set(bytes, this.#pending.length);
      bytes = joined;
    }
    const end = bytes.length - (stream ? incompleteTail(bytes) : 0);
    this.#pending = bytes.slice(end);
    const text = host.decodeUtf8(bytes.subarray(0, end), this.fatal);
    const dropsMark = this.#isAtStart && !this.ignoreBOM;
    this.#isAtStart = !stream || (this.#isAtStart && end === 0);
    if (text === null) throw new TypeError("the data is not valid UTF-8");
    return dropsMark && text.startsWith("\ufeff") ? text.slice(1) : text;
  }
}

export function btoa(value) {
  const binary = String(value);
  if (/[^\0-\xff]/.test(binary)) throw new TypeError("btoa takes only characters below U+0100");
  const groups = [];
  for (let at = 0; at < binary.length; at += 3) {
    const bits = (binary.charCodeAt(at) << 16) | (binary.charCodeAt(at + 1) << 8) | binary.charCodeAt(at + 2);
    const digits = BASE64[bits >> 18] + BASE64[(bits >> 12) & 63] + BASE64[(bits >> 6) & 63] + BASE64[bits & 63];
    groups.push(at + 3 <= binary.length ? digits : digits.slice(0, binary.length - at + 1).padEnd(4, "="));
  }
  return groups.join("");
}

export function atob(value) {
  let digits = String(value).replace(/[\t\n\f\r ]/g, "");
  if (digits.length % 4 === 0) digits = digits.replace(/==?$/, "");
  if (digits.length % 4 === 1 || /[^A-Za-z0-9+/]/.test(digits)) throw new TypeError("atob takes only base64");
  const groups = [];
  for (let at = 0; at < digits.length; at += 4) {
    let bits = 0;
    for (let i = at; i < at + 4; i++) bits = (bits << 6) | (i < digits.length ? BASE64.indexOf(digits[i]) : 0);
    groups.push(String.fromCharCode(bits >> 16, (bits >> 8) & 255, bits & 255));
  }
  return groups.join("").slice(0, Math.floor((digits.length * 3) / 4));
}

export function queueMicrotask(callback) {
  Promise.resolve().then(() => callback());
}

// Nothing can happen while a script waits, so timers run in their order without waiting, and move the clock.
const timers = new Map();
let lastTimerId = 0;
let sleptMillis = 0;

function schedule(callback, delay, repeats, isUnref = false) {
  const millis = delay > 0 && delay < 2 ** 31 ? Number(delay) : 0;
  timers.set(++lastTimerId, { callback, isUnref, due: sleptMillis + millis, period: repeats ? Math.max(1, millis) : 0 });
  return lastTimerId;
}

export const setTimeout = (callback, delay, ...values) => schedule(() => callback(...values), delay, false, callback[Symbol.for("driftwood.unref")]);
export const setInterval = (callback, delay, ...values) => schedule(() => callback(...values), delay, true);
export const clearTimeout = (id) => void timers.delete(id);
export const clearInterval = clearTimeout;

// The runtime calls this whenever no promise has work to do. It says whether there was a timer.
host.runNextTimer = () => {
  reportUnhandledRejection();
  if ([...timers.values()].every((timer) => timer.isUnref)) return false;
  const [id, timer] = [...timers].reduce((first, other) => (other[1].due < first[1].due ? other : first));
  if (timer.due > sleptMillis) host.sleep(timer.due - sleptMillis);
  sleptMillis = timer.due;
  timer.due += timer.period;
  if (timer.period === 0) timers.delete(id);
  timer.callback();
  return true;
};
