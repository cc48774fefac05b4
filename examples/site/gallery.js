// What the page may ask for. No picture passes through this process: it signs forms and URLs, and the browser does the rest.
import { DeleteObjectCommand, HeadObjectCommand, ListObjectsV2Command } from "@aws-sdk/client-s3";
import { DriftwoodClient, RenditionSigner } from "driftwood-client";
import { Cluster } from "./cluster.js";
import { bucketOf, CLIPS, downloadKey, isClip, PHOTOS, SIDES, SIZES, tileKey } from "./layout.js";
import { Uploads } from "./uploads.js";

const PAGE_ITEMS = 60;
const VIEW_WIDTHS = [640, 1280, 1920];
const FAILURES_REUSED_MS = 1000;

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
    this.uploads = new Uploads(this.#cluster, this.#client, site.webKey, site.moderate);
  }

  /** No signature covers the host, so the page puts this before each path, and asks again if that fails. */
  async node() {
    return { node: await this.#cluster.node() };
  }

  /** How far the triggers have got with an upload. One that they could not read is deleted. */
  async progress(upload) {
    const { id, code } = await this.uploads.sort(upload);
    if (!id) return { state: code ? "failed" : "waiting", code };
    if (await this.#isMade(tileKey(SIDES.at(-1), id))) return { state: "ready", item: await this.#item(id) };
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
    const items = await Promise.all(Contents.map(({ Key }) => this.#item(Key.slice(Prefix.length, -".webp".length))));
    return { items, hasMore: IsTruncated };
  }

  /** The invocation's id comes from the item's, so asking again gets the recorded answer and runs nothing. */
  async facts(id) {
    const probed = await this.#client.invoke("probe", { source: `${bucketOf(id)}/${id}` }, `probe-${id}`);
    const download = isClip(id) && (await this.#isMade(downloadKey(id))) ? `/${SIZES}/${downloadKey(id)}` : undefined;
    return { ...(probed.state === "succeeded" ? JSON.parse(probed.result) : {}), download };
  }

  /** @param {string} Key */
  #isMade(Key) {
    return this.#cluster.s3(this.#site.webKey, new HeadObjectCommand({ Bucket: SIZES, Key })).then(
      () => true,
      (error) => (error.name === "NotFound" ? false : Promise.reject(error)),
    );
  }

  /** The tiles were made by a trigger. The views are rendition URLs, each of which is computed when it is first fetched. */
  async #item(id) {
    const source = `${bucketOf(id)}/${id}`;
    const still = (width) => ({ width, path: this.#signer.sign("thumbnail", source, { width, format: "auto" }) });
    const playlist = () => ({ path: this.#signer.sign("stream", source, { format: "m3u8" }) });
    return {
      id,
      name: await this.#nameOf(id),
      isClip: isClip(id),
      tiles: SIDES.map((side) => ({ width: side, path: `/${SIZES}/${tileKey(side, id)}` })),
      views: isClip(id) ? [playlist()] : VIEW_WIDTHS.map(still),
    };
  }

  /** The name of the visitor's file. The gallery does without one that cannot be read. */
  #nameOf(id) {
    return this.#cluster
      .s3(this.#site.webKey, new HeadObjectCommand({ Bucket: bucketOf(id), Key: id }))
      .then(({ Metadata }) => decodeURIComponent(Metadata.name ?? ""))
      .catch(() => "");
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
