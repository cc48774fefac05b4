// Sends one file straight to the cluster, and waits until the triggers have made its sizes.

/** A browser would hold further uploads back by itself, and one that it holds looks stalled. */
const UPLOADS_AT_ONCE = 3;
const TRIES = 6;
const RETRY_PAUSE_MS = 1500;
const STALL_MS = 15_000;
const API_TIMEOUT_MS = 30_000;
const POLL_MS = 400;
const SIZES_TIMEOUT_MS = 120_000;

/** An object has 2 KiB of metadata, and a character takes up to 12 bytes of it. */
const MAX_NAME_CHARACTERS = 160;

/** Its message is for the visitor, and trying again would not help. */
export class Rejection extends Error {}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Calls the site's own server. */
export async function api(path, method = "GET") {
  const response = await fetch(`api/${path}`, { method, signal: AbortSignal.timeout(API_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

export async function withRetries(action, onRetry = () => {}) {
  for (let tries = 1; ; tries++) {
    try {
      return await action();
    } catch (error) {
      if (error instanceof Rejection || tries === TRIES) throw error;
      onRetry();
      await sleep(RETRY_PAUSE_MS);
    }
  }
}

const waiting = [];
let running = 0;

async function inTurn(action) {
  if (running < UPLOADS_AT_ONCE) running++;
  else await new Promise((resolve) => waiting.push(resolve));
  try {
    return await action();
  } finally {
    if (waiting.length) waiting.shift()();
    else running--;
  }
}

/** Resolves to the upload's id once it is saved. It reports a few words as it goes, with the share that is done if that is known. */
export function upload(file, report) {
  report("Waiting…");
  return inTurn(() => send(file, report));
}

async function send(file, report) {
  const onRetry = () => report("The connection was lost. Trying again…");
  const form = await withRetries(() => api("uploads", "POST"), onRetry);

  // The form's policy enforces both limits. Checking here only saves sending the file.
  if (file.size === 0) throw new Rejection("This file is empty.");
  if (file.size > form.maxBytes) throw new Rejection(`This file is too large. The limit is ${form.maxBytes >> 20} MiB.`);

  // Every try writes the same key, so a reply that was lost makes no second item.
  await withRetries(async () => post((await api("node")).node, form, file, report), onRetry);
  return form.id;
}

/** Unlike fetch, XMLHttpRequest tells how much has been sent. */
function post(node, form, file, report) {
  const body = new FormData();
  for (const [name, value] of Object.entries(form.fields)) body.append(name, value);
  body.append("x-amz-meta-name", encodeURIComponent([...file.name.toWellFormed()].slice(0, MAX_NAME_CHARACTERS).join("")));
  body.append("file", file);

  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    let watchdog = setTimeout(() => request.abort(), STALL_MS);
    request.upload.onprogress = ({ loaded, total }) => {
      clearTimeout(watchdog);
      watchdog = setTimeout(() => request.abort(), STALL_MS);
      report("Uploading…", loaded / total);
    };
    request.onloadend = () => {
      clearTimeout(watchdog);
      const { status, responseXML } = request;
      if (status === 204) resolve();
      else if (status === 0 || status === 429 || status >= 500) reject(new Error("the node failed"));
      else reject(new Rejection(responseXML?.querySelector("Message")?.textContent ?? "The upload was refused."));
    };
    request.open("POST", node + form.path);
    request.send(body);
  });
}

/** Resolves to the gallery's new item. */
export async function sizesOf(id) {
  for (const giveUpAt = Date.now() + SIZES_TIMEOUT_MS; Date.now() < giveUpAt; await sleep(POLL_MS)) {
    const { state, item, code } = await api(`uploads/${id}`).catch(() => ({}));
    if (state === "ready") return item;
    if (code === "bad_media") throw new Rejection("This is not a picture or a clip that we can read, or it is damaged.");
    if (code === "only_sound") throw new Rejection("This has only sound, and the gallery shows pictures and clips.");
    if (code === "blocked") throw new Rejection("The moderation service has refused this file.");
    if (state === "failed") throw new Rejection(`Its sizes could not be made (${code}).`);
  }
  throw new Rejection("It is saved, but its sizes are late. It will be in the gallery when you come back.");
}
