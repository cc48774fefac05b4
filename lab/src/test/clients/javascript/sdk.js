// The AWS SDK for JavaScript against a running cluster. RealClientsTest provides the addresses and the keys.
// Unlike the other clients it puts the bucket in the host's name by default, and a presigned request's headers in the URL.
const assert = require("node:assert/strict");
const {createHash, randomBytes} = require("node:crypto");
const dns = require("node:dns");
const {Readable} = require("node:stream");
const {test} = require("node:test");
const sdk = require("@aws-sdk/client-s3");
const {Upload} = require("@aws-sdk/lib-storage");
const {createPresignedPost} = require("@aws-sdk/s3-presigned-post");
const {getSignedUrl} = require("@aws-sdk/s3-request-presigner");

const MIB = 1 << 20;
const NODE = new URL(process.env.COMPUTE_NODE);

// Every host name leads to the node, as a wildcard in the DNS would have it.
const lookup = dns.lookup;
dns.lookup = (_, options, done) => lookup(NODE.hostname, options, done);

// A retry could hide a wrong answer.
const connect = (host, options) =>
  new sdk.S3({endpoint: `http://${host}:${NODE.port}`, region: "eu-west-1", maxAttempts: 1, ...options});
const s3 = connect("s3.localhost");
const byPath = connect(NODE.hostname);

const read = async (Bucket, Key) => Buffer.from(await (await byPath.getObject({Bucket, Key})).Body.transformToByteArray());
const text = async (Bucket, Key) => (await read(Bucket, Key)).toString();
const fails = (name, call) => assert.rejects(call, {name});
const sha256 = bytes => createHash("sha256").update(bytes).digest("base64");
const presign = (operation, input, options) => getSignedUrl(s3, new sdk[`${operation}Command`](input), options);
const put = async (url, body, headers) => (await fetch(url, {method: "PUT", body, headers})).status;

async function bucket(Bucket) {
  await s3.createBucket({Bucket});
  return Bucket;
}

for (const [domain, name] of [["localhost", "js-one"], ["s3.localhost", "js-two"], ["media.test", "js-three"]]) {
  test(`a bucket is named by its host under ${domain}`, async () => {
    const client = connect(domain), Bucket = name, other = await bucket(`${name}-other`);
    const keys = ["cat.jpg", "console", `${other}/cat.jpg`, "metrics", "v1/health"];
    await client.createBucket({Bucket});
    for (const Key of keys) await client.putObject({Bucket, Key, Body: Key});

    for (const Key of keys) {
      assert.equal(await text(Bucket, Key), Key);
      assert.equal(await (await client.getObject({Bucket, Key})).Body.transformToString(), Key);
    }
    assert.deepEqual((await client.listObjectsV2({Bucket})).Contents.map(entry => entry.Key), keys);
    await client.deleteObject({Bucket, Key: other});
    assert.equal((await byPath.listObjectsV2({Bucket: other})).KeyCount, 0);
    assert.ok(!(await client.listBuckets({})).Buckets.some(entry => entry.Name === "cat.jpg"));

    await client.deleteObjects({Bucket, Delete: {Objects: keys.map(Key => ({Key}))}});
    await client.deleteBucket({Bucket});
    await fails("NotFound", byPath.headBucket({Bucket}));
  });
}

test("a host under an unknown domain is refused, and never taken for a path", async () => {
  const stranger = connect("unknown.test"), Bucket = "js-anything";
  const empty = await bucket("js-empty"), full = await bucket("js-full");
  await s3.putObject({Bucket: full, Key: "cat.jpg", Body: "kept"});

  await fails("InvalidRequest", stranger.putObject({Bucket, Key: `${full}/cat.jpg`, Body: "lost"}));
  await fails("InvalidRequest", stranger.deleteObject({Bucket, Key: `${full}/cat.jpg`}));
  await fails("InvalidRequest", stranger.deleteObject({Bucket, Key: empty}));
  await fails("InvalidRequest", stranger.listObjectsV2({Bucket}));
  await s3.headBucket({Bucket: empty});
  assert.equal(await text(full, "cat.jpg"), "kept");
});

test("a presigned upload works with any body, and keeps its metadata", async () => {
  const Bucket = await bucket("js-presigned"), Key = "é +?";
  for (const ChecksumAlgorithm of [undefined, "SHA256"]) {
    const url = await presign("PutObject", {Bucket, Key, Metadata: {by: "a b+c"}, ChecksumAlgorithm});
    assert.match(url, /x-amz-checksum-/, "the SDK still adds the checksum of an empty body");

    assert.equal(await put(url, "hello"), 200);
    assert.equal(await put(url.replace("a%20b", "other"), "forged"), 403);
    assert.equal(await put(`${url}&x-amz-copy-source=${Bucket}%2Fother`, ""), 403);
  }
  const got = await fetch(await presign("GetObject", {Bucket, Key}));
  assert.deepEqual([await got.text(), got.headers.get("x-amz-meta-by")], ["hello", "a b+c"]);
});

test("a presigned URL is held to its checksum, and to what else it asks for", async () => {
  const Bucket = await bucket("js-presigned"), Key = "checked";
  const url = await presign("PutObject", {Bucket, Key, ChecksumSHA256: sha256("right")});

  assert.equal(await put(url, "right"), 200);
  assert.equal(await put(url, "wrong"), 400);
  assert.equal(await put(await presign("PutObject", {Bucket, Key, ChecksumCRC32: "AAAAAA=="}), "not empty"), 400);
  assert.equal(await put(await presign("PutObject", {Bucket, Key, ACL: "public-read"}), "public"), 501);
  assert.equal(await text(Bucket, Key), "right");
});

test("a presigned copy copies, if its signer may read the source", async () => {
  const Bucket = await bucket("js-presigned"), copy = {Bucket, Key: "copy", CopySource: `${Bucket}/caf%C3%A9`};
  await s3.putObject({Bucket, Key: "café", Body: "original"});
  const writer = await keyThatMay({write: [Bucket]});

  assert.equal(await put(await getSignedUrl(writer, new sdk.CopyObjectCommand(copy))), 403);
  assert.equal(await put(await presign("CopyObject", copy)), 200);
  assert.equal(await text(Bucket, "copy"), "original");
});

test("the holder of a presigned upload cannot test guesses at an ETag", async () => {
  const Bucket = await bucket("js-presigned"), Key = "guessed";
  const {ETag} = await s3.putObject({Bucket, Key, Body: "1234"});
  const url = await presign("PutObject", {Bucket, Key});

  for (const guess of [ETag, '"wrong"']) assert.equal(await put(url, "x", {"If-None-Match": guess}), 403);
  assert.equal(await put(url, "x", {"If-None-Match": "*"}), 412);
  assert.equal(await put(await presign("PutObject", {Bucket, Key, IfMatch: ETag}), "x", {"If-Match": ETag}), 200);
});

test("streams and managed uploads arrive whole, with every kind of checksum that is supported", async () => {
  const Bucket = await bucket("js-large"), body = randomBytes(11 * MIB);
  await s3.putObject({Bucket, Key: "stream", Body: Readable.from([body]), ContentLength: body.length});
  assert.ok(body.equals(await read(Bucket, "stream")));

  for (const ChecksumAlgorithm of [undefined, "CRC32C", "CRC64NVME", "SHA1", "SHA256"]) {
    await new Upload({client: s3, params: {Bucket, Key: "parts", Body: body, ChecksumAlgorithm}}).done();
    assert.ok(body.equals(await read(Bucket, "parts")));
  }
});

test("completing an upload checks its parts' checksums, the object's checksum and its size", async () => {
  const object = {Bucket: await bucket("js-large"), Key: "checked"}, bodies = [randomBytes(5 * MIB + 1), randomBytes(9)];
  const wrong = sha256("other"), full = sha256(Buffer.concat(bodies));
  const composite = sha256(Buffer.concat(bodies.map(body => Buffer.from(sha256(body), "base64")))) + "-2";

  for (const right of [{ChecksumSHA256: composite}, {ChecksumSHA256: full, ChecksumType: "FULL_OBJECT"}]) {
    const {UploadId} = await s3.createMultipartUpload({...object, ChecksumAlgorithm: "SHA256"}), Parts = [];
    for (const [index, Body] of bodies.entries()) {
      const PartNumber = index + 1;
      const {ETag, ChecksumSHA256} = await s3.uploadPart({...object, UploadId, PartNumber, Body, ChecksumAlgorithm: "SHA256"});
      assert.equal(ChecksumSHA256, sha256(Body));
      Parts.push({PartNumber, ETag, ChecksumSHA256});
    }
    const complete = more => s3.completeMultipartUpload({...object, UploadId, MultipartUpload: {Parts}, ...more});

    for (const spoilt of [0, 1]) {
      await fails("BadDigest", complete({MultipartUpload: {Parts: Parts.map(
        (part, index) => index === spoilt ? {...part, ChecksumSHA256: wrong} : part)}}));
    }
    for (const ChecksumSHA256 of [wrong, `${wrong}-2`]) await fails("BadDigest", complete({ChecksumSHA256}));
    await fails("InvalidRequest", complete({MpuObjectSize: 5 * MIB}));
    await fails("NotFound", s3.headObject(object));
    await complete({...right, MpuObjectSize: 5 * MIB + 10});
    assert.equal(sha256(await read(object.Bucket, object.Key)), full);
    await s3.deleteObject(object);
  }
});

test("a part is copied only from a range that lies within its source", async () => {
  const Bucket = await bucket("js-large"), Key = "joined";
  await s3.putObject({Bucket, Key: "ten", Body: "0123456789"});
  const {UploadId} = await s3.createMultipartUpload({Bucket, Key});
  const copy = CopySourceRange =>
    s3.uploadPartCopy({Bucket, Key, UploadId, PartNumber: 1, CopySource: `${Bucket}/ten`, CopySourceRange});

  for (const range of ["bytes=5-10", "bytes=10-12", "bytes=5-", "bytes=-5", "bytes=5-4"]) await fails("InvalidArgument", copy(range));
  const {ETag} = (await copy("bytes=5-9")).CopyPartResult;
  await s3.completeMultipartUpload({Bucket, Key, UploadId, MultipartUpload: {Parts: [{PartNumber: 1, ETag}]}});
  assert.equal(await text(Bucket, Key), "56789");
});

test("buckets are listed in pages", async () => {
  const names = await Promise.all(["a", "b", "c", "d", "e"].map(letter => bucket(`js-paged-${letter}`))), pages = [];
  for await (const page of sdk.paginateListBuckets({client: s3, pageSize: 2}, {Prefix: "js-paged-"})) {
    pages.push(page.Buckets.map(({Name}) => Name));
  }
  assert.deepEqual(pages, [names.slice(0, 2), names.slice(2, 4), names.slice(4)]);
});

test("a form is posted to a bucket's host, within its size policy", async () => {
  const Bucket = await bucket("js-form");
  const {url, fields} = await createPresignedPost(s3, {Bucket, Key: "in/${filename}", Conditions: [["content-length-range", 1, 5]]});
  const post = (name, content) => {
    const body = new FormData();
    Object.entries(fields).forEach(([field, value]) => body.append(field, value));
    body.append("file", new Blob([content]), name);
    return fetch(url, {method: "POST", body});
  };

  assert.equal(new URL(url).hostname, "js-form.s3.localhost");
  assert.equal((await post("fits.txt", "12345")).status, 204);
  assert.equal(await text(Bucket, "in/fits.txt"), "12345");
  const refused = await post("large.txt", "123456");
  assert.match(await refused.text(), new RegExp(`EntityTooLarge.*<RequestId>${refused.headers.get("x-amz-request-id")}<`));
  await fails("NotFound", s3.headObject({Bucket, Key: "in/large.txt"}));
});

// The SDK's model lists every operation, header and parameter of S3, so the next two tests miss none of them.

const Bucket = "js-model", Key = "object", CopySource = `${Bucket}/source`;

async function begunUpload() {
  const {UploadId} = await s3.createMultipartUpload({Bucket, Key}), part = {UploadId, PartNumber: 1};
  const {ETag} = await s3.uploadPart({Bucket, Key, ...part, Body: "part"});
  return {...part, MultipartUpload: {Parts: [{PartNumber: 1, ETag}]}};
}

// For each operation that is supported, how to make the rest of a request that succeeds.
const SUPPORTED = {
  ListBuckets: () => {}, CreateBucket: () => {}, HeadBucket: () => {}, GetBucketLocation: () => {},
  GetBucketVersioning: () => {}, ListObjects: () => {}, ListObjectsV2: () => {}, ListMultipartUploads: () => {},
  GetObject: () => {}, HeadObject: () => {}, GetObjectTagging: () => {}, CreateMultipartUpload: () => {},
  PutObject: () => ({Body: "x"}),
  CopyObject: () => ({CopySource}),
  DeleteObject: () => ({Key: "absent"}),
  DeleteObjects: () => ({Delete: {Objects: [{Key: "absent"}]}}),
  DeleteBucket: async () => ({Bucket: await bucket("js-brief")}),
  UploadPart: async () => ({...await begunUpload(), Body: "x"}),
  UploadPartCopy: async () => ({...await begunUpload(), CopySource}),
  CompleteMultipartUpload: begunUpload, AbortMultipartUpload: begunUpload, ListParts: begunUpload,
  PutBucketCors: () => ({CORSConfiguration: {CORSRules: [{AllowedOrigins: ["*"], AllowedMethods: ["GET"]}]}}),
  GetBucketCors: () => {}, DeleteBucketCors: () => {},
  PutBucketPolicy: () => ({Policy: JSON.stringify(
    {Statement: {Effect: "Allow", Principal: "*", Action: "s3:GetObject", Resource: `arn:aws:s3:::${Bucket}/*`}})}),
  GetBucketPolicy: () => {}, DeleteBucketPolicy: () => {},
  PutBucketTagging: () => ({Tagging: {TagSet: [{Key: "a", Value: "b"}]}}), GetBucketTagging: () => {}, DeleteBucketTagging: () => {},
  PutObjectTagging: () => ({Tagging: {TagSet: [{Key: "a", Value: "b"}]}}), DeleteObjectTagging: () => {},
  GetObjectAttributes: () => ({ObjectAttributes: ["ETag"]}),
  ListObjectVersions: () => {}, GetObjectAcl: () => {}, GetBucketAcl: () => {}, GetBucketAccelerateConfiguration: () => {},
  GetBucketLogging: () => {}, GetBucketNotificationConfiguration: () => {}, GetBucketOwnershipControls: () => {},
  GetBucketRequestPayment: () => {},
  PutBucketLifecycleConfiguration: () => ({LifecycleConfiguration: {Rules: [{Status: "Enabled", Filter: {}, Expiration: {Days: 9}}]}}),
  GetBucketLifecycleConfiguration: () => {}, DeleteBucketLifecycle: () => {},
  PutBucketVersioning: () => ({VersioningConfiguration: {Status: "Enabled"}}),
};

// What S3 answers for a bucket without that configuration.
const NEVER_CONFIGURED = {
  GetBucketEncryption: "ServerSideEncryptionConfigurationNotFoundError",
  GetBucketReplication: "ReplicationConfigurationNotFoundError",
  GetBucketWebsite: "NoSuchWebsiteConfiguration",
  GetObjectLockConfiguration: "ObjectLockConfigurationNotFoundError",
  GetPublicAccessBlock: "NoSuchPublicAccessBlockConfiguration",
};

// Any text is a proper value for these, or HTTP itself says to pass over a malformed one. Other tests show their effect.
const TAKES_ANY_TEXT = new RegExp("^(prefix|delimiter|marker|key-marker|start-after|upload-id-marker|response-.*|x-amz-meta-.*"
  + "|cache-control|content-(disposition|encoding|language|type)|expires|x-amz-checksum-mode|x-amz-tagging"
  + "|range|(x-amz-copy-source-)?if-(none-match|(un)?modified-since))$", "i");

test("every header and parameter of a supported operation is refused when its value is nonsense", async () => {
  await s3.putObject({Bucket: await bucket(Bucket), Key: "source", Body: "x"});
  await s3.putObject({Bucket, Key, Body: "x"});
  const ignored = [];
  let tried = 0;
  for (const [operation, prepare] of Object.entries(SUPPORTED)) {
    const send = async (input, change) => {
      const command = new sdk[`${operation}Command`]({Bucket, Key, ...input});
      command.middlewareStack.add(next => call => (change(call.request), next(call)), {step: "build", priority: "low"});
      await (await s3.send(command)).Body?.transformToByteArray();
    };
    const bindings = sdk[`${operation}Request$`][5].map(member => member?.[1] ?? {});
    let input = await prepare();
    for (const {httpHeader, httpPrefixHeaders, httpQuery} of [...bindings, {httpHeader: "x-amz-future"}, {httpQuery: "future"}]) {
      const name = httpQuery ?? (httpHeader ?? (httpPrefixHeaders && `${httpPrefixHeaders}a`))?.toLowerCase();
      if (name && name !== "content-length" && !TAKES_ANY_TEXT.test(name)) {
        tried++;
        try {
          await send(input, request => (httpQuery ? request.query : request.headers)[name] = "non!sense");
          ignored.push(`${operation} ${name}`);
          input = await prepare();
        } catch (error) {
          assert.ok([400, 404, 412, 501].includes(error.$metadata?.httpStatusCode), `${operation} ${name}: ${error}`);
        }
      }
    }
    await send(input, () => {});
  }
  assert.deepEqual(ignored.sort(), ["GetObject", "GetObjectAcl", "GetObjectAttributes", "GetObjectTagging", "HeadObject"]
    .map(readOfAnObject => `${readOfAnObject} future`));
  assert.ok(tried > 200, `only ${tried} were found in the model`);
});

test("every other operation of S3 is refused", async () => {
  const object = {Bucket: await bucket("js-precious"), Key: "precious"};
  await s3.putObject({...object, Body: "original"});
  // These have the very same request as an operation that is supported, and differ only in the host at AWS.
  const twins = ["ListDirectoryBuckets"];
  const others = Object.keys(sdk).flatMap(name => name.match(/^(\w+)Command$/)?.[1] ?? [])
    .filter(operation => sdk[`${operation}$`] && !(operation in SUPPORTED) && !twins.includes(operation));
  for (const operation of others) {
    const [method, pattern] = sdk[`${operation}$`][3].http;
    const path = pattern.replace("{Key+}", object.Key);
    const reply = await fetch(`http://${object.Bucket}.localhost:${NODE.port}${path}`,
      {method, headers: {Authorization: `Bearer ${process.env.DRIFTWOOD_TOKEN}`}});
    assert.match(await reply.text(), new RegExp(`<Code>${NEVER_CONFIGURED[operation] ?? "NotImplemented"}<`), operation);
    assert.equal(reply.status, operation in NEVER_CONFIGURED ? 404 : 501, operation);
  }
  assert.ok(others.length + Object.keys(SUPPORTED).length > 108, `only ${others.length} were found in the model`);
  assert.equal(await text(object.Bucket, object.Key), "original");
});

async function keyThatMay(permissions) {
  const reply = await fetch(new URL("/v1/keys", NODE),
    {method: "POST", body: JSON.stringify(permissions), headers: {Authorization: `Bearer ${process.env.DRIFTWOOD_TOKEN}`}});
  const key = await reply.json();
  return connect("s3.localhost", {credentials: {accessKeyId: key.access_key, secretAccessKey: key.secret_key}});
}
