// MinIO's client against a running cluster. RealClientsTest provides the addresses and the keys.
const assert = require("node:assert/strict");
const {randomBytes} = require("node:crypto");
const {Readable} = require("node:stream");
const {test} = require("node:test");
const {Client} = require("minio");

const MIB = 1 << 20;
const NODE = new URL(process.env.COMPUTE_NODE);
const minio = new Client({
  endPoint: NODE.hostname, port: Number(NODE.port), useSSL: false, partSize: 5 * MIB,
  accessKey: process.env.AWS_ACCESS_KEY_ID, secretKey: process.env.AWS_SECRET_ACCESS_KEY,
});

test("a stream of unknown length is uploaded, tagged and removed", async () => {
  const bucket = "minio-stream", body = randomBytes(11 * MIB);
  await minio.makeBucket(bucket);
  await minio.putObject(bucket, "a b/clip", Readable.from([body], {objectMode: false}));

  assert.ok(body.equals(Buffer.concat(await (await minio.getObject(bucket, "a b/clip")).toArray())));
  await minio.setObjectTagging(bucket, "a b/clip", {state: "raw"});
  assert.deepEqual((await minio.getObjectTagging(bucket, "a b/clip")).flat(), [{Key: "state", Value: "raw"}]);
  await minio.removeObjects(bucket, ["a b/clip"]);
  await minio.removeBucket(bucket);
});

test("an unfinished upload is found by its key and removed", async () => {
  const bucket = "minio-unfinished";
  await minio.makeBucket(bucket);
  const id = await minio.initiateNewMultipartUpload(bucket, "clip", {});

  assert.equal(await minio.findUploadId(bucket, "clip"), id);
  await minio.removeIncompleteUpload(bucket, "clip");
  assert.equal(await minio.findUploadId(bucket, "clip"), undefined);
});
