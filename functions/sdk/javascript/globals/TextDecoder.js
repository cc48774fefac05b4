// Adds every other encoding of the Encoding Standard to the runtime's own decoder of UTF-8.

import { TextDecoder } from "@exodus/bytes/encoding.js";
import { host } from "../host.js";

host.newDecoder = (/** @type {string} */ label, /** @type {TextDecoderOptions} */ options) => new TextDecoder(label, options);
