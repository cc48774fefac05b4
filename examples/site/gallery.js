// What the page may ask for. No picture passes through this process: it signs forms and URLs, and the browser does the rest.
import { randomBytes } from "node:crypto";
import { DeleteObjectCommand, HeadObjectCommand, ListObjectsV2Command } from "@aws-sdk/client-s3";
import { createPresignedPost } from "@aws-sdk/s3-presigned-post";
import { DriftwoodClient, RenditionSigner } from "driftwood-client";
import { Cluster } from "./cluster.js";
import { CLIPS, PHOTOS, SIDES, SIZES, tileKey } from "./layout.js";

const MAX_UPLOAD_BYTES = 60 << 20;
const FORM_LIFE_SECONDS = 600;
const PAGE_ITEMS = 60;
const VIEW_WIDTHS = [640, 1280, 1920];
const FAILURES_REUSED_MS = 1000;

/** Ids count down with time, so a listing has the newest first. */
const newId = (kind) => `${9e12 - Date.now()}-${randomBytes(8).toString("hex")}-${kind}`;
const isClip = (id) => id.endsWith("-clip");
const bucketOf = (id) => (isClip(id) ? CLIPS : PHOTOS);

export class Gallery {
  #site;
  #cluster;
  #client;
  #signer;
  #failures;

  constructor(site) {
    this.#site = site;
    this.#cluster = new Cluster(site.nodes);
    this.#client = new DriftwoodClient({ nodes: site.nodes, token: site.webKey.token });
    this.#signer = new RenditionSigner({ accessKey: site.webKey.access_key, secretKey: site.webKey.secret_key });
  }

  /** No signature covers the host, so the page puts this before each path, and asks again if that fails. */
  async node() {
    return { node: await this.#cluster.node() };
  }

  /** A form with which a browser can write one new object of a limited size, and nothing else. */
  async newUpload(kind) {
    const id = newId(kind);
    const { fields } = await createPresignedPost(await this.#cluster.s3Client(this.#site.webKey), {
      Bucket: bucketOf(id),
      Key: id,
      Conditions: [["content-length-range", 1, MAX_UPLOAD_BYTES]],
      Expires: FORM_LIFE_SECONDS,
    });
    return { id, path: `/${bucketOf(id)}`, fields, maxBytes: MAX_UPLOAD_BYTES };
  }

  /** How far the triggers have got with an upload. One that they could not read is deleted. */
  async progress(id) {
    const lastTile = new HeadObjectCommand({ Bucket: SIZES, Key: tileKey(SIDES.at(-1), id) });
    try {
      await this.#cluster.s3(this.#site.webKey, lastTile);
      return { state: "ready", item: this.#item(id) };
    } catch (error) {
      if (error.name !== "NotFound") throw error;
    }
    const failure = (await this.#recentFailures()).find(({ object }) => object.endsWith(`/${id}`));
    if (!failure) return { state: "waiting" };
    if (failure.error.code === "bad_media") {
      await this.#cluster.s3(this.#site.webKey, new DeleteObjectCommand({ Bucket: bucketOf(id), Key: id }));
    }
    return { state: "failed", code: failure.error.code };
  }

  async page(after) {
    const Prefix = `${SIDES.at(-1)}/`;
    const StartAfter = after && tileKey(SIDES.at(-1), after);
    const listing = new ListObjectsV2Command({ Bucket: SIZES, Prefix, StartAfter, MaxKeys: PAGE_ITEMS });
    const { Contents = [], IsTruncated } = await this.#cluster.s3(this.#site.webKey, listing);
    return { items: Contents.map(({ Key }) => this.#item(Key.slice(Prefix.length, -".webp".length))), hasMore: IsTruncated };
  }

  /** The invocation's id comes from the item's, so asking again gets the recorded answer and runs nothing. */
  async facts(id) {
    const probed = await this.#client.invoke("probe", { source: `${bucketOf(id)}/${id}` }, `probe-${id}`);
    return probed.state === "succeeded" ? JSON.parse(probed.result) : {};
  }

  /** The tiles were made by a trigger. The views are rendition URLs, each of which is computed when it is first fetched. */
  #item(id) {
    const source = `${bucketOf(id)}/${id}`;
    const still = (width) => ({ width, path: this.#signer.sign("thumbnail", source, { width, format: "auto" }) });
    const playlist = () => ({ path: this.#signer.sign("stream", source, { format: "m3u8" }) });
    return {
      id,
      isClip: isClip(id),
      tiles: SIDES.map((side) => ({ width: side, path: `/${SIZES}/${tileKey(side, id)}` })),
      views: isClip(id) ? [playlist()] : VIEW_WIDTHS.map(still),
    };
  }

  /** A list of failures asks every shard, so all who are waiting share one. */
  #recentFailures() {
    const list = (trigger) => this.#cluster.api(this.#site.triggerKey, "GET", `/v1/triggers/${trigger}/failures`);
    this.#failures ??= Promise.all([list(PHOTOS), list(CLIPS)])
      .then((replies) => replies.flatMap((reply) => reply.failures))
      .finally(() => setTimeout(() => (this.#failures = undefined), FAILURES_REUSED_MS));
    return this.#failures;
  }
}
