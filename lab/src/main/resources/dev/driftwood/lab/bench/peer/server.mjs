// The service that a media team would deploy instead: sharp behind HTTP, pulling each original from its nearest copy.
// It answers in the shape of Driftwood's API, so that one load generator drives both.
//
// It stores a result once, on one nginx, without a sync, and keeps no record of a request. So it has neither a majority
// nor exactly-once writes, and pays for neither.

import {spawn} from 'node:child_process';
import {once} from 'node:events';
import fs from 'node:fs';
import http from 'node:http';
import {buffer, json} from 'node:stream/consumers';
import {crc32} from 'node:zlib';
import sharp from 'sharp';

// `originals` gives each object's nearest copies: a file on this machine, or else URLs that are equally near.
const {host, port, cache_bytes, originals, result_stores} = JSON.parse(fs.readFileSync(process.argv[2], 'utf8'));

// Requests already fill the cores, and libvips' cache of operations would be result reuse.
sharp.concurrency(1);
sharp.cache(false);

const agent = new http.Agent({keepAlive: true});

function exchange(method, url, body) {
  return new Promise((resolve, reject) => {
    const request = http.request(url, {method, agent}, response => {
      const bytes = Buffer.allocUnsafeSlow(Number(response.headers['content-length'] ?? 0));
      let filled = 0;
      response.on('data', chunk => (filled += chunk.copy(bytes, filled)));
      response.on('error', reject);
      response.on('end', () =>
        response.statusCode < 300 ? resolve(bytes) : reject(new Error(`${url} answered ${response.statusCode}`)));
    });
    request.on('error', reject).end(body);
  });
}

// Keeps the most requested of the originals that come from other racks, which is where a small cache saves most.
const requests = new Map();
const cached = new Map();
const pulling = new Map();

function keep(key, bytes) {
  cached.set(key, bytes);
  let room = cache_bytes;
  for (const [other, kept] of [...cached].sort(([a], [b]) => requests.get(b) - requests.get(a))) {
    if (kept.length <= room) room -= kept.length;
    else cached.delete(other);
  }
}

async function pull(key, {urls, crosses_racks}) {
  try {
    const bytes = await exchange('GET', urls[Math.floor(Math.random() * urls.length)]);
    if (crosses_racks) keep(key, bytes);
    return bytes;
  } finally {
    pulling.delete(key);
  }
}

function original(key) {
  requests.set(key, (requests.get(key) ?? 0) + 1);
  const here = originals[key].file ?? cached.get(key);
  if (here) return here;
  if (!pulling.has(key)) pulling.set(key, pull(key, originals[key]));
  return pulling.get(key);
}

const resultUrl = key => `${result_stores[crc32(key) % result_stores.length]}/${key}`;

const withSharp = (picture, side) =>
  sharp(picture, {autoOrient: true})
    .resize(side, side, {fit: 'inside', withoutEnlargement: true})
    .jpeg({quality: 85, optimiseCoding: false})
    .toBuffer();

// sharp's own libvips has no HEVC, because of its patents. Debian's has.
async function withVips(picture, side) {
  const isFile = typeof picture === 'string';
  const input = isFile ? ['thumbnail', picture] : ['thumbnail_source', '[descriptor=0]'];
  const vips = spawn('vips', [...input, '.jpg[Q=85,strip]', side, '--size=down', '--vips-concurrency=1'], {
    stdio: ['pipe', 'pipe', 'inherit'],
    // sharp has put settings for its own libvips into this process's environment.
    env: {PATH: process.env.PATH, VIPS_WARNING: 'off'},
  });
  vips.stdin.on('error', () => {}).end(isFile ? undefined : picture);
  const [result, [status]] = await Promise.all([buffer(vips.stdout), once(vips, 'close')]);
  if (status !== 0) throw new Error(`vips ended with status ${status}`);
  return result;
}

const shrink = async (source, side) => (source.endsWith('.heic') ? withVips : withSharp)(await original(source), side);

async function thumbnail({source, output, max_side}) {
  await exchange('PUT', resultUrl(output), await shrink(source, max_side));
  return JSON.stringify({state: 'succeeded', writes: [{key: output, version: 1}]});
}

async function answer(request) {
  if (request.method === 'POST') return thumbnail(/** @type {any} */ (await json(request)));
  return request.url === '/v1/health' ? '{}' : exchange('GET', resultUrl(request.url.slice(1)));
}

http
  .createServer({keepAliveTimeout: 0}, (request, response) =>
    answer(request).then(
      body => response.end(body),
      ({message}) => response.writeHead(500).end(JSON.stringify({state: 'failed', error: {code: 'peer', message}}))))
  .listen(port, host);
