// The Node.js client. It behaves as the Java one does: see docs/clients.md.
//
// Why resending is safe: every send of one call has the same id, and the cluster runs an id once. A refusal speaks only
// for the send that it answers. So once any send may have been accepted, a call never reports a refusal: it ends with
// the invocation's record, or with an OutcomeUnknownError that has the id to go on with.
import { createHash, createHmac, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { types } from "node:util";

/** An accepted invocation ends within 30 s, and a node may be lost before that. */
const USUAL_TIMEOUT_MS = 60_000;
/** A node answers "pending" after this long, so one that takes much longer is taken to be lost. */
const WAIT_AT_A_NODE_S = 8;
const PATIENCE_WITH_A_NODE_MS = 2000 * WAIT_AT_A_NODE_S;
const PROBE_AFTER_MS = 250;
const PROBE_TIMEOUT_MS = 5000;
const LOOK_INTERVAL_MS = 100;
const FIRST_SILENCE_MS = 400;
const FIRST_PAUSE_MS = 20;
const LONGEST_PAUSE_MS = 1000;
const OUTPUTS_REMEMBERED = 1024;
/** What both a header and a path carry unchanged. Any other id could reach the cluster as a different one. */
const ID = /^(?! |\.\.?$)[ -~]{1,256}(?<! )$/;
const JSON_KINDS = ["Object", "Array", "String", "Number", "Boolean", "Null", "Undefined"];
const RECORDS_STATES = ["succeeded", "failed", "pending", "running", "cancelled"];
const NEVER_SENT = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];

/** None of this call's sends was accepted, and none will ever run. The status is 0 if no node could be reached. */
export class RefusedError extends Error {
  name = "RefusedError";
  constructor(status, code, message) {
    super(`${message} (${code})`);
    this.status = status;
    this.code = code;
  }
}

/** The invocation may run, or may have. Invoke it again with the same id, and it will not run twice. */
export class OutcomeUnknownError extends Error {
  name = "OutcomeUnknownError";
  constructor(id, why) {
    super(`the outcome of ${id} is not known: ${why}`);
    this.id = id;
  }
}

export class DriftwoodClient {
  #nodes;
  #watches;
  #token;
  #timeoutMs;
  #background;
  #notify;
  #recentOutputs = new Set();

  constructor({ nodes, token, timeoutMs = USUAL_TIMEOUT_MS, background = false, notify = "" }) {
    if (!Array.isArray(nodes) || nodes.length === 0) throw new TypeError("name at least one node, or a load balancer");
    this.#nodes = nodes.map((node) => new URL(node));
    this.#watches = this.#nodes.map((node) => new NodeWatch(node));
    this.#token = String(token).trim();
    // The complaint of Headers would quote it.
    if (/[^ -~]/.test(this.#token)) throw new TypeError("a token is one line of ASCII, with no invisible characters");
    this.#timeoutMs = timeoutMs;
    this.#background = background;
    this.#notify = notify ? { "Driftwood-Notify": new URL(notify).href } : {};
  }

  /**
   * A new id. Its home is in the shard of the arguments' output, so that one log entry can commit the whole call.
   * @param {object} [args]
   */
  newId(args = {}) {
    const { renditions, output = renditions?.[0]?.output } = JSON.parse(JSON.stringify(args, withoutLoss));
    // Calls that keep naming one output are spread out, or a day of their records would pile up in its shard.
    if (typeof output !== "string" || this.#recentOutputs.has(output)) return randomUUID();
    if (this.#recentOutputs.size === OUTPUTS_REMEMBERED) this.#recentOutputs.clear();
    this.#recentOutputs.add(output);
    return `${randomUUID()}@${createHash("sha256").update(output).digest("hex").slice(0, 16)}`;
  }

  async invoke(name, args = {}, namedId = undefined) {
    const id = namedId === undefined ? this.newId(args) : namedId;
    const retries = new RetrySchedule(this.#timeoutMs);
    const accepted = await this.#send(name, args, id, `wait=${WAIT_AT_A_NODE_S}${namedId === undefined ? ", first-send" : ""}`, retries);
    return accepted.state === "pending" ? this.#wait(id, retries) : accepted;
  }

  async submit(name, args = {}, id = this.newId(args)) {
    return this.#send(name, args, id, "respond-async", new RetrySchedule(this.#timeoutMs));
  }

  async wait(id) {
    return this.#wait(id, new RetrySchedule(this.#timeoutMs));
  }

  async find(id) {
    return this.#get(invocationPath(id), new RetrySchedule(this.#timeoutMs));
  }

  async startWorkflow(name, args = {}, { id = randomUUID(), foreground = false } = {}) {
    return this.#send(name, args, id, foreground ? "foreground" : "respond-async", new RetrySchedule(this.#timeoutMs), "workflows");
  }

  /** @param {string} id */
  async findWorkflow(id) {
    return this.#get(workflowPath(id), new RetrySchedule(this.#timeoutMs));
  }

  /**
   * @param {string} id
   * @param {(workflow: import("./index.d.ts").Workflow) => void} [onProgress]
   */
  async waitForWorkflow(id, onProgress = () => {}) {
    for (const looks = new RetrySchedule(Infinity); ; await looks.pause()) {
      const found = await this.#getAccepted(id, workflowPath(id), new RetrySchedule(this.#timeoutMs));
      if (found.state !== "running") return found;
      onProgress(found);
    }
  }

  /** @param {string} id */
  async cancelWorkflow(id) {
    return this.#changeWorkflow(id, workflowPath(id), "DELETE");
  }

  /** @param {string} id */
  async retryWorkflow(id) {
    return this.#changeWorkflow(id, `${workflowPath(id)}/retry`, "POST");
  }

  /**
   * It names the run that it has found, so a send that is held up cannot reach a later one.
   * @param {string} id
   * @param {string} path
   * @param {string} method
   */
  async #changeWorkflow(id, path, method) {
    const retries = new RetrySchedule(this.#timeoutMs);
    const found = await this.#get(workflowPath(id), retries);
    if (!found) throw new RefusedError(404, "no_such_workflow", "No workflow with this id has started, or its record has expired.");
    return this.#change(id, `${path}?run=${escape(found.run)}`, { method }, retries);
  }

  /** @param {Record<string, string | number | null | undefined>} [filter] */
  async listWorkflows(filter = {}) {
    const query = Object.entries(filter).flatMap(([name, value]) => (value ? [`${escape(name)}=${escape(value)}`] : []));
    const page = await this.#get(`/v1/workflows?${query.join("&")}`, new RetrySchedule(this.#timeoutMs));
    if (!page) throw new RefusedError(404, "not_found", "this cluster has no workflows");
    return page;
  }

  async #send(name, args, id, preference, retries, kind = "invocations") {
    if (typeof id !== "string" || !ID.test(id)) {
      throw new TypeError("an id is 1 to 256 printable ASCII characters, with no blank at either end, and is not . or ..");
    }
    const headers = { ...this.#notify, "Idempotency-Key": id, Prefer: this.#background ? `${preference}, background` : preference };
    return this.#change(id, `/v1/functions/${escape(name)}/${kind}`, { method: "POST", body: jsonText(args), headers }, retries);
  }

  /** Resends a request that is safe to repeat until it has a record for an answer. Only one that creates has headers. */
  async #change(id, path, request, retries) {
    const { headers } = request;
    let mayBeAccepted = false;
    for (let node = this.#firstHeardNode(retries); ; node++) {
      const reply = await this.#exchange(node, path, request, retries);
      if (reply.record) return reply.record;
      // The id names another request, so none of these sends was accepted.
      if (reply.refusal.status === 409 && headers) throw reply.refusal;
      mayBeAccepted ||= reply.isInDoubt;
      if (headers) headers.Prefer = headers.Prefer.replace(", first-send", "");
      if (!isWorthRetrying(reply.refusal) || !(await retries.pause(reply.retryAfterMs))) {
        throw mayBeAccepted ? new OutcomeUnknownError(id, reply.refusal.message) : reply.refusal;
      }
    }
  }

  async #wait(id, retries) {
    do {
      const found = await this.#getAccepted(id, invocationPath(id), retries);
      if (found.state !== "pending") return found;
    } while (await retries.pause());
    throw new OutcomeUnknownError(id, "it was accepted, and has not ended yet");
  }

  async #getAccepted(id, path, retries) {
    const found = await this.#get(path, retries).catch((refusal) => {
      throw new OutcomeUnknownError(id, refusal.message);
    });
    if (!found) throw new OutcomeUnknownError(id, "the cluster has no record of it");
    return found;
  }

  async #get(path, retries) {
    for (let node = this.#firstHeardNode(retries); ; node++) {
      const reply = await this.#exchange(node, path, {}, retries);
      if (reply.record || reply.refusal.status === 404) return reply.record;
      if (!isWorthRetrying(reply.refusal) || !(await retries.pause())) throw reply.refusal;
    }
  }

  #firstHeardNode(retries) {
    const first = Math.floor(Math.random() * this.#nodes.length);
    for (let node = first; node < first + this.#nodes.length; node++) {
      const watch = this.#watches[node % this.#nodes.length];
      if (!(watch.owesAnswer && watch.isSilentFor(retries.silenceMs))) return node;
    }
    return first;
  }

  /** Resolves to a record, or to a refusal and whether the request may have taken effect all the same. */
  async #exchange(node, path, request, retries) {
    const url = new URL(path, this.#nodes[node % this.#nodes.length]);
    const headers = new Headers({ ...request.headers, Authorization: `Bearer ${this.#token}` });
    const watch = this.#watches[node % this.#nodes.length];
    const leaving = new AbortController();
    const patienceMs = retries.atMost(PATIENCE_WITH_A_NODE_MS);
    const limit = setTimeout(() => leaving.abort(new Error(`waited ${patienceMs} ms`)), patienceMs);
    const look = () => {
      if (this.#nodes.length > 1 && watch.isSilentFor(retries.silenceMs)) {
        // It may be the link that is slow, or every node, so the next one gets longer.
        retries.silenceMs *= 2;
        leaving.abort(new Error("it has fallen silent"));
      } else {
        nextLook = setTimeout(look, LOOK_INTERVAL_MS);
      }
    };
    let nextLook = setTimeout(look, PROBE_AFTER_MS);
    try {
      const response = await fetch(url, { ...request, headers, signal: leaving.signal, redirect: "error" });
      const body = await response.json();
      watch.heard();
      if (RECORDS_STATES.includes(body.state) || body.workflows) return { record: body };
      if (typeof body.error?.code !== "string") throw new Error(`it answered ${response.status}, but is no node`);
      return {
        refusal: new RefusedError(response.status, body.error.code, body.error.message),
        isInDoubt: response.status >= 500 && body.state !== "refused",
        retryAfterMs: 1000 * (Number(response.headers.get("Retry-After")) || 0),
      };
    } catch (error) {
      const refusal = new RefusedError(0, "unreachable", `${url.origin}: ${error.cause?.message || error.message}`);
      return { refusal, isInDoubt: !NEVER_SENT.includes(error.cause?.code) };
    } finally {
      clearTimeout(limit);
      clearTimeout(nextLook);
    }
  }
}

/** Tells a node that is paused or gone from one whose call only takes long: it does not answer for its health either. */
class NodeWatch {
  owesAnswer = false;
  #health;
  #nextProbeAt = 0;
  #askedAt = 0;
  #isProbing = false;

  /** @param {URL} node */
  constructor(node) {
    this.#health = new URL("/v1/health", node);
  }

  heard() {
    this.owesAnswer = false;
    this.#nextProbeAt = performance.now() + PROBE_AFTER_MS;
  }

  /**
   * Probes it if that is due, and never waits.
   * @param {number} ms
   */
  isSilentFor(ms) {
    const now = performance.now();
    if (!this.#isProbing && now >= this.#nextProbeAt) {
      if (!this.owesAnswer) this.#askedAt = now;
      this.#isProbing = this.owesAnswer = true;
      this.#nextProbeAt = now + PROBE_AFTER_MS;
      fetch(this.#health, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS), redirect: "manual" })
        .then((response) => response.arrayBuffer())
        .then(() => this.heard(), () => {})
        .finally(() => (this.#isProbing = false));
    }
    return this.owesAnswer && now - this.#askedAt >= ms;
  }
}

/** Signs URLs with which anybody can fetch a function's output for one object. It never talks to the cluster. */
export class RenditionSigner {
  #accessKey;
  #secretKey;

  constructor({ accessKey, secretKey }) {
    this.#accessKey = accessKey;
    this.#secretKey = secretKey;
  }

  sign(name, source, options = {}, expires = undefined) {
    const named = asJson(options);
    if (kindOf(named) !== "Object") throw new TypeError("the options must be an object or a Map");
    const parameters = Object.keys(named)
      .sort()
      .map((option) => `${escape(option)}=${escape(optionText(named[option]))}`);
    if (expires !== undefined && expires !== null && !Number.isFinite(expires.getTime?.())) throw new TypeError("expires must be a valid Date");
    if (expires) parameters.push(`expires=${Math.floor(expires.getTime() / 1000)}`);
    parameters.push(`key=${escape(this.#accessKey)}`);
    // Browsers resolve the segments . and .. before they send a URL, unless their slashes are escaped.
    const path = /\/\.\.?(\/|$)/.test(source) ? escape(source) : escape(source).replaceAll("%2F", "/");
    const url = `/v1/render/${escape(name)}/${path}?${parameters.join("&")}`;
    return `${url}&signature=${createHmac("sha256", this.#secretKey).update(url).digest("hex")}`;
  }
}

/** Exponential backoff with jitter, within one call's timeout. */
class RetrySchedule {
  #endsAt;
  #pauseMs = FIRST_PAUSE_MS;
  /** How long a node may leave a probe unanswered before the call goes to the next. */
  silenceMs = FIRST_SILENCE_MS;

  constructor(timeoutMs) {
    this.#endsAt = performance.now() + timeoutMs;
  }

  /** Sleeps until the next try, or resolves to false if there is no time left for one. */
  async pause(atLeastMs = 0) {
    const ms = atLeastMs + (this.#pauseMs * (1 + Math.random())) / 2;
    this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    // A try that is cut short would turn a clear refusal into an unknown outcome.
    if (ms + LONGEST_PAUSE_MS >= this.#endsAt - performance.now()) return false;
    await sleep(ms);
    return true;
  }

  atMost(ms) {
    return Math.max(0, Math.min(ms, Math.ceil(this.#endsAt - performance.now())));
  }
}

const invocationPath = (id) => `/v1/invocations/${escape(id)}`;
const workflowPath = (id) => `/v1/workflows/${escape(id)}`;

function isWorthRetrying({ status }) {
  return status === 0 || status === 429 || status >= 500;
}

/** Text that the cluster will not take for a number, a list or any other JSON needs no quotes. */
function optionText(value) {
  return typeof value === "string" && /^(?!true|false|null)[A-Za-z]/.test(value) ? value : jsonText(value);
}

/** Equal values give the same text however they were built, since the cluster compares a resend's bytes. */
function jsonText(value) {
  const write = (plain) => {
    if (Array.isArray(plain)) return `[${plain.map(write)}]`;
    if (plain === null || typeof plain !== "object" || JSON.isRawJSON?.(plain)) return JSON.stringify(plain);
    const names = Object.keys(plain).sort();
    return `{${names.map((name) => `${JSON.stringify(name)}:${write(plain[name])}`)}}`;
  };
  return write(asJson(value));
}

/** @type {(value: unknown) => any} The same in plain objects, lists and values. */
function asJson(value) {
  // A number that was given as raw JSON may have more digits than a double holds.
  const keepDigits = (_, parsed, context) => (typeof parsed === "number" && context ? JSON.rawJSON(context.source) : parsed);
  return JSON.parse(JSON.stringify(value, withoutLoss), keepDigits);
}

/** @type {(name: string, value: unknown) => unknown} By itself, JSON.stringify makes `{}` of a Map, a Set or a Promise, and `null` of NaN. */
function withoutLoss(name, value) {
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`JSON has no ${value}, which "${name}" is`);
  if (types.isSet(value)) return [...value];
  if (types.isMap(value)) return Object.fromEntries(value);
  if (!JSON_KINDS.includes(kindOf(value)) && Object.keys(Object(value)).length === 0) {
    throw new TypeError(`JSON has no ${kindOf(value)}${name && `, which "${name}" is`}`);
  }
  return value;
}

/** @type {(value: unknown) => string} An instance of the caller's own class is an "Object". */
function kindOf(value) {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

/** Percent-encodes everything that a browser or a proxy might otherwise rewrite. */
function escape(text) {
  return encodeURIComponent(text).replace(/[!'()*]/g, (c) => `%${c.charCodeAt(0).toString(16).toUpperCase()}`);
}
