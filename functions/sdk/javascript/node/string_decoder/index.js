// Node's module string_decoder. The package takes only Buffers, lacks base64url, and cannot be used again after `end`.

import { StringDecoder as BufferDecoder } from "string-decoder-package";
import { bytesOf } from "../../host.js";

/** @type {(data: ArrayBufferView) => Buffer} */
function bufferOf(data) {
  const { buffer, byteOffset, length } = bytesOf(data);
  return Buffer.from(buffer, byteOffset, length);
}

/**
 * Packages inherit from it by calling it, which a class would not allow.
 * @constructor
 * @param {string} [encoding]
 */
export function StringDecoder(encoding) {
  const isForUrls = encoding?.toLowerCase() === "base64url";
  this._inner = new BufferDecoder(isForUrls ? "base64" : encoding);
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
  this._inner = new BufferDecoder(this._inner.encoding);
  return text;
};

export default { StringDecoder };
