import { play } from "./player.js";
import { api, Rejection, sleep, upload, withRetries } from "./upload.js";

const IMAGE_TRIES = 4;
const IMAGE_RETRY_PAUSE_MS = 1000;
const $ = (selector) => document.querySelector(selector);

let node;
const findNode = async () => ({ node } = await api("node"));

/** The browser picks the width that suits the screen. It never fetches a failed image again, so we do, from a ready node. */
function image(sources, sizes, onFailed = () => {}) {
  const img = Object.assign(new Image(), { sizes, alt: "", loading: "lazy" });
  const load = () => (img.srcset = sources.map(({ path, width }) => `${node}${path} ${width ? `${width}w` : ""}`).join(", "));
  let tries = 1;
  img.onerror = async () => {
    if (tries++ === IMAGE_TRIES) return onFailed();
    await sleep(IMAGE_RETRY_PAUSE_MS);
    await findNode().catch(() => {});
    load();
  };
  load();
  return img;
}

function tile(item) {
  const button = Object.assign(document.createElement("button"), { id: item.id, className: item.isClip ? "clip" : "" });
  button.ariaLabel = item.isClip ? "Play this clip" : "Enlarge this photo";
  button.append(image(item.tiles, "(max-width: 40rem) 50vw, min(25vw, 17rem)"));
  button.onclick = () => enlarge(item);
  return button;
}

function clip([{ path }], onFailed) {
  const video = Object.assign(document.createElement("video"), { controls: true, autoplay: true, playsInline: true });
  const playing = play(video, path, () => findNode().then(() => node, () => node), onFailed);
  $("dialog").addEventListener("close", async () => (await playing)(), { once: true });
  return video;
}

async function enlarge(item) {
  $("#view").replaceChildren();
  $("#facts").textContent = $("#view-url").textContent = "";
  $("#view-note").textContent = "Making this size…";
  $("dialog").showModal();
  await findNode().catch(() => {});
  if (!$("dialog").open) return;

  const onFailed = () => {
    if (view.isConnected) $("#view-note").textContent = "This size could not be made.";
  };
  const view = item.isClip ? clip(item.views, onFailed) : image(item.views, "min(56rem, 88vw)", onFailed);
  view.onload = view.onloadeddata = () => {
    if (!view.isConnected) return;
    $("#view-note").textContent = item.isClip
      ? "This playlist is a rendition URL. Each segment is made when it is first watched."
      : "This is a rendition URL. Its first request computed the picture, and later ones read it.";
    $("#view-url").textContent = $("#view-url").href = item.isClip ? node + item.views[0].path : view.currentSrc;
  };
  $("#view").replaceChildren(view);

  const { format, width, height, bytes } = await api(`items/${item.id}/facts`).catch(() => ({}));
  if (format && view.isConnected) {
    $("#facts").textContent = `The original is ${format.toUpperCase()}, ${width} × ${height}, ${(bytes / 2 ** 20).toFixed(1)} MiB`;
  }
}

async function add(file) {
  const row = $("#upload").content.firstElementChild.cloneNode(true);
  const [name, words, progress, dismiss] = row.children;
  name.textContent = file.name;
  dismiss.onclick = () => row.remove();
  $("#uploads").append(row);
  try {
    const item = await upload(file, (text, share) => {
      words.textContent = text;
      if (share === undefined) progress.removeAttribute("value");
      else progress.value = share;
    });
    await findNode().catch(() => {});
    if (!document.getElementById(item.id)) $("#gallery").prepend(tile(item));
    $("#notice").textContent = "";
    row.remove();
  } catch (error) {
    words.textContent = error instanceof Rejection ? error.message : "The upload did not get through. Please try again later.";
    row.className = "failed";
    progress.hidden = true;
    dismiss.hidden = false;
  }
}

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
    $("#notice").textContent = $("#gallery").children.length ? "" : "Nothing is here yet.";
    $("#more").hidden = !hasMore;
  } catch {
    $("#notice").textContent = "The gallery cannot be reached. Please reload the page later.";
  }
}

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
