// The runtime's natives, which functions/javascript/ defines, and the checks that must pass before they are called.

export const host = globalThis.__driftwood_host;

export function requireString(value, what) {
  if (typeof value !== "string") throw new TypeError(`${what} must be a string, not ${describe(value)}`);
  return value;
}

// C would cut a name short at a NUL, and so use another object.
export function requireName(value, what = "an object's name") {
  if (requireString(value, what).includes("\0") || !value.isWellFormed()) {
    throw new TypeError(`${what} must be well-formed text without a NUL`);
  }
  return value;
}

export function requireNumber(value, what, least, most) {
  if (typeof value !== "number") throw new TypeError(`${what} must be a number, not ${describe(value)}`);
  if (!(value >= least && value <= most)) throw new RangeError(`${what} must be from ${least} to ${most}, not ${value}`);
  return value;
}

export function requireInteger(value, what, least = 0, most = Number.MAX_SAFE_INTEGER) {
  if (requireNumber(value, what, least, most) !== Math.trunc(value)) {
    throw new RangeError(`${what} must be a whole number, not ${value}`);
  }
  return value;
}

// A misspelt option would otherwise be ignored, and the script would do something other than what it says.
export function requireOptions(options, ...known) {
  if (options === undefined) return {};
  if (Object.prototype.toString.call(options) !== "[object Object]") {
    throw new TypeError(`the options must be a plain object, not ${describe(options)}`);
  }
  for (const name of Object.keys(options)) {
    if (!known.includes(name)) throw new TypeError(`the option "${name}" is unknown. These are known: ${known.join(", ")}`);
  }
  return options;
}

// Text becomes UTF-8, and any buffer or view becomes a plain Uint8Array of the same memory. A Buffer would not do, since
// its `slice` makes no copy.
export function bytesOf(data) {
  if (typeof data === "string") return host.encodeUtf8(data.toWellFormed());
  if (data instanceof ArrayBuffer) return new Uint8Array(data);
  if (ArrayBuffer.isView(data)) return new Uint8Array(data.buffer, data.byteOffset, data.byteLength);
  throw new TypeError(`the data must be a string, a Uint8Array or an ArrayBuffer, not ${describe(data)}`);
}

/** @type {(first: number) => number} How many bytes a character of UTF-8 has that begins so. */
export const utf8Length = (first) => (first >= 0xf8 || first < 0xc0 ? 1 : Math.clz32(~first << 24));

// How many bytes at the end begin a character that a later chunk may complete.
export function incompleteTail(bytes) {
  for (let back = 1; back <= 3 && back <= bytes.length; back++) {
    const byte = bytes[bytes.length - back];
    if (byte >> 6 !== 2) return back < utf8Length(byte) ? back : 0;
  }
  return 0;
}

function describe(value) {
  return value === null || value === undefined ? String(value) : Array.isArray(value) ? "an array" : `this ${typeof value}`;
}
