// The global `driftwood`: arguments, objects, forking and workflows. Every call is synchronous, and any may move the script.

import { StoreError, reportUncaught } from "./errors.js";
import { bytesOf, host, requireInteger, requireName, requireNumber, requireOptions, requireString } from "./host.js";
import { attributesOf, fetch, secret } from "./outside.js";
import { scratch } from "./scratch.js";

const MAX_TASKS = 256;
const MAX_PAGE = 1000;
const NO_ATTRIBUTES = new Uint8Array();

// Such a name stands for itself in a JSON Pointer.
const PLAIN_NAME = /^[\w.-]{1,200}$/;

// Checks a name, and returns what keeps it: the cluster's store, or the invocation's scratch folder.
function storeOf(name, what) {
  if (!requireName(name, what).startsWith("/")) return host;
  if (name.startsWith("/tmp/")) return scratch;
  throw new TypeError(`a name is BUCKET/KEY with no slash before it, or begins with /tmp/, and "${name}" is neither`);
}

function openDescriptor(store, name) {
  const descriptor = store.open(name);
  if (descriptor === null) throw new StoreError("not_found", `there is no object ${name}`);
  return descriptor;
}

function checkRange(offset, length) {
  requireInteger(offset, "the offset");
  if (length !== Infinity) requireInteger(length, "the length");
}

// One version of an object, which later writes by others do not change.
class OpenObject {
  #store;
  #descriptor;

  constructor(store, descriptor) {
    this.#store = store;
    this.#descriptor = descriptor;
  }

  get size() {
    return this.#store.describe(this.#open()).size;
  }

  get version() {
    return this.#store.describe(this.#open()).version;
  }

  read(offset = 0, length = Infinity) {
    checkRange(offset, length);
    return this.#store.read(this.#open(), offset, length);
  }

  close() {
    if (this.#descriptor !== null) this.#store.close(this.#descriptor);
    this.#descriptor = null;
  }

  /** @type {(body: unknown) => number | undefined} */
  static descriptorOf(body) {
    if (!(body instanceof OpenObject)) return undefined;
    if (body.#store !== host) throw new TypeError("a scratch file cannot be a body. Read it, and send its bytes");
    return body.#open();
  }

  #open() {
    if (this.#descriptor === null) throw new TypeError("the object has been closed");
    return this.#descriptor;
  }
}

/** @type {(options: any, what: string) => string} */
function jsonOf(options, what) {
  if (options?.constructor !== Object) throw new TypeError(`${what} must be a plain object`);
  return JSON.stringify(options, (name, value) => {
    if (value instanceof Map || value instanceof Set || (typeof value === "number" && !Number.isFinite(value))) {
      throw new TypeError(`JSON has no form for the option "${name}"`);
    }
    return value;
  });
}

/**
 * @param {boolean} isOptional
 * @param {string} functionName empty for this script itself
 * @param {string} source
 * @param {object} [options]
 * @returns {OpenObject | null}
 */
function openRendition(isOptional, functionName, source, options = {}) {
  const text = jsonOf(options, "the options of a rendition");
  requireName(functionName, "a function's name");
  const descriptor = host.openRendition(functionName, requireName(source), text, isOptional);
  return descriptor === null ? null : new OpenObject(host, descriptor);
}

function read(name, offset = 0, length = Infinity) {
  checkRange(offset, length);
  const store = storeOf(name);
  const descriptor = openDescriptor(store, name);
  const bytes = store.read(descriptor, offset, length);
  store.close(descriptor);
  return bytes;
}

function list(prefix, options) {
  const { after = "", limit = Infinity } = requireOptions(options, "after", "limit");
  if (limit !== Infinity) requireInteger(limit, "the limit");
  const store = storeOf(prefix, "the prefix");
  const entries = [];
  for (let last = requireName(after); entries.length < limit; last = entries.at(-1).name) {
    const wanted = Math.min(MAX_PAGE, limit - entries.length);
    const page = store.list(prefix, last, wanted);
    entries.push(...page);
    if (page.length < wanted) break;
  }
  return entries;
}

function conditionOf(ifVersion) {
  return ifVersion === undefined ? undefined : requireInteger(ifVersion, "ifVersion");
}

function write(name, data, options) {
  const given = requireOptions(options, "contentType", "cacheControl", "metadata", "tags", "ifVersion");
  return storeOf(name).write(name, bytesOf(data), options === undefined ? NO_ATTRIBUTES : attributesOf(given), conditionOf(given.ifVersion));
}

function fork(items, task) {
  if (!Array.isArray(items) || typeof task !== "function") throw new TypeError("fork takes an array and a function");
  requireInteger(items.length, "the number of tasks", 0, MAX_TASKS);
  const results = host.fork(items.length, (index) => {
    try {
      const result = task(items[index], index);
      if (result instanceof Promise) throw new TypeError("a task must be synchronous, and this one returned a promise");
      return host.serialize(result);
    } catch (error) {
      // The task is a copy of the whole script, and must not carry on into a handler around the fork.
      reportUncaught(error);
    }
  });
  return results.map((bytes) => host.deserialize(bytes));
}

const cancelled = () => new StoreError("cancelled", "the workflow was cancelled");

/** @param {number} milliseconds */
function sleep(milliseconds) {
  if (!host.checkpoint(Math.ceil(requireNumber(milliseconds, "the time", 0, Number.MAX_SAFE_INTEGER)))) throw cancelled();
}

/**
 * @param {string} functionName empty for this script itself
 * @param {object[]} all the arguments of each child
 * @returns {string[]}
 */
function callAll(functionName, all) {
  if (!Array.isArray(all)) throw new TypeError("callAll takes a function's name and an array of arguments");
  const texts = Array.from(all, (each) => jsonOf(each, "a child's arguments"));
  const ended = host.callAll(requireName(functionName, "a function's name"), texts.length, texts);
  if (ended === null) throw cancelled();
  const results = texts.map((_, i) => (ended[2 * i] === null ? ended[2 * i + 1] : new StoreError(ended[2 * i], ended[2 * i + 1])));
  const failure = results.find((result) => result instanceof StoreError);
  if (failure) throw Object.assign(new StoreError(failure.code, failure.message), { results });
  return results;
}

// Invocations share their computing until they look at something that differs, so each argument is fetched when it is used.
function lazyArguments() {
  const outline = host.argument("", true);
  if (outline === undefined) host.fail("bad_arguments", "the arguments are not JSON");
  const names = outline?.constructor === Object ? Object.keys(outline) : null;
  if (!names?.every((name) => PLAIN_NAME.test(name))) return host.argument("", false);
  for (const name of names) {
    let isKnown = false;
    let value;
    const set = (given) => ((isKnown = true), (value = given));
    Object.defineProperty(outline, name, { get: () => (isKnown ? value : set(host.argument(`/${name}`, false))), set });
  }
  return outline;
}

let args;

export const driftwood = {
  // The first use ends the start-up, so it must not come before the script asks.
  get args() {
    return (args ??= lazyArguments());
  },
  read,
  readText: (name, offset, length) => host.decodeUtf8(read(name, offset, length), false),
  open: (name) => new OpenObject(storeOf(name), openDescriptor(storeOf(name), name)),
  openRendition: (functionName, source, options) => openRendition(false, functionName, source, options),
  tryOpenRendition: (functionName, source, options) => openRendition(true, functionName, source, options),
  stat: (name) => storeOf(name).stat(name),
  list,
  write,
  append: (name, data) => storeOf(name).append(name, bytesOf(data)),
  appendBlind: (name, data) => storeOf(name).appendBlind(name, bytesOf(data)),
  delete: (name, options) => storeOf(name).delete(name, conditionOf(requireOptions(options, "ifVersion").ifVersion)),
  fork,
  checkpoint: () => sleep(0),
  sleep,
  call: (functionName, args = {}) => callAll(functionName, [args])[0],
  callAll,
  fetch: (url, options) => fetch(OpenObject.descriptorOf, url, options),
  secret,
  setting: (name) => host.setting(requireName(name, "a setting's name")),
  fail: (code, message = "") => host.fail(requireName(code, "the code"), requireString(message, "the message")),
};
