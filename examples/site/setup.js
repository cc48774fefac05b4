// Prepares a cluster for the gallery, and saves the two keys that the server needs. It may be run again.
// Only this script sees the owner's credentials.
//
// Usage: node setup.js CLUSTER.json SITE.json ORIGIN
import { readFile, writeFile } from "node:fs/promises";
import { CreateBucketCommand, PutBucketCorsCommand, PutBucketPolicyCommand } from "@aws-sdk/client-s3";
import { Cluster } from "./cluster.js";
import { CLIPS, downloadKey, PHOTOS, SIDES, SIZES, tileKey, UPLOADS } from "./layout.js";

const [clusterFile, siteFile, origin] = process.argv.slice(2);
const owner = JSON.parse(await readFile(clusterFile, "utf8"));
const nodes = owner.nodes.map((node) => node.url);
const cluster = new Cluster(nodes);

for (const Bucket of [UPLOADS, PHOTOS, CLIPS, SIZES]) {
  await cluster.s3(owner, new CreateBucketCommand({ Bucket })).catch((error) => {
    if (error.name !== "BucketAlreadyOwnedByYou") throw error;
  });
}

// It is a signature that admits a request, so the page may have any address.
const CORSConfiguration = { CORSRules: [{ AllowedOrigins: ["*"], AllowedMethods: ["GET", "POST"], MaxAgeSeconds: 3600 }] };
const Statement = [{ Effect: "Allow", Principal: "*", Action: "s3:GetObject", Resource: `arn:aws:s3:::${SIZES}/*` }];
await Promise.all([
  cluster.s3(owner, new PutBucketCorsCommand({ Bucket: UPLOADS, CORSConfiguration })),
  cluster.s3(owner, new PutBucketCorsCommand({ Bucket: CLIPS, CORSConfiguration })),
  cluster.s3(owner, new PutBucketPolicyCommand({ Bucket: SIZES, Policy: JSON.stringify({ Version: "2012-10-17", Statement }) })),
]);

// Keys from an earlier run are kept if they still suffice, because revoking one would end the URLs that it has signed.
const saved = await readFile(siteFile, "utf8").then(JSON.parse, () => ({}));
const { keys } = await cluster.api(owner, "GET", "/v1/keys");
// The cluster shows the grant of a whole bucket with a slash at its end.
const suffices = (key, grants) =>
  ["read", "write", "invoke"].every((right) => grants[right].every((name) => key[right].includes(right === "invoke" ? name : `${name}/`)));
const keptOrNew = (old, grants) =>
  keys.some((key) => key.access_key === old?.access_key && suffices(key, grants)) ? old : cluster.api(owner, "POST", "/v1/keys", grants);

// This key signs what browsers get. It cannot write to the public bucket, so nothing that a visitor sends is served as it came.
const webKey = await keptOrNew(saved.webKey, {
  name: "gallery-web",
  read: [UPLOADS, PHOTOS, CLIPS, SIZES],
  write: [UPLOADS, PHOTOS, CLIPS],
  invoke: ["thumbnail", "stream", "probe", "gallery-moderate"],
});
// A trigger can do no more than the key that made it.
const triggerKey = await keptOrNew(saved.triggerKey, {
  name: "gallery-triggers",
  read: [PHOTOS, CLIPS, SIZES],
  write: [PHOTOS, SIZES],
  invoke: ["thumbnail", "preview", "stream", "convert"],
});
await writeFile(siteFile, JSON.stringify({ nodes, origin, webKey, triggerKey }, null, 2), { mode: 0o600 });

const { triggers } = await cluster.api(owner, "GET", "/v1/triggers");

/**
 * Only its own key can change a trigger, so one that an earlier key made is made anew. That covers what the old one had yet to do.
 * @param {string} name
 * @param {object} definition
 */
async function putTrigger(name, definition) {
  const old = triggers.find((trigger) => trigger.name === name);
  const isOurs = old?.access_key === triggerKey.access_key;
  if (old && !isOurs) await cluster.api(owner, "DELETE", `/v1/triggers/${name}`);
  await cluster.api(triggerKey, "PUT", `/v1/triggers/${name}`, isOurs ? definition : { ...definition, existing: true });
}

// Each trigger is named after its bucket. The second feeds the first. The last two may take minutes, so they start workflows.
await Promise.all([
  putTrigger(PHOTOS, {
    prefix: PHOTOS,
    function: "thumbnail",
    arguments: {
      source: "{object}",
      fit: "cover",
      renditions: SIDES.map((side) => ({ max_side: side, output: `${SIZES}/${tileKey(side, "{key}")}` })),
    },
  }),
  putTrigger(CLIPS, {
    prefix: CLIPS,
    function: "preview",
    arguments: { source: "{object}", output: `${PHOTOS}/{key}`, max_side: 1600, format: "jpeg", skip_dark: true },
  }),
  putTrigger(`${CLIPS}-segments`, {
    prefix: CLIPS,
    function: "stream",
    workflow: true,
    arguments: { source: "{object}", ahead: true },
  }),
  putTrigger(`${CLIPS}-mp4`, {
    prefix: CLIPS,
    function: "convert",
    workflow: true,
    arguments: { source: "{object}", output: `${SIZES}/${downloadKey("{key}")}`, max_side: 1280, lufs: -16 },
  }),
]);

// These have signed no URL, and own no trigger any more.
for (const { name, access_key } of keys) {
  if (name === "gallery-triggers" && access_key !== triggerKey.access_key) await cluster.api(owner, "DELETE", `/v1/keys/${access_key}`);
}
