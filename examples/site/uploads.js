// Takes uploads in. A file's name and type say little, so each lands in one bucket, and moves on once `probe` has read it.
import { randomBytes } from "node:crypto";
import { CopyObjectCommand, DeleteObjectCommand, ListObjectsV2Command } from "@aws-sdk/client-s3";
import { createPresignedPost } from "@aws-sdk/s3-presigned-post";
import { bucketOf, UPLOADS } from "./layout.js";

const MAX_UPLOAD_BYTES = 60 << 20;
const FORM_LIFE_SECONDS = 600;
const MAX_MODERATION_RETRIES = 4;
const ID_ENDINGS = { picture: "photo", clip: "clip" };

export class Uploads {
  #cluster;
  #client;
  #key;
  #moderate;

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {import("driftwood-client").DriftwoodClient} client
   * @param {{access_key: string, secret_key: string}} key
   * @param {string} [moderate] the function that says whether an upload may be shown
   */
  constructor(cluster, client, key, moderate) {
    this.#moderate = moderate;
    this.#cluster = cluster;
    this.#client = client;
    this.#key = key;
  }

  /** A form with which a browser can write one new object of a limited size, and nothing else. */
  async newForm() {
    // Ids count down with time, so a listing has the newest first.
    const id = `${9e12 - Date.now()}-${randomBytes(8).toString("hex")}`;
    const { fields } = await createPresignedPost(await this.#cluster.s3Client(this.#key), {
      Bucket: UPLOADS,
      Key: id,
      Conditions: [["content-length-range", 1, MAX_UPLOAD_BYTES], ["starts-with", "$x-amz-meta-name", ""]],
      Expires: FORM_LIFE_SECONDS,
    });
    return { id, path: `/${UPLOADS}`, fields, maxBytes: MAX_UPLOAD_BYTES };
  }

  /**
   * Moves an upload to the photos or the clips, or deletes it if it is neither. It may be repeated, since `probe`'s answer is on record.
   *
   * @param {string} upload
   * @returns {Promise<{id?: string, code?: string}>} its item's id or why it has none, or neither while that is not known
   */
  async sort(upload) {
    const source = `${UPLOADS}/${upload}`;
    const probed = await this.#client.invoke("probe", { source }, `sort-${upload}`);
    const remove = () => this.#cluster.s3(this.#key, new DeleteObjectCommand({ Bucket: UPLOADS, Key: upload }));
    if (probed.state === "failed") {
      if (probed.error.code === "bad_media") await remove();
      return { code: probed.error.code };
    }
    if (probed.state !== "succeeded") return {};

    const ending = ID_ENDINGS[JSON.parse(probed.result).kind];
    if (!ending) return remove().then(() => ({ code: "only_sound" }));
    const code = await this.#objectionTo(upload);
    if (code === "blocked") await remove();
    if (code) return { code };
    const id = `${upload}-${ending}`;
    await this.#cluster.s3(this.#key, new CopyObjectCommand({ CopySource: source, Bucket: bucketOf(id), Key: id })).then(remove, (error) => {
      if (error.name !== "NoSuchKey") throw error;
    });
    return { id };
  }

  /** Each answer is on record under its id, so asking again after a failure takes another. */
  async #objectionTo(upload) {
    for (let attempt = 0; this.#moderate; attempt++) {
      const asked = await this.#client.invoke(this.#moderate, { source: `${UPLOADS}/${upload}` }, `moderate-${upload}-${attempt}`);
      if (asked.state === "succeeded") return JSON.parse(asked.result).allowed ? undefined : "blocked";
      if (attempt === MAX_MODERATION_RETRIES) return asked.error.code;
    }
  }

  /** For those whose pages were closed before they could ask. */
  async sortAll() {
    const { Contents = [] } = await this.#cluster.s3(this.#key, new ListObjectsV2Command({ Bucket: UPLOADS }));
    for (const { Key } of Contents) await this.sort(Key).catch((error) => console.error(`${UPLOADS}/${Key}: ${error.message}`));
  }
}
