// Node's module string_decoder. The package takes only Buffers, lacks base64url, miscounts what is not UTF-8, and cannot be used
// again after `end`.

import { StringDecoder as BufferDecoder } from "string-decoder-package";
import { bytesOf, incompleteTail, utf8Length } from "../../host.js";

/** @type {(data: ArrayBufferView) => Buffer} */
function bufferOf(data) {
  const { buffer, byteOffset, length } = bytesOf(data);
  return Buffer.from(buffer, byteOffset, length);
}

class Utf8Decoder {
  encoding = "utf8";
  lastChar = Buffer.alloc(4);
  lastNeed = 0;
  lastTotal = 0;

  /** @type {(more: Buffer) => string} */
  write(more) {
    const bytes = Buffer.concat([this.lastChar.subarray(0, this.lastTotal - this.lastNeed), more]);
    const end = bytes.length - incompleteTail(bytes);
    this.lastTotal = end < bytes.length ? utf8Length(bytes[end]) : 0;
    this.lastNeed = this.lastTotal - bytes.copy(this.lastChar, 0, end);
    return bytes.toString("utf8", 0, end);
  }

  /** @type {() => string} */
  end() {
    return this.lastChar.toString("utf8", 0, this.lastTotal - this.lastNeed);
  }
}

/** @type {(encoding?: string) => Utf8Decoder} */
function decoderFor(encoding) {
  const decoder = new BufferDecoder(encoding);
  return decoder.encoding === "utf8" ? new Utf8Decoder() : decoder;
}

/**
 * Packages inherit from it by calling it, which a class would not allow.
 * @constructor
 * @param {string} [encoding]
 */
export function StringDecoder(encoding) {
  const isForUrls = encoding?.toLowerCase() === "base64url";
  this._inner = decoderFor(isForUrls ? "base64" : encoding);
  this.encoding = isForUrls ? "base64url" : this._inner.encoding;
}

/** @type {(text: string, encoding: string) => string} */
const spelled = (text, encoding) => (encoding === "base64url" ? Buffer.from(text, "base64").toString(encoding) : text);

/** @type {(this: StringDecoder, data: string | ArrayBufferView) => string} */
StringDecoder.prototype.write = function (data) {
  return typeof data === "string" ? data : spelled(this._inner.write(bufferOf(data)), this.encoding);
};

/** @type {(this: StringDecoder, data?: string | ArrayBufferView) => string} */
StringDecoder.prototype.end = function (data = "") {
  const text = this.write(data) + spelled(this._inner.end(), this.encoding);
  this._inner = decoderFor(this._inner.encoding);
  return text;
};

for (const [name, idle] of Object.entries({ lastChar: Buffer.alloc(4), lastNeed: 0, lastTotal: 0 })) {
  Object.defineProperty(StringDecoder.prototype, name, {
    /** @type {(this: StringDecoder) => Buffer | number} */
    get() {
      return this._inner.lastNeed ? this._inner[name] : idle;
    },
  });
}

export default { StringDecoder };
