// Runs before every script, and defines its globals. docs/javascript.md describes them.

import { localeCompare } from "./collation.js";
import { console } from "./console.js";
import { driftwood } from "./driftwood.js";
import { arrayMethods, dateMethods, numberMethods, stringMethods } from "./formats.js";
import { host } from "./host.js";
import * as web from "./web.js";

Object.defineProperty(globalThis, "__driftwood_host", { enumerable: false });
Math.random = host.random;
Object.assign(globalThis, { driftwood, console, self: globalThis }, web);

// QuickJS's own locale-sensitive methods ignore their arguments.
for (const [type, methods] of [
  [String, { localeCompare, ...stringMethods }],
  [Number, numberMethods],
  [BigInt, numberMethods],
  [Date, dateMethods],
  [Array, arrayMethods],
  [Object.getPrototypeOf(Uint8Array), arrayMethods],
]) {
  for (const [name, value] of Object.entries(methods)) {
    Object.defineProperty(type.prototype, name, { value, writable: true, configurable: true });
  }
}
