import { play } from "./player.js";
import { api, Rejection, sizesOf, sleep, upload, withRetries } from "./upload.js";

const IMAGE_TRIES = 4;
const IMAGE_RETRY_PAUSE_MS = 1000;
const NODE_CHECK_MS = 2000;
const EMPTY = "Nothing is here yet.";
const $ = (selector) => document.querySelector(selector);

let node;
let questions = 0;
let newestAnswered = 0;

/** Replies may overtake each other, and the one to the latest question counts. */
async function findNode() {
  const question = ++questions;
  const reply = await api("node");
  if (question > newestAnswered) [node, newestAnswered] = [reply.node, question];
}

/** The browser picks the width that suits the screen. It never fetches a failed image again, so we do, from a ready node. */
function image(alt, sources, sizes, onFailed) {
  const img = Object.assign(new Image(), { sizes, alt, loading: "lazy" });
  const load = () => (img.srcset = sources.map(({ path, width }) => `${node}${path} ${width ? `${width}w` : ""}`).join(", "));
  let tries = 1;
  img.onerror = async () => {
    if (tries++ >= IMAGE_TRIES) return onFailed();
    await sleep(IMAGE_RETRY_PAUSE_MS);
    await findNode().catch(() => {});
    load();
  };
  img.addEventListener("nodechecked", () => img.srcset.startsWith(`${node}/`) || load());
  load();
  return img;
}

/** A request to a node that hangs never fails, so pictures that the visitor is waiting for move when the ready node changes. */
async function moveWaitingImages() {
  const isInView = ({ top, bottom }) => bottom > 0 && top < innerHeight;
  const waiting = [...document.images].filter((img) => !img.complete && isInView(img.getBoundingClientRect()));
  if (waiting.length) await findNode().catch(() => {});
  waiting.filter((img) => !img.complete).forEach((img) => img.dispatchEvent(new Event("nodechecked")));
  setTimeout(moveWaitingImages, NODE_CHECK_MS);
}

function tile(item) {
  const button = Object.assign(document.createElement("button"), { id: item.id, className: item.isClip ? "clip" : "" });
  button.ariaLabel = item.isClip ? `Play ${item.name || "this clip"}` : `Enlarge ${item.name || "this photo"}`;
  button.append(image(item.name, item.tiles, "(max-width: 40rem) 50vw, min(25vw, 17rem)", () => button.classList.add("failed")));
  button.onclick = () => enlarge(item);
  return button;
}

function clip([{ path }], signal, onFailed) {
  const video = Object.assign(document.createElement("video"), { controls: true, autoplay: true, playsInline: true });
  play(video, path, () => findNode().then(() => node, () => node), onFailed).then(
    (stop) => (signal.aborted ? stop() : signal.addEventListener("abort", stop)),
    onFailed,
  );
  return video;
}

/** @param {number} bytes */
const size = (bytes) => (bytes < 2 ** 20 ? `${Math.ceil(bytes / 2 ** 10)} KiB` : `${(bytes / 2 ** 20).toFixed(1)} MiB`);

/** It is aborted when the large view closes or turns to another item. Whatever arrives for it after that is dropped. */
let currentView = new AbortController();

async function enlarge(item) {
  currentView.abort();
  const { signal } = (currentView = new AbortController());
  const say = (selector, text) => signal.aborted || ($(selector).textContent = text);
  $("#view").replaceChildren();
  $("#facts").textContent = $("#download").textContent = $("#view-url").textContent = "";
  say("#view-note", "Making this size…");
  $("dialog").showModal();
  if (!history.state) history.pushState("large view", "");
  await findNode().catch(() => {});
  if (signal.aborted) return;

  const onFailed = () => say("#view-note", item.isClip ? "This clip could not be played." : "This size could not be made.");
  const view = item.isClip ? clip(item.views, signal, onFailed) : image(item.name, item.views, "min(56rem, 88vw)", onFailed);
  view.onload = view.onloadeddata = () => {
    if (signal.aborted) return;
    $("#view-note").textContent = item.isClip
      ? "This playlist is a rendition URL. A workflow encodes its segments ahead, and any that is missing is made when it is watched."
      : "This is a rendition URL. Its first request computed the picture, and later ones read it.";
    $("#view-url").textContent = $("#view-url").href = item.isClip ? node + item.views[0].path : view.currentSrc;
  };
  $("#view").replaceChildren(view);

  const { format, width, height, bytes, download } = await api(`items/${item.id}/facts`).catch(() => ({}));
  if (format) say("#facts", `The original is ${format.toUpperCase()}, ${width} × ${height}, ${size(bytes)}`);
  if (download && !signal.aborted) Object.assign($("#download"), { href: node + download, textContent: "The whole clip as an MP4" });
}

/** The uploads whose outcome the visitor has yet to see. The tab keeps them through a reload, since not every browser warns of one. */
const unfinished = new Set(JSON.parse(sessionStorage.getItem("uploads") ?? "[]"));
const saveUnfinished = () => sessionStorage.setItem("uploads", JSON.stringify([...unfinished]));

/**
 * @param {{name: string, id?: string, failure?: string}} entry it has an id once the cluster has the file, or else may say why it has not
 * @param {File} [file] a reload loses it
 */
async function follow(entry, file) {
  const row = $("#upload").content.firstElementChild.cloneNode(true);
  const [name, words, progress, dismiss] = row.children;
  const report = (text, share) => {
    words.textContent = text;
    if (share === undefined) progress.removeAttribute("value");
    else progress.value = share;
  };
  const finish = () => {
    unfinished.delete(entry);
    saveUnfinished();
    row.remove();
  };
  name.textContent = entry.name;
  dismiss.onclick = finish;
  $("#uploads").append(row);
  unfinished.add(entry);
  saveUnfinished();
  try {
    if (file) entry.id = await upload(file, report);
    if (!entry.id) throw new Rejection(entry.failure ?? "The page was left during this upload. Add it again if it does not appear.");
    saveUnfinished();
    report("Making its sizes…");
    const item = await sizesOf(entry.id);
    await findNode().catch(() => {});
    if (!document.getElementById(item.id)) $("#gallery").prepend(tile(item));
    if ($("#notice").textContent === EMPTY) $("#notice").textContent = "";
    finish();
  } catch (error) {
    words.textContent = error instanceof Rejection ? error.message : "The upload did not get through. Please try again later.";
    entry.failure = words.textContent;
    saveUnfinished();
    row.className = "failed";
    progress.hidden = true;
    dismiss.hidden = false;
    $("#uploads").prepend(row);
    $("#uploads").scrollTop = 0;
  }
}

const add = (file) => follow({ name: file.name }, file);

let oldestShown;

async function showOlder() {
  $("#more").hidden = true;
  try {
    const [{ items, hasMore }] = await withRetries(
      () => Promise.all([api(oldestShown ? `items?after=${oldestShown}` : "items"), findNode()]),
      () => ($("#notice").textContent = "The gallery is not answering. Trying again…"),
    );
    oldestShown = items.at(-1)?.id ?? oldestShown;
    $("#gallery").append(...items.filter(({ id }) => !document.getElementById(id)).map(tile));
    $("#notice").textContent = $("#gallery").children.length ? "" : EMPTY;
    $("#more").hidden = !hasMore;
  } catch {
    $("#notice").textContent = "The gallery cannot be reached. Please reload the page later.";
  }
}

// The event comes a moment after the closing, when the next item may be open already.
$("dialog").onclose = () => $("dialog").open || currentView.abort();
// Back closes the large view. If that is closed already, its entry in the history is passed over.
onpopstate = () => ($("dialog").open ? $("dialog").close() : history.state || history.back());
onbeforeunload = (event) => {
  if ([...$("#uploads").children].some((row) => row.className !== "failed")) event.preventDefault();
};
$("#more").onclick = showOlder;
$("#drop input").onchange = ({ target }) => {
  [...target.files].forEach(add);
  target.value = "";
};
document.ondragover = (event) => {
  event.preventDefault();
  document.body.className = "dragging";
};
document.ondragleave = () => (document.body.className = "");
document.ondrop = (event) => {
  event.preventDefault();
  document.body.className = "";
  [...event.dataTransfer.files].forEach(add);
};
showOlder();
moveWaitingImages();
unfinished.forEach((entry) => follow(entry));
