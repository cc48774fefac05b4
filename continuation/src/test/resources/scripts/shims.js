// Gives seeded inputs to what stands in for Node's globals and modules. Node prints the same.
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

function check(name, inputs, action) {
  for (let round = 0; round < ROUNDS; round++) {
    const given = inputs(), shown = JSON.stringify(given);
    let result;
    try {
      result = action(...given);
    } catch (error) {
      result = error.name;
    }
    console.log(`${name} ${shown} ${JSON.stringify(result)}`);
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
