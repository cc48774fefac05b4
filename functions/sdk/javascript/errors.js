// Ends a script that has failed, and says where. The engine runs one bundle, so its positions are mapped to the sources.

import { host } from "./host.js";

const BASE64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
const MAX_FRAMES = 16;

// If it is not caught, its code becomes the invocation's.
export class StoreError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

// Reads a source map as far as the last wanted position, and gives each position the source that it came from.
function locate(positions) {
  const { sources, mappings } = JSON.parse(host.decodeUtf8(host.resource("source-map"), false));
  const lastLine = Math.max(...positions.map((position) => position.line));
  // Each segment adds to these: the column in the bundle, and the source's number, line and column.
  const fields = [0, 0, 0, 0, 0];
  for (const [index, segments] of mappings.split(";", lastLine).entries()) {
    const wanted = positions.filter((position) => position.line === index + 1);
    fields[0] = 0;
    for (const segment of segments.split(",")) {
      addSegment(segment, fields);
      for (const position of wanted) {
        if (segment.length > 1 && (fields[0] < position.column || !position.source)) {
          position.source = `${sources[fields[1]]}:${fields[2] + 1}:${fields[3] + 1}`;
        }
      }
    }
  }
}

function addSegment(segment, fields) {
  for (let at = 0, field = 0, value = 0, shift = 0; at < segment.length; at++) {
    const digit = BASE64.indexOf(segment[at]);
    value |= (digit & 31) << shift;
    shift += 5;
    if (digit < 32) {
      fields[field++] += value & 1 ? -(value >> 1) : value >> 1;
      value = shift = 0;
    }
  }
}

// The frames of a stack that are in the script's own sources, innermost first, each as "NAME (FILE:LINE:COLUMN)".
function framesOf(stack) {
  /** @type {{name: string, line: number, column: number, source?: string}[]} */
  const positions = [];
  for (const [, name, line, column = 1] of String(stack).matchAll(/at (?:(.*) \()?script:(\d+)(?::(\d+))?/g)) {
    if (positions.push({ name, line: Number(line), column: Number(column) }) === MAX_FRAMES) break;
  }
  if (positions.length > 0) locate(positions);
  return positions
    .filter(({ source }) => source && !source.includes("sdk/javascript/"))
    .map(({ name, source }) => (name && !name.startsWith("<") ? `${name} (${source})` : source));
}

export function describeError(error) {
  return [String(error), ...framesOf(error.stack)].join("\n    at ");
}

export function reportUncaught(error) {
  const code = error instanceof StoreError ? error.code : "exception";
  const isError = error instanceof Error;
  const text = typeof error === "object" && !isError ? JSON.stringify(error) : String(error);
  host.fail(code, isError ? describeError(error) : `the script threw ${text}, which is not an Error`);
}

const unhandledRejections = new Map();

export function reportUnhandledRejection() {
  for (const reason of unhandledRejections.values()) reportUncaught(reason);
}

// A library that looks at the time or at randomness while it is imported ends the start-up, which its user cannot know.
host.warnOfEarlyLook = (what) => {
  const [frame] = framesOf(new Error().stack);
  if (frame?.includes("node_modules/")) {
    host.print(2, `The start-up ends early, because ${frame} looks at ${what}. Import that library last, or later.\n`);
  }
};

host.reportUncaught = reportUncaught;
host.trackRejection = (promise, reason, isHandled) =>
  isHandled ? unhandledRejections.delete(promise) : unhandledRejections.set(promise, reason);
