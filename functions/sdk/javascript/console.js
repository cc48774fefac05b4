// What is logged goes to standard output, which is the invocation's result. Programs read that, so objects are shown as JSON.

import { describeError } from "./errors.js";
import { host } from "./host.js";

const STANDARD_OUTPUT = 1;
const STANDARD_ERROR = 2;

function toJson(value) {
  const ancestors = [];
  return JSON.stringify(value, function (_, member) {
    if (typeof member === "bigint") return String(member);
    if (typeof member !== "object" || member === null) return member;
    while (ancestors.length > 0 && ancestors.at(-1).shown !== this) ancestors.pop();
    if (ancestors.some(({ original }) => original === member)) return "[Circular]";
    const shown = plain(member);
    ancestors.push({ original: member, shown });
    return shown;
  });
}

function plain(object) {
  if (object instanceof Error) return String(object);
  if (object instanceof RegExp) return String(object);
  const isList = object instanceof Map || object instanceof Set || (ArrayBuffer.isView(object) && "length" in object);
  return isList ? Array.from(/** @type {Iterable<unknown>} */ (object)) : object;
}

function show(value) {
  if (value instanceof Error) return describeError(value);
  if (typeof value === "function") return `[Function ${value.name}]`;
  return typeof value === "object" && value !== null && !(value instanceof RegExp) ? toJson(value) : String(value);
}

const SPECIFIERS = {
  "%s": show,
  "%d": (value) => String(Number(value)),
  "%i": (value) => String(parseInt(value)),
  "%f": (value) => String(parseFloat(value)),
  "%j": toJson,
  "%o": show,
  "%O": show,
  "%c": () => "",
};

function format(values) {
  if (values.length < 2 || typeof values[0] !== "string" || !values[0].includes("%")) return values.map(show).join(" ");
  const [template, ...rest] = values;
  const filled = template.replace(/%[sdifjoOc%]/g, (specifier) =>
    specifier === "%%" ? "%" : rest.length > 0 ? SPECIFIERS[specifier](rest.shift()) : specifier,
  );
  return [filled, ...rest.map(show)].join(" ");
}

const log = (...values) => host.print(STANDARD_OUTPUT, format(values).toWellFormed() + "\n");
const error = (...values) => host.print(STANDARD_ERROR, format(values).toWellFormed() + "\n");

/** @type {(holds: unknown, ...values: unknown[]) => void} */
function assert(holds, ...values) {
  if (!holds) error(values.length > 0 ? `Assertion failed: ${format(values)}` : "Assertion failed");
}

export const console = { log, info: log, debug: log, warn: error, error, assert };
