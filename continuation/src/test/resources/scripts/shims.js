// Gives seeded inputs to what stands in for Node's globals and modules. Node prints the same.
import { createHmac } from "node:crypto";
import path from "node:path";
import { PassThrough } from "node:stream";
import { StringDecoder } from "node:string_decoder";

const ROUNDS = 150;
const ENCODINGS = ["utf8", "UTF-8", "utf16le", "latin1", "ascii", "hex", "base64", "base64url", "BASE64URL"];

let seed = 1;
const below = (bound) => (seed = (seed * 48271) % 2147483647) % bound;
const oneOf = (choices) => choices[below(choices.length)];
const several = (most, make) => Array.from({ length: below(most + 1) }, make);
const textIn = (encoding) => several(9, () => oneOf([.../hex/.test(encoding) ? "0123456789abcdefABCDEFg -" : /base64/i.test(encoding) ? "aGk09Zz+/-_" : "ab é€😀"])).join("");
const someBytes = () => Uint8Array.from(below(3) ? Buffer.from(textIn("utf8")) : several(9, () => oneOf([65, 0x80, 0x9f, 0xa9, 0xc0, 0xc3, 0xe0, 0xe2, 0xed, 0xf0, 0xff])));
const someName = () => several(4, () => oneOf(["a", "b.jpg", ".c", ".", "/", "//", "d/../e"])).join(oneOf(["/", ""]));
const digits = (most) => several(most, () => below(10)).join("");
const show = (value) => JSON.stringify(value, (_, part) => (part?.type === "Buffer" ? `<${part.data}>` : part instanceof Uint8Array ? [...part] : part));

function check(name, inputs, action, describe = (error) => error.name) {
  console.log(name);
  for (let round = 0; round < ROUNDS; round++) {
    const given = inputs(), shown = show(given);
    let result;
    try {
      result = action(...given);
    } catch (error) {
      result = describe(error);
    }
    console.log(`${shown} ${show(result)}`);
  }
}

// Passes the bytes through one chunk, which is filled again each time.
function inChunks(bytes, size, isBuffer, take) {
  const chunk = isBuffer ? Buffer.alloc(size) : new Uint8Array(size);
  let text = "";
  for (let at = 0; at < bytes.length; at += size) {
    const part = bytes.subarray(at, at + size);
    chunk.set(part);
    text += take(chunk.subarray(0, part.length));
  }
  return text;
}

const encodedText = (encoding = oneOf(ENCODINGS)) => [textIn(encoding), encoding];
check("from", encodedText, (text, encoding) => [Buffer.from(text, encoding), Buffer.byteLength(text, encoding), Buffer.isEncoding(encoding)]);
check("write", () => [...encodedText(), several(2, () => below(6))], (text, encoding, range) => {
  const target = Buffer.alloc(7);
  return [target.write(text, ...range, encoding), target];
});
check("toString", () => [someBytes(), oneOf(ENCODINGS), several(2, () => below(9) - 2)], (bytes, encoding, range) => Buffer.from(bytes).toString(encoding, ...range));
check("StringDecoder", () => [someBytes(), oneOf(ENCODINGS), 1 + below(4), below(2)], (bytes, encoding, size, isBuffer) => {
  const decoder = new StringDecoder(encoding);
  return [inChunks(bytes, size, isBuffer, (chunk) => decoder.write(chunk)) + decoder.end(), decoder.end(bytes), decoder.encoding];
});
check("TextDecoder", () => [someBytes(), oneOf(["utf-8", "utf-16le", "utf-16be"]), 1 + below(4), below(2)], (bytes, label, size, isBuffer) => {
  const decoder = new TextDecoder(label);
  return inChunks(bytes, size, isBuffer, (chunk) => decoder.decode(chunk, { stream: true })) + decoder.decode();
});
check("stream", encodedText, (text, encoding) => {
  const stream = new PassThrough();
  stream.write(`00${text}`, encoding);
  const chunk = stream.read();
  return [chunk instanceof Buffer, chunk.toString("base64url")];
});
check("NumberFormat", () => [
  oneOf(["", "", "-", "+", " ", "0x"]) + digits(25) + oneOf(["", `.${digits(25)}`]) + oneOf(["", "", "e3", "E-2", "e999", "e-999", "x"]),
  oneOf([{}, { maximumFractionDigits: 20 }, { style: "percent" }]),
], (text, options) => new Intl.NumberFormat("en-US", options).format(text));
check("path", () => [someName(), someName()], (one, other) => [path.resolve(one, other), path.relative(one, other), path.posix.join(one, other), path.basename(one), path.extname(one)]);
check("abort", () => several(1, () => oneOf(["why", 0, null])), (...reason) => {
  const controller = new AbortController(), { signal } = controller, seen = [signal.reason];
  signal.throwIfAborted();
  signal.addEventListener("abort", () => seen.push(signal.reason?.name ?? signal.reason));
  controller.abort(...reason);
  controller.abort("again");
  return [seen, signal.reason?.name ?? signal.reason];
});

// The methods below take their arguments in many forms. Where several are wrong, any of their errors will do.
const checkLoosely = (name, inputs, action) => check(name, inputs, action, () => "Error");
const someBuffer = () => Buffer.from(someBytes());
const someIndex = () => oneOf([undefined, undefined, null, NaN, -9, -2, -1, 0, 0, 1, 1.5, 2, 2, 3, 4, 7, 30]);
const someText = () => several(3, () => oneOf(["a", "b", "é", "€", "😀", "\ud83d", "61", "YQ", "=", " "])).join("");
const someEncoding = () => oneOf([undefined, ...ENCODINGS, "ucs2", "binary"]);
const someValue = () => oneOf([someText, someText, () => oneOf([97, 353, -159, 0]), () => someBytes().slice(0, 2)])();
const someRange = (most) => [...several(most, someIndex), ...several(1, someEncoding)];

checkLoosely("write anywhere", () => [someText(), ...someRange(2)], (...given) => {
  const target = Buffer.alloc(7);
  return [target.write(...given), target];
});
for (const method of ["indexOf", "lastIndexOf", "includes"]) {
  checkLoosely(method, () => [Buffer.alloc(2 * below(7), `${someText()}a${someText()}`, oneOf(["utf8", "utf16le"])), someValue(), ...someRange(1)], (bytes, ...given) => bytes[method](...given));
}
checkLoosely("fill", () => [someValue(), ...someRange(2)], (...given) => Buffer.alloc(7, 1).fill(...given));
checkLoosely("alloc", () => [below(6), someValue(), someEncoding()], (...given) => Buffer.alloc(...given));
checkLoosely("from anything", () => [someText(), oneOf([someEncoding(), null, ""])], (...given) => [Buffer.from(...given), Buffer.byteLength(...given)]);
checkLoosely("from a range", () => [someBytes(), ...several(2, () => below(9))], (bytes, ...range) => Buffer.from(bytes.buffer, ...range));
checkLoosely("toString anywhere", () => [someBuffer(), someEncoding(), ...several(2, someIndex)], (bytes, ...given) => bytes.toString(...given));
checkLoosely("slice", () => [someBuffer(), ...several(2, someIndex)], (bytes, ...range) => [bytes.slice(...range), bytes.subarray(...range)]);
checkLoosely("copy", () => [someBuffer(), below(2), ...several(3, someIndex)], (bytes, isBuffer, ...range) => {
  const target = isBuffer ? Buffer.alloc(5) : new Uint8Array(5);
  return [bytes.copy(target, ...range), target];
});
checkLoosely("compare", () => [someBuffer(), someBytes(), ...several(4, someIndex)], (bytes, ...given) => [bytes.compare(...given), bytes.equals(given[0])]);
checkLoosely("concat", () => [several(3, oneOf([someBytes, someBuffer])), someIndex()], (...given) => Buffer.concat(...given));
const NUMBERS = ["UInt8", "Int16LE", "Uint16BE", "Int32BE", "UInt32LE", "FloatLE", "DoubleBE", "IntLE", "UIntBE"];
checkLoosely("numbers", () => [oneOf(NUMBERS), oneOf([0, -1, 1.5, -1.5, 200, 70000, 2 ** 31, -(2 ** 40)]), someIndex(), 1 + below(6)], (type, value, ...place) => {
  const target = Buffer.alloc(10, 0x91);
  return [target[`read${type}`](...place), target[`write${type}`](value, ...place), target];
});
checkLoosely("what a StringDecoder holds", () => [someBytes(), oneOf(ENCODINGS)], (bytes, encoding) => {
  const decoder = new StringDecoder(encoding);
  decoder.write(bytes);
  return [decoder.lastNeed, decoder.lastTotal, decoder.lastChar.subarray(0, decoder.lastTotal - decoder.lastNeed)];
});
const somePath = () => several(5, () => oneOf(["a", "b.jpg", ".c", ".", "..", "/", "/"])).join("");
checkLoosely("parts of a path", () => [somePath(), somePath()], (one, other) => [path.parse(one), path.dirname(one), path.normalize(one), path.basename(one, other), path.relative(one, other)]);
checkLoosely("path.format", () => [Object.fromEntries(several(4, () => [oneOf(["root", "dir", "base", "name", "ext"]), oneOf(["", "/", "a", ".png", "png"])]))], path.format);
checkLoosely("AbortSignal", () => several(1, () => oneOf(["why", 0, null])), (...reason) => {
  const later = new AbortController(), either = AbortSignal.any([new AbortController().signal, later.signal]), was = either.aborted;
  later.abort(...reason);
  return [was, [AbortSignal.abort(...reason), either, AbortSignal.any([later.signal])].map((signal) => [signal.aborted, signal.reason?.name ?? signal.reason])];
});
checkLoosely("URL", () => [oneOf(["", "//h", "http://H:80", "ws:"]) + somePath() + oneOf(["", "?", "?a=%zz+", "#"]) + someText()], (text) => {
  const url = new URL(text, "https://example.com/a/b");
  return [url.href, url.origin, [...url.searchParams], `${url.searchParams}`];
});
checkLoosely("base64", () => [someText()], (text) => [new TextEncoder().encodeInto(text, new Uint8Array(4)), btoa(text), atob(text)]);
checkLoosely("hash", () => [oneOf(["md5", "sha1", "SHA256"]), someText(), oneOf([someEncoding(), someEncoding(), null, ""])], (name, text, encoding) => createHmac(name, text, { encoding }).update(text + text, encoding).digest(encoding));

AbortSignal.timeout(20_000).addEventListener("abort", () => console.log("a signal has kept the script alive"));
const expiring = AbortSignal.timeout(1);
await new Promise((resolve) => setTimeout(resolve, 20));
console.log(expiring.reason.name);
